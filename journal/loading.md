# Loading: quads with their subjects, and waves that grow with the cluster

## The problem
Loading had become [slower than in 0.1](short-messages.md). A triple went as a quad to the partition that it hashed to, and from there to its subject's. So it travelled three
times where it had twice, and was sorted six times where it had been four.

## Where quads lie
| option | |
|---|---|
| An asserted entry names its batch in place of a birth, and only other triples have quads | Not built. It would also spare the disk. But the batch would have to pass through inserting, retiring and merging, and every reader of quads would merge two sources. |
| With the subject, and for a giant one by a mark in its id | Not built. It needs no state, but a subject that grows giant later could not be spread. |
| **With the subject, and for a giant one with the object** (da8dd09) | One mechanism, as before. Netting leaves the gained triples sorted in the partition that decides on them. |

We had [turned this down](graphs.md) for fear of giant subjects, and later guessed its gain at 3 to 6%. A giant must be known before its quads are sent, so every 2,048th subject goes
to its owner along with the terms, and the frequent ones are announced along with the ids. That takes no exchange. Quads that such a subject already has move once. The list
of these subjects is in the layout, and also among the quads, for a rebuild that has only those.

## What else paid
Two profiles of all of 8 virtual machines of 4 cores, with 500 million triples. Processor seconds of one machine's workers in the first round of LUBM:

| | before | after |
|---|---|---|
| A quad is sorted as one number of 16 bytes, not 32 (2a28316): the sorts of quads and entries; page faults | 5.4; 3.7 | 4.1; 3.0 |
| Netting asks the stored quads only where there may be some (2a28316) | 1.1 | 0.7 |
| Packed quads were also being compressed. Without that, the run ships 7% more (83ec9ed) | 1.5 | 1.1 |
| Comparing a term's empty namespace with the empty one in the table, which `memcmp` does very slowly (83ec9ed) | 0.6 | under 0.2 |
| all | 36.3 | 33.7 |

Looking up each quad's predicate in an `IndexSet` took 1.0 of that gain back, so a small table of guesses now comes first (40620e9).

## Short packets
Loading took 48 s on 200 machines and 20 on 16. We could not have 200, so a throw-away build gave 8 machines the messages and packets that 200 have. 250 million generated triples, once each:

| a partition's list; what a worker sends another machine at a time | the first round, s | the run, s |
|---|---|---|
| 128 KB; 150 KB, as on 8 machines | 9.4 | 22.4 |
| 5 KB; 5 KB, as on 200 | **13.4** | 27.6 |
| 5 KB; 150 KB | 10.6 | 23.5 |
| 16 KB; 16 KB | 10.7 | 24.9 |
| 16 KB; 65 KB | 10.6 | 23.7 |

So it is short packets, more than short messages, that cost. A worker now gathers 32 KB for each machine before it sends, and a wave grows with the partitions as far as the memory
allows (3882954). Up to 32 machines of 4 cores nothing changes. **This has not been timed on a large cluster**, and explains only a part of those 48 s. Terms are still addressed by partition.

## What did not
- *Smaller first chunks*, so that a night has some for every worker (83ec9ed, removed in 60a94d8). The first round of a generated night took 0.49 to 0.78 s against 0.55 to 0.89, and
  of LUBM 0.20 to 0.32 against 0.23. Those nights had a chunk for each worker already. Smaller ones might gain, at the price of more files.
- *Quicker levels of zstd* for terms. Level -8 was a tenth quicker than -1 at best, and up to twice as large.
- *The index of values* was left alone. In a load of nothing but new dates and decimals its cost is spread over parsing and sorting, with no function above 3%. FSST has 13%.

## Where that leaves it
8 virtual machines of 4 cores, the builds in turn, every run listed. "Before" is b31b6f9. "Now" is 9921136, which also has that day's changes to inserting and equality, and a process that
takes its memory while the batches wait. The first round includes inserting what was loaded. Generated answers were checked for "now"; the others by the closure's count, against "before".

| seconds | first round: 0.1 | before | now | first run: 0.1 | before | now |
|---|--:|--:|--:|--:|--:|--:|
| LUBM, 500 million | 11.5, 10.6 | 16.6 | 10.3, 9.3 | 20.2, 19.6 | 28.0 | 19.7, 20.3 |
| generated, 500 million | 18.0, 17.7 | 22.1 | 15.7, 14.2 | 46.4, 44.3 | 47.2 | 38.5, 36.3 |
| UniProt, multiplied to 200 million | 5.1 | 5.9 | 3.9 | 10.4 | 11.1 | 8.0 |
| giant classes and a giant subject, 250 million | 8.6 | 10.9 | 7.6 | 15.2 | 17.5 | 13.2 |

| | nights: 0.1 | before | now | GB shipped in the first run: 0.1 | before | now |
|---|--:|--:|--:|--:|--:|--:|
| LUBM | 0.41 to 0.58 | 0.70, 0.71 | 0.40 to 0.42 | 5.0 | 6.8 | 4.2 |
| generated | 2.51 to 2.58 | 2.21, 2.51 | 1.55 to 1.73 | 9.6 | 11.9 | 9.2 |
| UniProt | 0.66, 0.60 | 0.73, 0.67 | 0.70, 0.50 | 2.3 | 3.5 | 2.3 |
| giant | 0.61, 0.75 | 0.46, 0.58 | 0.69, 0.46 | 4.2 | 5.1 | 3.9 |

**LUBM's first run is only level with 0.1.** Its second round takes 7.1 and 8.0 s against 6.0 and 6.4, while the first round's segments are saved. Those are about a third larger than in 0.1, for the
quads and for [terms that can be read singly](symbols.md). Quads are still stored in full, so the first option above would gain perhaps 5% more there. Of the first round, terms are now the larger half. They are
compressed once for the wire and once for the disk, which one table of symbols for all workers could spare, if it can be learned well before the input has been read.
