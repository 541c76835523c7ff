# Three ways in which a draft of 0.4 escaped a check

**Found by** independent tests of the upgrade and of restores. The tests are in `cli/tests/backup/fourth_release.rs`, on directories that 0.4 has written.

## A lost withdrawal or lost rules raised no alarm
**How it showed.** Two old disks lacked the last change of a draft, and published the draft. The third came back, and dropped its record in silence.

**Cause.** Such a change has no link and no upload, so it seemed to have ended with its draft.

**Fix.** The version shows what the draft had. If the batch is not withdrawn, or no rules have been set since, the change gets a link that no history knows.
It then raises the alarm and comes back like any other.

**Test.** `a_withdrawal_or_rules_that_its_drafts_were_published_without_raise_the_alarm_and_come_back`.

**What is left.** A discarded draft would have taken the change with it, so that needs no alarm.

**A draft that was published with other rules** at first raised no alarm, since the disks were just as if those had been set while the third node was away. We took that for beyond mending, but only the returning node had been asked.
The cluster knows at the publication which rules the draft has ever had. For a draft with changes of 0.4, the version's record now lists them, and any other rules are lost.
To refuse an upgrade while drafts are open would have done too, but drafts are to come over whole. Positions are not compared, because a restore changes them. A draft that 0.5 has already published has no such list.
The test is `lost_rules_raise_the_alarm_even_if_their_draft_was_published_with_others`. It then failed in one run of four. A draft counted as old if it had fewer links than changes, and a retried request leaves a link without a change.
The test now always repeats the request, and each change is looked at.

**Sealed records** were not searched at first, so a node that stayed away for long raised no alarm. It now reads the volumes from the last version that it knows, if it has such a change of a draft
that has ended (`consensus/history/sealed`). The test is `they_do_so_even_once_the_versions_and_the_batch_are_sealed`.

## A restored publication left its draft open
**How it showed.** After a restore from an archive of 0.4, the draft was still there, with its rules and withdrawals.

**Cause.** That archive does not say which drafts have ended.

**Fix.** A lost version names its draft. The name may have been used again, so only those changes go that the restore puts into effect (`catalog/drafts/lost_publications`).

**Test.** `a_lost_publication_from_its_archive_ends_the_draft`.

## Its rules undid a return to earlier ones
**How it showed.** The live rules went from A to B, the draft added a set to B, and the live rules went back to A. Publishing brought B back.

**Cause.** 0.4 did not note when a draft's rules were set, and the check looked only at the draft's start.

**Fix.** Every change of the live rules since that start counts.

**Test.** `its_draft_does_not_undo_a_return_to_the_rules_that_it_began_with`.

**Cost.** Such a draft is also refused if its rules were set after both changes. Setting them again mends that.
