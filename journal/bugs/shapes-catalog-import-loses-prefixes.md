# An import from a catalog lost its prefixes

**Found by** the review of 0.4.

**How it showed.** `shapes-catalog-import-loses-prefixes`: sound shapes were refused for an undeclared prefix.

**Cause.** The command dropped each `owl:imports` that it had followed.

**Fix.** It keeps them, and [marks the ontology](shapes-missing-import-passes-in-silence.md).

**Test.** `shapes_have_all_that_they_import_or_are_refused` in `cli/tests/sparql/validation.rs`.
