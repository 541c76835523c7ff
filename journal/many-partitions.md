# A query on thousands of partitions

**The problem.** 200 machines have nearly 4,096 partitions. On 400,000 triples, a grouped join cost 60 to 270 times as much CPU with 4,096 as with 32. The target is 2.

**Wrong guess:** that a query sent one request for each partition, and not for each node. It already made one call to each node. The profile was flat, with a third in the kernel's switches between threads.
A stage had one *task* for each partition, and a task costs a call, a sandbox's turn and several round trips to its node, whatever it finds.

| CPU s on all nodes, for the first such query on a version | 32 partitions | 4,096 | |
|---|--:|--:|---|
| before | 0.10 | 6.2 to 6.5 | eight nodes on a quiet machine, three turns |
| a task takes every k-th partition, if they have few rows together | 0.03 to 0.07 | 3.6 | the same |
| a sandbox also gets the counts of aliases from its node | 0.05 | 0.62 | four nodes on a busy machine, once. Later queries took 0.025 and 0.38. |

The second cause showed only once the first was gone. Each sandbox asked every partition twice about its cliques, for each version.

## Which partitions a task gets
| option | |
|---|---|
| Send several tasks in one call. | The round trips within each task stay. |
| Group the partitions by the node that holds them. | Reads stay local. But holders change while a version lasts, and the order of rows must not, or pages would not fit together. |
| **Every k-th, with k from the plan's estimate** | Chosen. It depends only on the version. Most reads are remote, so k is over 1 only while a task has under 2,048 rows, and 64 tasks remain. Up to 127 partitions nothing changes. |

## What stands in the way
The ratio is still 12 to 15. Each of 4,096 partitions is asked, and opens its segments, a cursor and a block for four rows: about 90 µs each, with no function over 7%.
To reach 2, a node's small partitions would have to share one segment.
