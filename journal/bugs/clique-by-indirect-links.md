# A clique cost its square if a transitive property led to `owl:sameAs` only indirectly

**Shown by** `engine-clique-quadratic-by-indirect-links`: the way to `owl:sameAs` was derived in the same run, had a further condition, or was in a schema too large for a table.

**Cause.** The transitive rule was joined before the other rules had made the links' ends equal. [Merging early](clique-by-links-both-ways.md) only knew rules that restate a triple.

**Fix.** The rule waits, whatever way the equality takes. With equality on, a round first counts the paths through terms that have 32 or more links both in and out (`engine/equality/paths`).
If they are over 128,000, and over four for each triple of the predicate, its transitive rule is not joined until a round adds nothing. It stays unsettled meanwhile, and then meets all
triples (`engine/plan/program/waiting`). So the closure cannot depend on the count, and a checkpoint needs nothing new. After that it does not wait again in that changeset.

If the table of transitive properties is lost, there is no predicate to count. The rule is then tried with a limit on its work, and waits if it reaches that.

**Tests.** `a_transitive_rule_waits_for_equalities_that_follow_only_indirectly` counts the work: with hubs, without tables, and with the schema before, with and after the links.
`a_transitive_rule_that_waits_misses_nothing` in `conformance/tests/graphs` has every such rule wait, in first runs, resumed ones and nights with deletions.

**Cost.** Two more exchanges, and one more reading of the new links, in a round in which a transitive predicate has over about 180 new triples. Without its table, the rule is joined twice in such a round.
If it waits and nothing merges, the run takes more rounds, and joins that rule once with all its triples. No stored format changed.

At first the wait had no limit, which [could take a round for each link of a path](clique-wait-takes-many-rounds.md).

**Also tried**, with no wrong closure: random rules of odd shapes against the reference, and clusters against clingo, with negation, counts, kills, batches and withdrawals during the wait.
