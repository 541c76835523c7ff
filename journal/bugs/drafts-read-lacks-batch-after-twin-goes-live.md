# A draft lacks a batch after another has gone live

**Found by** an independent test of the core. **Shown by** `drafts-read-lacks-batch-after-twin-goes-live`: a read answered 200 without an acknowledged batch.

**Cause.** The draft's twin got another id, but a half-loaded changeset kept the old one. So the closure noted the live batch's sequence number, which a later batch of the draft then had.

**Fix.** The id is changed there too.

**Test.** `a_batch_that_goes_live_amid_the_loading_of_its_draft_hides_no_other`.
