# A lost change of rules or a lost purge raised no alarm

**How it showed.**
- `consensus-lost-rules`: the voters' disks went back to before a change of rules. The node that knew of it said nothing, and forgot it.
- `consensus-lost-purge-unnoticed`, `storage-lost-purge-raises-no-alarm`: the same for a purge, if a run had since published a version with the same record.
- `storage-lost-purge-after-restore`: or if a restore had passed that version's number.
- `storage-backup-buried-by-older-rules`: a cluster that lacked only a change of rules backed up over the backup that had it, and `--keep` deleted that.

**Cause.** The catalog kept only the current rules and the last purge. So a catalog that never had a change looked like one that had gone past it.

**Fix.** `catalog/changes`. Each change of rules and each purge leaves an event in the catalog for good. History files, salvages and backups have them too.
- A catalog that lacks one raises the alarm. A lost purge marks the fork as a lost version does, so the restore takes what it left of the batches.
- The restore takes the last lost change of rules, unless the cluster has changed its rules since, which is then the later change. A salvage of both sides has the
  changed rules too. A restore from disks that lack the change is refused.
- Rules that stay get a new event, above those of the lost side. At first they could share a number with one, and a second restore, from a node that knew of one more lost change, overwrote them.
- Two versions that differ only in their rules raise the alarm.
- `backup` and `salvage` refuse a place whose last backup has other rules, unless they have gone on from those.

**Tests.** Five in `storage/alarm.rs`, from `a_lost_change_of_rules_raises_the_alarm_and_is_taken_back` on, and `a_cluster_that_lacks_only_a_change_of_rules_buries_no_backup` (backup).
`after_restores_the_rules_are_those_that_were_set_last` (catalog), which came with [a better order of changes](order-of-lost-rules.md).

**Cost.** Some 20 bytes of the catalog for each change. The events share a set with those that an operator has given up, and there is a new kind of record and of command, so
the files of 0.2 still open. 0.2 cannot read the new ones. Manifests have two more fields. What 0.2 changed has no event, and its loss is noticed only as before.
That cannot be mended, since 0.2 wrote down nothing that tells a change that was lost from one that was overwritten.
A change that is still in a log of 0.2 gets its event as it is replayed. Only the founder of the new group replays, so the voters agree on that.
