# A release during a restore ended corrections

**Found by** a review of 0.6.

**How it showed.** A new cluster took a release before the restore had sent the earlier ones.

**Cause.** It counted as the first of its source.

**Fix.** No write gets in until the restore has published. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `no_write_gets_in_until_the_restore_has_published` in `cli/tests/backup/replays.rs`.
