# The truth of a string with a language, or of an ill-typed literal

**Shown by** `query-truth-of-tagged-and-ill-typed`: `FILTER(?label)` dropped every label with a language, and `isNumeric("1200"^^xsd:byte)` was true.

**Cause.** `Value::truth` followed Oxigraph and not section 17.2.2 of SPARQL 1.1, and every kind of integer was read without its bounds.

**Fix.** Both follow the standard. `"infinity"` and `"nan"`, which Rust reads and XML Schema does not, are no longer doubles either. A cast of an ill-typed literal is still an error.

**Test.** Rows in `results_are_these_very_terms`. `every_function_agrees_with_oxigraph` now gives Oxigraph an operand of the same truth in these cases, and compares as many results as before.
