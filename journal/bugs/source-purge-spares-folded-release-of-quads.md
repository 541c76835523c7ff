# A purge spared a folded release

**Found by** a review of 0.6.

**How it showed.** Dropped rows were still served to backups.

**Cause.** The release that deleted them had been collected.

**Fix.** A purge drops all rows of a covered release, unread. See [what a batch does](../what-a-batch-does.md).

**Test.** `cli/tests/drafts/quad_guards.rs`.
