# A reasoning process that outlives its run

## The problem
Every run started a process on every node. Each parsed the rules, dialled the others, opened every segment, counted the predicates and fetched the schema.
An update then took a commit of the catalog for each round, and seven more. One triple cost 0.3 s of CPU on 6 nodes and 22 s on 96.

All numbers below are from `benchmarks/updates.py` on 6 nodes of one worker, held to 4 cores of a machine whose load average was between 20 and 250, over 1.5 million
generated triples. So only CPU is given. It includes the update's report and kept changes and the query that checks it, and leaves out what idle nodes use.
Half of the updates delete. Each is a single measurement.

## The process
Only the first of each pair was built.

| chosen | instead of | why |
|---|---|---|
| Each attempt is still an execution of its own, on threads and links that stay | an attempt that outlives its publication | Files stay named after a job that ends, and each attempt has its own memory, owners and start. So a draft's run can use the same process. |
| The processes shake hands on their old links, and if one is gone all start afresh within the attempt | the coordinator asking who has a process | A process can die after any roll call, so the fallback is needed anyway. A process that ends breaks its links, which ends all the others. |
| A segment is closed once its name stands for another inode or change time | telling the process of merges, repairs and purges | It covers whatever deletes or replaces a file, an operator included. |
| A process that holds much memory after its run ends | having the allocator give memory back | That needs `unsafe`. Ending also bounds leaks, and a large run does not notice a start. |

The handshake has to name the attempt. A member whose copy of the catalog lags can be at one attempt while another has skipped to the next, and on old links they would
mix two changesets. Counts, tables and plans are kept only if the attempt starts from the very version that this process published.
A rebuild's process is not kept, since a thread cannot raise its priority again.

The process that was [started ahead](thin-rounds.md#memory-that-is-touched-ahead) to touch a large change's memory has gone, with its two tests. It served only nodes with over 3 GiB
for reasoning, where it had saved about 15% of a night on virtual machines. What its removal costs there has not been measured.

## Where the rest went
We had expected a resident process to remove most of an update's cost, and parsing rules and counting predicates to lead what was left.
A profile showed instead that half was in system calls, led by switching and waking threads:

| threads | share |
|---|--:|
| the dataflow: router, senders, receivers | 29% |
| workers | 9%, most of it for deletions |
| consensus and its log | 31% |
| the node's other calls and files, reports | 28% |

So an update costs what it sends, and the limit is a number of messages: three commits (save, start, publish), one synced copy of each touched partition, and two exchanges a round.

- **The last checkpoint brings the publication** (`Command::InTurn`). Three commits become one. Each part is checked as before, so a batch that comes in between only makes the catalog pass over the publication.
- **A small change does not save its first two rounds.** Its rounds are quicker than a checkpoint, so round 3 waited for one anyway. The promise of three rounds holds as it is.
  Calling several thin rounds one round would save more, but would only have reworded the promise.
  At first it saved every third of twelve rounds, as measured below. A small night then had too few checkpoints for the test that pauses the coordinator at its 41st.
- **The writes that wait on a node start one run, and note their effects in one commit.** Each had proposed both for itself.
- **A partition that keeps its files is not asked again.** For each version every node asked every partition about its hubs, which grows with the square of the nodes.
  Those replies, and a report's counts, are now remembered under the partition's files.
- *Bundles at a fixpoint* were not built. One update touches a few partitions on different nodes, so there would be as many bundles as files, and every reader would have to open them.

These four were measured only together.

| ms of CPU for an update, beside other work on the same cores | 1 client | 400 clients |
|---|--:|--:|
| release 0.3 | 394 | 17.2 |
| the resident process (and all else since 0.3, such as saving in groups) | 267 | 12.6 |
| with those four | 237 | 10.9 |

That is far less than we had hoped for from the four, and within what the load of the machine moves: with the resident process alone, an earlier measurement gave 400 ms,
and 770 without it.

## What is left
Every exchange still involves every process, and a deletion takes many more exchanges than an addition. Starting a run and its attempt are two commits with a roll call between them.
Latency and updates a second on a quiet machine, and the CPU on 96 nodes, have not been measured.

## A planted bug that stopped showing
`superseded-publication` publishes an attempt's first checkpoint. Since a small change no longer saves its first two rounds, that checkpoint has bundles, and publishing it crashed the nodes where it had given a wrong answer.
The suite counts that as a miss. The bug now has a scenario of its own, `only-loaded`, whose batch is not small. The old scenario is unchanged.
