# The bugs fixed since 0.2

One file for each cause. The names in backquotes are those of the 169 reproductions from the review of 948f3c0. Those that still show their bug are in
[`known_issues/`](../../known_issues/README.md), and the README [lists them](../../README.md#known-issues). At e9fbf9b, 98 pass, 70 show their bug, and one
[cannot set its scene](forks-raised-no-alarm.md). One of the 98, `consensus-sole-voter-heard-a-leader`, passes only because its node now waits for a stopped seed;
a copy that keeps the seed running fails on 0.2 and passes too.

## What the fixes cost
Each entry has its own cost in availability or format. The largest is that [a restart with a dead voter needs an operator](timers-replaced-voters.md).

No cost in speed could be measured. These are seconds for 30 million generated triples under `owl-horst`, with `tessera up` on a quiet machine of 32 cores:
the median and range of three runs of each commit, in turn.

| | 948f3c0 | b76fbe8 |
|---|---|---|
| ingesting | 10.3 (10.2 to 11.5) | 10.4 (10.3 to 10.6) |
| the first run | 4.2 (3.6 to 4.7) | 4.2 (4.1 to 4.3) |
| a night | 1.7 (1.6 to 1.7) | 1.7 (1.7 to 1.7) |
