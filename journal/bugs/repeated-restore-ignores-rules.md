# A repeated restore ignored its `--rules`

**How it showed.** `storage-repeated-restore-ignores-rules`. A restore into a cluster that had lost history ignored them too.

**Cause.** The command put them in the place of the backup's rules, which the catalog reads only when a restore into an empty cluster begins.

**Fix.** The request has them apart from the history. The catalog sets them whenever the restore has yet to publish, and otherwise refuses any but those of its version.

**Tests.** `the_rules_of_a_repeated_restore_apply_unless_it_has_published_under_others` (backup), `rules_that_were_set_after_the_loss_or_for_the_restore_stay` (storage).

**Cost.** `PUT /admin/restore` has one more field, which is optional.
