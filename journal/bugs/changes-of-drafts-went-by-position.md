# The two sides' changes of a draft were taken for each other

**Found by** the review of 0.4.

**How it showed.**
- `fork-misses-withdrawal-in-draft`: a lost withdrawal raised no alarm, since the draft had got another.
- `salvage-drops-lost-change-of-draft`: a salvage left out the lost one of two changes, without a word.

**Cause.** A change was known by its position, and by a time that only batches have.

**Fix.** Each has a [link](../links.md). A salvage keeps both, and a restore puts the lost ones first. Where records of 0.4 clash, a salvage says so and needs `--partial`.

**Tests.** In `drafts/restores.rs`: `lost_changes_of_a_draft_go_before_those_made_since`. Also `drafts/forked_histories.rs`.
