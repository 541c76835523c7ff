# `NOW() - ?born` was an error without a time zone

**Shown by** `query-now-minus-zoneless-date`. **Cause:** oxsdatatypes subtracts only if both sides have a zone, or neither.

**Fix.** `expression/calendar` takes UTC as XPath's implicit zone, on every node.

**Test.** Rows in `results_are_these_very_terms`. `every_function_agrees_with_oxigraph` has Oxigraph adjust such an operand to UTC.
