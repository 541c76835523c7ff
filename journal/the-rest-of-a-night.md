# What is left of a night in the engine

## The problem
After [mapped files](mapped-files.md), [leavers](leavers.md) and [early joins](joining-early.md), a night took 0.78 of 0.5's CPU on one node and 0.95 on four, against a target of 0.5. It had 0.75 of the exchanges, against 0.6.

**Method.** Profiles with frame pointers, on a machine whose load was 60 to 250, and which has no counters of instructions. The same binary took 8.3 to 10.5 s for the same three nights, so trust the shares and the counts.
The workers alone were profiled in one process, on mapped files: 30 million generated triples, or 12 million of a shape, with nights that delete one triple in 800.

| % of nights on the generated graph | one node | four nodes |
|---|--:|--:|
| the workers | 57 | 34 |
| the report, afterwards | 18 | 12 |
| the node's other threads: upload, files, copies, calls, merges | 17 | 30 |
| consensus and heartbeats | 5 | 12 |
| the exchanges' own threads | | 7 |

**So even free workers would leave four nodes at about 0.6.**

| % of the workers, before the changes below | generated | `xrefs` | `cohort` | `taxa` |
|---|--:|--:|--:|--:|
| numbering terms | 8 | 5 | 6 | 20 |
| quads | 5 | 2 | 8 | 10 |
| finding suspects, and their births | 10 | 6 | 4 | 3 |
| searching for older reasons | 12 | 18 | 30 | 2 |
| dividing threatened cliques | 6 | 8 | | |
| loading the input behind retired triples again | 11 | 18 | | |
| rederiving | 7 | 4 | 10 | 2 |
| inserting, joining and merging terms | 19 | 19 | 16 | 38 |

Under all of these lie the same few steps of a look-up. On the generated graph, finding a block in the tables is 4%, copying and checking it 6%, and unpacking and comparing its groups 13%. No other function has 3%.

## What was changed
| | what it gained by itself |
|---|---|
| The standing of a triple is found by a probe of its block, as loading does. The report unpacked 512 quads for each row of a patch. It no longer judges a patch that reaches no source at all, which was about 9% of these nights on four nodes. | Unpacking was 2 to 4% of a night. Not measured again. |
| **Keys that recur in a thin tail are given to all workers** (`engine/maintain/early`). A worker names those that its tables lacked in two rounds in a row, on a rider, and they become hubs of the broadcast tables. | 404, 388 and 374 exchanges became 352, 334 and 319. A round of the additions' tail takes one, and of the deletion's three, which is the least. |
| The filter of sent triples makes its megabyte only after 4,096 triples. Each join of a deletion made one. | 1.7% of the workers, to nothing |
| A reader puts a few newer entries in among the oldest run's, where it merged the lists and then passed over them again. | `keep_newest` and the merge: 2.8% to 1.9% in their own code |
| Loading again asks for representatives once, not for each predicate, and drops recent repeats before it sorts. | With the next row, the profile's samples fell by a quarter, but the machine was quieter too. |
| A group compares all wanted keys before it makes a mask. | Not told from the noise. |

We first thought of making hubs of all classes in the rules' tables, which needs no message. But an ontology may have 100,000 restrictions, of which a tail uses a few.

## On a quiet machine
[The figures](earlier-figures.md#a-night-over-release-05) are of release builds, with eight benchmarks side by side on 32 cores. The build was 61d01e05 merged with the cheaper small updates and checkpoints of that hour, so they do not tell the two apart.
They come from the functions of `benchmarks.night`, called for one graph and one layout at a time, and 0.5 always went first.

**A night's CPU is 0.88 of 0.5's, and its time 0.92,** by the geometric mean of the six medians. The worst shape, `taxa`, is at 1.02. All three miss their bounds.
On one node that is no better than [the last measurement](first-measurement-of-0.6.md), which had another seed, eight workers and another processor. So no gain in CPU from the changes above has been shown on a cluster.
The nights of `taxa` cost 1.5 to 2.6 s on four nodes, of which the workers are about a quarter.

The exchanges average 322. That is 0.60 of the 540 that 0.5 took with other seeds, and so just at the bound.

**With 17 bytes a triple there is no figure.** One node of 512 MiB did not finish both builds within the 180 s that we gave it, in any turn. We do not know how far it got, or which build was the slow one.
One node on `taxa` and `cohort`, hard nights of the generator, cold nights and the queries' 99th percentile were not measured.

## Not built
- **Inherited types, left implicit** ([section 6](half-a-night.md#6-sets-of-classes)). Its bound of 0.50 to 0.74 is of the workers, so 0.7 to 0.85 of a night on one node, and about 0.9 on four.
  Every rule that reads a type, and queries, counts, proofs, differences, fingerprints and 0.5's stored closures would all have to expand them. No smaller form is exact: a type that is left out for one reader is missing for the next.
- **Several thin steps as one round.** It would save about 65 of 87 checkpoints. But a round is one step of the evaluation, and a crash may redo three. Counting them otherwise would only rename what is redone.
- **Running ahead earlier** makes rounds fewer in earnest. But what one round derives has one birth, so a later deletion would find no older reasons there. That was only reasoned about.
- **A clique's cost in proportion to its leavers.** A star of 50,000 that loses 60 members is read whole: its aliases, its grounds, and four predicates of its input. That is about a seventh of the workers here, and does not grow with the graph.
  Searching from the lost link would need to know that link, and a threat tells only that `r sameAs r` was retired.
- **Skipping old segments for a triple with a new term.** A new subject already costs one block for each predicate. A new object would need every partition's count of terms, for at most 2%.
- **Probing each subproperty on `cohort`,** in place of reading its subjects under 5,000 predicates. By our count both open about 80,000 blocks.
- **Dropping dead terms and old quads in merges.** One partition cannot tell that a term is dead, since the others may use it. It takes a pass of the whole cluster, and the [known issue](../docs/known-issues.md) stays.

Separate runs of the same generated nights can end with different fingerprints, in 0.5 too. A night's additions and its deletions have up to six triples in common at 30 million, and the benchmark sends those files side by side.
