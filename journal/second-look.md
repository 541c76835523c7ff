# A second look at the mended faults

Somebody who had written none of the code checked every fault test that changed after 29ef0f3, and tried the sixteen faults that had been found
there, and their neighbours, on real processes.

## Two failures without a log
`lost-history` and `hanging-disk` had each failed once on a crowded machine. Reading suggested a race between two contents of one batch, or a
node that is marked as down too early. Both guesses were wrong, or at least never showed. Crowding on purpose made both scenarios fail, always
in the same way: `verify` took over 20 s, so the client gave up and began again. The lost logs may of course have said something else.

| | 94c1c16 | threads apart (c2845fc) | and small partitions together |
|---|---|---|---|
| `lost-history`, 2 or 4 at once on a virtual machine of 4 cores | 0 of 115 failed | | |
| the same, 9 at once | 3 of 8 | 0 of 27 | |
| `hanging-disk`, 5 at once on 3 cores | | 5 of 5 | 0 of 5 |
| CPU seconds of five nodes to verify 17,463 triples | 6.5 | 3.0 to 4.0 | 1.5 |

The last two columns are of test builds, with other changes between them too. There were two causes.

**Priority is inherited.** An audit's thread has a niceness of 10, and asked its own node through `spawn_blocking`. If that started a thread, it began at 10,
went on to serve look-ups and the catalog's log, and lowered the audit's next request to 19. Each request also started a thread for itself. Now low-priority
work has a pool of its own, and the niceness is set and not added. Giving audits the node's priority would have passed too, at the cost of the queries.

**Round trips went by partitions.** Each of 40 partitions looked up every rule's atoms for every predicate, to check some 400 triples. A node now checks its
partitions together, up to about 1 MiB of segments. So large closures are shared out as before. An audit still yields to all else, and enough load can starve it.

## What else was found
- **Three slow readers were enough to break off a `GET /store`**, after 2 s and not the promised minute. A stalled query now lends its place to others
  (a069911). Waiting out the minute in its place would have let two idle clients block all heavy queries.
- **144 labels of 12 MB**, from a small archive, took a node with `--memory 1GiB` to 1.5 GiB by a search and past 3 GiB by `verify`. The sandbox bounded who
  asked, and not who replied. All names are now fetched 4 MiB at a time (4982237).
- **`backup --keep`** deleted nothing, with status 0, if a later backup overtook it. And a backup could succeed without chunks that one with `--keep` had just
  deleted. Each now looks at the last backup when it ends (591c526).
- **A regular expression from the data** could take any memory, in a run or in the node that audits. In rules it now has a limit, beyond which it matches
  nothing, like an invalid one. Failing the run instead would let one literal stop every version. Constants in the upper layer have no limit.
- What a batch contained could be read without a line in the audit log.

## What held
Nine random histories of 70 steps mixed additions, replacements, files sent again, deletions from every graph, withdrawals, purges, `erase`, seven choices of
rules, large deletions, restarts and restores. Graphs, closures, blank nodes' labels, counts and changes all agreed with a model and the reference reasoner.
So did twelve random forks of five nodes, with purges on either side, after salvage and restore. Those scripts were thrown away.

A failed purge is still retried as a plain rebuild, which says that the purge is unfinished. Purging again unasked would make later batches final.

## A third look, at b31b6f9 to f62ce1d
Again somebody who had written none of it compared the changed tests with the old ones, and planted bugs in a throw-away build.

| change | verdict | planted, and caught |
|---|---|---|
| The power loss tears `staging/` and `incoming/`, not `files/` (a4fa835) | As strict. No file in `files/` is unsynced any more. Neither test would notice a sync that is left out. | resuming without the bundles |
| Four unit tests and `remove_bundles` went (a4fa835) | Right: they were about writing files again from a bundle, and that code is gone. | |
| `torn_bundles_*` | **A gap.** The scrub finds the damage first, so an attempt that skipped an unreadable bundle passed. A new test tears it later. | that, and a bundle without its backup |
| More nights before a merge, in two tests (a4fa835) | As strict. One checks a version more. | a purge that does not wait for open files; no merging |
| `kill_part` and `depose`, beside a process that is started ahead (0d888a7) | As strict. Their nodes have 1 GiB, and start none. So no fault scenario meets such a process, and only two tests of `runs` kill one. | |
| `a_budget_bounds_*` asked for 5 more exchanges, not 10 (da8dd09) | **Looser,** though it still just caught the bug. It asks for 10 again, on a quarter more triples. | sorting twice the budget |
| A text of over 16 MiB (31a526d) | As strict since 1b3fb9b, which expects the run to fail at the same texts. | |
| The random rule on ranges is left out where it is dear (3edae04) | Not weaker than before that rule was added. The audit's test has it in 145 of 150 cases. | |
| `cargo quick-test` skips the longest histories (d2ad2f5) | Only that alias does. | |

No lost data or wrong answer was found. But two bugs in the new code passed the tests that were tried: a new range index that lists only the delta, and
sparing that takes a hub's aliases to be all in one partition. Both have tests now. The second comes from new random histories that are dense in periods and in
cliques that rest on keys. 2,000 of the latter and some 1,490 of the former agreed with the reference, and so did 150 of 50 nights. Three with periods were too slow
under the lowest limits, and were right with higher ones. On three nodes, a subject became a hub of the input, was merged, withdrawn from, rebuilt and purged, while
the reasoning processes crashed every few rounds. Each version was exact.

A predicate that has [no place](upper-layer.md#two-limits-mended-later) stops the run with advice. That is now tested, and in the operator's guide.
