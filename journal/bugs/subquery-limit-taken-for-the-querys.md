# A subquery's LIMIT was taken for the query's own

Found by the review of 0.4: `query-subquery-limit-pages-other-rows`. `SELECT * { { SELECT … LIMIT n } }` had other rows than its pages.

Its plan was a single slice, which the evaluator answers with a head and the cluster's rest. Under an outer `LIMIT` the same slice ran on one thread, and took other rows.
The compiler now puts a slice of the query's own around it. So such a query runs on one thread unless it is sorted, as every subquery with a `LIMIT` does.

Test: `the_limit_of_a_subquery_takes_the_same_rows_under_any_outer_limit`.
