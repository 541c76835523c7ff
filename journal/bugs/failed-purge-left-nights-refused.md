# A failed purge left the nights refused, and later left no room

**Found by** an independent test of [the last fix](changing-nights-used-up-the-room-for-a-purge.md).

**How it showed.** The 503 asked for a purge, the purge failed, and the 503 stayed until a restart. Conversely, after any purge had been cancelled, no room was kept for the next, however much later.

**Cause.** Whether a purge had been tried in vain was worked out once for each version, and a failed purge makes none. Once it was known, it held for good.

**Fix** (`node/files/headroom`). It is asked each time. And it ceases to count once a twentieth of the disks has been uploaded since, if the room for a purge is still there.

**Not chosen:** to keep the room after a cancellation, and give it up only after a failure. A purge that has no room to rewrite its batches keeps trying and never fails, so nothing would let the nights go on.

**Test.** `nights_go_on_after_the_purge_that_they_wait_for_has_stopped_but_not_for_an_earlier_one`.

**Cost.** A cluster whose purge was cancelled long ago is asked for another when its room runs out.

**Left.** A purge needs room for a second closure, since the first must answer and stay durable until then. To keep that room always would refuse every night once the closure takes a third of the disks, with nothing to free.
So a cluster that grows past that needs more disk for its next purge, which fails and says so: `known_issues/disk-grown-closure-leaves-no-room-to-purge.py`.

**Tried.** We built that, by having `admit_upload` keep the room whether or not a purge is due, and ran the script's loads on its disk of 96 MiB. The erasure then succeeded.
But three of the five loads got 503 with over half of the disk free, and no purge could have helped them. All three tests of `runs/purge_room.rs` failed. Either way the cure is more disk,
and it seemed worse to stop the nightly job than to have a purge fail and say so.
