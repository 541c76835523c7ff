# A purge without a rebuild

**The problem.** [The first purge](purge.md) had the leader rewrite every chunk, and then rebuilt the closure. One erasure cost 1.4 first loads, and five after a week of dumps. The leader's part did not shrink with more machines.
And it dropped every tag, since an old version has the person too, and the rewritten batches can no longer make it.

## The closure
An erasure already deletes incrementally. What stays behind is retired entries, the histories of quads, the texts in the dictionaries, and range indexes, whose keys are the first bytes of literals.

| option | outcome |
|---|---|
| blank only the terms of the rows that this erasure deleted | Merges have long dropped the entries of earlier deletions, so nothing lists their terms. A purge promises those too. |
| a term is dead if its own partition has no entry under it | It would need no messages, but rests on every entry having its twin there. Predicates, graphs, hubs and the arguments of helper relations are exceptions, and a further one would erase a live term. |
| renumber the live terms | Every entry changes and must be sorted again, which is a third of a rebuild. |
| scrub in place after the purge has published, while nights go on | It would need no second closure on the disks, and hold no write. But a load may find a dead term and use its id again, in any partition, so each swap would have to stop all runs and search their new segments. Dropped on paper. |
| **note the ids in use everywhere, in a bit for each term, and write each partition once** | Chosen. A dead term becomes a hole, and keeps its number. |

The holders do this while the chunks are rewritten, and the purge's run then starts from the result in place of nothing. So additions, followers' stand-ins and failures work as before, and the rebuild is still there as the fallback.
The result has a layout of its own. A term that comes back gets a new id, so a comparison by ids with an older closure would list it as changed.

Four things were not obvious:
- **Tables of symbols and frames** are trained on the terms, so they may hold pieces of a dead one. All terms under such a table are packed again, 32,768 to a new table, so the next purge copies most tables.
- **The rules' constants** must stay, even without a triple: the engine takes their absence for other rules.
- **The columns of a tuple** are asserted for good, and would keep their terms alive. They count only while something else has the tuple.
- **A held quad keeps its old stamps,** which may name a release that the purge has emptied. So giving up a purged batch that is lost now rebuilds.

The test that decides is `conformance/tests/graphs/cleaning.rs`: after random deletions a cleaned closure has no term that a rebuild lacks, and further nights equal the reference.

**Where a rebuild remains:** with any dataset; under `.srl` rules; after an upgrade, a restore, a change of rules or a lost segment; when deletions are still waiting and the closure has under a million triples; and after three failures.
Under `.srl` rules that test found an IRI left which `SET` had computed inside a `GROUP BY` (`random_stratified`, seed 18). The cause is not known, so the upper layer is cleaned only straight after a rebuild.
For a tag, that is its redaction. A tag with such rules that no erasure has redacted still stops a purge.

## The chunks
The deletions of releases have owners, as in a [fold](folding.md), since a week of them is larger than any node's share. The removals of edits and the masks are few, so every holder is told all.
A chunk's dead rows are kept in a bit each between passes, and only the last pass writes. Before, each row cost three SHA-256 hashes and each chunk was built anew before it was found unchanged. Now a row is hashed only if its subject has lost a triple.

## Tags
| what a tag keeps | outcome |
|---|---|
| only what the latest version still has | Promise 6 would hold word for word, but each weekly purge would take the week's changes out of a cited release. |
| all but what edits have deleted | Each curator's correction would alter it. |
| **all but what `erase` has taken** | Chosen. |

At first every purge kept the tags, and promise 6 named the exception. That was a weaker promise: a job of 0.5 that ran `DELETE DATA` for a patient and then purged had been refused, and now got status 0 with the patient still on the disks.

| a plain purge, while there are tags | outcome |
|---|---|
| succeeds, and lists the tags | No program reads that line. |
| takes from the tags what edits have deleted | It guesses that a deletion was a withdrawal of consent, and not a correction. |
| is refused only if a tag has deleted data | That needs a comparison with each tag, or a mark of the last removal that older catalogs lack. After one night of dumps every tag has such data, so a job would pass its trial and fail in its first week. |
| **is refused, unless it says `--keep-tags` or `--drop-tags`** | Chosen. It is the check of 0.5, in the state machine, so no tag can come between the check and the purge. |

`erase` says `--keep-tags` itself, since it has been told whom to erase, and checks each tag for them afterwards.
With `--drop-tags` it searches no tag, and used to leave their dropping to its purge. Killed before that, it left the person in tags that the next purge would keep. It now deletes them before it saves its patch.

| how | outcome |
|---|---|
| filter the answers | The person stays on the disks. |
| take out the entries that name the person | The conclusions about others stay. |
| keep the tag's batches, and rebuild it in each purge | A first load for each tag and week, and the log keeps its deletions for ever. |
| **delete in a scratch draft that begins as the tag's closure, and clean the result** | Chosen. It needed no new kind of run. |

`erase` searches each tag as it does each draft, since an old version may have records that the latest lacks. What only a tag links to the person is unclear if it is still live: the first draft erased it, and an independent test lost a living person through a link that had long been corrected.
It redacts the tags *before* it saves the live patch, and a version from before an erasure can get no first tag. So no purge meets an erasure with an unredacted tag, wherever the command dies.
The result is a preview with a number of its own. Swapping the version's files in place was the first plan, but nodes cache by number.

## Figures
`benchmarks.erasing`, on 20 million named triples and four nodes of a busy machine, once each. The patient has 149,000 triples. The unit is the CPU of 0.5's first load, 26.8 s.

| erasing one patient | CPU | busiest node over the mean |
|---|---|---|
| after the first load | 0.96 | 1.2 |
| a second one | 0.68 | 1.26 |
| after six dumps | 1.66 | 1.15 |

The target was 0.4, and is missed. A profile is flat: no function has over 5%, and the largest are the scans of entries and the unpacking of chunks, which the search and the purge each read.
Each tag adds 0.48 to an erasure that redacts it, and 65% to the disk. The first erasure with two new tags, after one dump, cost 2.7. Both were measured before `erase` searched a second time without the tags.

**100,000 people in one command,** of 200,000 with two records and six triples each, on three nodes that shared four cores of a very busy machine, once each:

| | seconds | CPU of the nodes | CPU of the command |
|---|---|---|---|
| without a tag | 47 | 29 | 7 |
| with one | 100 | 64 | 17 |

Exactly the other 600,000 triples stayed, also in the tag, and no disk had an erased name. The same dump again lost 600,000 rows, for 3.5 and 4.4 s of the nodes' CPU.

## What is left
- Deletions and releases still wait while a purge runs. That is now the time to read the chunks and write the closure once.
- A patient is in every partition, so each is written, and the disks need room for one more closure. A rebuild needed two.
- A rewritten chunk does not keep its copyset, as a folded one does, so the next comparison fetches it.
- Each worker has a bit for every term of the cluster: 375 MB for three billion.
- A tag that has outlived a purge shares no segment, and is in no backup.

The test of cleaned closures was once run on 843 further seeds of its five kinds of case, and passed. Why it fails under an upper layer is still not known.
