# Lost batches of drafts were neither named nor refilled

**Found by** the review of 0.4.

**How it showed.**
- `status-hides-lost-batch-of-draft`: no status or alert named such a batch, and `restore` found nothing to refill.
- `restore-refuses-batch-from-draft`: nor did it refill a live batch that had been in a draft at the backup.
- `refill-from-backup-works-only-once`: a second refill was taken to relabel blank nodes.
- `verify-fails-after-lost-batch-is-withdrawn`: a batch that was given up passed for an empty one, and `verify` called a right version wrong.

**Cause.** Each list had only the live batches. And a record said only that a batch had once been lost, but not what became of it.

**Fix.** The lists have both. A refill records the hash of its rows, and from which version its labels date. `verify` says which batch it can no longer read, and the content of one that was given up is a 410.

**Tests.** In `drafts/restores.rs`: `a_backup_refills_a_batch_of_a_draft_before_and_after_its_publication` and `a_batch_that_was_given_up_does_not_pass_for_an_empty_one`.
