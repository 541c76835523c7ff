# Two syncs were missing

**How it showed.** `storage-missing-syncs`: only two levels of a new `--data a/b/c` were synced, and none of the deletions of `backup --keep`.

**Fix.** A node syncs all the folders above its directory that are on the same file system. Pruning syncs the deletion of manifests before it
deletes a chunk, and then that of the chunks.

**Tests.** `places::every_level_of_a_new_data_directory_is_synced` and `places::pruning_syncs_the_deletion_of_manifests_before_that_of_chunks`, which need `strace`.
