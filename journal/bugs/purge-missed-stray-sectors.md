# Stray sectors in a file that stays outlasted a purge

**Showed** in `storage-stray-sectors-outlast-purge`: a purge was done while files in `files/` and `damaged/` had sectors of an erased chunk.

**Cause.** A purge read only the trailers of the files that stay, and did not wait for damaged copies to go.

**Fix** (`node/files/stray`). Before it says that it has erased, a node reads all its files, and closes the segments that it keeps open.
- A damaged chunk goes once a good copy is durable on the same disk. The node fetches that itself, even from holders that are not up, so nodes that start together do not wait for each other.
- Without a good copy the damaged one stays. The purge then waits and says why, as it does for chunks of a lost history.
- A damaged segment goes at once, even the last copy, since it is computed again.
- A copy that matches its own name and trailer has no stray sectors, and is left to the collector.

Then the node names the purge in the file `checked`. So a restart does not read all again, and later decay does not keep the node from being ready. An old disk has an old note.

**Tests.** `a_purge_erases_what_has_strayed_into_files_that_stay`, `a_damaged_last_copy_is_kept_and_holds_up_only_a_node_that_has_yet_to_erase`
and `a_damaged_segment_is_erased_and_computed_again`.

**Cost.** Each node reads its files once for each purge, at full speed, and from the beginning if it is interrupted. One that missed the purge does so before it is ready, and so does each node
of a purged cluster at its first start with this release. Such a node is not ready while it has a damaged chunk for which there is no good copy, or no room.
The first reads after a purge open their segments again. The data directory has one more file, which may be lost.

Closing the segments that are kept open is tested by `a_purge_closes_the_segments_that_are_kept_open`, which fails without it.

## A damaged segment that was open
A request, merge or run kept it, without a name, past the purge. Now whoever opens a segment takes a shared `flock` on it, which shows across processes, and the purge waits until nothing in `damaged/` is locked.
Meanwhile the collector leaves such a file its name. Emptying the file instead would have made its readers set aside the good copy that has taken its place.

**Tests.** `a_purge_waits_for_a_run_that_has_a_damaged_segment_open` and `a_damaged_segment_keeps_its_name_while_it_is_open_and_its_node_has_yet_to_erase`.

**Cost.** One more system call for each segment that is opened. The purge may wait as long as that run lasts.

**A merge that paused for a run** kept its parts open meanwhile. If its node had been called down, it was not up again before they were closed, and a run that needed that node waited in turn.
The same could happen with parts that the purge had dropped. Now a merge does not pause while its node has yet to erase, which may slow that run.
The test is `a_merge_does_not_pause_for_a_run_while_its_node_has_yet_to_erase`.

## A damaged file that was put back
An old disk has an old note. But the note stayed if only `files/` was put back, or an old copy was written over the directory, and the node was ready with the sectors.
Now the note bears the time that `files/` had (`node/files/checked`). Before it is ready, the node reads the files from before the purge whose `ctime` is later, and replaces the damaged ones.
If the folder is older than the note, it reads all from before the purge. At first such a folder counted as an old disk. But a clock that was set back, or a copy
without times, looks the same, and a chunk that had merely decayed then kept the node from being ready.

**Tests.** `a_damaged_file_that_is_put_back_is_erased_before_its_node_is_ready`, `a_check_does_not_count_for_what_has_been_put_back`,
and the last step of `a_damaged_last_copy_is_kept_and_holds_up_only_a_node_that_has_yet_to_erase`.

**Cost.** A node that has been given old files since the purge, as by a repair or because it is new, reads them once at its next start. If the clock was set back, all from before the purge may be read at each start, until it has caught up and no damaged chunk waits for a good copy.
After a copy or a `chown` they are read at each start, up to and with the first after `files/` has changed.

**On a running node** such a file stayed until the scrub came to it, which may take days. Now a node of a purged cluster looks at the `ctime` of its files from before the purge every 10 seconds, or more rarely if it has very many,
and reads those that have changed. The first of those tests shows it. It costs one `stat` for each such file, and one more reading of each that repair brings.

### With no good copy at hand
The node kept such a chunk in `damaged/`, and was ready. It could not tell it from later decay, which must not stop a cluster from starting.

| option | |
|---|---|
| Stay unready while any chunk that has been written to is damaged. | After a copy or a `chown`, decay looks the same. If all copies had decayed, no node would be up to take the batch again. |
| Delete it. | It may be the last copy, and most chunks of a damaged pack can be saved. |
| **Blank the strays** (`node/files/sectors`). | Built. While a node reads its files after a purge, it notes a hash of each 512 bytes of each chunk. |

Only a copy whose inode or `ctime` has changed is blanked, so a disk that reads wrongly for a while costs nothing. Without the hashes, the node is not ready until it has a good copy.
On a running node, inotify names the files that were written, and `/readyz` deals with them before it answers. Otherwise that takes a fifth of a second. The look every 10 seconds stays, for a folder that is replaced whole.

**Tests.** `a_damaged_last_copy_that_is_put_back_loses_its_strays_and_keeps_the_rest`, and `only_the_strays_of_a_copy_that_was_written_to_are_blanked`.

**Cost.** 0.8% of the chunks from before the purge, in one more file for each, and a second reading from the cache. A sound chunk of a pack that shares a sector with a stray is lost to this copy.

### A purge that copies every chunk
Commit e85ed8115 has a purge write each chunk anew, under a new name. Any older file that is put back is then garbage, damaged or not, and never a last copy. In the script's scene it was gone after three seconds, and after a restart.

But the purge then needs room for all batches twice. On a disk of 96 MiB, an erasure failed with 49 MiB in use; without the copying it succeeded with 58. A test of full disks failed too.
The archive would also get every batch again. A purge that fails leaves the person on every disk, which is worse, so the commit was undone. To copy only when there is room was not tried.

## The message
A node that waited for a good copy began with the text for lost batches. Now its log says which of the two its chunks are, and the common text begins with neither.
