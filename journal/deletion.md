# Deleting

Until `38fdbf0`, a triple that lost its last graph cost a rebuild. Now the engine deletes too much and rederives (DRed), with the
planner, the join and the `insert` that it has for adding. `engine/deletion` says how; this says why, and where it falls short.

## The choices
| question | chosen | the others |
|---|---|---|
| Where do the suspects live? | Each is retired at once, by an ordinary entry in an ordinary segment. The old closure is the segments before those, and the next round's trigger is the newest. A checkpoint gains one number. | A set beside the store would need its own files, spilling and routing. One long round for it all would not be checkpointed. |
| What about a deleted schema triple? | The rule's schema atoms are joined as data, starting from the retired triple. | Comparing tables before and after needs two sets of broadcast tables. |
| What about cliques? | A retired `r sameAs r` retires all that mentions `r`. The input is then loaded again from the entries that keep it as written, and the usual merging finds what is left of the clique. | Testing first whether the asserted links still connect it helps only cliques made of those, and 50,000 members cost half a second as it is. |
| When do the night's additions come? | After the retiring, read back from the quads that the first round saved. | Before it, a link that moves from one giant clique to another would merge both for a moment. |
| How is a retired triple derived again? | The head joins the body as one more atom, which is the trigger. Only its subject is bound. | With the object bound too (`38fdbf0`), two rules did 81 million units of work in that round, since a subject that has lost 16 classes asks its 22 neighbours 16 times. A deletion of 0.5% took 36.5 s of CPU, more than a rebuild; by subject it took 17.4. The price is that a subject that lost one class derives all its others again. |

## The traps
- **A clique holds itself up** in two ways. The rule that made it tests that two terms differ, and now they are one; so the joins that look
  for suspects leave that test out. And a suspect may be stored as a triple that is asserted for another member; so being asserted spares
  only triples with no clique among their terms. The first 90 random histories pass without the second measure. `engine/tests/deletion.rs` does not.
- **A closed equivalence** relies on every stored component having all its pairs, so nothing in one is spared. Here too only the written cases noticed when that was taken out.
- **Linear chains** stay linear in both directions. A triple without the `DIRECT` flag rests on one with it, and is retired when that is. The flag
  is never taken away, not even from a triple that comes back, because readers skip blocks that lack it. That was not enough. The subject's partition
  forgets a retired triple when it merges, and then files it anew without the flag, while the object's may still have the first entry. A chain
  passed over the retirement, and **derived from the deleted triple**. One of some thousands of random nights on real nodes showed it; the histories in
  `conformance` had not. Now a reader never passes over a retirement for lacking the flag. Keeping retired entries for good would have cost disk.
- **A triple that comes back** lies where it lay, even if one end has become a hub since. Otherwise its old entry would go on saying that it is asserted.
- **Merging segments** dropped retired entries that amend nothing. One that takes `ASSERTED` from an entry that was retired already is such an
  entry, and all five flag bits are in use. So a segment says whether it `retracts`. Without that, 31 of 90 histories fail.
- The sender's filter and the broadcast tables are thrown away when the retiring ends. Counts of predicates only ever grow, which is allowed.

## What it costs
The generated graph of 20 million triples (45 million stored), `owl-horst`, one process with 8 workers and everything in memory, one run
each. The machine had several times more threads than cores, so wall times varied threefold; the seconds of CPU varied by a third, and
`work` is a count. Each closure had the fingerprint of a rebuild.

| | seconds of CPU | work, in millions | rounds | retired | stored triples really gone |
|---|---|---|---|---|---|
| a rebuild | 30 to 36 | 467 | 44 | | |
| a night that adds 1.25% | 0.7 | 5.7 | 44 | | |
| deleting one triple | 0.1 | 0.006 | 6 | 5 | 2 |
| one link that splits a clique of 50,000 | 0.7 | 2.3 | 6 | 5,634 | |
| 0.5% of the triples, at random, but no schema | 15.0 | 220 | 56 | 2,643,260 | 151,541 |
| the same and the night's additions | 15.6 | 226 | 88 | 2,643,260 | |
| 0.5%, but neither schema nor the edges of the cascades | 15.1 | 165 | 55 | 871,336 | 126,760 |
| 0.5% with schema | 22.1 | 270 | 56 | 3,539,540 | 1,029,026 |
| every `subClassOf`, until it gave way to a rebuild | 8.5 | 144 | 3 | 17,963,161 | |
| the whole schema, likewise | 11.0 | 255 | 2 | 15,230,267 | |

A night that only adds has the same 105 exchanges and the same work as before the change (6.05 million, at `594fc61` and `38fdbf0`).

**The aim for a night that deletes 0.5% was three adding nights. It takes twenty**, which is half a rebuild. Seventeen triples are retired for
each that is really gone. The generator's cascades give each fact 22 reasons, and DRed tears down all that lies downstream of any one; every giant
clique is dissolved as well.

Retiring 8% of the closure costs about 0.6 of a rebuild in all, and the retiring is the smaller part. Hence the limit of 15%. The two worst changes
that were tried cost 1.3 and 1.4 rebuilds. The limit is tested between rounds, so one round can overshoot it by far, as both did.

## Not built
The first and the third were built later: see [sparing by age](sparing.md) and [withdrawals](withdrawals.md).

- **Sparing what has older support** is the cure for the cascades, and was not measured. It needs each triple's round of birth. An entry has no
  bit left, and a segment's generation is lost when nodes merge it after the run, so it takes a new column in the blocks and a join that can compare it.
- **Settling the schema first.** A redundant `subClassOf` edge retires and rederives the types that passed along it.
- **Withdrawals** are still rebuilds. A graph records that it holds a triple, not which batches said so. To know what a withdrawn batch takes away, or
  brings back, all batches of its graphs have to be read again; they could then be fed as one replacement.
- Retiring neither doubles paths nor runs ahead, so a long path takes a round for each edge, and soon gives way to a rebuild.
- The subjects of retired triples, and a round's spared suspects, are held in memory outside the budget, at several bytes each.

## How it is checked
Random histories of seven nights, over random rules with cliques, lists, long chains, helper relations and tests on values; 1 to 16 workers, tiny
limits, resuming from any round, and segments merged in between. After each night every form of the closure must equal the reference's, with
the rebuild switched off. Some 4,800 passed (seeds from 10,000, 12,000 and 20,000). About 4% were passed over because their closures have
more than 1,500 triples, and a few dozen were cut off while still running. The only bug that they found was in the first draft: a clique's suspects
were sent before an exchange that the planner makes only now and then, and were lost in it.
