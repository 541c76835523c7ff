# A night of many changes never fitted

**Found by** a review of 0.6. A release in which most rows changed got "the disk is full" at each try, with 40% free.

**Cause.** Its chunks had to leave the room for a purge beside the comparison's own scratch files.

**Fix.** Scratch counts as free for that. See [room-for-releases.md](../room-for-releases.md).

**Test.** `staged_files_do_not_count_against_the_room_for_a_purge` in `crates/cli/tests/runs/purge_room.rs`.
