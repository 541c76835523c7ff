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

**Not covered.** A request or merge that is under way may keep a deleted, damaged segment open until it ends. A damaged file that is put back after `checked` was written waits for the scrub.
