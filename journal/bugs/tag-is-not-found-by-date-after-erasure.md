# A tagged version was not found by its date after an erasure

**Found by** a review of 0.6.

**How it showed.** `--at` got 410.

**Cause.** Only versions with closures of their own were looked at.

**Fix.** Tagged ones are too.

**Test.** `a_tag_with_an_upper_layer_that_lacks_the_person_is_kept_and_is_found_by_its_date` in `cli/tests/runs/erase_places.rs`.
