# The records of a patient whom the hospital had just dropped stayed

**Found by** a review of 0.6.

**How it showed.** `erase` said `erased`, and her health number, sample and result stayed in the laboratory's graph.

**Cause.** Only the version before had the links, and `erase` searched no kept version.

**Fix.** Kept versions are searched. What only they link is unclear. See [one set through all places](../one-set-through-all-places.md).

**Test.** `cli/tests/runs/erase_hospitals.rs`, with `Twist::Dropped`.
