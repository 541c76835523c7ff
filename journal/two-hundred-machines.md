# The main job on 200 machines, with 0.6

These are the figures from before [late peers](late-peers.md) and [the memory of links](memory-of-links.md) were mended.

**The job does not work: the first release is never saved.** With a workaround the closure is right, but the cluster mostly waits.

200 virtual machines of one core and 4 GiB had a secret and the default settings. 200 senders sent 12.06 billion triples as one source, in 400 `.nt.zst` files. The data is not the generator's.
It has hubs, and long chains of inference: the first run has 966 rounds, and ends with 30.4 billion facts. Each figure is from one run. The machines differ in speed by a factor of two or more, and pay for their network with CPU.

The shares are of all machines. *Other* is mostly sending, and *stolen* is the host's. No phase waited for its disk. In a run, the three times are how long machines were busy, added up over the rounds.
The log gives no 90% for the steps of a comparison, so their shares are of the whole step. `benchmarks.timeline` did the counting.

## The first load
The limit is 46 s: 60 million triples a core at 770 ns, with a free network. **The run alone took 1,510 s.**

| phase | s | half; 90%; last | computing % | other % | stolen % | idle % | why the last was last |
|---|--:|--:|--:|--:|--:|--:|---|
| staging | 105 | 41; 52; 105 | 63 | 12 | 5 | 20 | the Raft leader, on a slow machine |
| writing the chunks | 53 | 25; ?; 50 | 28 | 16 | 9 | 46 | the same machine, which as the last sender also leads the release |
| reading them back | **fails after 50 to 135** | | 2 | 5 | 2 | 89 | all wait for the leading node, which copies sound chunks anew |
| loading, 10 rounds | 312 | 135; 167; 274 | 29 | 20 | 10 | 41 | 1.2 times the work at 0.60 of the speed; two machines have 62% of the tail |
| 15 heavy rounds | 270 | 61; 82; 219 | 25 | 18 | 10 | 48 | 1.2 times the work at 0.34; **one machine has 87% of the tail** |
| 941 thin rounds | 828 | 33; 63; 272 | 11 | 11 | 8 | 70 | another in each round; near the end, all wait for the leader |
| between eight attempts | 100 | | | | | | |

1. **Five tries to save the release failed,** with two different leading nodes. Each ended in 503 "no reply in time", and all 34,000 chunks were written again. It was saved once a machine of eight cores was added to lead it, which still sent 1.7 GB in vain.
2. **198 of the 200 reasoning processes went past their share of 2.1 GiB** at the same moment, in the last round of loading, to about 3.0. On 126 machines the node as a whole passed `--memory`. None was killed. The run's report says 55 MB, which is the last attempt's peak.
3. **Near the end, 18 rounds took over six minutes,** where they had taken 0.35 s each. They waited up to 120 s for their checkpoints, while the Raft leader was saturated and all others idled. It ended when a member could no longer reach the leader.
4. **Five attempts were ended for a slow node,** with no fault injected, three of them in thin rounds. Yet the machine with 87% of the heavy rounds' tail was kept until round 299. After one move of work, the next round came 170 s later.
5. One node was killed in round 78. Two rounds were redone.

## A night
240 million rows came, and 174 million went. The limit for the release is 30 s, at 500 ns a row. **It was saved after 384 s.** 48 machines, with four times the rows each, need about 470.

| phase | s | half; 90%; last | computing % | other % | stolen % | idle % | why the last was last |
|---|--:|--:|--:|--:|--:|--:|---|
| staging | 164 | 82; 103; 164 | 43 | 21 | 12 | 24 | the Raft leader, which then leads the release too |
| two comparisons that failed | 61 | | 14 | 18 | 12 | 56 | one call among 200 nodes: "cannot connect: timed out" |
| reading the head | 63 | 36; ?; 63 | 34 | 19 | 11 | 36 | not found |
| picking and pairing | 26 | 12; ?; 26 | 34 | 15 | 9 | 42 | not found |
| saving | 68 | | 5 | 10 | 8 | 77 | all wait for the leading node |
| the run: loading | 24 | 6; 9; 20 | 24 | 15 | 10 | 50 | 1.3 times the work at 0.38 of the speed |
| deleting, the first 63 rounds | 179 | 57; 83; 140 | 32 | 12 | 8 | 48 | 1.2 times the work at 0.49 |

6. **From round 15 on, each round of the deletion derived 60 million facts to retire a few thousand,** and took 2.4 s. The run was cancelled in round 62, so this night has no total.

## Queries
Each machine asked for one subject's triples once a second, from the night's first byte.

| while | asked | failed | typical, s | slowest 1%, s |
|---|--:|--:|--:|--:|
| files were staged | 32,477 | **5,664**, all in the first 45 s | 0.08 | 35 |
| the release was compared | 44,085 | 1 | 0.05 | 4.1 |
| the run went on | 43,885 | 0 | 0.02 | 0.31 |
| one node ran four large counts at once, and nothing else went on | 15,347 | **2,904** | 0.32 | 29 |

7. **Plain queries unseat the leader.** It changed five times in 14 s as the queries and the files began, and four times under the four counts. The errors were "cannot connect", "no reply in time", "too many heavy queries" and "catching up".
   Of 16 counts that were asked at once, while the machines also wrote their next files, 12 got 503, mostly "no node that is up holds it".

## What held
14 of the first version's 16 large answers were given at some try, and all those were right. After a kill of all nodes at once, all were ready within 37 s.
Not tried: a machine lost during a release, a purge, a fold, a backup, and a loss of unsynced writes.
