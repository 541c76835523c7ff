# A paused run made the coordinator of drafts panic for good

**Found by** the review of 0.4.

**How it showed.** `drafts-paused-run-meets-sealed-batch`: a draft's run gave way between two portions, a record of its changeset was sealed, and no draft could be read any more.

**Cause.** `may_seal` looked at the changesets of the runs in the two slots, and not at those in the queue.

**Fix.** It looks at every run that has begun, also a live one that has lent its slot to a dataset.

**Test.** `a_paused_run_keeps_the_records_that_it_is_loading_from_being_sealed` in `catalog/src/drafts/queue.rs`.

**Cost.** Sealing waits until such a run has loaded its changeset.
