# Bad copies went on counting

**How it showed.** `storage-damaged-copy-before-acknowledgement`: a batch got 201 with a copy that its node had already set aside.
`storage-unreadable-copy-still-counts`: a copy whose reads failed with `EUCLEAN` was never repaired. `consensus-files-replaced`: nor were
those of a node whose `files` had become a plain file.

**Cause.** A new copy was checked once, in the page cache and before its sync. And only `EIO` counted as a fault of the disk.

**Fix.** Just before a batch, or what a purge leaves, is recorded, all holders read their copies from the disk, and bad ones are replaced
(`ingest/copies`). That is repeated if the batch has had to wait for over a second. Every error of a read now counts as damage, except a few such as running
out of descriptors. A bad file that cannot be moved aside is reported as lost all the same (`node/files/damage`).

A copy can still go bad in the instant between its last reading and the 201. Nothing can prevent that; the scrub finds it.

**Tests.** The first three in `cli/tests/storage/bad_disks.rs`.

**Cost.** Each upload and update takes one more round trip, and each copy one more reading from the disk. A holder that has stalled since its write
delays the acknowledgement until it is called down, or for 10 s.

## Found in the fix
One failed read could end a good chunk that was not on record. One of a lost history was set aside, and then deleted from `damaged/` with no alarm. And another cluster's
was deleted if the node had no permission to read it. The first now stays, and is reported like any other. So does a file that may not be read, and a purge waits for it.
Test: `a_chunk_that_may_be_the_last_of_a_batch_outlasts_a_failure_to_read_it` in `node/src/files/tests.rs`.
