# A release that agreed was called a conflict

**Found by** a review of 0.6.

**How it showed.** An ontology of over 1,024 restrictions dropped the one that a curator had deleted, and its draft got 409.

**Cause.** Rivals were sought by predicate and object, and too many matches counted as a conflict.

**Fix.** An edit notes where its structure hangs, and only that place is looked at. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `only_a_corrections_own_place_counts_however_many_rows_are_like_it` in `crates/cli/tests/drafts/corrections.rs`.
