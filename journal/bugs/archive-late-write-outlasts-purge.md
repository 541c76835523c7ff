# A late write put erased data back into the archive

**Found by** the review of 0.4. **Shown by** `archive-late-write-outlasts-purge`: a gateway answered 504, and delivered the chunk after the purge.

**Cause.** The leader looked for garbage once, and then hourly.

**Fix.** It erases again after 30 seconds, and then after twice as long each time. Nothing can stop a request that a gateway holds, so the chunk is there until
then. A new leader erases once, and then hourly.

**Test.** `a_chunk_that_reaches_the_archive_after_the_purge_is_deleted_again`.

**Cost.** Seven more listings of the archive for each purge.
