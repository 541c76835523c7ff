# `erase` missed an alias that only a dataset's rules gave

**Found by** an independent test of the operator's tools. **Shown by** `erase-misses-alias-in-dataset`: the records under that alias stayed, unblocked.

**Cause.** Aliases came from the closure of all graphs alone.

**Fix.** They are also taken from each dataset with rules of its own, until no closure has a new one.

**Test.** `a_canary_in_every_place_that_a_purge_reaches_is_gone`.

**Cost.** While the run of such a dataset has failed, `erase` refuses, and names it.
