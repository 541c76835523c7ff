# Aliases in a shape's query

**The problem.** Under `--infer` the data has each thing under one name, and a shape may use another. [The first fix](bugs/shapes-that-name-an-alias-match-nothing.md) rewrote the query's IRIs to their canonical names, except where one stood directly in a function.
So `BIND(<https://old.example/> AS ?forbidden) FILTER(STRSTARTS(STR(?code), STR(?forbidden)))` tested for the wrong text, and the gate published a violation. An IRI from `IRI(CONCAT(...))` was never renamed, and matched nothing.

One value can be needed both ways in one query, so no choice of a place to rename it is right.

| option | |
|---|---|
| Keep values as written, and resolve them in the evaluator's look-ups | Our first plan. But `=`, `DISTINCT`, `GROUP BY` and a join of two decoded values all compare texts, and each would need a second mode. Not built. |
| Give the evaluator's terms a second text | Every row of every query would grow by 16 bytes a value. Not built. |
| Show the data under the query's names | A query may use two names of one thing. Not built. |
| **A second variable for the spelling** | Chosen. Only shapes pay, and the evaluator gains one kind of input: the canonical name of a computed IRI. |

A variable always holds the canonical name, so patterns, joins, groups and equality see things. Any other use reads the spelling, which follows the variable through `BIND`, subqueries, groups, `MIN`, `MAX` and `SAMPLE`.
The spelling is bound only where it differs, and only if something reads it. Otherwise it would part the groups and the `DISTINCT` rows of queries that have no use for it.

A datatype is compared as written, as `sh:datatype` does, unless the other side comes from a triple.
A query that computes an IRI can depend on any clique, so its shapes are validated anew whenever a clique changes.

**What remains.** If one variable is given two different aliases of a thing, and its text is read, those count as two values in a join or a group.

**Test.** Nine more cases in `in_the_canonical_form_a_shape_may_use_any_name_of_a_thing`.
