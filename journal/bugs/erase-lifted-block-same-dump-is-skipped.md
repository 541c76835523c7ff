# An unchanged dump was passed over after a block was lifted

**Found by** a review of 0.6.

**How it showed.** Whoever had been erased by mistake did not come back.

**Cause.** Nothing told the command that the filter had changed.

**Fix.** A release's record has a digest of the lifted blocks and of the lists of releases, and a head with another is compared. See [whose a node is](../whose-a-node-is.md).

**Test.** `an_unchanged_file_brings_back_whoever_is_no_longer_blocked` in `cli/tests/runs/erase_unsettled.rs`.
