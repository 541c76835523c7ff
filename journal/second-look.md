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
