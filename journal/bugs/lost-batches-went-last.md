# Lost batches went last, and a lost purge was taken in part

**How it showed.** `storage-lost-release-mixes-with-later`: after a restore of lost history a graph held two releases, or the older.
`storage-partial-lost-purge-resurrects`: such a restore brought back a triple that had been deleted long before.

**Cause.** A purge takes the removals out of patches and replacements. That is right only while the batches before them are the ones that
were rewritten with them. The restore put lost batches after all others, and swapped rewritten ones one by one.

**Fix.** `catalog/fork` finds the fork by the sequence numbers, which both sides have handed out alike.
- Lost batches go there. If any batch on either side removes, the cluster's later ones are numbered anew and the closure is rebuilt. The
  restore's version lists them again, after the lost ones. Applying a batch twice changes nothing, so the records still describe each version.
- If the backup lacks a batch from before a lost purge's removals, the restore is refused. With `--accept-data-loss` it swaps none, and
  records the lost patches and replacements that were purged as withdrawn.
- What a patch or replacement removed is unknown once the cluster has purged it: see [purged-removals-miss-lost-batches](purged-removals-miss-lost-batches.md).

**Tests.** `lost_batches_go_back_to_the_fork_and_a_purge_is_taken_whole_or_not_at_all` and
`a_backup_keeps_the_record_of_a_version_that_lists_batches_again` in `catalog/tests/lost.rs`;
`forks::a_lost_release_goes_before_a_later_one_and_the_records_of_versions_say_so`.

**Cost.** Such a restore is a rebuild, drops the earlier versions, and changes sequence numbers that were acknowledged. A lost purge may need
more disks to be salvaged. The restore is a new command in the log, so that those of 0.2 replay as before.
