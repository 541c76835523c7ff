# A draft that was being restored counted as ended

**Found by** an independent test of the mended restore, which had caused it.

**How it showed.** `restore-node-down-raises-false-alarm`: a node that was killed during a restore came back, and reported "the end of draft night".
`salvage-drops-draft-after-node-missed-restore`: with that disk, a salvage dropped the draft.

**Cause.** The restore's first command hands out the draft's id, and the draft exists only after its last. An id that is known and not open means that a draft has ended, and the history files recorded that.

**Fix.** Such a draft counts as open from the start.

**Test.** `a_node_that_has_missed_the_end_of_a_restore_takes_no_draft_for_ended` in `drafts/restored_drafts.rs`. The random histories missed it, since they interrupt the command and no node.
