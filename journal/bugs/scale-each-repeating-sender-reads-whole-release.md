# Each repeating sender had the whole release read

**Found by** a review of 0.6. The repeats of 32 senders read 32 times the release.

**Cause.** Every request under a saved id checked all its chunks.

**Fix.** The senders share the chunks out by their numbers. See [shared-steps.md](../shared-steps.md).

**Test.** `the_senders_that_repeat_a_release_share_the_reading_of_its_chunks` in `crates/cli/tests/drafts/staged.rs`.
