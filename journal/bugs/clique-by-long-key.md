# A clique cost its square under a key of seven or more properties

**Shown by** `engine-clique-slow-under-long-keys`.

**Cause.** For such keys a helper relation lists all pairs that agree on the last six properties, before any of them is known to be equal.

**Fix.** A rule that lists the pairs with a shared key in a helper relation is first tried with a limit on its work. If it reaches that, it [waits](clique-by-indirect-links.md), and its *star*
is joined instead: the same rule, but it links just one term of each key to the others (`Template::star`). That is enough for the other rules to merge the clique. The rule itself then
meets all triples, of which few are left.

**Left open.** Things that agree on the last six properties and stay different are still listed in pairs. So is a clique among them, unless the star happens to start in it.
The script is cut down to that. A rule that has lost its table does not wait either. That was tried, and made a random case with twisted lists take minutes where it took half of one.
Two other ways were worked out, and not built:
- Rules of their own for longer keys end at 15 properties, where a body has 63 triples. And a list that loops through three members would give them 3^15 rows.
- A new term for each combination of values is linear for any straight list. It does not end on one that loops, and rules cannot tell that a list does not.

**Tests.** `a_clique_under_a_key_of_any_length_is_merged_before_its_pairs_are_listed` counts the work. `a_long_key_that_waits_misses_nothing` and
`a_rule_that_lists_pairs_and_waits_misses_nothing` check the closures of first runs, resumed ones and nights with deletions.

**Cost.** With equality on, such a rule is joined twice in a round that brings it over about 180 triples, the first time only up to the limit.

## A second attempt, which failed
We wrote rules of their own for keys of up to 12 properties. The script's 1,000 donors then took 8,015 derivations. But with a list that loops through three members, they did not end in 25 s, nor did those for up to six or nine.
It would also only move the limit. The stars do not help, since these things are not equal. A mend needs the engine to make a rule of each list, and so do deletions, proofs and audits.
