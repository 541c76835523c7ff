# One bad reading deleted the archive's chunks

**Found** by the review of 0.4, with `archive-one-bad-reading-deletes-chunks`. After one wrong 404 for a page, no backup could be restored, and the status was clean.

**Cause.** A page that could not be read counted as one without chunks. A manifest that could not be read counted as garbage, even the last.

**Fix.** A file that seems missing or damaged is read three times. If a backup that is to stay still cannot be read, only old manifests are deleted, and nothing if it is the last.
A purge cannot wait for that, so it deletes an earlier backup that cannot be read, manifest first.

**Test.** `nothing_that_an_unreadable_backup_may_have_is_garbage`, in `backup/src/prune.rs`.
