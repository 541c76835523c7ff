# `--imports-from` did not apply to shapes

**Found by** the review of 0.4.

**How it showed.** `shapes-options-for-imports-ignored`: the refusal advised the option that had been given.

**Cause.** Shapes were read with default options.

**Fix.** `validate` passes them on, and `admin shapes` takes them too, since it gives the same advice.

**Test.** `shapes_have_all_that_they_import_or_are_refused` in `cli/tests/sparql/validation.rs`.
