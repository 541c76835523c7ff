# A restore ended with 0, and had restored nothing

**Found** as a lead: it happened once, while a node was starting. Reading the command showed two ways, and both were then reproduced.

1. `restore` first refills lost batches. If it had refilled any, it took that for its whole task. While nodes start, batches may be on no node that is up, and the alarm of lost history may be yet to come.
2. The catalog takes a backup for a repetition of its own restore if that has one of its versions. A cluster on old disks has such versions too.

Which of them the lead was is not known.

**Fix.** Neither guess was sharpened. At its end the command reads the cluster's history, and compares it with the backup, by the function with which `backup` refuses to bury a change.
After `--accept-data-loss` or `--keep-lost-batches` it looks only for the batches, since the operator may have given up the rest. A refill that leaves its batch lost fails too.

**Test.** `a_restore_fails_unless_the_cluster_then_has_all_of_the_backup`.

**Cost.** The command holds the history twice.

**An older lead** said that `--last-seen` is silent if the archive is a version behind. 0.5 already warns of that, and [its salvage sees a later `erase --no-purge`](a-salvage-missed-later-changes.md) once the archive has it.
