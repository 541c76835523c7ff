# A quicker loop

**The problem.** At be36735e `.ci/run` took 26 to 30 minutes on 32 cores. It built release code three times beside a debug build, ran the test binaries one after another, and
then ran 81 fault scenarios, 12 planted bugs and 13 known issues as three batches, eight at a time. A release build alone takes 22 minutes of CPU, and 3 on the clock.

## What changed
| | |
|---|---|
| Planted bugs are compiled into the test build | They do nothing until one is named, so they need no build of their own. |
| `cargo-nextest` takes the tests of all binaries from one queue | Those that only compute run beside the release build, and those with sockets after it. |
| One queue for all fault runs, the longest first, one for each two cores | The order comes from the last measured times. A new scenario goes first. |
| `cargo quick-test` selects with `--workspace` | With `-p` the libraries had other features, and were compiled a second time. |
| The profile `fast` | Release speed, compiled incrementally. |
| Edges between crates | `consensus` needed `store` only for `disk`, `node` needed `query` only for its error, and `read` needed `engine` only for a header. |

`node` still imports `rdf`. It needs `store` to check segments, and `store` needs `rdf`, so cutting that edge would spare no compiling.

## What did not work
**One build for all tests.** The long random comparisons ran in the debug profile at first. After 5 to 10 minutes of CPU each, six of them had not ended. And the test of a runaway run, which had always had a release build,
twice failed to fill its disks within the two minutes that it waits. These tests now get an optimised build of their own targets, with their limits unchanged. So the program is still compiled three times, and not once.

**Many builds at once.** Eight working copies, each rebasing onto changes in `store` or `rdf`, kept the load between 100 and 370, and one debug build then took 7 minutes.
`nice` did not help, since the kernel shares the cores between sessions before it looks at that. Building only the test that is run, and rebasing only to land, helped more.
Each working copy's incremental cache was 3 to 5 GB.

## Where it stands
**The 15 minutes have not been shown.** The new script has only run beside other work, at a load of 150 to 700. The 109 fault runs add up to 6,700 s, which is 7 minutes at 16 at a time. What stands in the way:
- The long random comparisons take well over an hour of CPU together, in the optimised build, and three of the long tests are single threads that take many minutes each. The engine's `thousands_more` alone took 5,300 s of CPU on the busy machine, and `more_long_histories` ends in one case that takes minutes. They should be cut into pieces for the queue.
- `consensus` and `http` each take 3 to 5 minutes on one core in a release build, and the wheel builds `cli` twice, with different features.
- `catalog` still imports `rules`, for `RuleFile`. A copy of the type in `catalog` (4945dbc2) needed a conversion at every reader, and was not kept. A small crate for the type alone is the next thing to try.

## Cutting the long tests
The engine's `thousands_more` is now six tests, and the query's and the oracle's long comparisons run in threads, all with the same seeds. They then ended within 14 minutes.
Two others are now the tail, at over 17 minutes each: `rule_changes::hundreds_more`, and the one slow case of `more_long_histories`, which spends its time in the reference reasoner.
The cluster tests wait behind them, although they take under 4 minutes, and found seven failures after a day's merges where the computing tests found none. They should come first.

## Where the half hour goes
At ba6cfde5 a run took 31 minutes, of which the long random tests took 19. **The 15 minutes are still missed.** Each stage now prints its CPU time. These are from a cold run of 29bcf693
beside other work, at a load of up to 650, which makes each figure higher than it is alone. It took 46 minutes.

| stage | CPU seconds |
|---|--:|
| the long random tests | 13,700 |
| the other tests that compute, and the README's command | 6,100 |
| the test build | 4,600 |
| the optimised build for the long tests | 4,100 |
| the wheel | 3,300 |
| clippy, the documentation and `fuzz/` | 2,000 |
| tests with clusters | 4,500 |
| fault runs | 7,600 |

That is 46,000 s, and 15 minutes of 32 cores are 28,800. So no order of the stages reaches the aim: the work has to shrink.

**Wrong guesses.** I expected the reference reasoner, syncs or the allocator. A usual case spends about three quarters of its time in the engine's workers, with a flat profile and a quarter in the kernel,
since up to 16 workers exchange a few bytes at a time. Over 28 histories that take 11 to 13 CPU seconds, none of these gained anything: temporary files in memory (13.1), tuning glibc's allocator (12.9),
and mimalloc (14.1, or 13.1 without purging). Over 24 cases under OWL, neither did batch scheduling nor a single core (7.7 against 8.2 and 8.4).

**The tails were single seeds.**

| change | gain |
|---|---|
| The reference hashes a fact as one number, and a history keeps its last two closures. They were measured together. | Seed 10000 of `more_long_histories`: from 586 CPU seconds to 390. It is still nearly serial. |
| A night that loses equality gets waves of 64 KiB if its expanded closure has over 2,500 facts. | Seeds 10025 and 10304 of `rule_changes` made an exchange for nearly each match, and had not ended after minutes. They take 13 and 8 CPU seconds. |
| The oracle is not asked again about the same sorted lines. | Up to half of its calls. |
| Thirty nights on one, three and eight nodes are three tests. | The long cluster tests: from 187 s to 112. |
| The long cluster tests run the wheel's binary, so the optimised build needs no node, and it has 4 codegen units for 64. | That build: from 4,100 CPU seconds to 1,150, on a less busy machine. |
| A stage starts when its build has ended, and long tests with few threads get a higher priority. | Not measured alone. |

The second makes that test slightly weaker: the smallest waves no longer meet a night without equality whose closure has at most 500 canonical facts and 2,501 to 5,000 expanded ones. No seed was dropped.

**Not done.** A strict semi-naive order would make the reference faster, but its count of tries decides which rules a large case keeps, so the cases would change.
Computing tests beside the cluster tests would use idle cores, but a run yields the cores to all else, and those tests have time limits.
