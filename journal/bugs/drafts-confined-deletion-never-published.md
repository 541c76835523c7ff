# A confined token's deletion could not be published

**Found by** the review of 0.4.

**How it showed.** `drafts-confined-deletion-never-published`: any live change made the publication a 409.

**Cause.** Its rows were saved with their graphs named, and evaluated again without.

**Fix.** The draft keeps how they were named, since the publisher may have other rights than the sender.

**Test.** `a_confined_tokens_deletion_is_published_by_anybody_after_an_unrelated_change` in `cli/tests/drafts/updates.rs`.
