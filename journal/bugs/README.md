# The bugs fixed since 0.2

One file for each cause. The names in backquotes are those of the 169 reproductions from the review of 948f3c0. Those that still show their bug are in
[`known_issues/`](../../known_issues/README.md), and the README [lists them](../../README.md#known-issues). At 66464b9, 168 pass, and `security-run-memory-predicates`
shows its bug. The other known issues were found since. `consensus-sole-voter-heard-a-leader` passes only because its node now waits for a stopped seed;
a copy that keeps the seed running fails on 0.2 and passes too.

## What the fixes cost
Each entry has its own cost in availability or format. The largest is that [a restart with a dead voter needs an operator](timers-replaced-voters.md).

Ingesting takes about a seventh longer, probably since each batch is hashed once more and its copies are read back. Runs differ by less than their spread.
These are seconds from `tessera bench --triples 30M --nights 2` on a quiet machine of 32 cores: the median and range of three runs of each commit, in turn.

| | 948f3c0 | 833920c |
|---|---|---|
| ingesting | 1.99 (1.66 to 2.05) | 2.27 (2.20 to 2.37) |
| the first run | 4.63 (4.21 to 5.11) | 5.00 (4.62 to 5.11) |
| the first night | 0.82 (0.62 to 0.93) | 0.87 (0.87 to 0.94) |
| the second night | 0.81 (0.68 to 0.90) | 0.78 (0.73 to 0.91) |
