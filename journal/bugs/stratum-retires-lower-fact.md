# A stratum retired a fact that a lower one had just concluded

**How it showed.** `rules-night-loses-lower-stratum-fact`: after a night that both adds and deletes, the version lacked a fact, and had what that should negate.

**Cause.** Two strata conclude one predicate, the higher by recursion. The lower one adds a fact. The higher one then retires what followed from a lost fact, in the
closure as it finds it, and so retires the new fact too. The lower stratum's rules, its *rivals*, should bring that back. But they were given only the net change
since the last version, in which a fact that came and went does not show.

**Fix.** The rivals are given all that the component has retired since it began (`engine/maintain/upper`).

**Why the random histories missed it.** In the drawn programs each level concludes only its own predicates, so two strata seldom shared one. Most nights either only
deleted, or added what was there already. And the long suite ran no history with an upper layer.

**Test.** `upper::a_stratum_takes_nothing_that_a_lower_one_concludes` in `conformance/tests/graphs` draws programs that share a few predicates among strata, and nights that
each add and delete many triples. It fails without the fix. `upper::thousands_more` runs more of them, and the older programs through such nights.

**Cost.** One more join for a component that retires and has rivals. A closure that 0.2 got wrong stays so until `tessera run --rebuild`.
