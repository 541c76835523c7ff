# A report that costs what the run changed

**The problem.** A profile of 0.3 gave the [report](what-changed.md) 45% of a night's CPU on generated data and 60% of an update's, and it read up to seven
times the run's bytes. Reading the code gave four causes:

1. `removed` named every member of each changed clique, in both versions, to learn its canonical member. A giant clique that gained one member cost its whole size, several times.
2. Each candidate line was turned into text, and looked up by its text in the other version.
3. The triples of a renamed clique were searched for term by term, each under all predicates, so the same blocks were read again and again.
4. Every report, even of one triple, went through all aliases of both versions, and had 65,000 cliques of each sent to the leader.

## The options
| option | why not, or why |
|---|---|
| Counters in the engine | This was the plan, and it cannot give `removed`. A line of the canonical form names the member with the least *text*, and the engine knows ids. A clique that gains a lesser member loses all its lines though no stored triple changes. One whose representative is replaced may lose none, though all its triples are retired. |
| Make the representative the canonical member | The election keeps the larger clique's, so that a triple is rewritten only when its clique doubles. |
| Count only when somebody asks | `tessera run` always asks, and the versions are gone after three runs. |
| **Read what the engine has recorded, by ids** | Built. The others were only reasoned about. |

The engine's new segments already are its account of what changed: the retired triples, and the aliases that came and went. They pass through
checkpoints and crashes like everything else, so no counter has to.

## How
A term has *moved* if its representative differs. Terms with the same pair of representatives form a *part*, and each clique of either version is a union of parts, all but one of
which are listed by the moves. A clique keeps its lines if the part with its canonical member also has the canonical member of its new clique.
That takes the texts of the moved terms, and of the others only until one comes before them all: 8, then 64, 512, 4,096 and all. So a whole clique is read about only if it has
really lost its name, and then its lines are gone too. The rest is arithmetic on ids. Two cases need care: a stored `owl:sameAs` line may become an alias's line, and the upper
layer can keep an alias's line after a split, since it merges nothing.

The moves also give grown and split cliques exactly, where 256 members were sampled before. The ten largest follow from the earlier report and the moves, unless one of them has shrunk below the tenth.
Only contradictions that the earlier version has not stored are looked up by their text.

Every random history of the engine's tests (`conformance/tests/graphs`: cliques, deletions, the upper layer, lost workers, merged segments) now holds this report against the
one by texts, and `removed` against the two exports.

## Measured
Three nodes of one worker, 4 million triples, `owl-horst`, nights of 1.25% and a deletion of every 2,000th line, on four cores of a very busy machine. The figures are CPU seconds of the
node processes from the publication until the report is there, least to most over two or three trials. "After" also has the segments' format 10, so this is not quite the change by itself.

| | before | after |
|---|--:|--:|
| generated: a night | 0.61 to 0.95 | 0.15 to 0.24 |
| generated: the deletion | 1.6 to 1.9 | 0.20 to 0.34 |
| many cliques (`xrefs`): a night | 0.95 to 1.19 | 0.21 to 0.38 |
| the night that joins two giants | 2.3 to 4.1 | 0.26 to 0.50 |
| the deletion, which splits a giant | 6.4 to 7.0 | 3.0 to 3.9 |
| one update, with its run, in the node processes: generated | 0.25 to 0.29 | 0.14 to 0.25 |
| the same, `xrefs` | 0.32 to 0.34 | 0.15 to 0.18 |

`removed` was the same wherever it had been exact. For the last deletion it is now exactly 584,349, where the samples gave 608,000 to 642,000. These times include whatever else the nodes do meanwhile, such as
recording a small step, and we have not found out how much of that deletion's 3 s is the report's.

A first version kept the search term by term, and gained nothing on that deletion. The search by predicate then missed the triples of hub *subjects*, since `is_hub` means objects alone. The random histories found that.

A later version took every retired triple for lost, unless its keys had changed. One of the long random histories, with an upper layer, then had one removal too many.
The likely cause is a fact that passes from one layer to the other while its two entries lie in different partitions. Each retired triple is now looked up where it is decided. The times above are from before that.

## Large nights
With [real nights](night-reads.md) on 60 million triples, a night that split giant cliques had more moves than a small leader holds. The report then named every
changed clique in both versions, and looked up 200,000 lines or more by their text. That took 11 s of CPU on generated data, and 87 s on `xrefs`, which was more than the run.

Such a run is now estimated from 200,000 triples of the earlier version (`query/diff/sampled.rs`). The moves stream past the sample and are not held. A triple
without a changed clique is lost just if it is retired. Of the others, 1,000 retired and 1,000 live ones are judged by their text. The largest cliques are compared by ids.
If 0.15% of the lines go, the sample has 300 of them, so its standard error is 6%.

| CPU from publication until idle, with merges, s | generated, nights 1 and 3 | `xrefs` |
|---|--:|--:|
| before | 11.4; 4.4 | 87 |
| the leader scans four partitions for the sample | 19.5; 20.7 | 29 |
| the owners draw it | 3.7; 2.9 | 14 |

We guessed 2.5 s for that scan. It took about 17, much of it in page faults for pages of 131,000 triples. An owner now reads only the blocks that the sample falls into.
At first it read each with a request of its own, and `xrefs` made 83,000 requests after its publication. Those reads can now become a scan, and it made 31,000, with 10 s of CPU.

Sending the moves to their representatives' owners would be exact. But it reads texts for every changed clique, which is the cost that was to go.

A retired triple is no longer looked up in the earlier version either, since its amendment says that it was live. That was a pass over all entries by subject.

## Not done
- A rebuild still goes by texts and samples, and sends all triples of four partitions to the leader.
- A clique that has lost its name has its triples counted with one seek for each predicate. No run needs those blocks, so on a cold disk this is what is left of the report's reads.
- An update's report still counts all predicates and the ignored constructs, which is some dozens of requests to every partition. Partitions with the same segments could be left out.
- `diff`, and the recording of small steps, have the better search for a clique's triples, but still name all members of a changed clique.
