# After a purge, a draft published what it had copied from a withdrawn batch

**Found by** an independent test of drafts.

**How it showed.** A draft copied from a delivery, and then withdrew that. After any purge it was published, where it would have got 409.

**Cause.** A purge erases the texts of updates, and an update without a text was taken to have read nothing.

**Fix.** The publication says that it cannot tell, and asks for `--if-match`.

**Test.** `an_update_is_not_published_unasked_without_a_batch_that_it_has_read` in `cli/tests/drafts/updates.rs`.
