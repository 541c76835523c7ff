# A hung disk held a release for ever

**Found by** a review of 0.6. `ingest --replace` neither ended nor gave up, whatever its patience. `erase` hung likewise.

**Cause.** The node still answered `/healthz`, so the client waited for a request that was stuck in its disk.

**Fix.** While its disk hangs, a node stages nothing, and answers 503 to any request that has taken 2 s. A long query on such a node now moves to another.

**Test.** `every_step_ends_beside_a_hung_node` in `crates/cli/tests/storage/one_bad_node.rs`.
