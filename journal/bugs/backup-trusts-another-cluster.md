# A backup trusted another cluster's

**How it showed.** `storage-backup-trusts-another-clusters`: a cluster and its restored copy backed up to one place, and a backup succeeded
with the other's content.

**Cause.** No manifest named its cluster, so revisions of two clusters were compared, and a version's number stood for the identity of a
purge.

**Fix.** A history names its cluster and has the catalog's checksum of each chunk. A batch is reused only if all of those are the same. A
backup fails, before it prunes, if one that is not of its cluster was completed meanwhile.

**Tests.** `the_chunks_of_another_cluster_with_a_purge_of_the_same_number_are_not_taken` and
`another_clusters_backup_neither_stands_for_one_that_it_overlaps_nor_is_buried_by_it` in `cli/tests/backup/places.rs`.
`a_backup_made_by_the_second_release_restores_and_can_be_added_to` has a backup that 0.2 wrote.

**Cost.** The first backup after an upgrade, a restore or a salvage reads every chunk from the cluster, though it writes only the new ones.
Manifests have two more fields, both with defaults, so their format is still 2.

**Found in review.** A salvage of old disks buried a later backup in the same place, and so did a cluster that lacked only a withdrawal or a purge.
A restore then lost batches, or brought back what was erased. Both commands now refuse that place
(`neither_old_disks_nor_a_cluster_restored_from_them_bury_a_later_backup`). In the first test above, the second cluster lacked a withdrawal of the
first. It now has that, and a deletion besides; the test still fails on 0.2.

A salvage that was refused had already written its chunks, erased triples included, beside the purged backup. If that place has a purge, it now
reads the disks once without writing, and is refused before it writes (the same test).
