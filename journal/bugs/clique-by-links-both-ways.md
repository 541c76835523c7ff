# A clique cost its square if a transitive property linked it in both directions

**Shown by** `engine-clique-quadratic-by-links-both-ways`.

**Cause.** The transitive rule was joined in the same round that turned the links into `owl:sameAs`. Only equivalences waited, and only if their tables fitted.

**Fix.** The rules that merely restate a triple under another predicate say which predicates lead to `owl:sameAs`, in any number of steps (`Program::equating`). If such a predicate has
many new triples, they are links at once, as the values of a functional one are. No join sees them unmerged, whatever else is said of the predicate.

Equality that takes a further condition, or comes through a schema that is derived in the same run or too large for a table, is left to the rules.
For that, [the transitive rule waits](clique-by-indirect-links.md).

**Tests.** `links_in_both_directions_are_merged_before_a_transitive_rule_joins_them` counts the work, with the schema before, with and after the links. `Case::random_cliques` checks the closures.

**Cost.** One more exchange in a round that has over about 180 such triples.
