# The archive never caught up beside discarded drafts

**Found by** a review of 0.6.

**How it showed.** Each try copied a night, failed on a draft that was gone, and began again.

**Cause.** Nothing held the chunks, and a failed try was forgotten.

**Fix.** See [How a backup ends](../holding-chunks-for-backups.md).

**Test.** `the_archive_catches_up_although_no_draft_lasts_as_long_as_a_backup` in `cli/tests/backup/holding.rs`.
