# A night in a draft was refused for a link that the draft had removed

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** 409, at each repetition.

**Cause.** A release was judged only beside the latest version.

**Fix.** The deletions of waiting batches and of its draft count too.

**Test.** `the_earlier_releases_of_the_same_night_show_what_is_shared` in `cli/tests/runs/erase_unsettled.rs`.
