# The changes across a purge were empty after an upgrade

**Found** by the review of 0.4, with `changes-across-purge-after-upgrade-are-empty`. The closure had changed, and a follower never learnt of it.

**Cause.** A purge with no waiting batch was taken to change nothing.

**Fix.** Such a purge is treated like one with a change of rules, so the follower gets the rows or a 410. See [editions](../editions.md).

**Test.** `whatever_makes_the_first_version_builds_on_neither_the_old_closure_nor_the_old_rules`, in `cli/tests/backup/fourth_release.rs`.
