# A class that moves costs the superclasses that it loses

**The problem.** On data that we had not seen, three nights of six were rebuilds, and each had moved a much-used class. The disks then held 3.4 times a first load.
At full size a rebuild takes 1,000 s, and does not fit.

## The cases
Each is a base and a row of patches, on four local nodes of one worker under `owl-horst`. A move is one lost edge and one new one, in the same run.

| | triples; facts | what it has |
|---|--:|---|
| taxonomy | 6; 24 million | a tree of 60,000 classes, over 40 deep, with a line of 30 above a seventh of the things |
| cohort | 6; 14 million | a few giant classes, with domains and ranges |
| wide | 2.1; 24 million | a graph of 10,000 classes, a third with two parents; 60 properties with domains and ranges near the top; 80 restrictions, with defined classes |
| recursive | 2.1; 40 million | the same, but the restrictions are about classes near the top. So a thing's neighbours decide most of its 130 classes |

## Why it was a rebuild
A pair of a transitive predicate was [never spared](sparing.md#what-is-never-spared-and-why), nor was a type that came along one. So a lost edge took *all* superclasses from all members, one level of the hierarchy in each round, and
the rules then searched on from each of those. To put a new class between two old ones, which loses no fact, was a rebuild of the taxonomy. Where the deletion did finish, it had retired twelve facts for each that went.

## Options
| | |
|---|---|
| Spare pairs by age. | Wrong. A doubled path is older than its parts, so a cycle holds itself up. And the new edge is younger than everything. |
| Add the night's edges first, and delete afterwards. | Pairs still could not be spared. A checkpoint would need a third state, and a class that changes places with its parent makes a cycle meanwhile. On paper only. |
| Delete and rederive the hierarchy first, and the rest from its net change. | The hierarchy is no stratum: `equivalentClass` derives its edges from its pairs. It also doubles the rounds. On paper only. |
| Give every worker the asserted edges. | They are millions at full size, and billions for a transitive `partOf`. |
| **Spare a pair that asserted edges still join, and ask its subject's owner.** | Chosen. |

A pair is *firm* if a path of asserted edges joins it, counting those that this night adds. The owner fetches the edges above the subject. The old closure lists those terms, so that takes two exchanges and not two for each level.
A type stays if a firm pair leads to it from a direct type that is asserted, is added tonight, or is older. `hierarchy.rs` says why the births still order all reasons.

Two things followed from the first profiles.
- **Leaps.** The lost pairs still went down a level in each round, now with eight exchanges. One join with the whole closure below them does it at once. It is made in the 2nd, 4th and 8th such round, within a limit, since it can be cubic.
- **Rederiving by question.** The chain gave each subject that had lost a class all its classes again: 38 million derivations for 294,000 retired facts. A subject with up to eight now asks only about those.
  A filter on the retired classes would have been simpler, but an ordinary night's deleted things put every popular class into it.

## What each gains
Work is in millions, and is a count. A first run takes 156 on the taxonomy, 123 on the cohort, 235 on the wide graph and 398 on the recursive one. All fingerprints of the first two columns were compared, and were equal.

| retired; rounds; work | really gone | before | firm pairs | and leaps | and questions |
|---|--:|--:|--:|--:|--:|
| taxonomy: a new class between two | 0 | a rebuild | 1; 9; 2 | the same | the same |
| up one level | 355,250 | 4,263,000; 53; 74 | 355,250; 45; 32 | 6; 32 | 6; 8 |
| up nine | 1,509,320 | 4,226,096; 36; 50 | 1,509,320; 30; 25 | 6; 23 | 6; 23 |
| under a new class near the root | 438,435 | 1,315,305; 58; 44 | 438,435; 56; 38 | 12; 37 | 12; 14 |
| cohort: a giant class moves | 398,072 | 796,150; 8; 33 | 398,072; 5; 21 | | |
| a new class above one | 0 | 1,592,272; 8; 61 | 1; 4; 18 | | |
| wide: a new class between two | 0 | 1,708,319; 24; 131 | | 1; 9; 7 | the same |
| a class near the top moves | 265,885 | 2,080,326; 23; 121 | | 294,052; 7; 83 | 7; 19 |
| another | 189,633 | 1,525,336; 21; 91 | | 294,722; 12; 66 | 12; 20 |
| 102 classes move | 398,977 | 2,714,657; 26; 131 | | 667,295; 24; 85 | 24; 44 |
| up one level, above all things | 310,058 | 930,173; 24; 112 | | 310,058; 6; 83 | 6; 16 |
| recursive: a new class between two | 0 | a rebuild | 1; 9; 9 | | |
| a class moves | 107,746 | a rebuild | 280,238; 33; 97 | | |
| three other moves | | rebuilds | **rebuilds** | | |

The last two columns are from the engine alone, in one process of an unoptimised build. There the questions also halved the processor time. Under `owl-rl` the wide graph's nights took 4 to 20% of a first run's work.
The ontology's release in night 5 of `generate --dump` retired 390,420 facts of which 390,102 went, where it had retired 588,548. No such night has been timed at full size.

## When to give way
A worker lost the reserve of its allowance once it had retired a fifth of its facts, since most of those used to come back. Now they mostly stay away, and the rebuild would be smaller too.
A move to the root took 22% of the taxonomy. It gave way after 2.0 s of processor time, for a first run of 11. Left to finish, it took 4.7.
That is 0.9 µs for a retired fact against 0.45 for a derived one, so the two meet at a third. With that limit, a clique that is nearly all of a closure was taken apart and not rebuilt,
because the counts include rewritten triples. The limit is a quarter now.

The allowance only compared work. Now each node says whether its disk has room for twice its share of the closure, which is what a purge is given. If one has not, no worker has a limit. The vote rides on an exchange that was there.
The price is that a deletion with endless searches then does not end, where it used to fail for lack of room.

## What it costs
As first built, every heavy round asked, and so did every round after a transitive pair had gone. An ordinary night of a dump then took 12 exchanges more, and spared next to nothing.
Now a round asks only if the lost pairs are of a hierarchy that other facts hang on, or if many suspects have a direct type left. Finding that out is one exchange in a heavy round. The first night now takes 85, for 80 before and 92 in between.
The generator's nights of patches retire 18 to 46% less, and their processor time is the same within the noise.

While a chain's schema is too large for its table, any predicate may be transitive, and nothing is spared by age. That takes over 16,000 transitive properties, or a rule of the user's with as many rows.

## How it is checked
Random ontologies take twelve releases each, with cycles, cliques, restrictions, and edges that follow from types. They resume from any round, and every night is held against the reference. 700 such histories passed with the first version, and 900 others with the last.
Six precautions were then taken out in turn. The 60 histories that always run caught three of them, and written cases catch the other three.
On a node with a nearly full disk, a deletion that is otherwise a rebuild ran to its end, and gave the same fingerprint. That was tried by hand; the repository tests the engine's half.

## What is left
- **A recursive flood still shifts.** On the recursive graph, a move that lost 1.5 million facts retired 20.8 million in 128 rounds, for 1.7 times the work of a rebuild. Most facts there have one older reason and many younger ones.
  When the first goes, all that was born after it goes too, and comes back. Those births then made the next move retire 15 million, where it took 280,000 after a rebuild.
  The cure is to prove a younger reason backwards to the input, and then to make that proof *older*. An entry cannot amend a birth.
- **Only asserted edges are firm.** A superclass that is now reached only through `equivalentClass`, an alias or a subproperty is retired and rederived, as before.
- **A property that moves** retires its triples under the superproperties that it keeps, if it has lost one below them. The search for reasons trusts only asserted rows of the schema.
