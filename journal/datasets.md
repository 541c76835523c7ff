# Datasets

## The problem
Some readers may see only some graphs. Filtering the whole closure cannot be right: a derived triple has no graph, and a hidden `owl:sameAs` rewrites visible facts. So each dataset needs a closure
of its own, in every version, and no answer from it may depend on any other graph. An update that touches no dataset must cost about what it did.

## Where a dataset's run goes
| option | why not |
|---|---|
| One engine run that keeps all closures | Every operator would need to know of several stores. |
| The side slot, beside the live run | A version would wait behind a night's draft, or stop that draft for every edit, so that none of its rounds ever ends. |
| A slot for each dataset | A port, a process and a share of the memory for each, even while it is idle. |
| Compute it when it is first read | Its readers would pay for the nights, and a purge could not promise that it is gone. |
| **The live run lends its slot to one dataset after another** | Chosen. |

Only the last was built, so there are no figures for the others. Attempts, checkpoints, repair and merges are unchanged: `slots.rs` answers its three questions for one more kind of run. The result is a preview, as a draft's is, under a number that no version has.
So every cache, hold and task tells it from other closures without knowing of datasets. It has its own layout, and shares no segment or id.

The datasets go first, and the closure of all graphs last. If changes have come meanwhile, the datasets get a second run with the log sealed. With the other order every run of a dataset would be sealed, even its first.

## Costing nothing
A dataset lists its closures by the first version that has each. A version that does not touch it changes no record of it, and its readers keep their caches.
To know that without reading chunks, a batch's record has the graphs of its rows, cut down to common starts beyond 2 KiB. A purge erases that list, since a graph's name may be a person's. A record without one touches every dataset.

`DELETE DATA` without a graph deletes from every graph, and is the commonest kind of deletion. It would have cost a run of every dataset. So the upload looks its triples up in the latest version, and records that version and the
graphs that held them. A dataset that has none of those graphs, and has not changed since that version, is passed over. A withdrawal can bring such a triple back, so there the record is not trusted.

Measured on three nodes, 22,000 triples, ten datasets of 2,000. CPU time of all processes for one update, in a development build on a busy machine; three alternating turns of 50 updates:

| update | no datasets | ten | ratios |
|---|---|---|---|
| insert in another graph | 246 to 259 ms | 242 to 253 ms | 0.98, 0.99, 0.98 |
| delete that from every graph | 288 to 305 ms | 307 to 309 ms | 1.07, 1.05, 1.01 |
| insert in one of the datasets (turns of 25) | 237 to 249 ms | 402 to 418 ms | 1.70, 1.68, 1.75 |

Each of those datasets took 73 KiB for one copy.

## What the two clusters showed
The test sends one cluster random hidden changes, and the other none, and compares all that a confined token is told. It does not sort the rows of queries, and that is what found both of these.

- **A hidden deletion gave its terms ids in the dataset.** A deletion from every graph belongs to every dataset, and the engine numbers all terms of a chunk. No triple showed them, but the cursor of `/graphs`
  differed. A reader could have told from ids whether a guessed IRI had ever been deleted. Such rows now wait until the rest is numbered, and their terms are only looked up (`engine/load/known`).
- **New terms were numbered in the order in which their chunks came,** which is a race between workers, and also depends on the sizes of chunks with hidden rows. A dataset now numbers up to 1,024 terms of a partition by
  their hashes. More keep the order of the input, in which they pack better, and so their order of rows may differ between two runs.

I had found one more by reading. A batch records only the prefixes that it was the *first* to declare, so a hidden file could take a prefix from a visible one. The record now also has all of a file's own prefixes.

## Publishing a draft that changes a dataset
A draft has no datasets, so theirs must be made when it is published. At first its command made its batches live and ended the draft, and a live run then waited for the datasets. That needed no new input for
their runs, and was wrong. An independent check cancelled that run: the client got a 409, the draft was gone, and the next run published its changes in a version without `from_draft`.
The simulation had missed it because its check had been written from the code, and allowed just that.

| option | why not |
|---|---|
| Answer 202, and keep `from_draft` for the next run | Either the log stays sealed behind a dataset that cannot be computed, or other changes join the version and the checks mean nothing. |
| Take the batches back if the run fails | Lists, backups and the nodes' own records have seen them by then. To the nodes it would be lost history. |
| Previews of the datasets in the side slot | Live changes would wait less, but each of those previews would have to catch up as well. |
| **The datasets' runs read a view of the catalog with the draft appended** | Chosen, and the only one built. |

The draft stays a draft, and the command that ends the last dataset's run also records the version. The conditions of publication are tested after every command until then. If the draft gets a change,
is discarded, or loses copies, or a purge comes, the run fails and the request starts again with its checks. That costs the datasets' work so far. A lost batch fails the run too, so that the seal waits for no operator.

The same check found that a dataset's run said `published` as soon as its closure was whole, with a version that might never come. Its report now stays open until that version exists, and says `cancelled` if the closure is given up.

## Dropping
A dataset that is dropped leaves all versions at once. If it stayed in the old ones, a token for a later dataset of the same name could read the earlier one's graphs.

## Not done
A dataset's first closure is made by the live run, so updates are saved meanwhile, but wait for their version. It could be made in the side slot, and then [catch up](catching-up.md).
