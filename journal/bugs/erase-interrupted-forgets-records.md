# An interrupted erasure forgot the records

**Found by** a review of 0.6.

**How it showed.** A dump came between the block and the repeat. The repeat said `erased`, and left the values that the first command had listed.

**Cause.** The filter had cut the links, and a search recalled only the records that releases had shown.

**Fix.** A search starts from all of the person's entries, aliases included. See [one set through all places](../one-set-through-all-places.md).

**Test.** `cli/tests/runs/erase_hospitals.rs`, with a stop.
