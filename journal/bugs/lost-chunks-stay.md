# The chunks of a lost history stayed for good

**How it showed.** `storage-lost-chunks-outlast-purge`, `consensus-restored-chunks-stay`: a lost batch was restored, withdrawn and purged, and
its old chunk was still on a disk, where it could raise the alarm again.

**Cause.** Nodes keep the chunks of jobs that the catalog never opened. The lost side's ids could lie above the cluster's next one.

**Fix.** A node that reports lost history first has the catalog pass over the ids of its chunks. The restore closes those, and 2^44 more,
which is more than thousands of recoveries pass over. That covers a node that returns only after the restore, and has nothing to report.

**Tests.** `a_restore_closes_the_jobs_of_the_lost_history` in `catalog/tests/lost.rs`;
`lost_chunks::the_chunks_of_a_lost_history_go_after_its_restore_however_high_their_ids`.

**Cost.** The log has a new command, and files get longer names.

## Found in the fix
A node that returned after the restore, and had lost both its history files, deleted that history's chunks with no alarm, though they could be the last of a batch
that the restore had never heard of. The catalog now remembers which jobs a restore has closed (`Event::Closed`), and such a node reports their chunks.
It does so even if they were taken back, which it cannot know. Test: the end of `a_restore_closes_the_jobs_of_the_lost_history`.

A holder that was killed just before a batch was saved has its chunk, and a whole history file without it. After a restore of other lost batches it deleted that chunk.
When a member with the record returned later, the acknowledged batch could no longer be salvaged. Now a node keeps a lost history's chunks of which it has had no record
while any other member is not up. So a purge does not reach those until that member is back or removed; those that the node has reported go as before.
Test: `lost_chunks::a_lost_chunk_without_a_record_stays_while_a_member_that_may_have_one_is_away`.

That first gave a member 10 seconds to report once it was up, so a slow one still lost the batch. And it counted members that had yet to erase, the node itself among them,
so such a chunk outlasted every purge by a moment. Now a member is not up before it has compared its history, and nothing else is waited for.
Tests: `lost_chunks::a_member_is_not_up_before_it_has_compared_its_history` and `a_purge_spares_lost_chunks_only_for_another_member_that_is_away`.
Cost: a node that starts gets work only after that comparison, which its reads already waited for.

[Two more cases](unclaimed-chunks.md) were mended later. Since then a purge waits for such chunks, and a removal does not release them.
