# Searches missed labels and ids

All were found by the review of 0.4. The tests are in `query/tests/suite/labels.rs`. The index is never stored, so no format changes.

| script | cause | fix | test |
|---|---|---|---|
| `search-common-value-takes-place-of-label` | An owner cannot tell whether a hub is a label, and said that it was. The list was cut before anybody checked. | Hubs come on top of an owner's count. The reader looks up one triple for each, and then cuts. | `common_values_that_are_no_labels_…` |
| `search-id-misses-large-subject` | The index lists the keys that its partition owns, and a hub's entries lie elsewhere. Only hub objects had a piece of their own. | So have hub subjects. | `a_thing_is_found_by_its_id_whatever_…` |
| `search-suggestions-miss-underscore-labels` | The signature took `_` for a letter, and the rank for a separator. | The signature splits at everything but letters and digits, so it is finer than any rank. | `the_closest_have_a_phrase_whatever_…` |
| `search-id-misses-thing-in-graph` | The thing's first property with a label was chosen in the whole version, and then matched in the graph. | Within graphs, all its labels are candidates. | `a_thing_is_found_by_its_id_whatever_…` |
| `search-id-misses-urn` | The id had to be all that follows the last `/`, `#` or `:`, but ids have colons. | It may follow any `:` or `=` of the last part. Folding makes `:` an `_`, so the IRI itself is read to tell: `44` finds `urn:isbn:44`, and not `sample_44`. | the same |
| `search-marks-of-other-scripts-not-ignored` | One block of Unicode stood for all accents. | Marks go by their combining class. Those of Indic scripts and kana stay, since they make other words. | `case_accents_and_forms_…` |

Mixing underscores into the existing random test did not show the third. Its words have at most four of thirteen letters, so every group has every word, and the signature rules nothing out.

A search that meets a hub takes one more round trip.
