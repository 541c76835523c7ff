# A purge dropped a kept tag at a passing read fault

**Found by** a review of 0.6. `admin purge --keep-tags` ended with success, and without the tag.

**Cause.** The purge passed over a closure whose holders had all set a copy aside, and then deleted the tags that it had not cleaned.

**Fix.** It passes over none, and so fails with the name of the tag. The code that deleted tags is gone. See [what a read error means](../unreadable-files.md).

**Test.** `a_purge_fails_sooner_than_drop_a_tag_that_it_cannot_read`.
