# No draft could mend the data while live changes waited for a failed rebuild

**Found by** the author of [the first half of the fix](upgrade-failed-rebuild-blocks-drafts.md).

**How it showed.** The rebuild after an upgrade failed for a triple in a protected graph. Once any live batch had been saved, `draft publish` got 503 for good.

**Cause.** That batch had been promised the next version, and a draft's closure had only its base and its own changes.

**Fix.** For its publication, the draft is built on the waiting changes too, and one version has both. Its closure comes from the batches anyway. Any further live change makes it start again.
The gate compares with the latest version, so it also refuses a violation that the waiting changes bring. An update that reads cannot be the draft's first change, since its input is the closure that fails.

To save the draft's changes as live ones would have been simpler. But that skips the checks, and ends the draft although the run may fail again.

**Test.** `that_draft_takes_along_the_live_changes_that_wait_for_the_rebuild` in `cli/tests/backup/fourth_release.rs`.
