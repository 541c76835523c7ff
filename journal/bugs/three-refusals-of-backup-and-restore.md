# Three needless failures of `backup` and `restore`

**Found** by independent tests of backups and of drafts. None lost anything, and none of the fixes has a cost.

## The usual place was refused after an upgrade by salvage
The last backup there had a withdrawal in a draft, which the restored cluster had since published. Disks of 0.4 have no ids of drafts, so nothing said that the cluster had had it.
A withdrawal or rules without a link now also count as known if they have taken effect. If the draft was discarded, there is no such evidence, and the place is still refused.

**Test.** `fourth_release::its_place_takes_the_backups_of_a_cluster_that_was_salvaged_from_it`.

## The same command did not finish a restore
The place had got a later backup meanwhile, and the command took the last. It still tries that first, since it may have been made to mend the other. If the cluster refuses it for an unfinished restore, the command goes on with that one's backup, and warns.

**Test.** `repeats::the_same_command_finishes_a_restore_after_its_place_has_got_a_later_backup`.

## A restore at a node's start refilled sound batches
They were on no node that was up, and the alarm had yet to come. The command then retried refills that the alarm forbade. `GET /admin/restore` now answers 503 until the node's history and the archive have been compared.

**Test.** `repeats::no_batch_is_called_lost_before_the_archive_has_been_compared`.

**At the release.** An independent test's script upgraded rich data of 0.3 and 0.4 in place, from a backup and by salvage, and that of 0.4 from its archive too. All was equal afterwards.
Its one failure was this refusal, after salvage of 0.4, for a draft of rules. It has no expected failure, since it needs the old binary.

**Mended in 0.6.** A restored cluster kept its backup's ids of drafts only if they named a cluster, and the directories of 0.4 name none. It now keeps those too, as of an unnamed ancestor, and they count only for changes that 0.4 made.
That replaces the search for a draft's rules among the published versions. The test also discards the draft, which fails without the mend.
