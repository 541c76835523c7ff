# A follower gave up after 10 s if the cluster failed during its first wait

**Found by** an independent check of the promises (P148), with `client-follower-gives-up-in-first-wait`.

**Cause.** A cluster that has never answered gets 10 s, since its URL is likely wrong. With `--since`, the first request is a long wait, and the probes that the node answered meanwhile did not count.

**Fix.** They count, for every command whose first request waits.

**Test.** `a_cluster_that_fails_during_the_first_wait_gets_the_whole_patience` in the client's tests.
