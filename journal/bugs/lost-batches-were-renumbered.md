# Lost batches got new numbers although nothing had forked

**Found** by an independent check of the promises. After the archive was restored into rolled-back disks, the retry of a replacement got another `sequence` than its first answer. Release 0.4 did not do this.

**Cause.** If any batch after the fork removes triples, all of them were numbered anew, even if all were lost ones.

**Fix.** They keep their numbers unless one of the cluster's own has to follow them.

**Test.** `a_replacement_that_comes_back_from_the_archive_keeps_its_number`.

**Cost.** None.
