# A clique cost its square under four more forms of rule

**Found by** an independent test of [the last fix](clique-by-lopsided-rule.md). 1,500 records with one key stored one or two million pairs, if the rule compared the two records, concluded a subproperty
of `owl:sameAs`, or tested the key and concluded a helper relation. So did a property chain of four links.

**Cause.** There were two kinds of star, for helper relations and for `owl:sameAs`, and each had its own list of forms.

**Fix.** One kind replaces both (`engine/plan/template/star`).
- Any rule that pairs two terms has two stars, one from each end. A star's rows meet before every look-up, and of those that would look up the same, one goes on. A value that is only compared by `<`, `!=` or the like is no part of that key.
- A rule is on trial if other rules may derive `owl:sameAs` from its links, in any number of steps (`update_leading_to_equality`). So is one that pairs terms by a key which those rules read.
- A star may search an index. Before, that of a rule which joins by `math:equalTo` compared every value with every other.

**What failed.** With that alone, the rule that compares the records still took 2.5 million derivations for 2,000 members: the merged term has all their values, and each was compared with each.
So after a wait, such a rule first finds the pair, and compares nothing if that is stored. It now takes 20,000. The first version of this was wrong for a rule with no atom but those of the two values,
and derived a triple from unbound variables. The random histories caught that.

**Left open.** A rule with two such comparisons, as of periods that overlap, still combines all values of the merged term: `engine-clique-of-overlapping-periods`. To find the pair first would mend that,
but would compare every two things of a large group in which few overlap, where an index now finds those at once. Nor does a rule wait that has lost its table, as those for long property chains may in a cluster of over 256 workers.

An independent test of this fix found two more. They and the periods were [mended later](clique-compares-all-its-values.md):
- `engine-clique-quadratic-if-least-record-fails-test`. A star that starts from a record whose value cannot be compared merges nothing. And records that stay apart are now paired before they are compared, where an index could skip them.
- `engine-clique-quadratic-under-two-own-tests`. With `from < to` on each record, 2,000 members take 52 million units of work, where 0.4 took 12.

**Tests.** `engine/tests/clique_costs.rs` counts derivations and work for 28 forms. The new ones took 4 million derivations or more without the fix. `a_rule_that_equates_and_waits_misses_nothing` has seven more rules.

**Cost.** More rules are joined twice in a round that brings them many triples, the first time only up to the limit. Those of the built-in sets are affected only by a property chain that leads to `owl:sameAs`, or to the first property of a key.
