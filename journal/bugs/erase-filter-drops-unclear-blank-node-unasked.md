# A dump lost a blank patient of an erased doctor

**Found by** a review of 0.6.

**How it showed.** All that patient's rows went, without an `--unclear`.

**Cause.** Without an answer, blank nodes below the person were taken.

**Fix.** An unclear node without an answer refuses the release. See [whose a node is](../whose-a-node-is.md).

**Test.** `later_records_follow_the_answer_and_erased_ones_need_no_link` in `cli/tests/runs/erase_releases.rs`. The script was adapted to allow the refusal, with the same check.
