# A batch says what it does

## The problem
A review of 0.6 found some twenty bugs with one cause. Three places each worked out what a batch does to whole graphs:

| place | went by |
|---|---|
| `Batch::band` | whether the batch has any triples |
| `SourceChange::of` | a list that was guessed from the update's text, and cut at 256 graphs |
| `Reach` | the rows |

For `DROP g` alone they agreed. For `COPY g TO old; DROP g` the first said "an edit, which masks each row", and the second "the edits have ended". So the masks hid every later release, and nothing listed them.
The same kind of mistake was in code written for one graph: it hashed a row without its graph, and took a patch to reach only the graphs of its rows.

## Ending a graph
| option | why not |
|---|---|
| Let a clearing by an edit end the graph | It needs no new row, but changes what 0.6 stored. A rebuild would differ from the closure. |
| A fourth band | The band is per batch, and one request may end one graph and replace another. |
| Split a compound request into batches | A request has one id, and is withdrawn as one. |
| **A row, `Action::End`** | Chosen. About 30 places had asked `== Clear`, and now ask `empties()`. |

The record's list, `Traces::emptied`, is read off the chunks, so it cannot disagree with them. `DROP ALL` writes a row for each graph that holds something or has a source. Beyond 1,024 graphs the record keeps only those that have had a release.
Hashes that tell a retry take an end for a clearing, so a request that 0.6 saved can be repeated after the upgrade.

The engine keeps one stamp for each quad and batch. After `DROP g; INSERT q` that stamp says "edit", so the closure still thinks that the old source supplies `q`, beneath the edit. That changes no asserted row: whatever ends that edit also resets or restores the supply. It can show such a correction as agreed once another source gains the graph. Two stamps would need another order of causes in every segment.

A wrong first plan was to have `PUT` and `COPY` end a graph that has no source, so that no new edit masks unnamed rows. But each end stays in every node's `Sources`, about 150 bytes for each `PUT` for good, and could not be retired after a gain. They still clear. Instead a fold now asks whether the cleared graph was its source's at that place, and a `PUT` is saved only while its graph has no source.

## Naming the quads of a deletion
0.6 gave up naming graphs if anything was inserted earlier in the request. A new step for such a deletion would cost a run in a scratch draft. But only a step's first statement reads, so every later deletion is in the text. The step looks out for just those triples as it adds rows. Memory is bounded by the text.

The plan was that a deletion stores nothing if no graph holds its triple. That row is how a sender learns that the fact still follows from the rules, so it stays. It used to go to the unnamed graph, where it masked a later release. It now goes to a graph that no source has.

## `PUT` and `COPY`
`PUT` compares on the closure of all graphs, also through a dataset, and pairs structures as `MOVE` and releases do. The held rows with blank nodes wait in memory, within the limit of the request's own rows. A sender that may not read the graph would learn its content from the number of rows, and so is refused.

The first `COPY` paired any equal structure. An old test then failed: withdrawing a `DROP` attached Monday's donor to Tuesday's sample. So `COPY` and `MOVE` keep no node that another graph has or may get back, and none within a dataset, which cannot see the other graphs. Those structures become corrections.

## The model test
`model/requests.rs` sends 100 random requests for each seed to one node, with a fold after every few releases. It takes about a minute a seed on a crowded machine. It fails on 0.6, and found what no script showed:
- `DROP ALL` left a source of quads listed if that owned the unnamed graph.
- [After a purge, any sealed patch stopped the folds](bugs/source-sealed-patch-stops-folds-after-purge.md), as it did in 0.6.
- A deletion without a graph, sent while no source existed, would have stopped the folds of one that had been dropped and came back. That was found by reading, after the test had waited in vain for another reason: a draft's base is kept for ten minutes.

## What stays open
A purge forgets a deletion from a graph that has no source. If a source of quads gains the graph, the row comes back, and without the purge it would not. To keep a hash of every deleted row of every graph would undo much of a purge. To end those masks at the gain needs another kind of row, and a reload of the release whenever an earlier edit is withdrawn. The model avoids those rows.

Four of fourteen seeds showed another effect of a purge. A release of quads notes its graphs after purged masks have taken rows out. If those hide all its rows in a graph, the source does not own that graph until a release has another row there. No seed showed a wrong row.
To note the graphs first would put an erased IRI into the record, so it must happen between the filter and the masks. The model avoids such releases.

## Costs
- A dataset runs for each patch of a source that has any of its graphs.
- A deletion without a graph after an insertion now reads, and may have to publish what waits.
- A base needs two later releases and not one, so one more whole release stays on the disks.
