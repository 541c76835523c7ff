# Two purges around a fork need an operator for nothing

Neither loses a batch, gives a wrong answer, or calls a purge done too early. The [check of the promises](../promise-checks.md#3af2d0b) found them.

## A restore is refused over the cluster's own purge
**How it shows.** `storage-restore-refused-over-own-purge`: a node returns with lost batches, learns of a purge that the cluster has made since, and lacks a chunk that this has rewritten.
With a salvage of that node alone, `restore` says that the cluster "would still lack what a purge left" of a batch that it has.

**Cause.** `rewritten_there` takes every purge from the first lost version on for a lost one, and a lost purge is taken whole or not at all.
The script passes without the purge, without the lost version, and with a salvage of all directories.

**Why it stayed.** The plain fix is to ignore a purge whose event the cluster has. But 0.2 left no such events, and a backup tells only the highest version in which a batch was purged, and not by which side.
So a lost purge of 0.2 that erased from the very batch that is absent can give the same backup, and would be dropped without a word. A safe fix needs the salvage to say whose purges it has seen:
a new field in the manifest, and a new command, so that old logs replay as before.

**Fix, in 0.4.** No disk of 0.2 can join a cluster any more, so a node that knows of a lost purge reports it. If none has, and each purged record in the backup is the same as the cluster's,
no batch counts as rewritten. A lost patch or replacement that has been purged still needs all batches before it. The test is `a_restore_needs_no_batch_that_only_the_clusters_own_purge_has_rewritten`.

## A purge waits after all has been restored
**How it shows.** `storage-purge-waits-after-restore`: a chunk reaches the side that goes on without its record, and the lost side then purges it. After the restore every purge waits, until that file is taken away.

**Cause.** Only a record that names such a chunk [lets it go](unclaimed-chunks.md), and a purge takes the records that it supersedes out of the history files. The script passes without the lost purge.

**Why it stayed.** The chunk looks like the last of a batch whose record is on a node that nobody knows. That its job is older than the lost purge does not rule that out: the upload may have been under way then,
or belong to another fork. A wrong guess would lose a batch, where the wait costs an operator one file.

**Fix.** No guess is needed: a batch's record keeps the job of its upload, and so still claims those chunks after a purge. That takes some 20 bytes.
The chunks of a discarded draft, or those that one lost purge wrote and the next erased, still have no record and wait. The test is `a_chunk_that_a_lost_purge_had_erased_holds_up_no_later_purge`.
An independent test of backups found the same wait after a lost seal, in `purge-waits-after-lost-seal`.
