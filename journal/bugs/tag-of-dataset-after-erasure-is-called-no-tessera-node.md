# A dataset's reader who named a tag after an erasure was told that the server is no tessera node

**Found by** a review of 0.6.

**How it showed.** As in [the export](tag-dataset-export-still-gives-unclear-error.md), for any command.

**Cause.** The same.

**Fix.** The same.

**Test.** `a_tag_with_an_upper_layer_that_lacks_the_person_is_kept_and_is_found_by_its_date` in `cli/tests/runs/erase_places.rs`.
