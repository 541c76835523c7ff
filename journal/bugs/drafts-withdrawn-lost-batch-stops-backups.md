# A draft's lost batch stayed lost after its withdrawal

**Found by** an independent test of the runbooks.

**How it showed.** The status went on naming the batch, and backups failed until a purge.

**Cause.** Only a live withdrawal gave up the chunks of a lost batch.

**Fix.** A draft's withdrawal of its own batch does so too.

**Test.** `a_lost_batch_of_a_draft_can_be_given_up_too` in `cli/tests/storage/refills.rs`.
