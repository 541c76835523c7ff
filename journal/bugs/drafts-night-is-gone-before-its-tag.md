# The night is gone before its tag

**Found by** the review of 0.4. **Shown by** `drafts-night-is-gone-before-its-tag`: 410 after three edits.

**Cause.** Only three versions were kept.

**Fix.** A draft's version and the one before stay for `--keep-named`. See [resuming a publication](../resuming-a-publication.md).

**Test.** `a_night_can_be_tagged_and_its_report_arrives_after_many_edits`.
