# A crowd had queries killed, and starved updates

**Found by** our own [measurements of a crowd](crowd-collapsed-reads.md).

**How it showed.** Under 1,000 clients, up to 43 queries in 15 s were told that their process was killed. Writes got "too many queries at once", and hardly any update with a `WHERE` ended.

**Causes and fixes.**
1. A look-up's place counted for 4 MiB, which is just what its sandbox takes, and all tokens together have twice the places of one. A place now counts for 12 MiB.
2. Up to 64 queries wait for a heavy place, each with its sandbox, and those are killed first. Such a query now begins again in a new sandbox when it has its place.
3. Updates queued among the queries, twice each, and gave up after 2 s. They now have places of their own, and wait for half their time limit.
4. An update with a `WHERE` is tested against each batch that its version lacks. We had blamed the priority of runs, but small runs are not lowered. A log of one update showed tests of 0.4 s, 0.9 s and then over 8 s:
   each batch took round trips of its own, at the lowest priority, so batches came faster than they were tested. They are now tested together, at the priority of a look-up.
5. The update is saved only if no write has come since its last test. Amid a stream of writes that took fifty tests and five evaluations, and only then came a reservation. Now the fourth test of a try makes one.

A query that had ended could also mark its sandbox, by then idle or another's, as waiting or working, which changed who was killed first.

**Tried and dropped.** Eight look-ups at once in place of 32 gave four or five versions in 8 s where there had been one, but the leader's good answers fell from 210 to 111 a second (one run each).

**Figures.** `benchmarks.crowd`, one run each of 8 and 10 s, on a machine with a load of 50 to 170. The fix is a development build, so its rates are lower with few clients too.

| 1,000 clients: at the leader, at its survivors | killed | updates with a `WHERE` | versions | good answers, against 30 clients |
|---|---|---|---|---|
| before | 0, 6 | 0, 0 | 0, 0 | 140%, 137% |
| after | 0, 0 | 1, 2 | 1, 2 | 83%, 151% |

**Cost.** A token has a third of the look-ups at once that it had: 14 on a node of 1 GiB, and all 128 from 12 GiB on. Amid a stream of writes, an update with a `WHERE` holds the others back sooner.

**Tests.** `crates/cli/tests/sparql/crowds.rs`.

**Left.** Under a crowd, versions still come more rarely, and such an update takes seconds. Both do end, so only a speed tells this from sound behaviour, and no script can show it without asserting one.
A query that has already sent part of its answer cannot begin again, so its transfer is still broken off if memory runs out while it waits.
