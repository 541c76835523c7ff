# A transitive rule that waited could cost a round for each link of a path

**How it showed.** With no script, in a review of [the wait](clique-by-indirect-links.md), which caused it. Beside a term with 500 links each way, 300 restrictions along a path of
600 links took 619 rounds instead of 19, and on three nodes 15 s instead of 1. A [postponed equivalence](clique-by-equivalence.md) had the same flaw.

**Cause.** The wait lasted until a round added nothing. Meanwhile no paths were doubled, so another recursive rule along the same predicate went one link at a time.

**Fix.** After 8, 16, 32... rounds of waiting in a changeset, it is decided anew who waits (`Worker::review_waits`). The limit on pairs then grows by those that could have been made in that time, 32,000
for each round. So a wait costs about as much as the pairs that it puts off, at most. A clique of 50,000 may still wait for over 65,000 rounds, and a rule whose wait was ended this way may begin another.
A fixed limit would have made a clique that is merged late cost its square again. The rules stay unsettled as before, so neither the closure nor a checkpoint depends on any of this.

| rounds for a recursive restriction along 600 links | 0.2 | with no limit | now |
|---|---|---|---|
| beside a term with 500 links each way | 19 | 1,219 | 35 |
| with 1,000 | 19 | 1,219 | 83 |
| if the predicate is symmetric too | 5 | 1,203 | 12 |

**Tests.** In `engine/tests/joins/cliques.rs`, `a_wait_that_merges_nothing_does_not_take_a_round_for_each_link_of_a_path` counts the rounds, and
`a_large_clique_is_not_joined_in_pairs_however_late_it_comes_or_is_merged` the work. `a_transitive_rule_whose_wait_is_cut_short_misses_nothing` in `conformance/tests/graphs` checks closures.

**Cost.** At each review the pairs are counted again. A rule that then goes on and waits again meets all triples once more. The count of rounds begins anew when a run is resumed.
A clique that is merged only after its wait has ended gets its pairs, as in 0.2: 2,000 members merged after 300 rounds took 9 s instead of 2, and 8 s in 0.2.

**Also tried**, with no wrong closure: 600 random histories whose links, equalities and schema come around the reviews, against the reference, and clusters against clingo, with kills in mid-wait.
