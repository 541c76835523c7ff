# A dataset's tag gave an unclear error after a purge

**Found by** a review of 0.6.

**How it showed.** The command asked whether the server was a tessera node.

**Cause.** To resolve a tag it parsed the whole record of the dataset's version, which is gone by then.

**Fix.** It reads only the number, and so shows the node's own 410. A tag that has outlived a purge still has no datasets.

**Test.** `a_tag_with_an_upper_layer_that_lacks_the_person_is_kept_and_is_found_by_its_date` in `cli/tests/runs/erase_places.rs`.
