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

We built only the last. A round without new links pays nothing; one with links pays at least seven more exchanges. At 3 billion
triples that is 2.3 s of an 8.5 s night and 9.6 s of an 82 s rebuild (d40335b).

## Details that mattered
- **The map is triples**, `member ALIAS_OF representative`. It needs no storage, checkpointing or copying of its own. When a
  representative loses its place, rewriting the object position moves its members for free.
- **Components** are found by hooking and pointer jumping, and finished by one worker once fewer than 500,000 links remain (100,000 at first). Coin-flip
  contraction needs no jumping, but the last of a million pairs takes twenty flips to merge. A shuffled chain of 50,000 closes within
  four rounds and 150 exchanges even with the one-worker finish turned off (`engine/tests/costs.rs`).
- **The member with most triples stays**, after `sameAs` itself, IRIs over blank nodes, rule constants, predicates and hubs. The
  canonical member that users see is worked out when reading, so a new least IRI moves nothing.
- **Retiring is a flag on a newer entry**, which also lets an asserted triple stay readable in its original terms.

## The cost that remains
Equalities that depend on one another take a round each. 200 of them in a row (`shapes.py dependent-equalities`) took 17 s of CPU for
a million merges. On 50 machines each such round would take about half a second.
