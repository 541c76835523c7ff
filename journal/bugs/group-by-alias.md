# `GROUP BY (?s AS ?key)` did not bind `?key`

**Shown by** `query-group-by-alias-unbound`. **Cause:** spargebra drops the alias of a plain variable.

**Fix.** It is given `COALESCE(?s)` (`query/sparql/parse/mend`). As the standard says, `?s` can then no longer be selected.

**Test.** `group_by_binds_the_alias_of_a_variable`.
