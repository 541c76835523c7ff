# A lost batch passed an erasure that had not been purged

**Found by** an independent test of backups.

**How it showed.** `restore-publishes-blocked-person`: after `erase --no-purge --block`, a restore of lost history published a batch about that person, unasked.

**Cause.** Only purged patches made a restore ask. But an erasure deletes just the triples that it has seen, and one that finds none leaves only its block.

**Fix.** Any erasure or block since the fork makes it ask. A block takes a [link](../links.md), so no clock decides whether the lost side knew of it.

**Test.** `a_lost_batch_passes_an_unpurged_erasure_or_a_block_only_on_request` in `drafts/restores.rs`.

**Cost.** The restore asks even if no lost batch has the term, since the cluster decides before it has their chunks.
