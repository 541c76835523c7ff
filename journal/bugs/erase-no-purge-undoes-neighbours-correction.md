# An erasure without a purge undid a neighbour's correction

**Found by** a review of 0.6.

**How it showed.** A plate lost Ben's well to the filter, got new labels, and had Ann's wrong value again.

**Cause.** Only a purge remembered a structure as the filter would leave it, and only the first purge did.

**Fix.** The filter itself [tells the comparison](../judging-rows-as-they-hold.md#corrected-structures) what it has left of a corrected structure.

**Test.** `corrected_blank_records_are_whose_the_curators_say` in `cli/tests/runs/erase_curated.rs`, which is random.
