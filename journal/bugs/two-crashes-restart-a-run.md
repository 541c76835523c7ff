# Two crashes at once sent a run back to round 0, and the report did not say why

**Shown by** `run-two-crashes-redo-every-round` and `promise-two-crashes-restart-the-run`: two of five nodes were away for 15 s in round 30.

**Cause.** The coordinator waited 10 s for the holders of a checkpoint, however much work that held, and not at all once they counted as gone. A report had one reason for each attempt,
so whatever threw the checkpoint away after the attempt had ended went unnamed.

**Fix.** It waits as long as the checkpointed rounds took, from 30 s to 10 minutes, also for nodes that are gone. It does not if a segment has no holder left, as after an empty disk.
Every later reason is added to the attempt's `ended_by`: missing segments, a withdrawal, new rules, an extended purge.

**What no fix can give.** If all holders stay away, their rounds exist nowhere. A run must then wait for ever or do them again, and what can be recomputed is not waited for.
A third copy only moves that to three machines, for half as much disk again. `tessera admin copies` offers it.

**Tests.** `the_holders_of_a_checkpoint_are_awaited_for_about_as_long_as_it_took` and `a_report_says_why_a_checkpoint_was_given_up_after_its_attempt_had_ended`.

**Cost.** Availability: if both holders never return, the run begins again up to 10 minutes later than it did. To cancel it and start another ends the wait. No format has changed.

## A change of leader began the wait anew
Found by reading. The wait was in the memory of one term's coordinator. So a run waited for ever under leaders that each lasted less than the wait, which may be 10 minutes.

Now every node keeps count (`catalog/coordinator/wait`), and a new leader goes on from its own. It waits at least 10 s all the same, since after a time without a leader the holders may
be about to report in. A process that has just started counts from then, as it should after a restart of the whole cluster. No format has changed.

**Test.** `a_new_leader_goes_on_with_the_wait_for_the_holders_of_a_checkpoint`.
