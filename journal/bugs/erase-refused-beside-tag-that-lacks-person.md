# A tag with `.srl` rules that lacked the person stopped the erasure

**Found by** a review of 0.6.

**How it showed.** `erase` exited with 2 after its deletion, and no repeat helped.

**Cause.** A purge keeps such a tag only once it has been computed again, and `erase` did that only where it took rows.

**Fix.** The search says that a tag needs it, and `erase` sends an empty redaction. The catalog records *rebuilt* apart from *redacted*, so the tag's answers are not marked. That costs one rebuild for each such tag.

**Test.** `a_tag_with_an_upper_layer_that_lacks_the_person_is_kept_and_is_found_by_its_date` in `cli/tests/runs/erase_places.rs`.
