# A stranger's value stopped every night after a purge

**Found by** a review of 0.6.

**How it showed.** A new patient with another's old, wrong postcode got each night refused, and the error named nobody.

**Cause.** A purged row was matched by its predicate and value against every structure that came.

**Fix.** An edit notes where its structure hangs, and only that place is looked at. A purged mask is judged by the same code. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** The model test, `crates/cli/tests/drafts/corrections_model.rs`.
