# A large edit passed with its conflicts

**Found by** a review of 0.6.

**How it showed.** A draft with over 100,000 corrected rows was published in spite of one.

**Cause.** Such edits were skipped, and later their conflicts were old.

**Fix.** All rows are judged, in portions. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_draft_with_a_large_correction_is_stopped_by_its_last_row`.
