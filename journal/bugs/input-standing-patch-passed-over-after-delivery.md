# A standing patch was passed over after another token's file had undone it

**Found by** an independent test of the nightly job. The job added files, and an opt-out came as a patch with another token, as the manual advises. A new file brought the triple back, and the patch was passed over with status 0.

**Cause.** All that another token did counted as an edit. But a delivery brings a triple back without meaning to.

**Fix.** A file, a graph that is written anew, or a copy from another graph that undoes a patch is unclear, whoever sent it. An update that names the triple is still an edit.
To apply the patch anew would be a guess too: a curator may have put the triple back by a file.

**Cost.** Such a patch is refused until it has `--again`. Once a purge has erased its rows, any later file in its graph may have undone it.

**Test.** `a_standing_patch_is_not_passed_over_once_a_delivery_has_undone_it`.
