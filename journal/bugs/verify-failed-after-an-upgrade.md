# A sound upgrade looked like damage

**Found** by the review of 0.4, with `verify-fails-after-a-sound-upgrade`. `verify` failed, `explain` was a 500, and `tessera run` said that nothing was waiting.

**Cause.** Both judged the old closure by the new release's expressions.

**Fix.** A plain run rebuilds, and the manual puts it before `verify`. Of an outdated version that fails, both name the cause, and `explain` is a 422. To keep the old expressions for old versions would keep their bugs. See [editions](../editions.md).

**Test.** `before_that_a_draft_is_reasoned_anew_and_the_checks_of_the_old_version_name_the_cause`, in `cli/tests/backup/fourth_release.rs`.
