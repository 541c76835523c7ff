# What the mended restore still missed

**Found by** an independent test of the mended restore. The tests are in `drafts/restored_drafts.rs`, unless another file is named.

| script | cause | fix | test |
|---|---|---|---|
| `restore-lets-lost-move-delete-live-edit`: a lost `CLEAR GRAPH` deleted a later edit. | It had read a lost version, whose number the cluster has used too. | It counts as having read the last common one. | `an_update_has_not_read_the_version_that_has_the_number_of_a_lost_one` |
| `restore-lets-drafts-rules-undo-live-rules` | No record said which rules the draft's were meant to replace. | Backups and history files have that. | `a_restored_draft_does_not_undo_later_rules` in `restores.rs` |
| `restore-of-lost-erasure-spares-twin`: a batch's content still had the person. | The published batch was found by its id, and a twin has another. | It is found by its first id and the time of its upload. | `a_lost_erasure_reaches_a_twin` |
| `refill-misses-batch-in-second-draft` | Each id was sent once. | The command asks again what is lost. | `a_backup_refills_a_batch_in_every_draft_that_has_it` |
| `restore-overrides-setting-of-new-cluster`, which the carrying of settings had caused | The clocks decided in a new cluster too. | Its own stay. | `a_setting_of_the_new_cluster_stays_even_if_the_backups_is_later` |
| `restore-drops-old-releases-change-of-ended-draft` | A change by 0.4 has no link, and went with its draft. | A batch goes by the job of its upload. A withdrawal or rules by 0.4 have no such trace. | `a_batch_of_release_0_4_is_missed_although_its_draft_has_ended` in `catalog/tests/lost.rs` |
