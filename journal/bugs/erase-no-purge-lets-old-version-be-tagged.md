# A version with an erased person could get its first tag

**Found by** a review of 0.6.

**How it showed.** After `erase --no-purge`, if the latest version had dropped the person already.

**Cause.** Only an erasure's patch bars older versions, and there was nothing to patch.

**Fix.** If a kept version has the person, `erase` saves a patch even if that is empty.

**Test.** `an_erasure_without_a_purge_bars_the_tags_of_old_versions_and_reaches_an_overtaken_draft` in `cli/tests/runs/erase_places.rs`.
