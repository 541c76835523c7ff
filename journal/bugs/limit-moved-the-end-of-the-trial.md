# The LIMIT decided where a trial ended

Found by the review of 0.4: `query-pages-of-groups-overlap`. Pages of a `GROUP BY` with long texts repeated some rows and lost others.

**Cause.** An answer is [a head and a rest](../order-of-rows.md), and the head ends where the trial runs out of work or of its 16 MiB. The work for terms had been made independent of the `LIMIT`, but their memory had not:
a small page fetches fewer texts at once. Caches also change how many are fetched at once.

**Fix.** Fetched texts count against the query's memory, but not against the trial's (`Budget::hold_beside_trial`). Fetching whole batches whatever the `LIMIT` would have mended the first cause only, and made small pages dearer.
A trial still ends early if the query's own limit is reached. On the smallest node that takes over 16 MiB of texts in flight, where one fetch has 4 MiB.

**Test.** `pages_of_groups_with_long_texts_fit_together`. A copy of the script's data did not fail in one process, since the window of sizes is narrow. Groups that each hold 10 kB widen it, and the test sweeps across it.
