# Which graphs hold a triple

0.1 knew one bit about the input: a triple was asserted or not. To delete, or to replace a release, a run must know every graph that
holds a triple, apply its batches in order, and say which triples gained their first graph and which lost their last. Built in 81a5fd9.
Only the chosen design was built; the others were reasoned about. Quads have since [moved to their subjects](loading.md).

## Where the graphs are kept
| option | why not |
|---|---|
| a fourth column in the entries | An entry is one `u128` with no bit to spare, and a triple may be in any number of graphs. |
| one sorted run for each graph | Clearing a graph is cheap, but to ask whether *another* graph holds a triple costs a look-up in every graph. Data with a graph for each statement exists. |
| with the subject's entries | It saves an exchange, but a giant subject lands in one partition. The trick that spreads its entries needs a copy by object, which would double the size. |
| nothing for the unnamed graph | Plain loads would cost nothing more. But each change would have to consult the flag in one partition and the quads in another, and sources in named graphs, which are the point, would pay in full anyway. |
| **quads by triple, placed by a hash of the triple** | chosen |

All graphs of a triple lie together, so one merge of sorted changes with sorted quads gives both outputs. The hash makes hubs irrelevant.
The price is one more exchange and one more sort for each loaded triple, and a scan to clear or to list graphs. A 64-bit mask of graphs
for each block lets the scan for a few graphs skip most blocks.

The blocks are not those of entries. Those spend 12 bits on an id's partition however few there are, and with subjects of all
partitions mixed that would be paid twice. So an id is split into two columns, subjects are stored as steps, and a block lists its
graphs once.

## Order
Graphs, deletions and clearing are all *in the chunks*, and a replacement is a first chunk that clears. So the engine knows no kinds
of batch, a request of several operations needs nothing new, and backups carry it all by carrying chunks. A change is stamped with its
chunk's position in the feed and its operation's place in the chunk. Any worker can still load any chunk at any time: the latest
stamp wins in the sort. A clearing goes to all workers, and becomes one deletion for each stored quad of its graph.

Loaders used to attach representatives to candidates. Now the partition that nets sends the candidates, so loaders send it the aliases
of the terms that they send it. Asking for them afterwards would have cost two more exchanges a night.

## What it costs
20 million generated triples, 45.9 million facts, three nodes of two workers, on a machine that was busy with much else. So the times are
CPU seconds of the reasoning processes, as the range of four runs of 0.1 and three to six since.

| | 0.1 | now |
|---|---|---|
| disk for a fact, which varies with how far merging has got | 10.8 to 11.3 B | 12.4 to 13.0 B |
| saving the batch (CPU of the nodes) | 8.5 to 9.9 | 8.2 to 10.9; 11.2 as a replacement |
| first run | 28.0 to 31.7 | 31.9 to 37.3 |
| `--rebuild` | 27.2 to 31.8 | 36.5 to 40.1 |
| a night of 1.25% | 1.1 to 1.5 | 1.4 to 1.9 |
| replacing all 20 million by themselves | | 16.6, and no new entry |

The guess beforehand was 6% more time. It is 15% for the first run and over 25% for the rebuild after it, and a profile did not explain
the difference between those two. It shows about 200 ns a triple, spread thin: packing quads three times (for the wire, as a sorted
portion, for the segment) is a quarter, and the sort a little more. A sole portion need not be packed, and absorbing could merge the
gained triples, which are sorted already. The first [was done later](rebuild.md). `tessera reason` has no use for graphs and skips all this.

## When a triple is lost
`Netted::lost` is the input for [deletion](deletion.md), which came later. Where that is too dear, the workers leave the dataflow in order, and
the run starts again from nothing. Had one worker simply failed, the broken links could have been reported before the reason.

A rebuild nets its first feed against nothing, so it cannot lose anything. Its later feeds can, and a stream of patches would start
it over for ever. So a loss that throws work away counts as a setback, and the guard that holds back withdrawals holds back replacements
and patches too. A loss in a run's first feed does not count, or every night with a deletion would refuse them.

## Blank nodes
This has since been [replaced by a comparison](keeping-blank-nodes.md).

Labels are local to a file, so a plain replacement replaces every triple with a blank node. They are now labelled by their connected
component: a hash of its Weisfeiler-Leman colours, a number among the components that look alike, and a rank within it. Any one-to-one
labelling is right, so no canonical form is needed, and colours that tie cost only churn. It is done while saving, from the batch's
content and graph alone, so no withdrawal can change a label.

| releases | really removed | only relabelled | removed by the replacement |
|---|---|---|---|
| RO | 135 | 3,854 | 135 |
| PATO | 2 | 12,387 | 2 |
| OBIB | 2,368 | 5,594 | 2,368 |

The triples with blank nodes must fit a part of the memory for uploads. If they do not, they keep the labels of their batch. So
the saved chunks depend on the node's memory, and the hash that recognises a retry is taken before the labelling. A restore can
therefore check only the size of a replacement against the record, beside the checksums of its chunks.

Taking a quarter of the uploads' memory for this made small nodes cut smaller chunks, which a test of copies noticed. It now takes a
thirty-second, and a quarter of what is beyond 256 MiB.

## Backups made by 0.1
Their labels lack the prefix `tsr`, so no patch could name them. Reading such a chunk adds it, and the content hash leaves it out, so the
recorded hashes still match and a retried upload still gets 200. They have no order; any will do, since they only add.
