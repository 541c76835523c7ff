# Sparing a suspect by age

[Plain DRed](deletion.md) retired seventeen triples for each that was really gone. On eight machines, deleting 0.5% of 480 million triples took 32 s
beside nights of 2 to 3, and 361 of 405 seconds of joins went to the two rules of the generator's flood. At 10 million triples the cause was plain: of 1.53 million retired
triples, 1.16 million were the *whole* flood. Any lost edge makes its target a suspect, and retiring that takes all that lies downstream, though each has 21 other reasons.

Now a suspect stays if it follows in one step from triples that are asserted or have an earlier *birth*, the round in which they entered the closure.
Built in f867727; its parent 53bc8a7 is plain DRed.

How suspects are asked about, and when a deletion gives way, have [changed since](one-loop.md).

## The choices
| question | chosen | the others, which were only reasoned about |
|---|---|---|
| How is a reason known not to rest on the suspect? | It is older. | Searching backwards to the input needs no state, but a round trip for each of up to 42 steps. Counting derivations needs each to be made exactly once. |
| Where is a birth kept? | A new segment's generation says it. A merged run has a column after each block's records, which ordinary reads never touch. Asserted triples need none. | An entry has no bit left. |
| How does a join compare births? | The trigger is a made-up entry, `subject predicate birth`, and each look-up drops what is not older. | One limit for the whole join needs no change to it, but a round for each distinct birth, and a year of nights has 16,000. |
| What if a subject's suspects differ in age? | Up to three joins: for its earliest birth, a middle one and its latest. | With the earliest alone, the range of a lost edge, born in round 2, keeps the flood's classes from being spared. A derived triple cannot say which limit it was made under. |
| What about the schema and the broadcast tables, which have no births? | These joins get tables of their own, with asserted triples only. | Joining the schema as data would ship a row for every look-up. |

## What is never spared, and why
All but the third have a case in `engine/tests/deletion.rs` that fails without them. For the third there is only the argument.

- **A triple with a clique among its terms.** It stands for triples of many ages. Asking the terms' owners takes up to three exchanges, so that is done
  in rounds 1, 2, 4, 8 and so on, and in the last. A checkpoint therefore has unconfirmed triples, and a job that resumes finds all suspects again.
- **What a linear chain passed along.** The chain continues only from direct triples, so one that outlived the direct one beneath it would get no new superclass.
- **A transitive predicate.** A doubled path can be older than the shorter path through which the search for suspects would reach it.
- **By a rule with a constant that another term represents.** That equality is a premise of unknown age.

The sender's filter had to go too. It remembered a suspect for the whole deletion, but one that was spared must be sent again when its other reason goes.

## What it does
10 million generated triples and 23.5 million stored, seed 77, one process of four workers. The machine was overloaded, so `work` is the figure to trust. A night that adds is
2.8 million and 105 exchanges, and a rebuild 229 million. Both ways gave the same fingerprints.

| | retired, before | now | work in millions, before | now | exchanges, before | now |
|---|---|---|---|---|---|---|
| 0.5% at random | 1,533,039 | 463,169 | 118 | 44 | 300 | 396 |
| the sources of one cascade in 25 | 219,568 | 2,560 | 17.9 | 1.0 | 231 | 303 |
| all sources, where nothing can be spared | 1,161,440 | 1,161,440 | 51 | **61** | 199 | **291** |

Births take 0.35 to 0.45 B of disk for a fact. A round of retiring has six exchanges where it had four.

A look-up under any predicate read all that points at a popular subject, where one triple will do. Mending that (e608746) made the first row 40.

On three nodes of two workers, with 12 million triples, at e608746. These are the nodes' seconds of CPU in one run on a busy machine, background merging included.
The expected answers were right after each of the first five, and the last had a rebuild's fingerprint.

| | seconds | |
|---|---|---|
| a night that adds | 4.2, 6.4 | |
| the same, and deleting 0.5% | 19.0 | **3.0 to 4.5 nights** |
| withdrawing last night's batches | 9.7 | 1.5 to 2.3 nights |
| replacing a source of 400,000 triples, of which 1% changed | 2.4 | |
| one triple; one link of a giant clique | 1.2; 2.1 | |
| deleting 2.5%, which gives way as late as it can | 41.0 | 1.31 rebuilds, and 1.43 in one process |

Replacing a real release by the next gave the export of a rebuild each time. Under `owl-horst` RO retired 171 triples of 14,374, PATO 2 of 52,631 and OBIB 5,312 of 41,565.
Under `owl-rl` they retired 2,659 of 26,847, 2 of 54,553 and 8,404 of 55,551.

**Without a cluster's fixed costs, deleting 0.5% is still fourteen nights by work.** It was a wrong guess that the flood was nearly all of it. Some 400,000 facts really go, which is more than a night adds, and each is
found, retired and asked for again. A random 0.5% touches nearly every block of quads and of terms, so loading the patch alone costs more than a whole night. And the search for support
finds all of a subject's older derivations, since its rows are on their way to other partitions before the first has succeeded. A quarter of the work is the
six giant cliques, which are dissolved and elected again; that part does not grow with the graph.

## When to give way to a rebuild
The limit used to be tested after a round, which could have retired most of the closure. Now a round's suspects are counted before they are asked about or retired.
What has been spent by then is lost, so the limit sets the worst case. With 15%, deleting 5% at random gave way after 0.52 of a rebuild's CPU. So a search for support now counts as
two triples, and the limit is an eighth. That has a price: deleting 3% would have finished in 0.87 of a rebuild, and now gives way.
Counting only what is still to come would let it finish, but nothing tells a dying tail from a wave that goes on for 40 rounds.

## How it is checked
The random histories have a new kind of case: a few nodes full of cycles, under recursive rules. 3,000 of those passed, and 900 of the older kind. Then eight precautions were
taken out in turn. A few hundred of the new histories caught only three, and written cases now catch seven. So the histories alone say less than their number suggests.

## At 3 billion triples
On 50 machines of 4 cores at ae7a799, a night that also deletes 0.5% took 38 and 40 s, which is 6.6 and 6.9 nights where 3 were asked for. **Sparing has not shown a gain there.**
Plain DRed, at f112f05, took 26 s for the deletion without any additions, on other machines and with another choice of triples. So the two cannot be compared,
and they should be run in turn before more is built on either.

| rounds | s | what happens |
|---|---|---|
| 0 | 2.6 | the night and the patch are loaded, and 15 million triples retired |
| 1 and 2 | 8.7 | 800 million derivations, to retire 54 million |
| 3 to 43 | about 15 | the flood's tail: 0.3 to 0.5 s a round, even when it retires only 14,000 triples, since each round still makes 13 to 25 million derivations |
| 44 to 46 | 8.6 | rederiving, and the night's first rounds |

In all 131 million triples are retired, and about 70 million stay away. `rdfp15` and `rdfp16` take three quarters of the joins' time. A search for support that stopped
at the first reason would cut both the second row and the third.

Deleting one triple took 2.6 s, nearly all in two rounds that derived 68 triples and shipped 420 MB. That is probably the broadcast tables of hubs, which a plan wants
however few rows it has, and which a deletion fetches afresh for each of its parts. The worst change took 1.6 rebuilds, against 1.3 to 1.4 on one machine, so the limit of an eighth is too high there.

## Not built
- Settling the schema first. A redundant `subClassOf` edge still retires and rederives the types that passed along it.
- Testing whether a giant clique is still connected before dissolving it. One of 25,000 costs 0.2 s of CPU as it is.
