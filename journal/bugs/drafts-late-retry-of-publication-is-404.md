# A late retry of a publication got 404

**Found by** an independent test of the core.

**How it showed.** Once the version's record was sealed, the draft seemed to have been discarded.

**Cause.** Only the last 1,000 open records were searched.

**Fix.** All are, the newest first.

**Test.** `a_repeated_publication_gets_its_answer_from_a_sealed_record` in `cli/tests/drafts/publishing.rs`.

**Cost.** An id that was never published has every volume read.

## After a restore
**Found by** the author of that fix, and shown by `drafts-retry-of-publication-after-restore-is-404`.

**Cause.** Backups lacked the draft's id. A new cluster hands out the same ids again, so a match would have told a later draft of that name that it was published.
For the same reason a late request from before the restore could publish or discard such a later draft.

**Fix.** Clients see a hash of the cluster's id and the draft's. Backups, the archive and salvages keep that with the version. The plain ids that release 0.4 showed are still accepted.

**Test.** `a_repeated_publication_gets_its_answer_after_restores`.

A test of this fix found that `backup` compared the two kinds of id, to tell whether a draft whose chunk got 404 had been discarded. So it left out an open draft, and succeeded. It now goes by the name and the date (`a_backup_does_not_leave_out_a_draft_whose_batch_goes_live_meanwhile`).

**Cost.** One more field of a version in a backup. A backup of release 0.4 lacks it, and a draft that ended without changes has no version to keep it.
