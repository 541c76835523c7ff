# A repeated erasure left what a fork had written about an erased record

**Found by** a review of 0.6.

**How it showed.** It said `erased`, and the value stayed.

**Cause.** That of [an interrupted erasure](erase-interrupted-forgets-records.md).

**Fix.** The same.

**Test.** `cli/tests/runs/erase_hospitals.rs`, with a stop.
