# A retry during a restore undid a purge

**How it showed.** `storage-retry-during-restore-undoes-purge`: a client repeated an old upload while a restore awaited that batch, and the
erased triples were back.

**Cause.** A batch keeps its hash through a purge, and any upload with that hash filled the awaited record.

**Fix.** A client's upload has a job with the new purpose `Upload`, and the catalog refuses to fill an awaited record from such a job. The
node answers 503 before it writes a chunk.

**Tests.** `a_retry_during_a_restore_brings_back_nothing_that_was_purged` in `cli/tests/backup`;
`an_upload_from_before_a_restore_fills_no_record_that_it_awaits` in `catalog/tests/refusals.rs`.

**Cost.** A client can no longer stand in for a chunk that a backup has lost. `Purpose` has a new last variant, which 0.2 cannot read; the
logs of 0.2 replay as before.
