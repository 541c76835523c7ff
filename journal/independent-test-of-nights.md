# An independent test of nights, under failures

Somebody who wrote none of the product made the weakened tests strict, put releases into the fault suite, and tried to break each mend of the last losses and leaks.

## Strict again
| test | now |
|---|---|
| `drafts histories` | Every draft is published, with `--if-match` if it is refused at first. The publications are counted. |
| `mixed_histories`, `datasets::histories` | A conflict needs a row that both sides have written, or a graph that one has cleared. There is one retry. A draft's deletion without a graph is of the graphs that then held the triple. |
| `runs graphs`, `forked_histories`, the two histories of drafts | A withdrawal is refused only for a release that the model knows to be replaced. |
| a release that cannot read its head | It gets 503 while both holders are down, and keeps its labels afterwards. |
| the alerts' metrics | An overdue source and a refused draft each have their sample. |
| `placement` | Three copies on 200 machines are within a quarter of even. |
| the catalog's simulation | It catches a fold during a load. |

Only one showed a fault. A draft of 0.4 had lost its check for a tenth, which the conflict with a live edit hid unless the publication had `--if-match`. ce40d0ba mends that.

## The fault suite
[`faults/nights`](../faults/PROMISES.md#nights-of-dumps) has clients and a checker of its own.

| choice | why |
|---|---|
| The checker takes the order of requests from the versions' records. | A search for an order that fits would be slower, and would not test the records. |
| Clients run the real commands, and repeat each until it succeeds or is refused. | Parts, staging and `erase` are mostly in the command. And no request is left with an unknown outcome. |
| Each blank node has a literal that names it. | Answers are compared as multisets, with no search for an isomorphism. That labels stay is then one look-up. |
| While an erasure runs, any row of that donor may be missing. | Its batches are the command's own, and no promise says at which version they go. |
| The disks are searched once, at the end, with no further purge. | Beside an old disk that is being put back, a search would race. The sources send the erased donors to the last. |

In their first minutes these scenarios found two of the known bugs unaided: the purge that undoes the correction of a blank node, and the lost part of a release.
The planted bug of a fold was missed once. I blamed the line in the log that the scenario took for the fold, waited for the record instead, and it was missed more often: the next whole release had brought the lost rows back. Those nights are patches now.
For an hour the check excused the refusal of a draft that was edited during a purge. That loosened a test which had failed, so it was taken out. The soak can fail on that known issue until it is mended.

## The scripts of earlier reviews
All 414 ran against f4307264, and 376 passed at once. Another 11 passed once they had the binaries of 0.3 and 0.4, or planted bugs. None of the others shows a new bug.

| scripts | why |
|---|---|
| two `access-confined-writer-*` | They showed their bugs in 0.5 too. One is a known issue, and the other a limit of the promises. |
| seven that [these](sources-and-edits.md) [three](the-filter.md) [entries](one-place-for-an-id.md) excuse | Each stops where its entry says: at a refusal that the new meaning of writes asks for, or at the want of one. |
| `drain-drops-tagged-version`, `rules-set-ignores-memory`, `rules-groups-ignore-memory` | They pass with the line `# end` allowed for, or with `--unframed`. |
| `history-salvage-drops-versions-after-restore`, `storage-new-cluster-wipes-unsalvaged-disk`, `storage-salvage-takes-restore-for-fork` | No entry excused them. They pass with `--accept-old-disks`. |
| `input-rdfxml-crlf-alters-literals`, `input-sssom-open-quote-drops-rows` | Nor these. They use an empty file of rules, and count lines. Their inputs are still read, and refused, rightly. |
| eight `client-python-*` | **Not run,** for want of a built package. |
| `input-failed-import-pass-is-ignored`, `consensus-large-catalog-slow-links` | **No verdict.** The first finds no child process to kill, and the second did not fill its catalog in time on a crowded machine. |

They ran again against e0b35b16, on three crowded cores. Of the 414, 393 passed, the eight of Python among them. Apart from two `load-*`, which gave no verdict for want of a fourth core, the others are those of this table.
Nine of them were copied and adapted to the options and the output of 0.6, and then passed.

## The mends, and what was built beside them
Each was tried as soon as it landed, or in its author's build just before, on one to six nodes of one machine. No graph had over 600,000 triples.
Most cases were written by hand. Random histories held corrected blank nodes against a model, and the states of corrections against a cluster that never folds.

| what happened | the two things that met | now |
|---|---|---|
| A discarded draft, one night's wrong link, or any writer's graph took a living person out of all later releases. | what the filter learns; data that nobody has accepted | mended |
| So did a wrong `owl:sameAs` that its source then just dropped. A patch did not take a link back, and an unchanged release did not restore what had been left out. | the same, after the first mend | mended |
| A purged correction was undone without a conflict when its structure changed, or if a draft had dropped that structure first. | remembered structures; purges | mended |
| A row of a blank node that was deleted and added again cost the structure its labels at the next purge. | the same. Only the fault suite found this one. | mended |
| A blank record that only an edit had linked to the person came back under `--again`. | erasures; resets | mended |
| The senders of a withdrawn or replaced release were told that it was saved. | parts; retries | mended |
| Withdrawing a `DROP` left rows in a graph that a source of quads had taken, in no head and no edit. | sources of quads; withdrawals | mended |
| A language tag missed its capitals in a nested `EXISTS`, and as the pattern of `REGEX`. | | mended |
| A table with only its header went out of a release with a warning. | mappings; the check for a failed download | mended |
| `erase` took a living person's live record, which only an old tag linked to the erased one. Beside a dataset it never ended, and beside nights it stopped as unclear without need. | tags that outlive a purge | mended before it landed |
| A draft that is edited during a purge is refused without need. | | [mended later](retries-and-late-edits.md) |

The worst loss was made by the mend of a leak. A filter that learns can be taught wrongly, and each of its three forms was broken by asking how a publisher would take a mistake back.

**What held.** Late followers, in three forms across two purges. 36 forms of language tags. Parts across purges and discarded drafts, and 25 races of four senders. About 60 histories of corrected blank nodes, and 10 of states through folds.
Exports and Parquet, also when cut off. About 45 tables, folders and downloads. Generated dumps of both shapes with a node killed, and rings, stars and twins across chunks. 1,062 random RDF/XML documents, against the old parser. 320 filtered aggregates, against the old build. An upgrade from 0.5 with corrections, a tag and a draft.

**Bringing a person back** was tried for under half an hour in all, and not for the hour that was asked, in about 70 cases: later releases, patches, other sources, drafts, withdrawals, tags, datasets, restores, the archive, salvage, old disks and damaged files.

**As documented or harmless, and may still surprise.**
- A person returns under a new IRI or as a blank node that the rules *would* equate with them, if the key is spelt otherwise, as `07` for `7`, or the class is a subclass.
- The values of a new record come in if they arrive before its link, if the linking source has been dropped, or if they are in a protected graph and the link is not. A repeated `erase` is the documented remedy.
- A delivered structure with a purged or erased row lies in a scratch chunk for a few seconds of each night. So does an old chunk that is put back under a running node.
- If one of two equal structures is corrected, and the source then sends one, that is the uncorrected one.
- A plain CSV that is cut within its last value is taken.

**Not tried.** Python and the console. Buckets. Real machines, loss of power, full disks beyond one scenario, and 0.3 and 0.4 with the new features. Sources of quads, shapes and imports are not in the fault suite, and nor is a follower.

## A failure that is not mended
`nights-at-failpoints`, seed 1, passed in two runs of CI and then failed once, on the product of fc55f571. It was not run again.
Three senders were sending the parts of one release when all nodes restarted. Each retried while the cluster was compared with its archive. One was then told "already saved", and two got 409, "saved before with other content". The release had taken effect.
The same run also reports a blank node with other labels in later versions. Whether that only follows from the check's taking the release for refused is not known. Neither is the cause. [A later entry](retries-and-late-edits.md) has both.
