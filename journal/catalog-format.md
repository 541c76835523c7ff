# A catalog that can grow

**The problem.** Up to 0.3 (be36735e) the catalog, its log and the history files were `postcard`, which goes by position. A struct could not
gain a field, and nothing migrated. So 0.3 hid new state in old containers, and kept the data format at 13:

- Six of the 15 variants of `Event` were documented "no node reports this". They were mutable state, kept in the set of settled events.
- `removed_disks` also held hashes of addresses, and `Source` carried its `traces` inside a variant of its kind.
- Five commands had twins, since old logs were replayed by new code. Their behaviour was frozen along with their bytes.

Zones, drafts, datasets and sealed records all need new fields.

## The encoding
A catalog of 50,000 small updates, each with its batch, file and version. CPU time of a release build, the best of five:

| | bytes an update | encode, ms | decode, ms | a new field |
|---|--:|--:|--:|---|
| `postcard` | 199 | 47 | 45 | impossible |
| `minicbor`'s derive, numbered tags (\*) | 220 | 30 | 29 | a new number |
| `rmp-serde`, by position | 244 | 67 | 62 | only at the end |
| **`rmp-serde`, by name** | 540 | 99 | 86 | anywhere |
| `minicbor-serde`, by name | 546 | 118 | 91 | anywhere |
| `ciborium`, by name | 546 | 114 | 242 | anywhere |

(\*) Structs of the same shape in plain lists, so its times leave out the catalog's maps and `Arc`s. The choice was made from estimates, and
the table measured afterwards.

Numbered tags are the smallest, and lost all the same. The types would have needed a second set of derives beside serde's, which JSON and the wire
use, and an adapter for each `Arc`, each map of `imbl` and each type of openraft. Names need none of that, and two people who add a field
at once cannot pick the same number. MessagePack by position would misread silently once a field was removed. Compressing the names away was not
tried: the tests of purges search the disks for erased text, and would have passed whatever was there.

Names are used only on disk. Nodes all run one build, so the wire stays `postcard`, and heartbeats and transfers cost what they did.

**What it costs.** One node of 1 GiB, killed with its catalog full at 47,874 batches, and started again:

| | log | history file | peak memory |
|---|--:|--:|--:|
| 0.3 | 7.9 MB | 8.2 MB | 127 MiB |
| the start that converts | 22 MB | 23 MB | 156 MiB |
| the start after it | 22 MB | 23 MB | 157 MiB |

If records are ever sealed into files by the million, give those files numbered tags or columns.

There is no `#[serde(default)]` on the catalog's structs as a whole, on purpose. A field that is renamed by mistake then fails to load, instead of coming back empty.

## The cluster and its closures
`Branch` has what belongs to one closure: rules, pending batches, versions, kept closures, the run and the changes. `Catalog::main` is the only one so far.
Layouts and files stay with the cluster, since a draft will share its base's segments. So do reports, whose numbers name runs, and purges,
which must reach every branch. The commands do not name a branch yet.

## The tail of an old log
A log is a snapshot and then a thousand commands or more. A small cluster has nearly everything in that tail. It does not say which commands were refused,
and a refused `Publish` looks like any other.

| option | why not |
|---|---|
| Translate old commands, and replay them with the live state machine | It freezes the live machine's behaviour, which was the problem. |
| Take the snapshot, and the rest from the history file | That file has no closures, holders, members, settings or changes, so every kept version would be lost. |
| Replay without checks, and ask the history file what was accepted | That file may lag or be damaged, and says nothing of jobs or checkpoints. One wrong guess shifts all later job ids, which name files. |
| Have the operator stop 0.3 in some special way | 0.3 has no way to take a snapshot on request, and old disks come back unprepared. |
| **A frozen copy of the state machine** | Chosen. It is exact, and it is large. |

These were reasoned, not built. The crate `legacy` has 3,650 lines. I had guessed 2,000: nearly every query of the catalog turns out to be used by some
command's check. It was made by script from be36735e, without comments, planted bugs and the reasons for refusals, and then the compiler's warnings
of dead code were followed until there were none.

It costs nothing as the live code moves on. It depends on no other crate of tessera, and hands over *bytes*: format 14, as it first was.
Later builds read those by the rule that they need for users' disks anyway. The crate can go when format 13 is no longer supported.

**Is the copy faithful?** Once, in a scratch tree of be36735e, every `Catalog::apply` of the simulation and of the catalog's tests was repeated by the copy,
from the same encoded state. Both agreed in verdict and state on some 150,000 commands, 9,000 of them refused. They differed only in the test
of planted bugs, which the copy lacks. Eleven of the 56 commands were never accepted in those tests; the fixtures have several of them.

## Converting
The first idea was to convert a directory in a staging folder, and swap. But every stored value already starts with the number of its encoding, and
operators put single old files back. So each *file* is converted when it is loaded, by the write-and-rename that it always had:

- `FORMAT` goes to 14 first, so that 0.3 stays away.
- The identity and the log are rewritten as they are loaded. If the disk is full, the old files go on serving.
- The history file is rewritten when the node has compared it with the catalog, as after every start. Until then `history.end` still
  vouches for the old bytes, so a damaged copy raises the same doubt as before.
- `salvage` converts records in memory, and writes nothing.

No state is "half converted", so there is no marker and no recovery. `cli/tests/backup/third_release.rs` crashes a node before each of eight renames.

## No second copy
A node that is stopped now folds its log into a snapshot. A log names the release that wrote it, and entries of another release are refused, with the advice
to start and stop that release once more. So commands can change freely. The price is that step for a node that was *killed* right before an upgrade.
To avoid it, the log would have to hold the effects of commands, and every voter would apply each entry before it is committed. That was not built.

## What the conversion could not settle
- **Batches without a keyed hash.** Working one out means reading the batch's chunks, which the converting node may not hold. And backups of 0.1
  and 0.2 bring such batches anew. `NoteKeyedHashes` and the comparison of chunks stay.
- **Purges of 0.2**, which left no event. A history file of that time does not have the id that an event needs, so `HistoryFile::purges` still goes by the version.
- Which numbers in `removed_disks` were addresses. Both new sets get all of them, and a hash of 64 bits is never taken for a disk's random id.

The kind of large step that 0.2 recorded is gone. The simulation had used it to make versions go while they are read, and now frees large steps for that.
