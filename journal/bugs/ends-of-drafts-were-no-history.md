# A draft that had ended came back

**Found by** the review of 0.4.

**How it showed.**
- `restore-reopens-published-draft`, `salvage-reopens-published-draft`: after a restore, the next night published the last one's batch again.
- `archive-forgets-discarded-draft`: a lost discard raised no alarm, and the draft was published.
- `restore-brings-back-ended-draft`: a restore made anew a draft that the cluster had published, with a person whom it had erased.

**Cause.** Backups listed only open drafts. History files knew which had ended, but dropped that record in every comparison.

**Fix.** Backups and history files say which drafts and changes their history has had ([links](../links.md)). A lost end raises the alarm, and a restore repeats it (`catalog/drafts/merging`).

**Tests.** In `drafts/restores.rs`: `a_draft_that_ended_in_lost_history_keeps_only_what_it_got_since`, `the_archive_shows_that_a_draft_was_discarded` and
`lost_changes_of_a_draft_that_has_ended_since_come_back_apart`.

**Cost.** A field in manifests, a kind of event, and one more small record in the history files for each change of a draft.
