# A look-up without a predicate held the triples of all its keys

**How it showed.** It was listed as not bounded, and had no script. A rule with `?x ?p ?y` and only `?x` known took 16 bytes for each triple of those `?x` in a partition.

**Cause.** Such a look-up tries all predicates, so it read ahead for a whole portion of rows, however many entries that gave.

**Fix.** `operators/join/prefetch` reads as many keys as have entries that fit. A key with too many by itself is read a few entries at a time.

**Tests.** `memory::the_triples_of_known_subjects_are_read_a_few_at_a_time`. With tiny budgets, the random histories take both ways.

**Cost.** Where the entries do not fit, the predicates are gone through once for each group of keys.
