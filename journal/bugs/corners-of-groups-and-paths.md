# Corners of groups and paths

**Shown by** `query-corners-of-groups-and-paths`, which also names the last two.

| what | cause | fix |
|---|---|---|
| `SELECT (SUM(?n) AS ?a) (?a * 2 AS ?b)` got 400 | spargebra does not count an alias as bound | it is given `COALESCE(?a)` (`query/sparql/parse/mend`) |
| a variable that is not grouped was unbound in `HAVING` and `ORDER BY` | spargebra leaves out that step of 18.2.4.1 | it becomes a `SAMPLE` (`query/sparql/compile/rewrite`) |
| one unbound value left `MAX` unbound | any error spoilt it | 18.5.1.6 takes the first by `ORDER BY DESC`, where no value comes last. `MIN` stays unbound for the same reason. Rules keep their own semantics. |
| `EXISTS { ?x :p* ?y }` failed for an `?x` that is no node of the graph | it was walked as a path between two variables | by 18.6 `?x` is a constant there, and 18.5 has the empty path from any constant |

**Tests.** `groups_are_as_the_standard_has_them` and `an_empty_path_in_an_exists_starts_from_a_term_that_the_graph_lacks`.

**Cost.** An `EXISTS` with such a path is no longer turned into a join. If an end may be unbound in the row, or the path is in a subquery, the rows may be tested one at a time.
A path has two more fields on the wire.
