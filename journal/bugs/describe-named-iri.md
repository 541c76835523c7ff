# `DESCRIBE` dropped its IRIs if the pattern had no solution

**Shown by** `query-describe-drops-named-iri`. **Cause:** spargebra binds a named IRI in each solution.

**Fix.** `query/sparql/parse/mend` adds one solution that has just those IRIs.

**Test.** `describe_has_the_iris_that_it_names_without_any_solution`.
