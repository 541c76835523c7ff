# After a purge, any sealed patch stopped the folds

**Found by** the model test of whole requests.

**How it showed.** After a purge, no source of quads was folded again, and a source of one graph kept its earlier releases.

**Cause.** The leader read volumes as they are stored. A purge erases what a patch reaches, and only the ledger says that the purge has published. So each sealed patch seemed to be one that may mask any row of any release.

**Fix.** The leader reads those records through the ledger, as everything else does.

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`, with the seed 1.
