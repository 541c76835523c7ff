# A backup took a published draft for a discarded one

**Found by** an independent test of the last fixes, with `backup-drops-draft-published-meanwhile`. While a backup ran, a draft's release went live too, and the draft was published. The backup succeeded without any batch of that draft.

**Cause.** The draft's copy got other chunks, so reading it gave 404. The command then asked only whether the draft was still open, and left it out if not.

**Fix.** A draft is left out only if none of its batches is live. Otherwise the backup fails, and says to back up again.

**Cost.** A backup also fails if a draft is discarded under it whose batch has gone live on its own.

**Test.** `a_backup_does_not_take_a_draft_that_is_published_meanwhile_for_a_discarded_one`. The script was seen to fail before the fix, and the test was not.
