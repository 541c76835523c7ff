# The advice for a draft's lost batch left out the draft

**Found** as a lead of an independent test.

**How it showed.** The status said to give the batch up with `tessera withdraw ID`, which knows only live batches.

**Cause.** There was one text for all lost batches.

**Fix.** It now names the draft of each.

**Test.** `a_backup_refills_a_batch_in_every_draft_that_has_it` in `cli/tests/drafts/restored_drafts.rs`.

**Cost.** None.
