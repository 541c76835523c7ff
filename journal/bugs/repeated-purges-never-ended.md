# Purges that were repeated beside additions never ended

**Found by** an independent test of purges, as a lead.

**How it showed.** With a batch between any two requests for a purge, each request began the purge again. Under `.srl` rules it also began a new grace.

**Cause.** A second purge extends the first to the later batches, without a limit.

**Fix** (`catalog/purge`). From the third extension on, additions wait for the purge, as they do after one has taken a conclusion away. Further requests then have nothing to extend it to.

**Test.** `purges_that_are_repeated_beside_additions_do_not_start_over_for_ever`.

**Cost.** Additions get 503 for the rest of such a purge.
