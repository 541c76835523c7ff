# A write that was given up could bring erased data back into the archive

**Found** as a lead in the review of the mend for folders that hang. A node gives up a write after ten seconds, but the write goes on. If it ended after a purge, its file stayed until the next tidying, for up to an hour.

**Cause.** The node looked for a purge when it gave the write up, and not when the write ended. It also went by its own copy of the catalog if it could reach no leader, and did not repeat a report that failed.

**Fix** (`backup/calls`). The end of any write that was given up, of a page or a manifest too, is reported until the catalog has it. The leader then erases the archive again.
To make the purge wait for such writes was rejected, since one may hang for good. Nothing tells when a bucket carries out a request that it never answered, so the leader still erases again at growing intervals.

**Test.** `a_write_that_was_given_up_has_the_archive_erased_again_when_it_ends` (backup).

**Cost.** One more tidying for each such write.
