# Which blank nodes a replacement keeps

This is how release 0.5 did it. It has since been replaced by [the difference of two releases](difference.md), which does not read the graph back.

**The problem.** OBIB's release of 2021 was ingested plainly, and then replaced by that of 2023. The canonical diff had 25,530 rows about 888 named things, led by axioms that had not changed.
Had the first release been a replacement too, it would have had 8,752 rows about 341. But one note on one blank node, in another graph, brought back the 25,530.

Both came from [deriving labels from a hash](graphs.md#blank-nodes) of the structure and its graph. Only a replacement could match a replacement. And since a label could be
[carried into another graph](bugs/staged-blank-nodes-merge.md) and then be given again, any update about such a node changed a salt, for its whole graph and one in 64 others.

| option | |
|---|---|
| Leave equal structures out of the diff | The patch must turn one export into the other, labels included. The run would still delete and derive them all. |
| Derive the labels of additions from their structure too | Two files with equal structures would share nodes, every upload would pay, and stored data would gain nothing. |
| A salt for each structure | The catalog would have to list nodes. It mends the update, and not the plain ingest. |
| **Compare the release with what the graph holds, and reuse those labels** | Built. The others were only reasoned about. |

## How it works
A replacement reads its graph's triples with blank nodes from the latest version, and from the batches that wait. It pairs structures of equal shape, each stored one at most once.
It leaves out a structure of which another graph has a node, and one with a node that a rule made. All other nodes get labels of the new batch. The chunks hold the final labels, so withdrawals,
purges and backups know nothing of this. A label means nothing any more, so the data of 0.3 needs no conversion.

A `COPY` may come between that reading and the saving. So the batch is saved on condition that it knows of the last one on record, which the catalog could already check. If it does not, it reads the patches and
updates that it missed, and writes its last chunks again only if they concern it. The opposite race, an update that has missed a replacement, went away when updates became serializable.
That removed three fields of a batch's record, a refusal, the catalog's check, and the second way to relabel.

After 500 tries it keeps no node, so it cannot starve. Beside 32 clients that saved about 330 batches a second, three replacements in a row kept every node, and took 1.3 to 2.6 s with their runs.

**Ranks.** The old order within a structure was by colour, with ties in the order of the file. That worked only because two releases are written alike. Stored triples come in the order of their ids, so
equal branches would be paired crosswise. A walk from the rarest colour keeps each branch together, in linear time. A full canonical form (RDFC-1.0) can take exponential time, and a miss here costs only a change.

## Results
| OBIB 2021, then replaced by 2023: rows and named things in the canonical diff | 0.3 | now | first release stored by 0.3 |
|---|--:|--:|--:|
| ingested plainly | 25,530 and 888 | 8,752 and 341 | 8,752 and 341 |
| a replacement, and then a note on one node | 25,530 and 888 | 8,762 and 341 | 8,762 and 341 |

**Cost.** Additions, patches, replacements without blank nodes, and those beyond the memory for them, do none of this. Saving a replacement of 600,000 triples, half of them with blank nodes, takes one node
1.3 to 1.8 CPU seconds, against 0.5 to 0.7 in 0.3 (release builds, six each, on a busy machine). That is about 3.5 µs more for each triple with a blank node. A profile of a test build is flat, and most of its top is
reading the version: the terms' text, and two look-ups of each node in other graphs.
If no holder of a partition answers, the read gives up after 30 s, as any heavy read does, and the batch is saved with new nodes.

## Large releases
The uploads' own room for this is 5 MiB of 1 GiB, and a real ontology needs ten times that or more. More of the uploads' share could deadlock with the parser of the same upload, which may need three quarters of it.
Holding the chunks on disk would at best double the room. So a replacement now borrows from reasoning, which is idle while a release is loaded, by taking an audit's permit: a quarter of that share, and then another.
An attempt that begins meanwhile makes do with the rest. If one is under way, the replacement waits 5 s for it, and then goes without.

| the same release twice, on a node of 1 GiB | triples with blank nodes | changed | the node's peak |
|---|--:|--:|--:|
| five copies of GO 2013 | 885,035 | 0 | 297 MiB |
| eight copies | 1,416,056 | all | 330 MiB |

## `MOVE` from a staging graph
We first thought that an update must keep the nodes that it reads. But after a `MOVE` nothing tells a node of the source from its twin in the target, unless a third graph has one of the two.
So `MOVE` pairs the structures that no other graph has a node of, by the same code as a replacement, and adds the target's nodes in the place of the source's. It reads the whole version, so any change
that comes before it is saved has it evaluated again, and it needs no catching up. It may take half of a query's memory for this, and beyond that pairs nothing.

| for `COPY` | why not |
|---|---|
| keep the target's nodes in the target alone | The standard has both graphs share their nodes. A join between them would lose rows, and the union would have each axiom twice. |
| give the source the target's nodes too | It is right but for labels. But it writes to a graph that the request only reads, which may be protected, or outside the token's rights. |

In a dataset the third graph may be hidden, and to ask would tell of it.

## A release that waits in a draft
| option | outcome |
|---|---|
| label it anew at publication | That rewrites an acknowledged batch, breaks the draft's later changes that name its nodes, and repeats the run. Not built. |
| let each later replacement take the new labels of the drafted one | **Chosen**, for up to 20,000 triples. Publication already refuses a kept node that has got into another graph. |

A discarded draft frees its ids, so the same id could make a lent label again, for another node. A drafted replacement's labels therefore have a random part.

## Looking for one mechanism for the rest
Four ways to load a release still change its labels. For three, we ran each way to keep them on a real node, with one triple in each file. None was built into the product.
For `COPY`, a patch brought the rows that it would write. The other two are what release 0.4 does, so we ran that.

| way to load | how it keeps the labels | what then happened |
|---|---|---|
| `COPY` | The target keeps its own nodes. | A join of the two graphs gave no row, where the standard gives one. |
| `COPY` | The source gets the target's nodes too. | The join was right. But withdrawing the staged file left its triple in the staging graph, since the `COPY` now asserts it. |
| a graph of a dataset | It ignores hidden graphs. | A hidden consent about Monday's sample held of Tuesday's. |
| `MOVE` from a new staging graph | It ignores the last one. | After Monday's `MOVE` was withdrawn, Monday's and Tuesday's graphs had one node. |

No other mechanism can do better while a node has one label:
- Before a `COPY` its two graphs have different nodes, and afterwards the same. So one graph's labels change, and the source's triples belong to their file.
- A dataset's label must change if a hidden graph speaks of the node, or two files are joined. If it changed only then, it would tell of that graph. So it always changes.
- Monday's `MOVE` into an empty graph cannot be told from a renaming, which should keep its labels. So one of the two nights changes them, once.

The larger diff is the right cost in all three. The fourth way, a release beyond the memory, has no such obstacle. It needs connected components and a join on disk, and has not been tried.

## What is left
- What other graphs [once held](bugs/input-withdrawal-merges-blank-nodes.md) now counts too, and [a graph of a dataset](bugs/input-dataset-moves-hidden-fact-to-new-release.md) keeps no node.
- A release that comes by `COPY`, or by a `MOVE` in a dataset, has the staging graph's nodes.
- Both releases' triples with blank nodes must fit in memory, as one had to before. Pairing them on disk has only been reasoned about. Keeping those that fit is safe, but the stored triples come in the order of their ids, so few structures would be whole.
- `MOVE` keeps nodes from one staging graph night after night, but not from a new one each night, as 0.4 did. Withdrawing Monday's `MOVE` would put its nodes back into Monday's graph, while Tuesday's release has them too.
  Only a refusal of that withdrawal would make it safe, and a blank node belongs to its file. So Tuesday's `MOVE` gives such a structure labels that no staging graph has had, and later nights keep those.
  To do so on Monday already would change every blank node of a graph that is merely renamed.
