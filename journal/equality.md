# Equality by rewriting, between rounds

## The problem
The map from terms to representatives is partitioned, so a subject's owner cannot tell whether a candidate's *object* is out of date.
Asking would add two exchanges to every round.

## Options
- *Rewrite candidates as they travel*, subject at one hop and object at the next. No extra phase, but stale triples are in flight
  whenever a merge happens, and a checkpoint must describe them.
- *Copy the map to every worker.* Real data has 180 million aliases.
- *Merge only while nothing is in flight.* Then all stored triples and all constants are canonical when a join starts, so whatever it
  derives is too, and input is made canonical by the dictionary, which has the same owner as the map.

We built only the last. A round without new links pays nothing; one with links paid at least seven more exchanges, [at first](#fewer-exchanges). At 3 billion
triples that is 2.3 s of an 8.5 s night and 9.6 s of an 82 s rebuild (d40335b).

## Details that mattered
- **The map is triples**, `member ALIAS_OF representative`. It needs no storage, checkpointing or copying of its own. When a
  representative loses its place, rewriting the object position moves its members for free.
- **Components** are found by hooking and pointer jumping, until few links remain. Coin-flip
  contraction needs no jumping, but the last of a million pairs takes twenty flips to merge. A shuffled chain of 50,000 closes within
  four rounds and 150 exchanges even with that short cut turned off (`engine/tests/costs.rs`).
- **The member with most triples stays**, after `sameAs` itself, IRIs over blank nodes, rule constants, predicates and hubs. The
  canonical member that users see is worked out when reading, so a new least IRI moves nothing.
- **Retiring is a flag on a newer entry**, which also lets an asserted triple stay readable in its original terms.

## Fewer exchanges
An exchange costs 25 to 45 ms on 50 machines, and every night has merges. Up to 500,000 links used to be gathered at worker 0, which
made it the busiest, and then came roots, ballots, replacements, two steps of rewriting and a pass to absorb that.

We first only sent a few links to everyone. But counting showed that a night does not have few: 10 million triples of one, with the
ontology alone before them, gave 98,524 links and then 30,837. Only 623 and 2 of those joined two terms that both had another link. So
nearly every clique is a pair or a star, and its centre can tell that by itself. Since ae6f4fe:

| links | how | exchanges added to a round |
|---|---|---|
| up to 30,000 | They go to all workers with the pass that finds them. The owners tell everyone the ranks, and all elect alike. | 3, or 4 if one worker found more than its share |
| more, in pairs and stars | Each leaf votes at its neighbour. | 5 |
| and up to 30,000 others | Those go to all workers, as above. | 6 or 7 |
| and more others | Hooking, on those alone. | as before, or more if they were under 500,000 |

No worker gathers anything, and predicates are announced to their owners once, not for each merge. The 30,000 is reasoned from the bytes
that a machine would receive, and not measured. A step of `dependent-equalities` takes five exchanges instead of nine.

With 200 workers in one process, a night of 37.5 million on the ontology alone had its busiest worker at 1.09, 1.13 and 1.18 of the mean,
against 1.16, 1.20 and 1.22 with gathering. For 10 million nothing showed: 1.18 to 1.24 against 1.14 to 1.26. Who gets which piece of the
input varies between such runs. **None of this has been timed on separate machines.**

## The cost that remains
Equalities that depend on one another take a round each. 200 of them in a row (`shapes.py dependent-equalities`) took 17 s of CPU for
a million merges. On 50 machines each such round would take about a fifth of a second.

## Fewer look-ups for each merge (a0f7ec8)
With dependent equalities throughout, a merge cost about 100 µs in a rebuild on 50 machines and over 1 ms in a night, far more than the exchanges explain.
Entries sort by predicate first. So to rank both terms and to rewrite one took six searches under every predicate, in every segment.

- A segment is asked only about terms that had been numbered when it was made. The loser is mostly new, and of equals the older term now stays.
- Ranks are only a guide. So one term in 16, and at least four, are counted under all predicates, and the others under those that the sample has. The same number of triples was
  rewritten in a generated rebuild. A term whose many triples are all under a rare predicate may now lose; its aliases always count.
- A look-up no longer reads a block that, by its header, ends before the key. That serves joins too.

Eight nodes of four workers on a quiet machine, 40 million triples with `--dependent-equalities`, three runs in turn with two nights each:

| | rebuild, s | nights, s | of which `equality` |
|---|---|---|---|
| 0.1 | 7.3 to 7.8 | 1.53 to 1.91 | 1.00 to 1.06 |
| with these and [the other changes](grid.md) | 8.2 to 8.4 | 1.09 to 1.20 | 0.51 to 0.57 |

The sample then had at least 16 terms, which in those nights was all of them, and ranking was three quarters of a merge. It has been four since 2c9a88c, which was not timed. **The rebuild was to be 1.5 times quicker, and
is not.** A step still takes five to seven exchanges. Ranking by the size of cliques alone would need no look-up, but would move a protein to its alias half of the time.
An index from a term to its predicates would spare the rest, at a few bytes for each term. Neither was built.

## No counting (9178f8c), and chains at once (2bfa440)
Ranking was a tenth of a night, and with dependent equalities each of 50 steps ranked, rewrote and filed again. By then the losers also had
their derived triples, so 2 million merges rewrote 15.6 million.

- **A rank is now the term's traits, the number of its aliases, and its age.** That takes one look-up, under one predicate. In a first run age says
  nothing, so a protein does move to its alias half of the time, which an earlier trial put at 15% more rewriting. In a night the old term stays.
- **Links are followed before anything is merged** (`equality/congruence`). If `a = b`, their values under a functional predicate are linked, and so on.
  A step is two look-ups and two exchanges, and then one election and one rewriting do for the whole chain.

We had planned a distributed union-find over the key predicates, which finds every such equality. But the search need only be sound, since the rules
still run afterwards. So it compares the two ends of each link and keeps no classes. It misses a link whose middle term has no value, and keys of several atoms;
those cost a round each, as before. Two cycles would be walked side by side for ever, so a link is followed only if it meets a new value.
One exchange for a step is possible while links are few enough for all workers to know them. That would have been a second way, and was not built.

[Times against 0.1](reading.md#against-01). In them a night's `equality` fell from 0.96 s to between 0.11 and 0.35 with dependent equalities, and from 0.26 to 0.14 with
small cliques everywhere. A merge in a closure that has functional predicates takes one or two exchanges more, even if they lead nowhere.
