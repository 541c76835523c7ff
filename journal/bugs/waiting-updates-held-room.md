# Updates that waited held what others needed

**Found by** the review of 0.4: `load-waiting-updates-keep-long-queries-out` and `load-waiting-updates-deadlock-threads`.

## Room for bodies
**How it showed.** A dozen updates of 1 MiB that waited for a long run kept every query over 16 KiB off their node.

**Cause.** A body kept its room until the answer, and all tokens shared one semaphore.

**Fix** (`http/body_room`). An update drops its text and gives back its room once it is saved. That alone leaves the updates that read, which need their text again after the run.
Those share a quarter of the room, and a token may take half.

**Cost.** A long update that reads gets 503 after 2 s if that quarter, at least 12 MiB, is taken. On the smallest nodes the room is 18 MiB, where it was 12.

**Tests.** `saved_updates_hold_no_room_while_they_wait_for_their_run`, `updates_that_wait_to_be_evaluated_leave_room_for_queries`.

## Threads
**How it showed.** When over 512 updates on a node waited for one version, they waited 10 s more after it, and many were answered without their counts.

**Cause.** Each blocked one of the 512 background threads to count its effect, and its look-ups needed another of them.

**Fix.** `VersionReader::run` first waits for one of 64 permits, with no thread. That covers every read in the node's own process, also the search for blank nodes' structures and the tests of updates that read.
A second pool would have ended the deadlock too, but not the memory that 512 threads take.

**Test.** `more_updates_than_there_are_threads_get_their_counts_from_one_version`.
