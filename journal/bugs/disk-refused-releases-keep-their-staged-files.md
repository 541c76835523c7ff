# Refused releases filled the disks

**Found by** a review of 0.6. After a few corrected tries, the good release and all other uploads got 503 for 12 hours.

**Cause.** Staged files were dropped by age and by number, and never for lack of room.

**Fix.** They make way when the disk is short. See [room-for-releases.md](../room-for-releases.md).

**Test.** `releases_that_were_never_saved_make_way_for_the_next` in `crates/cli/tests/drafts/staged.rs`.
