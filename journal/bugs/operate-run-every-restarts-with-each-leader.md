# Each new leader put the scheduled run off

**Found by** an independent test of 0.6, with `operate-run-every-restarts-with-each-leader`. With `--run-every 12s` and a new leader every 7 s, no run started.

**Cause.** A coordinator counted the interval from its own election.

**Fix.** It also counts from the end of the last run, as the catalog has it, and takes the longer time. So a clock that is behind delays a run no more than before, and one that is ahead brings one run forward. Until a cluster's first run, the interval still counts from the election.

**Test.** `a_new_coordinator_counts_the_interval_from_the_last_run`.
