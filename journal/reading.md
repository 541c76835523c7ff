# What a night reads

## The problem
In a generated night of 1.25%, 41% of the workers' processor time went to unpacking terms, only to confirm that they were known. Up to a fifth more
went to reading blocks of about a kilobyte, one call to the system for each. A night asks for something from nearly every block.

## Pages of terms (b6392c3)
Terms in the order in which a partition numbers them, on one core of a busy machine. Bytes for a term, ns to pack one, and µs to unpack a page:

| | generated | LUBM | UniProt | GO and others |
|---|---|---|---|---|
| zstd, 8 KiB, as before | 11.0, 92, 6.9 | 4.7, 76, 3.9 | 18.3, 123, 6.3 | 18.5, 155, 8.4 |
| zstd, 2 KiB | 14.1, 149, 2.5 | 7.6, 137, 1.9 | 20.5, 193, 2.2 | 21.3, 161, 2.6 |
| **1 KiB, with a trained dictionary** | 12.3, 127, 1.2 | 5.3, 91, 0.5 | 17.0, 162, 1.1 | 19.5, 170, 1.5 |
| 512 bytes, with one | 13.4, 148, 0.8 | 6.9, 121, 0.4 | 18.8, 203, 0.5 | 20.5, 223, 1.0 |
| 1 KiB, sampled text as the dictionary, no entropy coding | 15.3, 155, 1.0 | 7.2, 133, 0.6 | 26.3, 188, 0.4 | 27.5, 186, 0.8 |
| a prefix and a suffix from an earlier term, bytes only | 18.3 | 8.9 | 32.8 | 34.4 |

Training on 64 pages takes about 4 ms, and 200 did no better. Under a MiB of text it does not pay, and pages stay large. Eight pages make a block, so the
table of contents has not grown. Unpacking fell from 41% of that night to under 18%. **A first run pays for it**, with 35 ns for each term.
The tests of a purge search files for a term by unpacking every zstd frame, and cannot see into these pages. Their data is too small to have any.
A longer hash would spare the text altogether, but then a wrong answer would only be unlikely.

We first made a new zstd context for each look-up, thinking that only an allocation. It asks the processor for its features, which a virtual machine traps: 3% of a night.

## Blocks (5541bad, e11a456)
Each run is a new process, so a cache begins empty, and fresh memory can cost more than reading from the page cache. So 16 blocks are kept together, and
only once they have been read more often than one pass explains. Nothing is evicted, and the cache has at most a quarter of a run's memory. It holds no file
open beyond its run, so a purge need not know of it. Queries have none: they would need eviction, and would stop noticing damage.

Processor seconds for deleting 0.5% of 16 million triples, side by side on the same busy cores, once:

| kept after so many reads | never | 3 | 16 | 32 |
|---|---|---|---|---|
| | 10.6 | 8.1 | 9.0 | 8.6 |

Ordinary nights differed by less than their noise, since they pass over most blocks once. For those a reader reads ahead, into a buffer that it reuses, for as long as
it keeps asking for blocks that are near each other. A block is checked only if it is used.

## Against 0.1
Three nodes of two workers for each graph, the four clusters side by side on one quiet machine of 32 cores, with their data in memory. Three runs in turn with
0.1 (adaa883), each with three nights; medians, in seconds. This was an early form of 54c915d, before reading ahead, and answers were not checked in these runs.

| 0.1, now | first run | a night | after a change of rules |
|---|---|---|---|
| generated, 36 million | 11.4, 10.8 | 0.56, 0.56 | 10.7, 6.9 |
| the same with dependent equalities | 16.9, 13.1 | 1.54, 0.64 | 14.2, 9.0 |
| LUBM(1), multiplied to 30 million | 3.7, **4.2** | 0.22, 0.22 | 4.0, 2.9 |
| small cliques everywhere, 20 million | 7.4, 5.8 | 0.59, 0.42 | 8.2, 4.8 |

**Ordinary nights were to be 1.5 times quicker, and at this size only those with many merges are quicker at all.** What the pages win, netting quads loses.
