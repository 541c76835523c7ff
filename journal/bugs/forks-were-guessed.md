# Lost batches went to the wrong place

**Found by** the review of 0.4.

**How it showed.**
- `restore-puts-large-draft-after-later-batches`, `restore-misplaces-fork-after-resend`: a lost release came after its correction, and undid it.
- `restore-gives-up-batch-of-published-draft`: a restore was refused over a purge from before the fork.
- `history-backup-changes-record-after-restore`, `history-salvage-drops-versions-after-restore`: afterwards a backup changed the records of versions, and a salvage dropped them.

**Cause.** The fork was guessed from sequence numbers and clocks, and the lists of versions from the order of batches.

**Fix.** Both are recorded: see [links](../links.md). A salvage accepts a version that lists batches again, and says if it leaves out any records of versions.

**Tests.** In `drafts/restores.rs`: `a_lost_release_goes_before_its_correction_whatever_began_the_fork`. Also `drafts/forked_histories.rs`.

**Cost.** Some 35 bytes for each batch. A new cluster asks before it takes both sides, if either removes anything. Batches that 0.4 saved still go by their numbers.
