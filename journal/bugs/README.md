# The bugs fixed since 0.2

One file for each cause. The names in backquotes are those of the 169 reproductions from the review of 948f3c0. At 2b0b4dfd all of them pass.
The bugs that are open were found since. They are in [`known_issues/`](../../known_issues/README.md), and the README [lists them](../../README.md#known-issues).
`consensus-sole-voter-heard-a-leader` passes only because its node now waits for a stopped seed;
a copy that keeps the seed running fails on 0.2 and passes too.

## What the fixes cost
Each entry has its own cost in availability or format. The largest are that [a restart with a dead voter needs an operator](timers-replaced-voters.md),
and that [a cluster takes only as many batches as its memory allows](catalog-memory.md).

Ingesting takes about a sixth longer, probably since each batch is hashed once more and its copies are read back. Nights may take a tenth longer, but the ranges overlap.
These are seconds from `tessera bench --triples 30M --nights 2` on a quiet machine of 32 cores: the median and range of three runs of each commit, in turn.

| | 948f3c0 | 2b0b4dfd |
|---|---|---|
| ingesting | 1.34 (1.32 to 1.35) | 1.58 (1.56 to 1.72) |
| the first run | 4.07 (3.99 to 4.08) | 4.02 (3.82 to 4.73) |
| the first night | 0.74 (0.73 to 0.77) | 0.81 (0.75 to 0.87) |
| the second night | 0.74 (0.71 to 0.74) | 0.81 (0.73 to 0.86) |
