# Four bugs in the mends of mends

An independent test of the later fixes found these. The first three did not exist in 0.4.

| script | cause | fix | test |
|---|---|---|---|
| `input-import-cannot-go-back` | Two ontologies must not take turns at a shared import. That rule compared the ids of releases, so an ontology's own earlier release counted as another's. | It compares their graphs. | `an_import_goes_back_although_…` |
| `input-any-erasure-stops-standing-patch` | After a purge, any erasure may have touched any batch, so a standing correction was refused at each release. | A patch that only deletes can bring nothing back. One that adds is still refused, until it is sent with `--again`. | `an_erasure_stops_no_patch_that_only_deletes` |
| `input-own-address-is-not-normalised` | A file's base kept the `..` of its path, so shapes that referred to it had no targets. | The path is resolved as a reference. | `a_file_has_one_address_however_it_is_named` |
| `drafts-gate-skips-failed-dataset` | A failed dataset has no closure to compare with, and was passed over. | It is compared with the empty version, so any contradiction needs `--force`. | `a_draft_that_mends_a_dataset_…` |

Three more of its finds are [open](../../docs/known-issues.md). One is new since 0.4: `input-quiet-night-through-staging-fails`. Sending an unchanged file whenever its graph is empty would mend it, but would also undo
an erasure or a curator's `CLEAR`. That is the worse bug, so the refusal stays until a `MOVE` can be told from those.
