# A night of dumps in 400 seconds

## The questions for a cluster
One machine holds all scratch files in its page cache, pays nothing for its network, and has no slow partner. So these need the 48 machines on which the target is stated.

1. Where does a night's time go after [the first mends](first-mends-of-0.6.md), and what does a release of the ontology cost at full size? No such night has been timed.
2. After the changes: does a calm night take under 400 s, and a hard one under 600? Do seven in a row fit 24 GB?
3. Does that also hold for dumps without blank nodes, whose staged files and stores are larger? The changes were measured mostly on the other shape.

## Method
`benchmarks/trial.py --dump blank --triples 12000000000 --rest 15` with release builds, on virtual machines of one core, 4 GiB and 24 GB of free disk, with a secret and 200 small queries a second.
Each figure is one run, and each trial had other machines. They differ in speed by a factor of two or more, and pay for their network with CPU. The trials took about 230 core-hours.

The limit of a night is about 125 s: 250 million rows a core at [500 ns](dumps-on-many-machines.md), with a free network. The shares in the tables are of all machines, until nine in ten had ended the phase. *Other* is mostly sending.
In a run, the three times are how long machines were busy, added up over its rounds.

## The outcome
| s from the first byte to a version | 197bf4c5 | c5ff75f2, seed 61 | 2fc2c037, seed 61 | 4751b5ca, seed 64 | must; aim |
|---|--:|--:|--:|--:|--:|
| the first load | 1,377; 1,549 | 1,343 | 1,038 (c0592c01) | 1,078 | |
| calm nights | 600, 665, 689 | 590 | 345, 271, 281 | 319 | 400; 250 |
| a release of the ontology | did not fit | did not fit | 490 | **over 600** | 600; 400 |
| a machine is lost in the run | 804 | | 366 | | 600; 400 |
| the two nights after that | | | 365, 340 | | |
| nights in a row that fitted | 3 | 1 | 7 of 7 | | 7 |
| GiB on a disk after the first load | 15.6 GB | 15.3 | 12.0 | 12.3 | |

The night of 345 s followed a restart, and so read the head anew. After the seventh night all 21 large answers were right; they were not compared in between. The fullest disk ever had 20.9 GiB, and the stores grew by 0.3 to 0.7 a night from the third on.
None of 936,000 small queries failed or was wrong. Their 99th percentile was over a second in one of the machines' 3,120 minutes, and in 21 of 720 before.

**Dumps without blank nodes do not fit.** Their first load took 1,070 s and 12.9 GiB. The next night failed with both later builds, when a node had no room to compare. Each such node had six files, so had taken one to help.
The median disk peaked at 21.9 GiB, and the fullest at 22.7. So a helper's rule for room is too bold for that shape, and the entries of the first round are the larger cause. The script does not send parts again when told to, so we do not know whether that would have ended the night.

## Where the time goes
### Before: c5ff75f2, 590 s
The log had no time for nine in ten, so the steps of the comparison repeat the last.

| phase | s | half; 90%; last | reasoner % | node % | clients % | other % | stolen % | disk % | idle % | MiB sent; read; written | the last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| staging | 232 | 121; 188; 232 | 0 | 54 | 3 | 10 | 3 | 0 | 29 | 277; 10,825; 5,610 | machine 16: 1.8 times the CPU, 11% stolen |
| open | 2 | 1; 2; 2 | 0 | 7 | 1 | 8 | 2 | 0 | 82 | 3; 9; 4 | machine 9 |
| read | 139 | 100; 139; 139 | 0 | 40 | 0 | 16 | 6 | 0 | 36 | 1,101; 2,297; 3,623 | machine 16 |
| pair | 11 | 4; 11; 11 | 0 | 34 | 0 | 10 | 2 | 3 | 50 | 16; 548; 36 | machine 16 |
| pick | 50 | 32; 50; 50 | 0 | 54 | 0 | 11 | 4 | 0 | 29 | 137; 4,948; 210 | machine 16 |
| pair | 2 | 1; 2; 2 | 0 | 19 | 1 | 14 | 5 | 0 | 60 | 15; 12; 3 | machine 45 |
| finish | 5 | 2; 5; 5 | 0 | 19 | 0 | 10 | 4 | 0 | 66 | 21; 33; 22 | machine 45 |
| saving | 2 |  | 0 | 24 | 0 | 12 | 2 | 14 | 47 | 4; 98; 4 |  |
| loading: 2 rounds, 18 exchanges | 74 | 20; 26; 74 | 19 | 7 | 0 | 13 | 4 | 1 | 56 | 201; 5,088; 20 | 1.0 times the work, at 0.27 of the speed; machine 16 100%, machine 13 0% |
| deleting, heavy: 2 rounds, 54 exchanges | 30 | 7; 10; 26 | 19 | 9 | 1 | 16 | 4 | 0 | 52 | 144; 293; 165 | 0.9 times the work, at 0.25 of the speed; machine 16 87%, machine 13 13% |
| deleting, thin: 1 rounds, 7 exchanges | 0 | 0; 0; 0 | 21 | 11 | 0 | 17 | 2 | 1 | 48 | 1; 1; 0 | 0.8 times the work, at 0.14 of the speed; machine 13 100% |
| adding, heavy: 3 rounds, 38 exchanges | 37 | 13; 17; 28 | 26 | 8 | 0 | 14 | 4 | 0 | 47 | 155; 234; 117 | 0.9 times the work, at 0.43 of the speed; machine 30 41%, machine 13 40% |
| adding, thin: 4 rounds, 17 exchanges | 1 | 0; 0; 0 | 12 | 11 | 1 | 16 | 1 | 0 | 59 | 1; 2; 1 | 0.9 times the work, at 0.11 of the speed; machine 42 51%, machine 37 41% |

Half of the tail was our own doing: the eleven slowest senders were those whose node was still copying merged segments of the first run. We had blamed the hosts.

### After: 2fc2c037, 282 s
| phase | s | half; 90%; last | reasoner % | node % | clients % | other % | stolen % | disk % | idle % | MiB sent; read; written | the last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| staging | 135 | 110; 125; 135 | 0 | 74 | 4 | 11 | 4 | 0 | 6 | 202; 5,982; 5,179 | machine 11: 1.2 times the CPU, 7% stolen |
| open | 1 | 1; 1; 1 | 0 | 11 | 2 | 9 | 1 | 1 | 76 | 1; 16; 2 | machine 9 |
| read | 19 | 14; 15; 19 | 0 | 48 | 0 | 25 | 12 | 1 | 13 | 228; 1,239; 275 | machine 17 |
| pair | 2 | 1; 2; 2 | 0 | 46 | 0 | 18 | 7 | 1 | 27 | 14; 6; 7 | machine 32 |
| narrow | 5 | 4; 4; 5 | 0 | 44 | 0 | 24 | 12 | 0 | 19 | 59; 73; 2 | machine 21 |
| pair | 1 | 1; 1; 1 | 0 | 38 | 0 | 22 | 9 | 0 | 31 | 13; 18; 0 | machine 11 |
| pick | 29 | 24; 27; 29 | 0 | 67 | 0 | 18 | 8 | 0 | 6 | 252; 3,628; 174 | machine 11 |
| pair | 1 | 0; 1; 1 | 0 | 37 | 0 | 21 | 8 | 0 | 32 | 12; 10; 1 | machine 35 |
| finish | 2 | 1; 1; 2 | 0 | 48 | 0 | 17 | 8 | 0 | 26 | 16; 13; 16 | machine 35 |
| saving | 1 |  | 1 | 34 | 1 | 14 | 2 | 13 | 37 | 1; 65; 1 |  |
| loading: 1 rounds, 13 exchanges | 37 | 17; 25; 35 | 34 | 6 | 0 | 13 | 4 | 1 | 42 | 163; 4,956; 5 | 1.2 times the work, at 0.60 of the speed; machine 35 100% |
| deleting, heavy: 2 rounds, 38 exchanges | 19 | 7; 11; 16 | 30 | 8 | 0 | 14 | 4 | 1 | 43 | 112; 445; 158 | 1.3 times the work, at 0.59 of the speed; machine 15 94%, machine 6 6% |
| deleting, thin: 1 rounds, 9 exchanges | 0 | 0; 0; 0 | 31 | 8 | 0 | 11 | 1 | 0 | 48 | 1; 3; 1 | 1.0 times the work, at 0.61 of the speed; machine 46 100% |
| adding, heavy: 3 rounds, 36 exchanges | 28 | 11; 16; 27 | 27 | 8 | 0 | 13 | 4 | 0 | 46 | 150; 283; 159 | 1.2 times the work, at 0.49 of the speed; machine 13 79%, machine 35 21% |
| adding, thin: 4 rounds, 17 exchanges | 1 | 0; 0; 0 | 18 | 8 | 0 | 14 | 1 | 0 | 59 | 1; 1; 1 | 0.6 times the work, at 0.24 of the speed; machine 17 95%, machine 31 5% |

| the last machine, s | before | after | by |
|---|--:|--:|---|
| staging | 232 | 135 | [merges that wait](smaller-stores.md), and [helpers](helpers.md). The first load has no merges, and went from 162 to 120 by helpers alone. |
| comparing | 209 | 60 | [kept sums](kept-sums.md). The night without them took 134, so they gain 74, and the other changes to the comparison 75. |
| the run | 142 | 85 | [merges that wait](tail-of-a-run.md), smaller dictionaries, and perhaps the lack of so slow a machine. These were not timed apart. |

### A release of the ontology: 2fc2c037, 490 s
| phase | s | half; 90%; last | reasoner % | node % | clients % | other % | stolen % | disk % | idle % | MiB sent; read; written | the last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| staging | 141 | 113; 133; 141 | 0 | 73 | 3 | 12 | 4 | 0 | 7 | 227; 6,232; 5,239 | machine 17: 1.2 times the CPU, 10% stolen |
| open | 1 | 0; 1; 1 | 0 | 12 | 0 | 9 | 2 | 1 | 76 | 1; 10; 3 | machine 9 |
| read | 19 | 17; 18; 19 | 0 | 43 | 0 | 23 | 10 | 1 | 22 | 239; 1,257; 285 | machine 22 |
| pair | 2 | 1; 2; 2 | 0 | 47 | 0 | 18 | 7 | 1 | 26 | 16; 5; 12 | machine 40 |
| narrow | 5 | 4; 5; 5 | 0 | 43 | 1 | 26 | 13 | 0 | 17 | 61; 78; 8 | machine 15 |
| pair | 1 | 1; 1; 1 | 0 | 38 | 0 | 23 | 10 | 0 | 29 | 13; 11; 0 | machine 27 |
| pick | 31 | 26; 30; 31 | 0 | 64 | 0 | 19 | 8 | 0 | 9 | 259; 3,689; 177 | machine 0 |
| pair | 1 | 0; 1; 1 | 0 | 33 | 0 | 23 | 9 | 0 | 35 | 12; 4; 0 | machine 27 |
| finish | 2 | 1; 2; 2 | 0 | 45 | 0 | 19 | 7 | 0 | 28 | 17; 28; 17 | machine 21 |
| saving | 1 |  | 1 | 38 | 0 | 13 | 1 | 18 | 28 | 1; 68; 2 |  |
| loading: 2 rounds, 18 exchanges | 31 | 19; 23; 30 | 41 | 7 | 0 | 15 | 5 | 1 | 31 | 162; 5,143; 5 | 1.3 times the work, at 0.81 of the speed; machine 36 100%, machine 4 0% |
| deleting, heavy: 3 rounds, 423 exchanges | 79 | 25; 34; 46 | 24 | 8 | 0 | 14 | 2 | 1 | 51 | 269; 1,808; 206 | 1.0 times the work, at 0.54 of the speed; machine 17 44%, machine 36 31% |
| adding, heavy: 8 rounds, 162 exchanges | 137 | 46; 61; 106 | 26 | 8 | 0 | 12 | 3 | 1 | 50 | 383; 2,808; 382 | 1.3 times the work, at 0.55 of the speed; machine 36 63%, machine 17 37% |
| adding, thin: 1 rounds, 4 exchanges | 4 | 0; 1; 4 | 7 | 8 | 0 | 13 | 3 | 0 | 69 | 16; 13; 19 | 0.8 times the work, at 0.08 of the speed; machine 13 100% |

It was [no rebuild](moved-classes.md). But **in its second round of adding, nearly all reasoning processes took 2.7 to 3.3 GiB, where their share is 2.1,** and the kernel killed one. The next attempt did that round in 28 s.
The killed one had 1.7 GiB when the round began, so the deletion may leave something behind (*guess*). One process of a first load also reached 3.3 GiB, and one of the last trial 3.4. None of this is mended.
A second attempt of that night was ended for a slow machine, and each first load ended one to three to move work.

**With 4751b5ca and seed 64, that night missed its bound.** The release and the deleting took as long as above, but the first round of adding took 298 s, for 50. The machines were given back in the next round, after over 600 s, so its answers were not compared.
By then the reasoning processes had up to 2.8 GiB. Two busy machines were mostly unpacking and deserialising `algorithms::sets::Set`, in samples of 3 s. The cause is not known.
Besides the seed and the machines, a5f68c70 lies between the two builds, and changed when hierarchies are asked. Time seed 64 with and without it first.

### The first load: c0592c01, 1,038 s
| phase | s | half; 90%; last | reasoner % | node % | clients % | other % | stolen % | disk % | idle % | MiB sent; read; written | the last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| staging | 120 | 101; 112; 120 | 0 | 80 | 4 | 6 | 3 | 0 | 7 | 163; 4,487; 4,819 | machine 27: 1.2 times the CPU, 2% stolen |
| open | 0 | 0; 0; 0 | 0 | 26 | 0 | 5 | 2 | 0 | 68 | 1; 15; 5 | machine 9 |
| write all | 100 | 88; 100; 100 | 0 | 58 | 0 | 18 | 12 | 0 | 12 | 2,342; 3,547; 3,763 | machine 0 |
| saving | 8 |  | 0 | 18 | 0 | 7 | 2 | 8 | 65 | 3; 3,444; 10 |  |
| loading: 9 rounds, 49 exchanges | 502 | 320; 376; 465 | 38 | 6 | 0 | 19 | 8 | 0 | 28 | 5,165; 5,496; 6,064 | 1.2 times the work, at 0.80 of the speed; machine 20 34%, machine 5 26% |
| adding, heavy: 8 rounds, 85 exchanges | 282 | 121; 161; 219 | 28 | 8 | 0 | 19 | 8 | 0 | 37 | 4,299; 1,590; 5,202 | 1.0 times the work, at 0.55 of the speed; machine 17 38%, machine 5 27% |
| adding, thin: 1 rounds, 5 exchanges | 6 | 0; 0; 5 | 6 | 5 | 0 | 10 | 2 | 0 | 77 | 14; 13; 18 | 0.7 times the work, at 0.04 of the speed; machine 17 100% |

## What stands in the way of 250 s
- **Staging is now half of the night, and the machines are busy in it:** 94%, at 440 ns a row for the median one. Unpacking and parsing are half of that. [Parsing in the core's cache](helpers.md) gained 1%.
- **The run is a third, and over 40% idle.** The median machine is busy for 35 s of 85, and another is last in each phase. [Other shares](tail-of-a-run.md) gained at most 5% in a replay. Its loading reads 5 GB from each disk.
- Picking is 29 s of unpacking chunks.

## On one machine
Three runs of each commit in turn, on a quiet machine of 32 cores, with seed 9127. All answers were right. The host held up the first two runs of the new build for some seconds.

| | 197bf4c5 | 4751b5ca |
|---|--:|--:|
| a night of 20 million without blank nodes, s: the least and most of 15 | 2.74 to 3.29 | 2.12 to 2.78 |
| the same with them | 2.81 to 3.46 | 1.96 to 3.18 |
| MB on disk after the first release: without; with | 900; 995 | **927**; 855 |
| a first run of 50 million, s | 3.76, 3.81, 3.75 | 4.01, 3.77, 3.83 |
| its first night of patches | 1.52, 1.69, 1.72 | 2.04, 1.73, 1.71 |
| an insertion until it is visible, ms | 28.5, 27.7, 29.6 | **36.1, 32.2, 34.6** |
| an update's CPU, ms | 115, 104, 118 | **146, 136, 136** |
| an idle cluster's CPU, ms a second | 67, 57, 80 | **113, 87, 97** |
| a look-up at 2,000 a second, ms: the median | 2.4, 2.4, 2.3 | **2.8, 2.9, 2.6** |
| its 99th percentile | 4.0, 4.1, 3.8 | **4.6, 4.8, 4.3** |

**Updates and small queries are a sixth slower, which they must not be.** The cause is not known. Shared connections and [the lanes' threads](four-lanes.md) are the suspects, and a try to tell them apart drowned in the machine's load.

Over 0.5's plain first load, the dearest of ten nights took **0.67** of the CPU without blank nodes and 0.63 with them, for bounds of 0.5 and 0.7. That is one run with seed 8811, beside the tests. Seven tenths of it are staging and comparing.
A rebuild after those nights took **1.38** times one after none with blank nodes, for a bound of 1.3. All this is the generator's data; data of another make was not tried.

## Independent tests, and tests that are weak
| of | minutes | found |
|---|--:|---|
| staging and comparing | 25 | no wrong row in about 2,600 operations; [two keys for one release](bugs/release-parts-get-two-keys-and-one-is-lost.md), and sums that could confirm a guess. Both are mended. |
| deleting, rounds and the store | 28 | no wrong closure in about 2,850 comparisons, nor in 2,855 more on 4751b5ca; two joins of tags that are refused |
| the fixes of erasure | 25 | nine bugs: three from those fixes, and two from the mends before. Two are mended, and seven are known issues. |

Most of erasure's open bugs are about corrected blank nodes: **a label is remembered under one form only,** while gaps, purges and erasures each change what the head has. That is the cause to mend. Another case would not do.

- Not tested independently: brief sums, the scrambled sums of records, the last two mends of erasure, the lanes of calls, and a deletion on a disk without room for a rebuild.
- The bound on growth in `backup/disks.rs` was raised from 1.75 to 2.25 times, where no merging gives 2.4. It would miss a partial loss of the merges.
- No test fails without the guard `AMENDS` of running ahead, or without the fallback of a node that has passed on the lead. The fault scenarios' files are too small to get helpers.
- `datasets/twins.rs` evens out the numbers of versions, which can tell a confined token that hidden changes were waiting.
