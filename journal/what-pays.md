# Switching mechanisms off

## The problem
The engine had 22 special mechanisms, and nearly all that were ever tried had stayed. Each is now switched off in turn, and goes unless it gains 5% somewhere.
Those that are meant for many machines were timed on 50 virtual machines of 4 cores with 3 billion triples, behind switches in a throw-away build of 29ef0f3.
Ordinary nights there took 7.0 to 7.7 s.

| mechanism | without it | |
|---|---|---|
| **withholding** candidates until a hub subject is known | A night that gives one new subject 75 million triples took **19.3 and 20.7 s, against 2.8 and 3.1**. Its owner did 50 times the mean work. | stays |
| **rows and columns** | Nights took 9.6, 9.6 and 7.7 s, against 7.7, 7.0 and 7.2. On 16 machines no difference showed. | stays, until 200 machines have been timed |
| **going round timely's exchange** | [A night is a sixth longer.](exchange.md#timelys-own-edges-timed-at-last) | stays |
| the **cork**, which made one packet of mail and progress | 7.03 s against 7.72 and 7.18; a median round of 63 ms against 64 and 63 | deleted, 8d9b8f0 |
| **common sets**, which all workers knew by a number | With the next one and withholding off, 7.18 s against 7.18. A night ships 8% more bytes. | deleted, 331ac41 |
| the **sampler** that estimated how many new triples each rule added | It never sped anything up. A report still says what each rule derived and cost, and what each predicate gained. | deleted, 331ac41 |

**A wrong guess:** we expected to delete withholding, since it changes under 0.5% of the work in one process. With 200 workers it is the difference between one of them sorting a flood and all of them.

Deleting common sets gives up a figure of 0.1: the late rounds of a generated night ship about 20 entries for each new fact again, and not 1.4. They wait for the network's delay, and not for its speed.

## Forty more, on other people's data
A throw-away build of 050c2b7 had a switch for each. The data was the suite, GO and OBIB under `owl-el`, and GO, LUBM, GO-CAM, UniProt and BioPAX under `owl-rl`. Every count agreed.

Our first pass was useless for small effects: on a virtual machine of 8 cores, the same run differed by 30% from one minute to the next. The trick of [an earlier entry](join-costs.md)
was better. All variants ran **at once on one core**, where a switch that does nothing shows as 0.97 to 1.02 on one worker, and within about 6% on four.
The figures are CPU time without the mechanism, over that with it, at its worst. Those marked * are from the first pass, which stopped a run at about three times.

| mechanism | without it | on real ontologies | |
|---|---|---|---|
| unpacking a block that is searched often; searching it four at a time; searching in strides | 1.03 | 1.02 | deleted, 7d1b5fd |
| a cache that catches duplicates in a union | 1.01 | 1.01 | deleted |
| taking only the matches that the rule's table allows | 1.02 | 1.00 | deleted |
| intersecting two lists without branches | 1.03, and mostly *quicker* | | deleted |
| idle rules waiting under a predicate | 1.00 on 5,000 idle rules | within the noise | deleted |
| a trigger's leaps | 1.08 on `moving-hubs` alone | 1.00 | deleted all the same |
| the Bloom filter | 1.18 on grids, but 0.90 on `closure-random` | 0.95 to 1.00 | **deleted, and put back** |
| electing in pairs and stars | 1.04 | within the noise | **deleted, and put back** |
| the radix sort | 1.10 on `closure-random`, 1.16 on `equivalence` | 0.98 | stays |
| finding candidates in a block by a hash table | 1.14 on `cspa` | 1.06 | stays |
| marking a union in a table | 1.08 on three | 1.00 | stays |
| merging births in one pass | 1.39 on `closure-grid` | 1.04 | stays |
| skipping a key for which a step found nothing | 1.13 on `moving-hubs` | 1.01 | stays |
| intersecting lists that are at hand | 1.18 to 1.42 on cycles | | stays |
| making a variable a set where the body last reads it | 1.39 on `barbell` | | stays |
| buckets; dropping duplicate rows before a pause | 1.14 on `path-9`; 1.08 on `barbell` | | stay |
| gathering rows; whole predicates as broadcast tables | over 3 on `path-9`*; on `cycle-5`* | | stay |
| sampled degrees | over 3 on ten programs* | twice the work on OBIB | stay |
| following functional predicates; closing equivalences; doubling; running ahead | about 3 or more on the one program that each is for* | | stay |
| the sender's filter | 1.04, and down to 0.88 | 1.2 times the work on GO-CAM | stays for the network, which was not timed |
| sending few links to all; asking a segment only about its own terms | within the noise | | stay: they save exchanges and reads in a large night, which was not timed |
| one match for each new key, or for each predicate; counting a list by its blocks; joining a separate part first | within the noise | | stay: each is a few lines against a cliff |
| estimating a rule's constants one by one | within the noise | | stays, since it would save ten lines |

**Two deletions were wrong**, and neither was landed.
- The Bloom filter gains nothing by geometric mean. But the grids are where [Soufflé is furthest ahead](peers.md#on-a-machine-of-its-own), and without the filter they took 5.1 and 3.2 times its time.
- Pairs and stars cost no CPU time to speak of. But a test showed that without them a merge of many links takes 17 more exchanges and not 3, and exchanges are what a night on 50 machines waits for.

**The engine did not get smaller.** The goal was under 18,300 lines in `engine`, `store` and `proof`. There were 20,005 before this work. It deleted about 290, and added about 300 for the plan language and for
`verify`. Other work added some 900 to the same files, so there are 20,900, and 24,200 with the upper layer's own modules. We had guessed that a third of the mechanisms were idle.
But they were each added after a profile, and most still pay on some program. Deleting the five small ones that gain under a fifth would save about 450 more lines, and cost the bounds against the peers.
