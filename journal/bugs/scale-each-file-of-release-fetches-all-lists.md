# Each staged file fetched all senders' lists

**Found by** a review of 0.6. 48 nodes moved 1.6 GB for 1,200 files of one triple.

**Cause.** To learn a key of 16 bytes, a node asked all others for all that they knew of the release.

**Fix.** A node is asked only about what the request names. It is 70 MB now. See [shared-steps.md](../shared-steps.md).

**Test.** The tests of parts in `crates/cli/tests/drafts/dumps.rs` cover the new questions. None in the repository counts the bytes.
