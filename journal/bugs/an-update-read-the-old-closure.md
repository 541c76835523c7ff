# The first update after an upgrade read the old closure

**Found** by the review of 0.4, with `upgrade-update-reads-old-closure`. It deleted the sample of a consent that only 0.3 called lapsed.

**Cause.** Only the engine knew a closure's edition, and only once a run had begun.

**Fix.** An outdated version counts as one with waiting changes. See [editions](../editions.md).

**Test.** `whatever_makes_the_first_version_builds_on_neither_the_old_closure_nor_the_old_rules`, in `cli/tests/backup/fourth_release.rs`.

**Cost.** The first version after this upgrade is a rebuild from the batches, with all datasets.
