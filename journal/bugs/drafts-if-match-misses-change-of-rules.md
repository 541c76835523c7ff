# `draft publish --if-match` overlooked a change of rules

**Found by** the review of 0.4.

**How it showed.** `drafts-if-match-misses-change-of-rules`: an `owl:sameAs` that was reviewed under `rdfs` was published under `owl-horst`.

**Cause.** Only later batches and withdrawals counted as changes.

**Fix.** For a publication, the rules of the named version must be those on record.

**Test.** `a_change_of_the_live_rules_is_neither_undone_nor_overlooked` in `cli/tests/drafts/updates.rs`.
