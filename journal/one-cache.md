# One cache that evicts

## The problem
There were three ways to keep what had been read: pages of tables that hung on their parents for good, a small set-associative cache
for the pages beyond those, and a run's hot blocks. The first and the last never evicted. That suited a process that ended with its
run. An engine that outlives its runs would keep the first night's blocks for ever, could not shrink when idle, and would hold a
purged file's pages in the second cache after closing the file.

## The options
| option | why not, or why |
|---|---|
| One `quick_cache`, keyed by file and offset | [This was the plan](segment-container.md). But its locks are shared by all workers, though a partition has one, and to forget a file it must go through all its items. |
| A small cache for each thread in front of that | It needs no change to any reader. But a node has hundreds of threads, whose copies no limit counts and no purge reaches. |
| Our own large cache over `O_DIRECT` | The page cache takes whatever memory a night leaves, and serves the node's queries too. At 1 GiB it had 820 to 950 MB, where the budget could promise a cache 44. |
| **Items on their owner's shelves, and one clock over all** | Built. The others were only reasoned about. |

A place on a shelf has its own mutex, which is never contended in a run. The clock has weak references, so dropping a segment frees
its items at once, and "forget a file" needs no call. The cache has the room that was for blocks, and whatever tables that are being
built leave of theirs. Before, tables could not use the room for blocks: 12 MB of 44 at `--memory 768MiB`.

A page could be reached without a lock, and now takes two or three. So a reader keeps a *finger*: the leaf that it used last, with the
number of its table, so that a finger used on the wrong table is only slow. Rising look-ups take the locks once for 128 blocks.

## What was missed at first
The readers of texts and of quads had no fingers, and the latter asks its table once for each triple. They have them now.
`Reader::read` asked for the start of the eighth block ahead in every look-up, which would have moved the finger to and fro. It now asks
only if the span goes beyond the present block.

The change was not measured by itself. It is meant to gain nothing while each run is a process.
