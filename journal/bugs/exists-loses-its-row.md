# A part of an `EXISTS` did not see the tested row

**Shown by** `query-exists-loses-its-row`: `EXISTS { SELECT ?s { ?s :p ?o } LIMIT 1 }` held for one subject only.

**Cause.** Subqueries, some nested groups and the right side of some `MINUS` were evaluated by themselves and joined afterwards. That differs from substitution under a `LIMIT`,
a filter or a grouping. Also, a variable that the row left unbound was taken for substituted once the pattern had bound it.

**Fix.** `query/sparql/compile/exists` keeps the join where it means the same. Otherwise the part starts from the row's values, and the rows are tested one at a time.
A variable that a subquery does not select stays its own, as in SEP-0007.

**Tests.** `every_part_of_an_exists_sees_its_row`, and `exists_is_its_pattern_with_the_values_of_the_row` on random patterns.

**Cost.** Such an `EXISTS` takes a few round trips for each distinct row, and is not spread over the cluster. Plans have a new step on the wire.
