# Heavy queries: stages of tasks, where the data lies

## The problem
The owners of the data matched patterns, but every row then went through one thread of the node that was asked, at half a million a second.
More machines did not help. A group, a sort or a hash join that outgrew that thread's memory was refused.

## Would DataFusion serve?
It has the operators, their partial forms and spilling. We resolved its dependencies and did not build it. Without its default features it brings 225
crates, 73 of them new to our 426, and 44 of those are its own and Arrow's. That is against the aim of halving the build. And it would replace the easy
part. It runs in one process, so dealing out tasks, failures and leases would still be ours. Our joins are look-ups for the rows so far, a clique is
one value with a count, and SPARQL's expressions and its joins on unbound variables are not SQL's. Each would be an extension, behind a conversion
to columns. Small queries would keep the present evaluator, so there would be two.

## The options
Only the last was built.

- **More requests for the owners,** one for each shape, as for filters and counts. Each is a second evaluator of something, and none composes.
- **An exchange operator in a running dataflow,** as the engine has. It is the quickest, but every node holds state for as long as the query runs, a slow
  client holds up all of them, and any failure ends it. It needs flow control, and spilling would be a second mechanism.
- **Stages of tasks that are pure functions,** as in MapReduce and Spark (32e62ed). A task is a piece of the plan, which the same evaluator runs in a
  sandbox, on one partition's matches of one pattern. For all else it is an ordinary reader, with fail-over. Where equal rows must meet, tasks write
  them in 1,024 buckets, and the next stage fetches ranges of those. **Spilling is that same shuffle,** since an output that is not tiny goes to a file.
  A task that fails is run again elsewhere. Each stage is planned after the last has run, so a join's table is broadcast or shuffled by its real size.

It replaced the filters at the owners (`PushedFilter`, its request and its sandbox). Counts from the headers of blocks have stayed, since they read no triples at
all, and a task uses them for its own partition.

## Decisions on the way
- **No estimate decides whether a query is spread.** It is tried on one thread until it has read 65,536 entries, and
  then starts again. So a small query pays for one allocation, and a wrong estimate costs at most that trial. An estimate only skips a hopeless trial.
- **The plan travels, and not the text.** Compiling it again on each node would be smaller, but two nodes with different estimates would split different
  plans, and silently lose rows. Only sandboxes decode a plan, since that compiles its regular expressions.
- **A query that gives many rows early stays on its thread,** which is then busy writing them. Spreading it would put a whole export on the disks before its first row.
- **A DISTINCT aggregate is shuffled twice:** by its values, and then by its group. Otherwise `COUNT(DISTINCT ?x)` without keys would meet in one task.
- **Tasks are not preempted,** so an endless query could take every turn in the cluster. A task that has queued for 250 ms goes back, and each query has one turn of its own for those.
- **A node without room spills to another.** At first one full disk of five made heavy queries a 422, whichever node was asked. Leaving that node out of
  the stages would lose its cores and the task that it had begun, and not help the node that was asked, which spills too. An extent already names its node, so only the writer changed.
- **Spill files have no name,** so a crash leaves nothing to clean up. Their numbers are random, and each block has a checksum in the index that the
  asked node holds. A node whose lease has lapsed and begun again therefore cannot hand over the wrong rows.
- We first sized a task's share by its bytes on the disk. Narrow rows are thirty times larger in a hash table, and a test ran out of memory. Now the rows count too.

## Figures
`benchmarks/heavy-queries.py` on virtual machines of 4 cores, with 62.5 million generated triples on each. Every query reads at least 3.4% of them.
Seconds, as medians of three. The machines' speeds differ by up to two, and their network is a tunnel that takes some of their cores.

| | `OPTIONAL` | `MINUS` | grouped join | top ten | 7 or 29 million distinct titles |
|---|---|---|---|---|---|
| 4 machines, as first built (5b5c65d) | 4.29 | 1.57 | 1.55 | 1.72 | 3.15 |
| 4, once unused variables were counted early and a predicate was read from the end needed next (about 686eff0) | 0.70 | 0.32 | 1.36 | 0.95 | 2.90 |
| **16,** much the same (920e8aa) | 1.83 | 0.70 | 3.39 | 1.05 | 3.99 |
| 4, counting a variable without its terms (0f95014), one task for each core | 0.55 | 0.48 | 1.94 | 1.21 | 3.94 |
| 4, the same with two tasks for each core, twice | 0.44, 0.36 | 0.31, 0.29 | 1.70, 1.28 | 1.09, 0.94 | 3.74, 3.54 |

The script's own check agreed with all five answers on 4 machines. Those on 16 were only the same each time. Beside three of these queries, the 99th percentile of
small ones was 22 ms on 4 machines (500 a second, 5b5c65d) and 50 ms on 16 (2,000 a second).

**Sixteen machines were to take at most 1.5 times as long as four, and for the three joins they took over twice.** Their cores were idle for nearly half of
the time. A task waits for the slowest of all nodes in each round of look-ups. And the grouped join ends with a few tasks of four times the median's length,
probably those that meet a hub, whose matches all pass through the one task. Two tasks for each core are meant to hide the first, and came after that run. On 4 machines,
batches of 8 MiB in place of 2 gained nothing. Letting a sandbox's allocator keep freed memory for a second gained a tenth or more, but that memory would count against its task.

A sort of 9 million titles without a `LIMIT` did not end in a minute. Its merge fetched 32 KiB at a time, and now takes up to 1 MiB.

## A fault test that was wrong
`heavy-queries` failed in its first run. Spreading had been switched on by naming the failpoint `query-before-task` with a sleep of zero, which is logged. The
test took that line for its own stop at the same failpoint, and woke a node that had yet to stop itself. The switch now has a name of its own (f82822c).

## Not done
- Rows that a node has spilled have no second copy, and are not computed again: if it fails before they are read, the answer is 503.
- Only the outermost pipeline is cut. A property path's walk, and a subquery that is not first in its `OPTIONAL`, must still fit one task's memory. So must one group's `GROUP_CONCAT`.
- One key's rows are never split among tasks, be it a hub that is looked up or a key on the built side of a join.
- The last merge of a sort is one thread's. Sharing it by ranges of the keys would need a sample first.
