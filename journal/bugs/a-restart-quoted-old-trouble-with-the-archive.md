# A restart advised giving up an archive that was well

**Found** as a lead by an independent test of the core. After a full stop, the 503 quoted the archive's last error from before the stop, and advised `tessera admin archive --off`.

**Cause.** The error stayed in the catalog until the next backup was complete.

**Fix.** A recovery forgets it. If the trouble lasts, the new leader notes it again at its first try.

**Test.** `a_restart_does_not_advise_giving_up_the_archive_for_trouble_from_before` (catalog).

**Cost.** None.
