# A salvage of old disks undid what the archive knew to be withdrawn or purged

**Found** in the manual, by the review of 0.4. The salvage succeeded, and its restore published an erased person.

**Cause.** Old disks know nothing of what came later. But they name the archive, which does, and nobody asked it.

**Fix.** `salvage` compares its records with the last backup in the archive, if it can read that, and refuses without `--partial`. At first it compared only live batches, and an independent test got an erased person back through a draft. Now any purge that the disks do not know counts.
With no such witness, [nothing can be done](../what-no-disk-knows.md#a-salvage-of-old-disks-alone).

**Test.** `a_salvage_of_old_disks_is_refused_if_their_archive_has_a_later_withdrawal`.

**Cost.** A salvage reads the archive's records once.
