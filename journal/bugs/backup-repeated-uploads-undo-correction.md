# Repeated uploads undo a correction

**Found by** the review of 0.4. **Shown by** `backup-repeated-uploads-undo-correction`: after a restore, the file was applied anew and its correction was not.

**Cause.** The correction made the file due, and had an id of the user's.

**Fix.** A patch makes no file due. See [repeating a file](../repeating-a-file.md).

**Test.** `a_standing_patch_follows_each_release_and_a_quiet_night_changes_nothing`.
