# An overtaken draft made `erase --no-purge` fail

**Found by** a review of 0.6.

**How it showed.** It said that the person had been sent again, and left them in the draft.

**Cause.** A draft got no patch for the live rows, since its next base would lack them. An overtaken draft stays on its old base.

**Fix.** A draft whose base is not the latest version gets all the rows.

**Test.** `an_erasure_without_a_purge_bars_the_tags_of_old_versions_and_reaches_an_overtaken_draft` in `cli/tests/runs/erase_places.rs`.
