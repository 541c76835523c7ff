# A lost difference met a withdrawn base

**Found by** a review of 0.6.

**How it showed.** The source had rows of two releases, and the restore had asked nothing.

**Cause.** Only the cluster's differences were checked.

**Fix.** The restore asks, and withdraws it with its followers. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `no_lost_difference_goes_on_a_withdrawn_base` in `cli/tests/drafts/forked_sources.rs`.
