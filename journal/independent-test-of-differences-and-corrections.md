# An independent test of differences, corrections and folds

Somebody who wrote none of it used releases that are stored as differences, corrections, folds and the filter together, from the manual and the specification, while these were landing.
The aim was a loss, a wrong answer or a leak behind a status of 0. The builds were development builds of 97c029f7, ad8562bb, 4c4083a0, 6b7ea188, 5293d79d, 1df25daa and 9e9e95f1, on one to five nodes of one machine. No graph had over 160,000 triples.

## How
- **Random histories against a model** of heads, edits and the filter, of 70 to 120 requests each. They mix releases of one to four files with equal and cyclic structures of blank nodes, edits, `DROP`, withdrawals, drafts, tags, a dataset, erasures, purges,
  rebuilds, and restores from a backup, the archive or a salvage. Some begin on 0.5, some have releases large enough to be folded, and in some a node is killed, stopped or paused every few seconds.
  Each graph was compared with the model, and the exports with `tessera reference`. The model's edits touch no blank node.
- **About a hundred cases by hand**, for what the model leaves out. They found all but three of the bugs.

Nearly every bug lay where two features meet, each of which was right alone. None needed a failure, except the lost part.

## What broke
| what happened | the two features | now |
|---|---|---|
| After an unchanged release under a new id, no backup could be restored. | the record that uses up an id; restore | mended in 854ee2d7 |
| A specimen that a curator had moved away from the wrong donor lost all its triples in the first release after that donor's erasure. | masks; the paths of `admin owns` | mended in 23ad95f1 |
| After `--unclear erase`, a release lost the hospital that `erase` had kept, and the name of a living sibling. | `erase` sees all graphs; the filter sees one release | mended in 5266dc50 |
| A draft was read as a mixture of three releases, and then published as the right one. | differences from the live head; a draft's base | mended in 8db7ae87 |
| A release with an archive of nothing was saved without that file's rows. | compression; the check for an empty file | mended in 854ee2d7 |
| After a purge, a token that was confined to another graph retired a correction of a protected one. And a salvage after such a retirement was refused as a forked history. | retiring; purges | closed by refusing to retire after a purge |
| A deletion without a graph lost its mask when an earlier insertion was withdrawn. | masks; withdrawals | mended in 35a756b7 |
| A purge undoes the correction of a blank node, and an erased blank record that a correction had given to the person comes back. | purges; equal structures | open |
| A corrected structure that misses one release returns with its old value, and is no conflict. | labels; states of corrections | open |
| A new record of an erased person stays out of one source, and its values come in with another. | the filter; several sources | open |
| All senders of a release exit with 0 and nothing is saved, if the nodes restart between them. | parts; restarts | open |
| After a fold and a rebuild, an agreed correction is a conflict. | folds; states of corrections | open |
| Under `--again`, repeated lines hide a loss from `--max-loss`. | whole releases; the limit of loss | open |
| A correction that 0.5 has purged leaves both values after the next release, and is no conflict. | the upgrade; purges | open |

Each mend was checked with the script that had shown the bug. The open ones are among [the known issues](../docs/known-issues.md).

## What held
- **37 histories** ran to their end: 9 from 0.5, 5 under failures, and 4 with releases large enough to fold. In the 20 from 4c4083a0 on, unchanged structures also kept their labels. Two others stopped at the restore above, one at the draft, and one at the deletion.
  Two showed mistakes of the model, and three stopped on losing labels before differences had landed. Later histories avoided the bugs that were known by then, so they did not read drafts. Six more, on 1df25daa, avoided nothing and ran to their end.
- **14 nights of generated dumps** of both shapes on three nodes, some in two parts, had a fresh load's fingerprint. In 12 of them a sender or one or all nodes were killed, stopped, paused or wiped, ten times while the release was being sent. One had to be sent again, for the lost part above. The differences had just the sizes that the generator gives.
- **Differences** told one ring of six blank nodes from two of three, swapped objects, repeated lines, language tags and datatypes. Four senders at once left one whole release. Cut archives, patches and quads of another graph were refused.
- **Folds** kept tags, an old draft, corrections of blank nodes, a `DROP` that was later withdrawn, the withdrawal of four heads in turn, and growing backups, also over the releases of 0.5.
- **24 nights of patches on five nodes**, with a node killed, stopped or paused in or just after the run and another one wiped next, kept their versions and fingerprints.
- **Files that were cut, zeroed or changed** under a running node, ten times, gave no wrong count and ended no node. `verify` named them.
- **308 versions of random graphs full of equality**, with deletions of links and of the schema, had the fingerprint of a fresh load.
- **`--exec` and pipes** did as the guide says in 28 cases. A purge removed the files of a waiting part, and the reasons of corrections.
- **A publisher's patches** kept corrections, mixed with whole releases, were folded and restored, and were refused with blank nodes, another graph, no head or a newer one. They count their triples too high, and a later one lets in an erased person's new record.
- **The console** previewed, saved and undid corrections across nights, kept tags, datatypes and quotes, and refused an edit whose subject a night had changed.

## What is as documented or harmless, and may still surprise
- A late last part of Monday's release puts it over Tuesday's.
- If 0.5 last filled a source's graph by `MOVE`, those triples become edits, and no release takes them away.
- `corrections` lists a purged correction of an erased person, without its rows.

## Not tried
`--source` for quads, which is not built. Python, raw HTTP uploads of releases, S3, imports, shapes, full disks, network splits, and data of 0.3 or 0.4. The expiry of parts, the alerts, structures too large for memory, and anything at the real size.
