# An update was published without the batch that it had read

**Found by** the review of 0.4 as a lead, and by an independent test of the fixes to drafts.

**How it showed.** `drafts-update-is-published-without-what-it-read`: a sample was released although the draft, or the publication itself, had withdrawn its consent.

**Cause.** Only changes before an update counted. We had first judged this to be no bug, since the same steps do the same live. But a publication also withdraws unasked.

**Fix.** The update is also tried without those batches, in a scratch draft. To copy the good part of a delivery and withdraw the rest is sound too, so `--if-match` lets it pass.

**Test.** `an_update_is_not_published_unasked_without_a_batch_that_it_has_read` in `cli/tests/drafts/updates.rs`.

**Cost.** One more run and evaluation for each update that a withdrawal follows.
