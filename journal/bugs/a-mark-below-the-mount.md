# A leader without its mount archived to its own disk

**Found** by an independent test of the operator's tools. `admin archive` was refused because one node lacked the mount, and left a mark below that node's mount point. When that node later led without its mount,
the status called the archive level and an erasure succeeded, while the real archive lacked the later batches and kept the erased person.

**Cause.** Any mark with the cluster's number counted. Its random part was compared only by the command.

**Fix.** The catalog records the mark that all nodes saw. An archive of 0.4 has its mark recorded once a leader has found backups beside it.

**Test.** `a_folder_that_was_once_marked_below_the_mount_is_not_taken_for_the_archive`.

**Cost.** None.
