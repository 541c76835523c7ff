# An archive that was cut stayed in the cache

**Found by** a review of 0.6. Every later night got 304, and failed.

**Cause.** A compressed name counted as proof of the end, but the file was recorded before anything had unpacked it.

**Fix.** If HTTP gives no length, the archive is unpacked once before it is recorded.

**Test.** `an_etag_stands_only_for_a_whole_file_at_one_address_that_has_not_changed_meanwhile`.
