# One node without the archive's mount kept a restarted cluster at 503

**Found** by an independent test of the operator's tools. It came with [the wait for the archive](a-timer-stood-in-for-the-archive.md): three of four nodes could read it, but the fourth led.

**Cause.** Only the leader compares the archive, and it tried again for ever.

**Fix.** While the cluster waits, a leader that cannot open the place passes on the lead if another voter can. The error now names the node.
Later it keeps the lead, since a new leader costs a run some rounds, and trouble with the archive must only make that fall behind.

**Test.** `a_leader_without_the_mount_does_not_hold_up_a_restart`.

**Cost.** None.
