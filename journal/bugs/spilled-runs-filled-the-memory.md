# The index of a query's spilled rows filled its memory

**Found by** the review of 0.4: `query-large-distinct-is-refused`. A `DISTINCT` of 20 million rows got 422 on a node of 512 MiB.

**Cause.** Each spilled run has rows of all 1,024 buckets, and the node that was asked made a list of each run's part for each later task. With 1,500 runs that is 1.5 million parts.

**Fix.** Many runs are *regrouped*: their records are copied, bucket by bucket, into runs of a few buckets each. A task does so with its own once it has over 16. If a stage's tasks together leave too many parts, 32 more tasks do it.
That serves groups and hash joins too. It goes by the fixed thresholds and not by a node's memory, so the order of rows is the same on every node.

**Test.** `the_index_of_what_was_spilled_stays_small`. The random queries with low thresholds take the new path too.

**Cost.** Such a query writes its rows to the disk two or three times, and keeps all of that until it ends. A task must still hold the groups of one bucket, a thousandth of all.
