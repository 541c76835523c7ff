# A purge kept the prefixes of sealed batches

**Found by** the review of 0.4. **Shown by** `purge-keeps-prefixes-of-sealed-batches`: an erased IRI was in the next backup, and in a dataset's prefixes.

**Cause.** A sealed record lost its quotes only if some import was to go.

**Fix.** Every rewritten record goes through `erase_source`, as an open one does.

**Test.** `a_canary_in_every_place_that_a_purge_reaches_is_gone`.
