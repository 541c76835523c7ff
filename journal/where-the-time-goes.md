# Where the time goes

## The question for a cluster
At the target's size, which part of the job is computing, and which is waiting, and for whom? The [earlier trials](forty-eight.md) had only means, and one machine's profile.
One machine cannot say: the tail comes from 48 unequal processors, and from exchanges with 47 partners.

## How it is measured
`benchmarks/trial.py` ran on 48 virtual machines of one core, 4 GiB and 24 GB of free disk, with 12 billion triples, seed 31, a `fast` build and the default settings. `benchmarks.timeline` made the tables. **Each is from one run.**

- Each machine samples its CPU by process twice a second. *Other* is the kernel's threads and the tunnel that carries the network, and so mostly sending. *Stolen* is the host's. *Disk* is idle time with a request open.
- An upload ends on each machine by itself, and its shares are taken until nine in ten have finished.
- In a run all wait for each other in every round. There the three times are how long the machines were busy, added up over the rounds, and the shares are of the whole phase.
  What the phase takes beyond the last machine's time is waiting within rounds, where another machine is last in each exchange.

These machines are slower than their processors, and differ by the minute. The same generating took them 81 to 166 s.

## A first run, at c3a3b4bc
**It took 1,379 s, and the limit is about 190.** That is 250 million triples a core at 770 ns, the sum of the best kernels that were written for each stage, with a free network. All 30 answers were right.

| phase | s | half; 90%; last | reasoner % | node % | other % | stolen % | disk % | idle % | MiB sent; read; written | the last, over the median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| upload | 266 | 183; 235; 266 | 0 | 57 | 15 | 11 | 0 | 18 | 3,335; 5,144; 3,329 | 1.3 times the CPU for the same files |
| loading: 9 rounds, 88 exchanges | 618 | 394; 489; 605 | 40 | 5 | 17 | 11 | 0 | 26 | 5,074; 5,969; 7,216 | 1.1 times the work, at 0.72 of the speed |
| 27 heavy rounds, 197 exchanges | 455 | 204; 263; 345 | 31 | 7 | 17 | 10 | 0 | 35 | 4,260; 4,110; 5,576 | 1.2 times the work, at 0.71 |
| 16 thin rounds, 38 exchanges | 17 | 5; 8; 12 | 24 | 6 | 13 | 7 | 0 | 50 | 55; 97; 81 | 1.1 times the work, at 0.47 |
| an attempt that was ended, starting and publishing | 23 | | | | | | | | | |
| afterwards: merges and the report | 155 | 17; 41; 155 | 0 | 40 | 17 | 11 | 1 | 31 | 919; 791; 1,937 | the leader, which makes the report |

- **Machines are mostly busy.** The median one needs 786 s, four times the limit. A third of its busy time is the tunnel's and the host's, so a byte that is not sent is worth more here than on a real network. No phase waits for its disk.
- **The tail is 233 s,** and comes from slower machines, not from more work. One machine has 40% of it in loading and 51% in the heavy rounds. From the median to the 90% is another 209 s.
- **Waiting within rounds is 128 s,** nearly all in the heavy ones.

## What only the real machines showed
| found | cause | outcome |
|---|---|---|
| Night 1 was refused as "the disk is full", with 11 GB free. | Uploads left a tenth of the *file system*, which had 252 GB, mostly others'. 0.5 has that rule, and never ran here. | The tenth is now of what a node has or can have. |
| Meanwhile each machine sent 50 MB a second, and the queries' 99th percentile was 4 s. | A refused sender sends its whole file again at once. | It now [waits longer each time](lost-parts-and-hidden-losses.md#a-sender-that-floods). |
| The first rule for [relieving a slow node](epochs.md) ended 76 attempts in seven minutes, and night 1 was at round 20. | It took stolen time for slowness. Here that is nothing on an idle machine, and 20 to 40% on any busy one. Six local nodes with quotas had met the target. | Stolen time no longer counts. |
| After a restart of all nodes in a run, seven that were seconds late lost all their partitions. | | See [epochs](epochs.md). |

So the nights as patches gave no clean figures, and that trial was ended.

## Nights of dumps with blank nodes
### At 12 billion no night was finished
This was a `fast` build of 4c4083a0, with the mended rule for slow nodes.

- **The first release** was staged in about 160 s on a typical machine, and saved after 12 minutes. Each sender offered five files at once to a node of one core, and 166 were refused or timed out, and sent again. A sender now offers one file for three workers.
- **Loading** took about 630 s. **The first round of rules had not ended after 13 minutes,** and I cancelled it. 43% of the profile was `Join::match_slice`, and most of the rest decoded and sorted shipped rows.
  That round grows linearly from 3 to 24 million triples on one machine, and takes 10 s at 1.2 billion. [The cause](large-schemas.md) was found later.
- **The next release, without a run, took 855 s.** The target is 600 for the whole night, and the limit about 125: 250 million rows a core at 500 ns. Of 12,117,126,067 rows, 180,945,638 came and 103,095,151 went.

| phase | s | half; 90%; last | node % | other % | stolen % | idle % | GB sent; read; written | the last |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| staging | 326 | 165; 208; 326 | 68 | | | 19 | 11.4 written | 2.0 times the CPU for the same files |
| comparing | 529 | 229; 338; 447 | 25 | 13 | 9 | 52 | 3.8; 12.1; 8.0 | 201 s of its time were stolen |

### At 1.2 billion, at 15f8f2df
The same 48 machines, with a release build. **Nights 1 and 2 took 107 and 103 s, and the limit is about 13,** counted as above. The first run took 154 s. All 19 answers after it were right, and all 21 after night 2. This is night 2:

| phase | s | half; 90%; last | reasoner % | node % | other % | stolen % | disk % | idle % | MiB sent; read; written | the last, over the median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| staging, and then comparing | 91 | 15; 18; 91 | 0 | 71 | 6 | 3 | 1 | 17 | 1; 35; 861 | the sender that waits for the comparison |
| loading: 1 round, 14 exchanges | 4 | 1; 1; 2 | 33 | 6 | 12 | 6 | 0 | 43 | 17; 82; 2 | 0.6 times the work, at 0.26 of the speed |
| deleting: 3 rounds, 28 exchanges | 3 | 1; 1; 1 | 23 | 6 | 14 | 5 | 0 | 52 | 14; 6; 17 | 0.5 times the work, at 0.23 |
| adding: 7 rounds, 43 exchanges | 3 | 1; 1; 2 | 18 | 6 | 12 | 5 | 0 | 59 | 13; 4; 14 | 0.6 times the work, at 0.19 |
| afterwards | 14 | 4; 4; 14 | 0 | 10 | 8 | 5 | 1 | 76 | 20; 53; 37 | the leader, with 14 times the CPU |

The shares of the first row are of staging alone, and those of deleting and adding are of their heavy rounds.

**Comparing is about 70 of the 103 s, and the run only 11.** With ten times the rows it takes 7.5 times as long, and there the machines are idle for half of it. So comparing comes next: first its waits, and then the 36 to 45 bytes that staging writes for each row.
