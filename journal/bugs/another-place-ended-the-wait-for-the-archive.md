# To name another place ended the wait for the archive

**Found** as a lead in the review of the archive's mends, and then reproduced. A cluster on old disks waited for an archive that was now mounted elsewhere. `tessera admin archive` with a wrong path ended the wait,
and the cluster served an old version for good. With the right path it did so until the comparison had been made.

**Cause.** A new place began with a new state, which awaited nothing.

**Fix.** During the wait, another place is taken only if it has this cluster's archive, and the wait goes on there. Only `--off`, or the same place again, gives the archive up.

**Test.** `to_name_another_place_does_not_end_the_wait_for_the_archive` (backup).

**Cost.** To replace an archive that is gone takes two commands after a full stop.
