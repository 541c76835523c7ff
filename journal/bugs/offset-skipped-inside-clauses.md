# A large OFFSET gave rows that were no solutions

Found by the review of 0.4: `query-offset-gives-rows-that-are-no-solutions` and `query-offset-ignores-later-clauses`. Pages of one pattern with an `OPTIONAL` or a `NOT EXISTS` had false rows, and lost or repeated others.

**Cause.** Owners may count the matches that an `OFFSET` hides, and not send them. That is sound only if each match is one solution. Two places each made half of that test. `listed_match` looked at the steps after the match,
and `Closure::extend` at the clauses that the owners were sent. Neither saw a clause that was left to the reader, as one with an absent term or over 256 matches is. Such a clause either was not applied to the skipped rows, or skipped its own matches.

**Fix.** `listed_match` accepts only a single pattern without clauses, so no other evaluator ever has a count to skip. I also tried making the test in `extend` an assertion. The random queries refuted that at once:
inside `GRAPH`, one pattern can become two atoms. It stays a test.

**Test.** `an_offset_counts_solutions_and_not_the_matches_of_one_pattern` crosses five kinds of clause with absent terms, hubs and subqueries. Owners never skipped for a search with clauses, so no right query became slower.
