# A move succeeded and moved nothing

**How it showed.** The check of the promises, whose clients cancel some runs: `MOVE` answered 200, emptied its target, and left the waiting batch in its source (`update-move-after-cancelled-run-moves-nothing`).

**Cause.** [The fix for moves](input-move-drops-waiting-batch.md) publishes what waits first, but went on from the old version if that run failed or was cancelled.

**Fix.** That is a 503, and nothing is saved.

**Test.** `a_move_whose_run_is_cancelled_saves_nothing` in `cli/tests/sparql/moves.rs`.

**Cost.** While runs fail, `COPY` and `MOVE` need `wait=false`.
