# A release during a restore mixed its source

**Found by** a review of 0.6.

**How it showed.** A job that retried got through as the restore began. Its source then had rows of two days.

**Cause.** The release was compared with a head that lacked the awaited ones.

**Fix.** No write gets in until the restore has published. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `no_write_gets_in_until_the_restore_has_published` in `cli/tests/backup/replays.rs`.
