# After an upgrade whose rebuild failed, no draft could be published

**Found by** a reading of the fixes to the upgrade.

**How it showed.** Release 0.4 had left a number of 1,200 digits out of a rule, for which a run now fails. The number was in a protected graph, so only a draft could delete it. Publishing that draft got 503 for good.

**Cause.** A publication first has a live run publish whatever waits, and the rebuild counted as that.

**Fix.** If the rebuild has failed and no change waits, the draft goes first. Its closure is built from the batches anyway, and so are then those of all datasets.
An update at the start of the draft has read the outdated closure and cannot be tried on a better one, so that takes `--if-match`.
If live changes are waiting too, they have been promised the next version, so the draft [takes them along](upgrade-failed-rebuild-strands-live-changes.md).

**Test.** `a_draft_mends_the_data_for_which_the_rebuild_fails` in `cli/tests/backup/fourth_release.rs`.
