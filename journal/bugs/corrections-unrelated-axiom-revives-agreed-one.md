# An unrelated axiom revived an agreed correction

**Found by** a review of 0.6.

**How it showed.** Any new restriction turned an agreed deletion into a conflict.

**Cause.** Any newer blank node with the row's predicate and object was taken for its structure.

**Fix.** An edit notes where its structure hangs, and only that place is looked at. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `only_a_corrections_own_place_counts_however_many_rows_are_like_it` in `crates/cli/tests/drafts/corrections.rs`.
