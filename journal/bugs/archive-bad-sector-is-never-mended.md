# An unreadable file of the archive was never mended

**Found by** a review of 0.6.

**How it showed.** The scrub gave up at it each time, and a restore failed.

**Cause.** Only a missing file or a wrong checksum counted as damage.

**Fix.** The scrub and the writer take an unreadable chunk, page or manifest for one to write again. Pruning and the comparison with the catalog still fail on it, since it may be sound.

**Test.** `an_unreadable_chunk_is_written_again_and_is_not_taken_for_damaged` in `backup/src/store.rs`.
