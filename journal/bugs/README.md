# The bugs fixed since 0.2

One file for each cause. The names in backquotes are those of reproductions, from the reviews of 0.2 (948f3c0) and 0.4 (80cea84b) and from independent tests. At 111d3c93, all 169 of the first review pass.
The bugs that are open were found since, or are what a fix has left. They are in [`known_issues/`](../../known_issues/README.md), and the manual [lists them](../../docs/known-issues.md).
`consensus-sole-voter-heard-a-leader` passes only because its node now waits for a stopped seed;
a copy that keeps the seed running fails on 0.2 and passes too.

The bugs of 0.6 (197bf4c5) have one file each, under the name of the reproduction. Their causes are under [Mending 0.6](../README.md#mending-06).

## What the fixes since 0.4 cost
The [changelog](../../CHANGELOG.md) has the costs in availability and format, and each entry has its own. The first run has no cost that five runs can show. A night takes about 0.03 s longer, or 3 to 6%.
These are seconds from `tessera bench --triples 50M --nodes 6 --workers 4 --nights 2` on a quiet machine of 32 cores: the median and range of five runs of each commit, in turn. All answers were right.
That job uses no drafts, imports, gzip, zones or repeated files, which have gained checks that were not timed. Nor was the lower number of look-ups at once on small nodes.

| | 80cea84b | f9250028 |
|---|---|---|
| ingesting | 1.21 (1.20 to 1.27) | 1.23 (1.16 to 1.32) |
| the first run | 3.55 (3.37 to 3.87) | 3.53 (3.45 to 3.82) |
| the first night | 0.59 (0.56 to 0.60) | 0.61 (0.57 to 0.63) |
| the second night | 0.54 (0.50 to 0.56) | 0.57 (0.57 to 0.60) |

Earlier measurements, each against 80cea84b in the same way:

| commit | runs | result |
|---|---|---|
| ad2ddfd6 | 3 | The first run took 3.64 (3.61 to 3.78) against 3.66 (3.64 to 3.77), and the first night 0.62 (0.62 to 0.64) against 0.64 (0.62 to 0.69). |
| ff445e94 | disturbed by other work on its host | The first run took 3.77 (3.44 to 5.07) against 3.61 (3.60 to 4.34), and the first night 0.62 (0.59 to 1.51) against 0.61 (0.60 to 0.62). |
| 50b748cb | disturbed | The whole command took 12.1 s (11.9 to 17.6) against 12.0 (11.6 to 13.3), and 134 s of CPU (133 to 196) against 137 (132 to 147). |
| 6da167de | 5, disturbed | Ingesting took 1.44 (1.40 to 1.52) against 1.36 (1.31 to 1.43), the first run 4.28 (4.23 to 4.38) against 4.10 (3.94 to 4.45), and the first night 0.70 (0.66 to 0.72) against 0.68 (0.65 to 0.68). |

## What the fixes since 0.2 cost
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
