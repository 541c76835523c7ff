# A new cluster wiped a disk that waited to be salvaged

**How it showed.** `storage-new-cluster-wipes-unsalvaged-disk`: a disk without its catalog joined a new cluster, which overwrote its history
and collected its chunks.

**Cause.** Only `init` looked for batches on a disk without an identity. The collector went by a chunk's name, and a new file took the place
of an old one of the same name.

**Fix.** Such a disk deals only with the cluster whose batches its history file has, and `/readyz` says so. A chunk whose trailer names
another cluster is never collected or overwritten. It moves to `foreign/` if its name is needed, and `salvage` looks there too.

**Tests.** `a_disk_that_waits_to_be_salvaged_joins_no_other_cluster` and
`another_clusters_chunks_outlast_collection_a_purge_and_files_of_the_same_name` in `cli/tests/storage/last_copies.rs`.

**Cost.** Such a node waits for an operator. Another cluster's chunks take room, and no purge reaches them, until they are deleted by hand.

**Tests that were changed.** `another_clusters_files_pass_for_none_of_this_ones` and the fault scenario `foreign-files` started a node on
another cluster's whole disk, less its catalog, and expected it to join. That is this bug. They now require that the node waits and says why,
then take its history file away, and go on with all their earlier checks.

**Found in review.** A member that found another cluster's history file on its disk overwrote it, so that those chunks could not be salvaged. It now
moves the records to `foreign-history-*` first (`another_clusters_history_file_on_a_members_disk_is_set_aside`).
