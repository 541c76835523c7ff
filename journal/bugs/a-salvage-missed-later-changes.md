# A salvage of old disks undid an erasure that the archive had

**Found** as a lead in the review of the mend for K42, and then reproduced. After `erase --no-purge`, a salvage of disks from before it ended with exit 0, and its restore brought the person back. The archive had the erasure.

**Cause.** `salvage` had its own short list of what to look for in the archive: withdrawals and purges. It missed deletions, replacements, revocations, blocks and plain batches. It also said nothing of an archive that it could not read.

**Fix.** It uses the comparison with which `backup` refuses to bury a change, and which names every field of a history. An archive that cannot be read is named. That is no refusal, since the archive may have burnt with the cluster.

**Test.** `so_it_is_for_any_other_change_that_only_the_archive_has` (backup).

**Cost.** With an archive, a salvage reads its chunks twice, so that a refusal leaves no erased triple in the new place.
