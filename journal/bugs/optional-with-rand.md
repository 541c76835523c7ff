# An `OPTIONAL` that calls `RAND` lost rows

**Shown by** `query-optional-with-rand-loses-rows`. **Cause:** equal solutions travel as one row, which counted as extended once any copy had passed.

**Fix.** They are parted before such an `OPTIONAL`, and not inside it (`query/sparql/compile/conjunction`).

**Test.** `an_optional_that_draws_keeps_each_of_equal_solutions`.
