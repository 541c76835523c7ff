# What is noted for corrections, and when

## The problem
[The states of corrections](states-of-corrections.md) were worked out afterwards, from whatever the closure still showed. A review of 0.6 found some twenty bugs of that one cause:
- Nothing tied a changed structure of blank nodes to the old one, so any newer triple with the same predicate and object stood for it: another patient's postcode, or any `a owl:Restriction`. Beyond 1,024 such triples the answer was "conflict" without a look.
- A structure was [remembered](remembered-structures.md) only as it left the head, and only two of the ways out did so.
- A purge left nothing to look up, so one erasure blurred everybody's states, wiped all reasons and ended retiring.
- New conflicts were sought only after releases and small edits, and a source that went back on agreeing was no event.

## Options
| | outcome |
|---|---|
| The comparison reports the conflicts of structures | It cannot know an edit that is made while its release waits in a draft, nor a withdrawal, and settling would need a state of its own. Dropped on paper. |
| Stand-in rows for purged masks, in the edit and in each release | The stamps would then work unchanged. But every loader, the purge and the cleaning would have to know them, and retiring would expose them. Dropped on paper. |
| Keep the subject and predicate of a purged mask as text | Each purge would have to prove that both are still asserted somewhere, from a closure that may be behind. One mistake leaks an erased person. Dropped on paper. |
| Search old releases for a structure when it is needed | Folds and purges destroy those, so it is two more ways out to watch. Dropped on paper. |
| **Note hashes in the records when the fact is known, and let the closure judge** | Built. The dictionaries are already indexed by a term's hash, so a place can be looked up without its text. |

## How it works
| who | notes |
|---|---|
| an edit | For each structure that it corrects: its form and labels, and a *hook*, which is the row that it hangs from and its leaves. Also the purged masks that it overrides. |
| a purge | For each mask a *slot*: subject, predicate, and whether the head has the row. Also the facts behind present conflicts, and whether the reason may stay. |
| a release | Which rows of purged masks it brings or drops. A release that changes only that is no longer "unchanged". |

One judge serves rows and slots, before and after a purge. It looks at all values of a place, in its own graph and in pages.

**Which structure is the successor?** My first answer was any new one at the anchor. Then a patient who moves house, or gets a second measurement, stops the night. So a successor must share a leaf with the old structure, other than a class, unless the edit has left no such leaf alone. And if any successor is as the correction wants, that one counts.
A structure to which nothing links has no anchor. All its IRIs together (`a :Sample ; :unit :ml`) fit every stranger, and all but one leaf fits the next sample. So the rarest leaf is chosen once, when the edit is saved.

**Going back on agreeing** is read off the stamps: an added row that has left the head since the edit, or a masked one that has left and is back. A night that merely lacks a replaced value has not agreed to its replacement, so that return is no conflict. For a mere deletion the two cannot be told apart, and the return is a conflict.

**Only whole structures may be remembered,** or the next night loses the labels. A closure cannot find masked rows, so an edit remembers only what no earlier edit names. What a purge finds in the head goes first, because an erasure may have changed the structure since.

**Folds** noted the values that came *before* an edit, up to 1,024 of them. They now note those that came after, which are few, and so need no limit.

**Retiring after a purge** is a withdrawal again. The first try at that (984c7148) passed the guards, since they went by erased rows. They now go by the graphs of the hashed masks too. A cleaned closure keeps the stamps beneath a row that was deleted and added again, which the batches lose. The purge notes such an edit, and retiring it rebuilds the closure.

**Reasons** outlive a plain purge, but no erasure. At first only those went that had a row about an erased node, or the words of an erased value. That [leaked](bugs/erase-keeps-reason-of-person-whom-source-has-dropped.md).

## What the tests found
- The model test fails on 0.6 at its second release. Here it first failed for a structure that the source had replaced by the curator's value, and then sent in its old form again: that looked like the end of a gap. The structures that have come and gone at the anchor now count too.
- A mask that was made *before* its row first came, and then purged, took that coming for a return. A slot now says whether the head has ever had the row.
- I skipped the search for purged masks unless the catalog knew of a purge. A restored cluster whose records are sealed knows of none, so ended masks looked in force. The search is no longer skipped.

## What it costs
- An update that names a source's blank nodes makes a few more look-ups, and gets 503 while those fail. Any edit's chunks are read once more if there are sources. Each node reads the earlier corrections once, at the first such update.
- A corrected structure goes through the comparison's leader each night, as it did only after a purge or a gap.
- A purged mask takes 40 bytes more in the catalog, beside its 21. A hook takes about 150.
- After a release, the report reads the corrections that only add, too.
- The 90,000 rows with one text of 20 kB, which took each leader past 1.5 GiB, take 90 MiB. The night of 200 files after a purge of 120,000 masks takes 129 MiB, where it went past 1.2 GiB.

## What is left
- After `erase --no-purge` has cut a corrected structure, the next release gives it new labels. Only a purge remembers it as the filter leaves it.
- Purged masks still lie in the catalog, so a purge of millions of deleted triples goes past `--memory`. They belong in files, which backups, salvage and restores would all have to carry.
- The corrections that 0.6 saved have no hooks, nor have edits of over 50,000 rows of blank nodes. They are judged by the masked row alone, as before, but without the limit.
- An edit whose structure is in no closure yet is remembered only as that leaves the head.
- After a purge, a retired correction's deleted rows return only with the next release.
- If the source has dropped a person before her erasure, the slots and hooks of her corrections stay. They have the hash of her IRI, without a key.
- A purge goes by the latest version. A conflict that only a waiting release has brought, by dropping an added row, is lost.
- If the link to a structure is masked and purged, and only added rows name that structure, it looks absent.
