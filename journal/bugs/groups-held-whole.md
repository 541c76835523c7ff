# An aggregate held all its groups

**How it showed.** `rules-groups-ignore-memory`, `security-run-memory-groups`: 14 million groups took over 1.1 GiB at `--memory 1GiB`.

**Cause.** `maintain/upper/groups` kept the states, the results and the entries of all groups in vectors.

**Fix.** States and departures wait as messages do. The workers add up their bytes, agree on a number of buckets, and merge, update and number one bucket at a time.
A night counts the stored states too, and divides a bucket again if the groups that it aggregates afresh turn out larger. The results of all buckets still make one delta.

**Tests.** `memory::many_groups_are_aggregated_in_buckets`, and the `MAX` in `memory::long_texts_are_computed_with_a_few_at_a_time`. With tiny budgets, the random histories have
about one group in a bucket.

**Cost.** A few exchanges for each bucket. A night that changes more groups than fit looks for their members once for each bucket.
