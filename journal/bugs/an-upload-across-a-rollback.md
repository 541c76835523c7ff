# The last chunks of a batch were deleted in silence after a rollback

**Found** by the review of 0.4 (K6). Two disks of three went back to the middle of an upload, and the third lost its records. The batch had been acknowledged. No alarm was raised, and its last chunks were deleted.

**Cause.** The old catalog knew the upload as one that never ended, so its chunks looked like those that any power cut leaves.

**Fix.** A node sets the sticky bit of a chunk when it sees the chunk on record, before it confirms the batch (`node/files/saved`). A recovery notes the uploads that are open.
A node that has lost its records reports a marked chunk of such an upload, as it does the chunks of an upload that the catalog never knew.

To report all chunks of those uploads would stop a cluster after a power cut with one damaged disk, which is within the promises. A third record, such as a number in `history.end`, would be lost with the other two.
The bit is lost only with the chunk, or by a copy that does not keep modes. The chunk then raises no alarm, as before.

**Test.** `chunks_without_a_record_raise_the_alarm_only_if_the_upload_that_the_old_catalog_knows_was_saved` (storage).

**Cost.** One `stat` and one `chmod` for each copy of a chunk, and no further sync. The catalog keeps eight bytes for each upload that a full stop has cut off.
