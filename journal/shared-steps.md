# One way to share a step among nodes

**The problem.** On 200 machines, 0.6 never saved the first release of 12 billion triples. Five tries each wrote 34,000 chunks, and failed while reading them back, with the machines 89% idle.
A night lost two comparisons to one call that could not connect. On four machines, one that was nearly full, hung or out of inodes stopped a release or a purge for good.

The cause was the same each time. A run has budgets, checkpoints and a memory of bad nodes, and every other step had written its own part of that. Each took a late answer for a failure,
answered it with more work, and threw all away when one call failed. The retry then made the same plan.

## What was built
`node/crew` takes tasks, each with the nodes that can do it. A node has a few calls at a time, and takes its next task when it ends one. A node that fails is out of the step, its finished tasks stay,
and the others take what they can. The node that leads remembers who failed, so that a step which must begin again does without them.

| step | its tasks | after a failure |
|---|---|---|
| reading copies back, for uploads, restores, folds and purges; reading a repeat's chunks | up to 8 MiB of one holder's copies | only that holder's unread copies are replaced, each by a holder with a sound one |
| the searches of a purge and of `erase` | a chunk or a part, for any holder | another holder takes it |
| a fold, the rewriting for a purge, cleaning | fixed to one node, which keeps state for them | begins again without that node. A cleaning's copy goes to the next node at once. |
| a comparison | its own channels, as before | a message has a number, and is sent again. A node that cannot go on gives up its staged files. |

## Options
| question | option | outcome |
|---|---|---|
| What bounds the reads? | shuffle them within the window of two for each node | Not built. The window fills up with the slowest holder's chunks. |
| | **two calls for each holder** | Built. No call waits in a queue of its own caller's making, so a time limit means something again. |
| When is a holder given up? | a limit for each call | That was the bug. |
| | never, while it is up | A disk that reads 1 MB/s would set the pace of all. It is what happens when no machine is spare, since a new copy could only go to the same disk. |
| | **no call ended for 10 s, or eight times slower than the rest with 30 s left, while most others are well** | Built. It counts ticks and not time, so the caller's own pause blames nobody. |
| Who replaces a copy? | the node that leads, as before | Its link was the limit: 1 GB in the first minute on 48 nodes. |
| | **a holder whose copy is sound** | Built. |
| | the writer reads its own chunks back, and the leader none | Not built. A disk that is swapped between the writing and the commit would go unnoticed. |
| How many extra copies? | one more for each chunk every 2 s | That turned a delay into a collapse. |
| | **three for the whole node, and the patience doubles** | Built. One hung holder still costs little, since each extra copy is soon done. |
| How is a file's key found? | ask all nodes for all they have | 1.6 GB for 1,200 files of one triple. |
| | **ask only about the files that the request names, and fetch each list from one node** | Built: 70 MB. |
| Which of two files of one name counts? | the later, by the nodes' clocks | Not built: that is a guess. |
| | **the node that stages one tells all to drop any other content, and two that still differ are both missing** | Built. |
| How do repeating senders share the reading? | holders remember their verdicts for a while | Not built. A copy that is damaged just before a retry would be acknowledged. |
| | **sender *i* of *n* reads every *n*th chunk** | Built. Each still looks at the chunks that have no holder. |

## Figures
These are the scripts that showed the bugs, with a build at `opt-level` 1, on one machine of 32 cores with a load of about 100. So trust the bytes. Those of 0.6 are from the scripts' own notes. It has not run on 200 machines.

| | 0.6 | now |
|---|--:|--:|
| a first release on 48 nodes, with one disk at 15 MB/s and the leading node's link at 20 MB/s | not saved in 65 s | saved in 21 s |
| what the leading node moved for that | 1 GB in a minute | 1 MiB |
| traffic for 1,200 files from 48 senders | 1.6 GB | 70 MB |
| reads for the repeats of 32 senders | 32 times the release | once |

## Wrong guesses, and what is left
- The purge behind a link that loses large packets seemed to need a memory of time-outs. But the nodes that time out are the sound ones, which call the bad one. The probe for cuts now fills a packet of 9,000 bytes each way.
  That purge still takes a minute or two, since each of its steps must first fail once. A release beside such a node was saved after 78 s.
- A cleaning's worker was blamed when the node that should keep its copy was full. So the worker now goes on to the next keeper.
- **A comparison, a fold and a cleaning still begin again** when a node that has state for them fails. Only the staged files, which cost most, are kept. To keep more, each node's range of hashes would need a second copy.
- The node that leads a release still lists all its chunks, as the catalog's record does, and makes one call for each 8 MiB of copies.

## What it costs
A request for a file tells all nodes of it, after it is staged, where it asked them before. A node that does not answer delays a lost part's 410 by up to 20 s.
One sender's repeat no longer shows that all chunks can be read; all of them together do.
