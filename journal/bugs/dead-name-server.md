# One dead name server stopped the cluster

**Found by** the review of 0.4: `names-one-dead-name-server-stops-the-cluster`.

**How it showed.** With the first of two name servers down, every lookup took 5 s. No run ended, and a restarted cluster never became ready.

**Cause.** Each connection looked its name up anew, within the time limit of its call, and threw a late answer away. So did the knock on the dataflow's port, and each new reasoning process.

**Options.** Longer limits would slow the notice of every real failure. A cache with a time to live would delay finding a node that has moved, and would still stall when an entry expires.

**Fix.** `peer/names` has one lookup at a time for each name, which outlives its caller. A connection still asks, but takes the last answer once the lookup is 50 ms old or has failed.
So running nodes also outlast the loss of all name servers. The member hands its reasoning process addresses, and no longer names.

**Cost.** Behind a resolver that takes over 50 ms, the first connection to a node that has moved goes to the old address. A name that has been deleted keeps its last address until the node restarts.

**Test.** `a_late_answer_is_kept_until_a_newer_one_comes`.
