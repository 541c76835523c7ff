# Two hundred machines, and the figures of 0.2

All at f62ce1d, on virtual machines of 4 cores. [figures-of-0.2.md](figures-of-0.2.md) has the main tables. Each night began about a second after the last was published, so
merges were still under way, and there was little time to [touch memory ahead](thin-rounds.md#memory-that-is-touched-ahead). Nights were slower than in that entry for 0.1 too.

## What 200 machines lose
12 billion triples, once. Against a billion on 16 machines, a first run takes 1.65 times as long, and a night 2.3 times by the median of the first five (8.5, 6.4, 5.7, 5.2, 5.4).
At 29ef0f3 those were 2.2 and 2.6. The goal was 1.6 for both, and **is missed**.

| a middling night | 16 machines | 200 |
|---|--:|--:|
| in all, seconds | 2.5 | 5.7 |
| the three large rounds | 1.2 | 2.7 |
| the 41 others | 0.9 | 2.5 |
| a median round | 0.019 | 0.05 |
| MB that a machine ships | 23 | 38 |
| millions of units of work on the median worker; the busiest | | 4.4; 5.8 |

So work is even, and the two kinds of round lose alike. A large round divides the same wave among 3,200 partitions and not 256, so its messages pack badly. A thin one
waits twice for the most disturbed of 800 workers. Nearer to 1.6 would take both of these, and neither was built:
- One message for each machine, which that machine divides among its partitions. It would make messages 16 times longer.
- One exchange in a thin round, or none where a worker can [run ahead](running-ahead.md) across machines.

Small queries have the same tail. At rest their 99th percentile was 72 ms in the first ten seconds and 41 in the next eight, and during a night 196. The goals were 50 and 100.
The worst second was the first of that load, before the run began. The nodes were then touching memory for it, which may be why.

## The grid stays
All nodes were restarted without [rows and columns](grid.md), and then with them again. Nights took 12.1, 11.9 and 10.9 s without, and 6.7 and 9.2 with. The median round took 0.12 s against 0.05 to 0.07.

Columns in messages and terms in FSST have no switch, so **this run says nothing about either by itself**. They stay for what they gain [in isolation](short-messages.md#entries-as-columns-acae0cf).

## The deletion that became a rebuild
Deleting 0.5% at random saved rounds 0 and 1, and gave way after 51 s. The rebuild took 59 s, and its answers were right. That is **1.9 rebuilds**, where no change should cost over 1.4,
and slower than the 41 s of 29ef0f3, which had a laxer limit. On 16 machines the first three rounds take under 4 s, so we think that one worker spent its whole
[allowance](deletion-costs.md#the-worst-change) while the others waited. A run's report keeps only the rounds of its last attempt, so it does not say which worker, or on what.

**We did not find the cause.** A throw-away build logged every worker's work in every join of a deletion, on 30 to 60 million triples and up to 64 workers.

| guess | what we saw |
|---|---|
| Tables that are broadcast at a billion no longer fit at twelve. | With the limits scaled down to match, no join was much dearer. |
| One worker pairs a class's members with all its ancestors. | It happens, with up to 1% of the graph's size on one worker. On 800 workers that is twice the allowance. But the largest class whose own edge this patch deletes has about 60,000 members, which is too few. |
| The clique of a hub is dissolved. | For a hub with an inverse predicate, one worker did 40 times the median's work. But we found no link or key of the largest hubs in the patch. |

Both kinds of skew are real, and grow with the workers, since each worker's allowance is an equal share. What we would do next:
keep an abandoned attempt's rounds in the report, and let a deletion declare hubs as an ordinary round does, so that one worker does not get a large class or subject whole.

### Later: 800 workers on one machine
The third look kept the number of workers and shrank the graph: 8 processes of 100 workers, with 250 million triples and the same log of work. Only work was compared, not time.

That showed what 64 workers had not. With 3,200 partitions there are 40 hub subjects and not 2. What is said about them lies everywhere, and broadcasting it used up some workers'
whole allowance for broadcast tables, which is 2,600 triples each at this size. Those workers then dropped lists of one to three triples that they alone held.
If such a list has the superclasses of a giant class, the class's owner joins all its members.

| the allowance for broadcasting | the busiest worker in the last join; the median one | outcome |
|---|--:|---|
| as it is | 195,000; 45,000 | finished |
| a quarter | 195,000; 46,000 | finished |
| a 48th, as the graph is of 12 billion | 1,230,000; 42,000 | **gave way** |
| a 48th, and an unscaled allowance of its own for what is said about hub objects (2cc3b04) | 195,000; 46,000 | finished |

Those lists do not grow with the graph, so the third row is harsher than the real thing, and the fourth is about like it. The price is that broadcast tables may take twice the memory at worst.
A reserve within the one allowance would have avoided that, but would have lowered the size up to which a whole predicate is broadcast.

**This may not be what happened on 200 machines.** It gives way in the last join, and there only rounds 0 and 1 were seen to be saved. We have not run that size again.
On 16 machines the change shows neither gain nor loss ([figures-of-0.2.md](figures-of-0.2.md#against-earlier-releases)).

The heavy queries had seemed twice as slow at f62ce1d as before (4.5 s for the grouped join, 1.8 for the top ten). At 2cc3b04, with the same planner, they took 2.1 to 3.5 and 0.9 to 1.2.

## Deleting on 16 machines
Three different half percents, with 29ef0f3 and then f62ce1d on the same machines. Adding back gave the former count of triples each time, and the last deletion's answers were checked.

| | deleting | adding back |
|---|--:|--:|
| 29ef0f3 | 31.1, 29.8, 28.9 | 6.5, 5.7, 5.2 |
| f62ce1d | 13.8, 13.4, 13.6 | 4.2, 4.2, 3.8 |

That is 2.2 times quicker, and **3.3 times as long as adding back**, where the goal was 2.5. Some 70% of it is joins, and most of those search the flood for older reasons.

## Five other shapes
From a throw-away generator that shares nothing with ours: 160 million triples on 4 machines, three turns each. Both releases counted the same triples after every run.

| | first run: 0.1 | 0.2 | a night: 0.1 | 0.2 |
|---|--:|--:|--:|--:|
| giant classes and hub subjects | 17.9 to 19.0 | 14.9 to 16.0 | 0.63 to 0.81 | 0.39 to 0.62 |
| a deep taxonomy | 43.8 to 47.2 | 33.4 to 35.7 | 1.04 to 1.27 | 0.57 to 1.17 |
| small cliques everywhere | 34.6 to 38.0 | 27.9 to 30.0 | 1.33 to 2.13 | 0.62 to 0.94 |
| a flood with one class on each edge | 12.2 to 13.2 | **14.1 to 14.5** | 0.76 to 1.06 | 0.59 to 0.69 |
| chains of dependent equalities | 61.4 to 64.8 | 37.4 to 40.9 | 1.78 to 2.17 | 0.79 to 1.81 |

By geometric mean a first run is 1.24 times quicker, and a night 1.74.

**Two first runs are slower than in 0.1.** The flood's rounds take as long as before, but it waits 4 s and not 2.3 for the checkpoint of its loading, which now has the quads too.
In LUBM, loading takes 8.3 s against 7.6, and joining and inserting together 14.0 against 13.1.

## A wrong turn in measuring
We first timed `tessera run` from outside, and saw a second too much in every night. The command waits up to that long, after the version is published, for the summary of what changed.
