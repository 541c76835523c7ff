# An older draft was published with a record that had been blocked since

**Found by** an independent test of the first mends of 0.6.

**How it showed.** The laboratory's draft had a test's result, and a live release then booked that test on an erased patient. The draft was published, and a withdrawal passed too.

**Cause.** Both were checked only against the operators' lists, and row by row.

**Fix.** Their rows are [sighted and judged](../judging-rows-as-they-hold.md#drafts-and-withdrawals) as an edit's are.

**Test.** The first three tests of `cli/tests/runs/erase_since.rs`, and the end of each random hospital in `erase_hospitals.rs`.
