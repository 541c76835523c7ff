# The scrub checked the page cache, and not the disk

**How it showed.** `storage-scrub-reads-the-cache`: decay of a chunk or a segment went unnoticed for as long as the file was cached.

**Cause.** The check of a whole file was an ordinary read.

**Fix.** That check first has the kernel drop the file's pages. It serves the scrub, `verify`, and the giving up of a copy. A backup in a directory
is read in the same way.

**Test.** `chunks_and_segments_are_checked_on_the_disk_and_not_in_the_cache` in `node/src/files/tests.rs`.

**Cost.** Each check reads the disk, and a query that needs the segment just then may have to as well. The check itself brings the file back into the cache.
