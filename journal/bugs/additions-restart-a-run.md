# A trickle of additions kept a run or a purge from publishing

**How it showed.** `rules-additions-livelock` and `upper-additions-starve-purge`: the run started again as a rebuild, over and over.

**Cause.** The guard lets additions pass, as they were thought never to undo work. But under rules that negate or count, an addition can retire more than the allowance.
That turned the run into a rebuild, during which the next addition came.

**Fix.** The upper layer asks for a rebuild only in a run's first changeset, and only if the attempt did not resume from a checkpoint. Otherwise it retires all its own facts
and derives them anew, in ordinary rounds (`engine/maintain/upper`). So an addition during a run never throws work away, and the third changeset seals as always.

Sealing the attempt after a setback was the other option. Uploads and withdrawals would then have waited for a whole rebuild, and a failure in between would have begun the circle again.

**Test.** `upper::additions_in_the_midst_of_a_run_never_ask_for_a_rebuild` in `conformance/tests/graphs`: random programs take four changesets under a small random allowance,
and resume from a random round. It fails without the fix.

**Cost.** Such a changeset pays for retiring the whole layer, and saves the rebuild of the lower one. No format or protocol changes.
The seal still ends with its attempt. So while batches keep coming, a run publishes once no node fails for as long as the rest of one changeset and three more take.
