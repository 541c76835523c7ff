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
