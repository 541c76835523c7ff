# A backup gave a draft another batch's chunks

**Found by** the review of 0.4.

**How it showed.** `backup-gives-draft-another-batchs-chunks`: the draft was discarded during the backup, and its batch's id was used for a live one.

**Cause.** Chunks were fetched by the id alone.

**Fix.** The command names the checksum that the history has. Only a node can compare that, since its seed is the file's name. This also covers a refill during a backup.

**Tests.** In `drafts/restores.rs`: `a_backup_is_not_given_the_chunks_of_another_batch_with_the_same_id`.
