# A dense first run's bytes and CPU, and the roofline at 0.4

## The problem
In [the third measurement](third-measurement.md) a dense first run sent 0.71 of the bytes of 0.3, where 0.65 was wanted. With ample memory it took 1.73 times less CPU, where 2 was wanted.
**Two local runs now meet the first target. The second is still missed.**

## Method
63 million generated triples (seed 91) went as four `.zst` files to four nodes of one worker, with `--memory 192MiB`, in a network namespace of their own. Their page cache and disks were not limited.
The builds were `fast` ones with frame pointers, on three cores of a crowded machine. Each row is one run, and was followed by a night with 46 right answers.
Two runs of the first row sent 3,369 and 3,418 MB, where the quiet machine had 3,318. CPU times are good to a tenth at best, so shares of the samples say more.

## The bytes
Of 3,418 MB, the engine shipped 679, and the merges after the run sent 1,051. The run wrote and copied 1,595 MB of segments, for a closure of 1,021.
A round of many passes leaves a segment for each. All of them got files and copies, and then made the stack so tall that they were merged and copied again.

| | sent, MB | over 0.3's 4,681 | segments written in the run, MB | share of CPU: merges in the run; searching for candidates |
|---|--:|--:|--:|--:|
| before | 3,418 | 0.73 | 1,595 | 2.0%; 5.5% |
| a round merges its segments of up to 512 KiB before its checkpoint | 3,356 | 0.72 | 1,546 | 1.9%; 5.8% |
| **it merges them whatever their size, if they are six or more** (0e3b5698) | 2,929 | **0.63** | 1,132 | 2.7%; 4.9% |

The figure for 0.3 is from the third measurement, with another seed. The fullest disk stayed at about 3,400 MB.
**Wrong guess:** that the waste was in the small segments, which the next round always merges.

Not built: having each holder make the merges after the run for itself. It would save 1,050 MB, and add at least 11 s of CPU to 230.

## The CPU
**Looking for terms in the dictionaries of earlier portions took 11.4% of all samples.** No earlier profile had shown it, since 16 million triples with ample memory are one portion.
Each term was searched for in each dictionary's index by itself. Now one dictionary is taken at a time, and a block in which eight or more terms may lie is unpacked and passed through once (d4a43a9f).
That made it 6.7%. The whole went from 223 to 188 s, but only some 10 s of that are this change's: unchanged stages were also a tenth quicker in that run.

The pass is now bound by latency, since each comparison's place depends on the one before. A filter of each partition's hashes would spare most of it, for memory that such a node lacks.

## The roofline with ample memory
Nanoseconds for each of 16 million generated triples, from one profile at 00fd0992 on the crowded machine. Neither change above is meant for this case. The limits are [as before](first-run-cpu.md#against-the-limits).

| stage | reached | limit |
|---|--:|--:|
| the client reads the file twice, and hashes it | 155 | 85 |
| parsing | 135 | 115 |
| checking chunks, and their two hashes | 95 | 10 |
| encoding chunks, shipping terms, numbering, dictionaries | 230 | 163 |
| quads | 90 | 12 |
| sorting, anti-join, twins, packing | 180 | 134 |
| joins and equality | 235 | 194 |
| merges | 80 | 0 |
| consensus, most of it while the nodes wait | 125 | 0 |
| the rest: files, sockets, fresh pages, copies | 610 | 60 |
| **all** | **1,935** | **773** |

The target needs 14% less. Over four shapes no function has more than 5.4% of the samples, and that is the parser, which is near its limit. These were weighed, and not built:

| | its share of the samples | |
|---|--:|---|
| fewer fresh pages | about 7% | On a quiet machine it was 1%. |
| mapping the client's file | 4.3% | It needs `unsafe`, and a file that shrinks would kill the client. |
| fewer files and syncs for thin rounds | about 3% | One file for a node's round changes the catalog. |
| sparing the merges after the run | 3.9% | Every night and query would pay. |

## `tessera reason`
`cycle-4`, `cycle-5` and `horst-predicates` are **still slower than with 0.3, or no quicker.** By the medians of seven turns, a plain `fast` build took 1.00, 1.15 and 1.04 times the user time of 0.3's release build.
One binary's runs varied by a third, so this machine cannot settle it.

In `cycle-5`, half of the intersection's own samples are two cache misses in a broadcast table. Fetching the lists for all of a look-up's matches together (b6c14731) gained nothing, and was taken out.
We suppose that most rows reach the intersection by an exchange, and that the place to fetch ahead is where they are taken up.
A table with one input now keeps that beside its rows' range (c9a8a76f), which spares a load and a call. Its gain was within the noise.
