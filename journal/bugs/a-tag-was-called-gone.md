# A tag answered 410 while its files could not be read

**Found** as a lead in a review of [an earlier fix](a-tag-went-with-one-bad-reading.md), whose own test showed it: 410, and later 200. `tessera tag` meanwhile advised deleting the tag, which would have made the loss real.

**Cause.** A version that is kept in the hope of its segment had no refusal of its own.

**Fix.** It answers 503 and says why: by its tag, number or date, and in its datasets. `tessera tag` says the same. Changes *since* its number still get 410, so that a follower exports again, and does not wait for a disk that may be dead.

**Test.** `a_tag_comes_back_with_a_segment_that_only_seemed_lost` expected the 410. It now demands 503 on four routes.

**Cost.** A tag whose segment is gone for good answers 503 until it is deleted.
