# The bugs fixed since 0.2

One file for each cause. The names in backquotes are those of the 169 reproductions from the review of 948f3c0. At 111d3c93, after which the program did not change, all of them pass.
The bugs that are open were found since, or are what a fix has left. They are in [`known_issues/`](../../known_issues/README.md), and the manual [lists them](../../docs/known-issues.md).
`consensus-sole-voter-heard-a-leader` passes only because its node now waits for a stopped seed;
a copy that keeps the seed running fails on 0.2 and passes too.

## What the fixes cost
Each entry has its own cost in availability or format. The largest are that [a restart with a dead voter needs an operator](timers-replaced-voters.md),
that [a cluster takes only as many batches as its memory allows](catalog-memory.md), and that [after lost history a purge may need an operator](unclaimed-chunks.md).

Ingesting takes about a fifth longer, probably since each batch is hashed once more and its copies are read back. Runs may take up to a tenth longer, but the ranges overlap.
These are seconds from `tessera bench --triples 30M --nights 2` on a quiet machine of 32 cores: the median and range of three runs of each commit, in turn.

| | 948f3c0 | 6b99fb6c |
|---|---|---|
| ingesting | 1.28 (1.26 to 1.29) | 1.55 (1.50 to 1.58) |
| the first run | 3.84 (3.73 to 3.96) | 3.97 (3.90 to 4.12) |
| the first night | 0.75 (0.69 to 0.77) | 0.75 (0.73 to 0.77) |
| the second night | 0.66 (0.66 to 0.68) | 0.71 (0.67 to 0.77) |
