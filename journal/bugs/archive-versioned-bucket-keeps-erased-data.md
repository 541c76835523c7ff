# A bucket with versioning kept erased data

**Found by** the review of 0.4. **Shown by** `archive-versioned-bucket-keeps-erased-data`: the purge succeeded, and the chunk could be read by its version.

**Cause.** A deletion by name only adds a marker.

**Fix.** After a purge, the leader deletes the old versions in the archive's folders, if the last manifest has a version. To refuse such buckets would have
stopped archives that exist, and missed versioning that is turned on later.

**Test.** `a_purge_deletes_the_old_versions_of_the_archives_objects_and_of_no_others`, against moto. No real S3 was tried.

**Cost.** With versioning the nodes need two more rights. Without those, or under an object lock, the purge waits and says why.
