# Every rule that pairs terms is on trial

**The problem.** A rule waited for merges only if its pairs led to equality, or shared a key that does. Any other rule that fired in the round of a merge, or before it, paired all the members first.
Whether it did was an accident of the order of rounds: a first run of 20,000 records took under a second, and [the night that deleted one key](bugs/engine-deleting-one-key-costs-square-of-clique.md) derived 400 million pairs.
The other rules had been left out because a trial was a second join, whose results were thrown away.

**Options.** Only the last was built. The others were dropped on paper, so they have no numbers.

| option | why not |
|---|---|
| Let `owl:hasKey` be a ground that keeps a member in its clique. | It mends one kind of key, and only deletions. A night that *adds* the records has the same square. |
| Try all rules only in a night that has dissolved a clique. | The same. |
| Join the rules that equate first, and merge before the others run. | A key may be derived, some rounds after the pairs. |
| Count the adding against the allowance, and rebuild. | One triple would cost a rebuild, and a rebuild can have the square too. |
| Give all rules the limit of those near equality, 4 units of work for each triple. | A plain chain with a few matches for each link is near that limit, and would often wait for nothing. |
| **Try all, keep what a trial derives, and be lenient with the rest.** | Chosen. |

**The choice.** A trial is now the rule's real join, run first and with a limit. If it ends, the round does not run those plans again, so no work is repeated.
Rules that have nothing to do with equality get eight times the limit: 32 units for each triple that they read, and about a million on each worker at the least. A join with too few new triples to make that many pairs, about 1,000, is not tried.
Of those rules only the rows that were tried wait. The waiting itself, the stars and the checkpoints are as they were.

**The one trap.** A trial now uses the worker's filter of sent triples. When it fails, that filter has seen triples which were dropped, so it is replaced.

**What it gains.** The figures for now are of the engine alone, with four workers. Those for 0.6 are the bugs' own, and for the last two rows from `tessera reason`.

| | 0.6 | now |
|---|--:|--:|
| the night that deletes one of 20,000 keys: derived | 400 million | 60,009 |
| 30,000 colleagues with one inverse functional key: derived | 900 million | 150,001 |
| the Gene Ontology under `owl-el` and `equality`: rounds; the rules' work | 18; 11.7 million | 18; 11.9 million |
| LUBM(1) under `owl-rl`: rounds; the rules' work | 10; 235,000 | 10; 231,000 |

**What it costs.**
- Under equality, a round that brings a pairing rule over 1,000 triples has two joins in turn where it had one, and so a few more exchanges.
- A rule whose many pairs are real wastes its limit once in a changeset, waits until the others rest, and then meets all triples, not only the new ones. In a night that is at most this rule's part of a rebuild.
- Neither was timed: the machine was too busy for that.

**What is left.** A clique of under about 1,000 members may still be paired, which is a million derivations. A rule is not tried if it has several atoms in its head, or has lost its schema's table.
The three `engine-clique-*` scripts in `known_issues/` have other causes: pairs of things that stay different, the values of one merged term, and the floor of the limit. No wait helps with the first two.
