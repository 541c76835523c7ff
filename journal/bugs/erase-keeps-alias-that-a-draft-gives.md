# An alias that a draft gave was listed, and not erased

**Found by** the review of 0.4. **Shown by** `erase-keeps-alias-that-a-draft-gives`: its live triples stayed, and it was not blocked.

**Cause.** Each place was patched with what had been found there alone.

**Fix.** All places are searched until no new alias turns up. That includes the closures of datasets with rules of their own.

**Test.** `a_canary_in_every_place_that_a_purge_reaches_is_gone`.
