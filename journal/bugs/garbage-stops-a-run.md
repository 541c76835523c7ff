# With a long `--collect-after`, a run that fits was stopped

**Shown by** `run-stopped-before-old-changes-are-collected`.

**Cause.** The coordinator gives the nodes 5 s to delete the files of old changes, but they waited out `--collect-after`. Any other garbage could stop a run in the same way.

**Fix.** A node whose room is less than 16 times its garbage keeps that for 2 s at most (`node/files/collect`). The delay only ever spared short queries a retry.
At first this left out the spare copies of chunks, whose delay is counted elsewhere.

**Tests.** `files_that_nothing_needs_do_not_wait_out_their_time_on_a_disk_that_is_short_of_room`, and `a_spare_copy_of_a_batch_does_not_wait_out_its_time_on_a_disk_that_is_short_of_room`.

**Cost.** With a long delay, each look also reads the sizes of the garbage.
