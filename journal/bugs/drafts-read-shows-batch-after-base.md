# A draft took in a sealed batch from after its base

**Found by** the review of 0.4.

**How it showed.** `drafts-read-shows-batch-after-base`: a draft on version 1 answered with a triple of version 2.

**Cause.** An update opens a draft on the version that it has read, but the draft's numbers count on from the latest. Open records were chosen by their version, and sealed ones by those numbers. Scratch drafts did the same.

**Fix.** Sealed batches count only up to the last that the base's closure holds.

**Test.** `a_draft_takes_in_no_sealed_batch_from_after_its_base` in `cli/tests/drafts/updates.rs`.
