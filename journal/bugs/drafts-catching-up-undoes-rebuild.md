# A large draft brought back the old number of partitions

**Found by** the review of 0.4.

**How it showed.** `drafts-catching-up-undoes-rebuild`: after a rebuild from 1 partition to 16 and a publication, one worker did all the work again.

**Cause.** The draft went on from its own closure, whatever had become of its base.

**Fix.** That closure is not used if the base has a later layout with another number of partitions. Any later layout would do as a test, but then each live run that falls back to a rebuild would throw a night's work away.

**Test.** `a_draft_does_not_bring_back_the_partitions_from_before_a_rebuild` in `cli/tests/drafts/catching_up.rs`.
