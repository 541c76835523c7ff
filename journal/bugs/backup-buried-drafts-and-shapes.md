# A backup buried drafts and shapes

**Found by** the review of 0.4.

**How it showed.** `backup-buries-drafts-and-shapes`: a cluster that lacked them backed up with `--keep 1`, and deleted their only backup.

**Cause.** `check_not_buried` was written before either existed.

**Fix.** It names every field of a history, so a new one does not compile until it is compared. It refuses a cluster that lacks a change, a purge or the end of a draft.
A restored cluster remembers which drafts its backup had had, so it may still back up there after it has ended one.

**Tests.** In `drafts/restores.rs`: `a_backup_buries_no_shapes_and_nothing_of_a_draft`.
