# The gate passed a count that got worse in one arm of a `UNION`

**Found by** an independent test of the mended gate, with `drafts-gate-passes-worse-count-in-union`: both arms named their counts `?n`, and "too few" got the direction of "too many".

**Fix.** No change of a number is excused if the query has groups within a union. This is the third hole in excusing counts, after two that an earlier test found. If there is a fourth, the excuse should go.

**Test.** `gate::a_count_does_not_take_the_limit_of_another_with_its_name`.
