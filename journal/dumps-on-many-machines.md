# Nights of dumps on 48 machines

## The questions for a cluster
[Eight machines](eight-machines.md) take a night of two billion triples in about 400 s. One machine cannot say what the slowest of 48 adds to that.

1. Does the first run of 12 billion end, now that [large schemas](large-schemas.md) are mended?
2. Is each of five nights of dumps visible within 600 s, with an ontology's release and with a lost machine, while 200 small queries a second are answered?
3. How long do three nights as patches take? This needs another graph, so 48 further machines run it at the same time.
4. If the first two hold: what grows from 48 machines to 200, at the same size for each?

## Method
`benchmarks/trial.py --seed 53` with a release build of e0b35b16, on virtual machines of one core, 4 GiB and 24 GB of free disk. The generated files lay on a second disk. Each figure is from one run.
The host took about a tenth of each core, and the tunnel that carries the network another sixth during a run. [A later entry](a-night-in-400-seconds.md) has the figures of 0.7.

## The first run ends
It took 1,377 s, of which the release was 426, and all 19 answers were right. The round that had never ended took 100 s.

**In round 10 the kernel killed one reasoning process,** which had 3.5 GiB where its share is 2.1. The next attempt redid that round in 35 s, and lost nothing. The cause is not known.
For its last 15 s the node was busy and sent nothing. Messages are spilled only once the worker takes them in, and the window of waves bounds what each of 47 peers sends, not what one node gets. So a hub's rows may have piled up unread (*guess*).
The trial now samples memory.

## A night of dumps misses its ten minutes, by its tail
| s: the median machine; the last | night 1 | night 2 | night 3 |
|---|--:|--:|--:|
| staging | 140; 257 | 144; 225 | 140; 240 |
| reading the head | 99; 131 | 107; 151 | 137; 212 |
| picking | 36; 58 | 40; 106 | 41; 82 |
| pairing, twice, and writing | 7; 12 | 8; 17 | 8; 21 |
| the run | 43; 130 | 46; 154 | 48; 125 |
| in all | 325; **600** | 345; **665** | 374; **689** |

The last machine's staging is found by subtraction. The median of a run is how long its reasoning was busy. The limit is about 125 s, at 500 ns a row.

**Nearly half of a night is waiting for one or two machines.** The second slowest had staged after 194 to 199 s. One machine was last in reading on all three nights, and in picking on two.
It takes fewer of the head's parts, but a part is a whole file of 50 million rows, and it must pick from its own five files however slow it is.

We had guessed that the allocator's small setting would cost much on these machines. It does not: while staging, the node's own code had 72% of a core and its kernel time 10%.
The profile is the one of [one machine](staging.md): parsing 26%, unpacking 14%, and nothing else over 5%. In reading, hashing rows and shaping have 10% each.

| what would shorten it | by estimate | why it was not built |
|---|--:|---|
| Read the head while the last files are still staged. Its sums need only the release's key. | 60 to 100 s | A comparison would have to be open before its last sender has come, and outlive a change of the head. |
| A sender gives its later files to a node that is idle. | 50 s | Sending one costs the slow machine half of what staging it does. |
| Keep the head's sums from night to night. | 100 s | It needs disk that these machines lack, and a purge must cover them. |
| Idle nodes scan the catalog's 55,000 files each second, for repairs and garbage. | 3% of a core | Too little at this size. |

Each of the first three is a new mechanism in the write path, and there was no time left to test one against failures.

## The fourth dump did not fit
The stores took 15.6 GB of each disk, and grew by 0.4 to 0.6 a night. A release needs 6 more while it is compared. `status` had warned of it, at the latest after night 2.
On night 4 comparing failed for lack of room, and the last sender said so and tried again. Queries went on. So the lost machine and the ontology's release were tried after a fresh load of dump 3, with a release build of 025ae398.

That load took 1,549 s, and no process was killed. **Night 4 took 804 s,** of which the release was 608 and the run 196. A node was killed 5 s into the run, and the next attempt began within a second.
A minute later another node was left out as too slow. So the lost machine cost under 70 s, and the slower release more.

**Night 5, with the ontology's release, did not fit.** The survivors had taken the lost node's copies, and its sender's files went to its neighbours, of which one had no room. So no hard night of dumps has been timed at this size.
Meanwhile 18 of night 4's 21 large answers were compared, and were right. The 19th had not come after 90 s, when the machines were given back. In the first trial the large answers of nights 1 to 3 were not compared.

## Patches: the hosts were slower, not the code
Three nights took 178, 175 and 168 s, where 0.4 had once taken 114. That looked like a regression. So 0.5 then ran on the same machines with the same files, and took **186, 187 and 244 s.**
It had to be changed in one constant, since it keeps a tenth of the whole file system free and refused the first night. Its nodes were restarted before that night, which was partly saved already.
The first versions took 1,475 s, and 1,321 with 0.5. These ran one after the other on hosts that differ by the minute, so they show no more than that the two are alike.

| night 3 of 0.6 | s | busy: the median machine; the last | exchanges |
|---|--:|--:|--:|
| upload | 18 | 9; 18 | |
| loading | 25 | 17; 21 | 13 |
| deleting, 12 heavy rounds | 41 | 13; 29 | 115 |
| deleting, 31 thin rounds | 23 | 4; 16 | 125 |
| adding, 4 heavy rounds | 52 | 13; 39 | 85 |

The median machine alone is busy for about the 60 s that are allowed. In each round another is last, often at a third of the others' speed, so moving work between rounds would not have found it.

All 30 answers after the base and all 46 after night 3 were right in both releases. The first closures had the same size, and the last differed by 222 facts of 29 billion.
A night's additions and deletions [have some triples in common](the-rest-of-a-night.md#not-built), and 48 senders race, which [explains that](bugs/two-closures-differ-by-222-facts.md): there are 4,545 such triples, of three facts each.

## Queries
None of 1,252,800 small queries beside the dumps and 187,200 beside the patches failed or was wrong. A machine asks 300 a minute. The 99th percentile of those was over a second in 406 of 4,176 minutes, and in 64 of 624.
The log does not give the share of all queries. Clients often left a node that "has stopped answering", and most often the two slowest machines.

These trials took 203 core-hours.

## A thousand machines
The 200 machines were not tried, since the times on 48 do not hold. What follows is a projection.

250 billion triples on 1,000 machines is the same share for each, so the median machine has the same 350 s. The slowest of 1,000 is slower than that of 48, for which we allow 1.3 to 1.6 times the 470 to 565 s of a release.
From 16 machines to 200, the run of a night [once grew 2.3 times](two-hundred.md), and we allow 2.3 to 4 times the 130 s. That makes 15 to 25 minutes.

It assumes that these are mended first. None has been seen at that size.
- A first run has [two threads for each peer](costs-that-grow.md#threads), so 2,000 on a node.
- Every node has the records of all files, which would be over a million. A restart has the leader send them to all.
- The third copy of a large cluster needs about 22 GB of each disk before any scratch.
