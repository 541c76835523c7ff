# A node took its reasoning process for silent, although it had not listened

`busy::a_new_leader_takes_the_attempt_over_wherever_the_last_has_stopped` failed once in CI. The old leader slept at a failpoint, its successor took the attempt over, and then ended it:
the old leader had "lost its reasoning process: it fell silent". That was five seconds after the sleep had begun, which is the limit for such silence. The node still answered, and its timers ran.

**A first guess** was the change of leaders, which had failed this test before. But the limit had begun to run before the node was drained.

## The cause
Each thread of tokio's runtime has a slot for the task that it has last woken, and no other thread can take that task. The failpoint slept on such a thread, and so froze a second task, whichever happened to be in the slot.
If that is the task which reads the process's socket, the member's own task hears nothing. It counted the beats that it missed, and blamed the process.

That it was this task is inferred from the times. The test passed 44 times of 44 with the old build, six at once on six busy cores. A failpoint that holds up only that task gives the same two attempts and the same message.

## The fix has two halves
| | |
|---|---|
| The task that listens now counts the silence. | So a time in which it did not run counts as one beat, as the comment had always said. `a_node_that_does_not_get_to_listen_does_not_take_its_process_for_silent` fails without that. |
| A node's failpoint sleeps in `block_in_place`, which passes the slot on. | Otherwise each of some 60 sleeps in the tests may freeze any task, for up to an hour. With one thread it still blocks the whole runtime, which two tests want. |

The first alone would have turned the wrong verdict into a hang for as long as the sleep. The second changes what the tests inject, so someone else checked that they are as strict.

| not chosen | |
|---|---|
| Switch the slot off. | That needs `--cfg tokio_unstable` in every build, and would cost each look-up an unmeasured amount. |
| A thread for the coordinator. | It mends three failpoints of dozens. |

**A mistake:** the new failpoint was at first listed in the table of `docs/internals/testing.md`. The fault tests read that table, so the row reshuffled five scenarios. It was taken out.

Afterwards all tests of clusters ran once, eight at a time on six cores of a machine with a load of about 100, and 107 that depend most on timing ran again, twelve at a time. None failed for timing.
