# `verify` failed for a tag after a purge and a fold

**Found by** a review of 0.6.

**How it showed.** It said that a release had lost its chunks.

**Cause.** A covered release without rows counted as collected, even if a purge had emptied it before that version.

**Fix.** A release that a purge has emptied has all that any later version needs of it.

**Test.** `a_tag_after_a_purge_is_verified_after_a_fold_and_any_backup_refills_a_collected_release` in `cli/tests/backup/folds.rs`.
