# Two tests that failed now and then assumed too much

**Found by** two full runs of CI. The causes are inferred from the code and the logs.

| test | cause | fix |
|---|---|---|
| `afresh::nodes_that_were_paused_on_the_lost_side…` | It took any thread with a former child's id for that child. Ids came round in seconds, and it failed in 2 of 96 runs. | It compares the time of the start too. An independent reader found that as strict. |
| `erase_later::nobody_is_called_erased_while…` | A read holds a superseded version by a job, which ends a moment after the answer. The test took that version for dropped. | It waits until the version is dropped. No second reader has checked this. |
