# A large release was never saved on many machines

**Found by** a trial of 0.6 on 200 machines. Five tries ended in 503 "no reply in time" while the copies were read back, and each wrote all chunks again.

**Cause.** One disk got hundreds of reads at once, and the limit of 10 s counted that queue. The leading node then copied each late chunk anew, with ever more extra copies, and one failed fetch ended all.

**Fix.** Each holder has two calls at a time, only silence is timed, holders replace copies, and a node sends three extra ones at most. See [shared-steps.md](../shared-steps.md).

**Test.** The test of `node/crew`, and `a_holder_that_reads_no_copy_is_replaced_…` in `crates/cli/tests/storage/one_bad_node.rs`.
