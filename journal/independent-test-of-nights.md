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

Only one showed a fault. A draft of 0.4 had lost its check for a tenth, which the conflict with a live edit hid unless the publication had `--if-match`.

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

## The scripts of earlier reviews
All 414 ran against f4307264, and 376 passed at once. Another 11 passed once they had the binaries of 0.3 and 0.4, or planted bugs. None of the others shows a new bug.

| scripts | why |
|---|---|
| two `access-confined-writer-*` | They showed their bugs in 0.5 too. One is a known issue, and the other a limit of the promises. |
| seven that [these](sources-and-edits.md) [three](the-filter.md) [entries](one-place-for-an-id.md) excuse | Each stops where its entry says: at a refusal that the new meaning of writes asks for, or at the want of one. |
| `drain-drops-tagged-version`, `rules-set-ignores-memory`, `rules-groups-ignore-memory` | They pass with the line `# end` allowed for, or with `--unframed`. |
| `history-salvage-drops-versions-after-restore`, `storage-new-cluster-wipes-unsalvaged-disk`, `storage-salvage-takes-restore-for-fork` | No entry excused them. They pass with `--accept-old-disks`. |
| `input-rdfxml-crlf-alters-literals`, `input-sssom-open-quote-drops-rows` | Nor these. They use an empty file of rules, and count lines. Their inputs are still read, and refused, rightly. |
| `input-failed-import-pass-is-ignored`, `consensus-large-catalog-slow-links` | **No verdict.** The first finds no child process to kill, and the second did not fill its catalog in time on a crowded machine. |
