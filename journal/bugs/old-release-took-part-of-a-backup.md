# An old release restored part of a new backup

**Found by** an independent test of backups.

**How it showed.** `upgrade-old-release-restores-part-of-new-backup`: 0.3 restored a backup of 0.4 without its drafts and blocked terms, and succeeded.

**Cause.** The manifest had got new fields under its old format's number.

**Fix.** Backups have format 4, and archives 5, which 0.3 and 0.4 refuse. Backups that 0.4 has already written cannot be helped.

**Test.** The test of an unknown format in `backup/main.rs` names the current number.
