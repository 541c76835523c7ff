# A record was taken that another source had shared in the same night

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** A living patient's address was dropped and blocked.

**Cause.** A release was judged only beside the latest version.

**Fix.** It is also judged beside the waiting batches, and those of its draft.

**Test.** `the_earlier_releases_of_the_same_night_show_what_is_shared` in `cli/tests/runs/erase_unsettled.rs`.
