# Attempts and checkpoints

**The problem.** The dataflow cannot be cancelled and does not survive a broken link, a crash in round 30 may cost only three
rounds, and a night's round lasts about 150 ms, so whatever is done per round or per attempt has to be nearly free.

All timings are from a 32-core machine whose load average was between 50 and 150, with nodes on loopback. They show orders of
magnitude. Reasoning runs at low priority, so on that machine one 5-million-triple closure took 37 s for 8.6 s of CPU.

## Shape (8d6f833)
Only the first of each pair was built; the others were only reasoned about.

| chosen | instead of | why |
|---|---|---|
| Members follow their own copy of the catalog, and make repeatable calls to the coordinator | a control connection to each member, whose life is the attempt's | The catalog already ends an attempt when a node restarts or falls silent, or the leader changes. A second notion of liveness could only disagree with it. |
| The child only reasons and writes plain files; the node syncs, copies and fetches | a child with its own connections | The node's connections are warm, and the child needs no runtime and no catalog. |
| The coordinator shares out each feed | each member working out its share | Members' copies of the catalog differ in age, and repair changes who holds a chunk. Two views could leave a chunk to nobody: a wrong closure. |
| A checkpoint for every round | one for every other round | With three rounds allowed, every round gives a save two rounds of slack, and every other round only one. |
| A file for each segment | one file for a node's whole round | A partition's segments must be on its homes, and a node's backups are spread over all the others. |
| A roll call before each attempt | waiting for the catalog to call a node down | A killed node breaks its links at once. |

## What it costs (fd3a6d3)
| | start | waiting for checkpoints | finish | the night |
|---|---|---|---|---|
| 4 nodes x 4 workers, 20M, three nights | 0.02-0.11 s | 0.00-0.10 s | not measured | 1.4-1.9 s |
| 12 nodes x 4 workers, 20M, three nights | 0.01-0.03 s | 0.00 s | not measured | 2.2-2.9 s |
| 30 nodes x 1 worker, 10M, second night | 0.03 s | 0.00 s | not measured | 1.3 s |

The finish was hidden because phases then summed each round's slowest worker, which came to more than the run took; they now follow
one worker of each member. A full closure writes 1.2 times its final size, since segments that are merged in the run are saved twice.

The nodes themselves used 10 to 25 ms of CPU a round each, in small runs as much as their workers. A profile put most of it in the
kernel, led by creating, syncing and renaming files. That is 2 to 4% of a 150 ms round on four cores, so it was left. If it comes to
matter, checkpoint every other round while rounds are short.

## Failures, on three nodes
| fault | seen |
|---|---|
| a member killed in round 30 | rounds redone: 1 to 3; in the quickest case the whole run, crash included, took 1.0 s |
| the coordinator killed in round 30 | rounds redone: 2 or 3; the next attempt began 3.2 to 5.2 s after the run did |
| a member or the coordinator paused in round 40 | the next attempt began 6 and 8 s after the run did |
| two members cut off from each other, both ways or one (by hand, in network namespaces) | next attempt after 5.0 to 5.5 s, without one of them |
| only their dataflow port cut (likewise) | 40 s: pings pass, so it takes TCP's time limit and then a failed connection to learn whom to leave out |

The last row has since come down to 5.5 s: see [slow-links.md](slow-links.md#a-cut-of-the-dataflows-port).

## What went wrong
- The first whole run hung after its last round: the coordinator took one lock twice in one expression.
- With all of one node's segments corrupt, each attempt found one of them, and the night took 103 s. A member that has met a bad
  file now checks all its segments first: two attempts, 0.5 s (d3f2eaf).
- After a cut, the resumed attempt took 10 s rather than 2, since fetches tried the unreachable holder first. They now prefer the
  attempt's members (69f497c).
- The transport tells of a broken link by a panic in a thread of its own, which need not wake the workers. Any panic in the child
  now ends the attempt (9d7f678). This was found by reading; no test hung.
- An attempt used to balance the partitions over its nodes. On 50 machines with 3 billion triples, the night after a node came back
  spent 8.3 s starting, about as long as a whole night, while that node fetched its share. An attempt now stays with the nodes that
  hold a partition, and partitions move between runs.
- I expected workers' busy time and the time to save to reveal any slow machine. They reveal a slow disk, but not a process that is
  frozen 99% of the time in a tiny run, which is nearly always frozen while it waits. The fault suite found that: 82 s for a
  0.3 s run. Nodes now measure their own stalls too (e719677). Nor do they reveal a [slow link](slow-links.md).

## A cause hidden by its consequence
`corrupt_files_that_a_run_comes_upon_are_replaced` failed at cdcb4cd, with nearly every attempt ended by "MergeQueue poisoned". When a worker
failed, the courier unwound and dropped its end of timely's transport, whose threads then panicked. That panic reached the node first, and the
process was killed before it could name the corrupt file. The courier now leaves the transport alone when it gives up. The test is unchanged,
and one in the engine shows the stray panic without the fix.
