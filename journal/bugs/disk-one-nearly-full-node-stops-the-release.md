# One nearly full node stopped the release

**Found by** a review of 0.6. Each try found the staged files on that node, sent nothing, and failed to compare them.

**Cause.** A file counted as there whatever its node could do with it.

**Fix.** A node whose own disk fails a comparison gives up its files. If it lacked room it takes no more of them, and does not help. See [room-for-releases.md](../room-for-releases.md).

**Test.** `every_step_ends_beside_a_nearly_full_node` in `crates/cli/tests/storage/one_bad_node.rs`.
