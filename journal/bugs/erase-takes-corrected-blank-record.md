# The filter took a blank record that a curator had given to another patient

**Found by** reading the new filter.

**How it showed.** A dump booked a blank test on Ben, and a curator moved it to Ann. After Ben's erasure the next dump cost Ann her test.

**Cause.** The correction names a label, which a release gets only from its comparison, after the filter.

**Fix.** The structure is [recognised by its remembered form](../judging-rows-as-they-hold.md#corrected-structures), and judged under its old labels.

**Test.** `corrected_blank_records_are_whose_the_curators_say` in `cli/tests/runs/erase_curated.rs`, which is random.
