# A filter on the rank of a search found nothing

**Shown by** `query-search-filter-on-rank`. **Cause:** the planner sought `?rank` in the index of values, which has only the closure's literals.

**Fix.** `matched` in `query/sparql/algebra` no longer takes the variables in a search's list to come from triples.

**Test.** `a_rank_need_not_be_a_term_of_the_closure`.
