# A patient stayed in a tag under her former IRI

**Found by** a review of 0.6.

**How it showed.** `erase` said `erased`, and the tag had her health number and diagnosis.

**Cause.** Keys were not carried from one closure to the next.

**Fix.** They are. See [one set through all places](../one-set-through-all-places.md).

**Test.** `a_key_finds_the_person_under_a_name_that_only_a_tag_has` in `cli/tests/runs/erase_places.rs`.
