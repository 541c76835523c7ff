# Two restores of drafts that 0.4 had saved were refused for no reason

**Found** by an independent test of the operator's tools. One was said to lack what a purge had left of a batch. In the other, a patch from before the fork was said to have removed from a lost batch.

**Cause.** Such changes have no links. The first was looked up by its id, which had changed when the same batch went live. For the second, the fork was put at the start of the history.

**Fix.** The first goes by its first id and its time. For the second, the fork is after the last batch that the cluster and the backup share, if the backup has just one history.

**Test.** `a_lost_batch_in_a_draft_of_release_0_4_is_held_only_against_patches_since_the_fork` and `a_draft_that_went_live_too_and_was_purged_comes_back_onto_its_old_disks`.

**Cost.** None.
