# A late retry of a publication got 404

**Found by** an independent test of the core.

**How it showed.** Once the version's record was sealed, the draft seemed to have been discarded.

**Cause.** Only the last 1,000 open records were searched.

**Fix.** All are, the newest first.

**Test.** `a_repeated_publication_gets_its_answer_from_a_sealed_record` in `cli/tests/drafts/publishing.rs`.

**Cost.** An id that was never published has every volume read.

**What is left.** A version that a restore has brought back does not have its draft's id, so that retry is still a 404. A new cluster hands out the same ids again,
and a match would tell a later draft of that name that it was published. `from_draft` in the version's record has the name.
