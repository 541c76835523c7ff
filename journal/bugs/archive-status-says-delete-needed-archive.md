# The status said to delete an archive that was needed

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `archive-status-says-delete-needed-archive`: a restored copy said so of the
archive of its original. No release had this.

**Cause.** Every status gave that advice for each former place.

**Fix.** Only `erase` and `admin purge` name those places, and give no order.

**Test.** `the_archive_in_use_is_no_former_one_however_it_was_spelt`.
