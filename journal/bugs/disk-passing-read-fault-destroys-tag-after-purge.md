# A passing read fault destroyed a tag after a purge

**Found by** a review of 0.6. Three seconds of EIO made every node delete its sound copy.

**Cause.** After a purge a damaged segment was deleted at once, as one that can be computed again. Unreadable counted as damaged.

**Fix.** A tag's segment that is only unreadable stays until it is replaced. See [what a read error means](../unreadable-files.md).

**Test.** `a_tag_that_has_outlived_a_purge_outlives_a_read_fault`.
