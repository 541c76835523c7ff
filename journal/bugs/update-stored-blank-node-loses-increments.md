# Updates through a stored blank node overwrote each other

**Found by** the review of 0.4.

**How it showed.** `update-stored-blank-node-loses-increments`: twenty acknowledged increments left the counter at 5.

**Cause.** The footprint took `<urn:tessera:blank:LABEL>` in a `VALUES` for an IRI, which no triple has. So no waiting batch seemed to reach it.

**Fix.** The variable stays free.

**Test.** `an_update_that_names_a_stored_blank_node_reads_the_batches_that_wait` in `cli/tests/drafts/updates.rs`.

**Cost.** Such updates of different nodes no longer share a run if they use the same predicates.
