# A bad sector under a tag stopped erase, and every version

**Found by** a review of 0.6. The cleaning tried the same copy each second, although the other was sound.

**Cause.** Runs, merges and the cleaning set a segment aside only for a wrong checksum, and passed a read error on.

**Fix.** They ask the function that queries used, which reads the file again and sets it aside if that fails. See [what a read error means](../unreadable-files.md).

**Test.** `a_segment_that_fails_its_reader_is_set_aside_only_if_it_fails_again`.
