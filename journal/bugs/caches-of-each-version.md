# Each kept version had caches of its own

**How it showed.** It was listed as not bounded, and had no script. A version that was read cached up to 30 MiB of terms, and its owners 20 bytes for each clique. Operators and readers can keep any number of versions.

**Fix.** All versions have their terms in the same caches (`query/closure/cache`). The sizes of cliques have a quarter of the third share together, and a new version takes it from the older ones.
Those that do not fit are looked up.

**Tests.** `versions_share_their_room_and_none_of_their_entries`, `alias_counts::they_keep_to_their_room_and_counts_are_the_same_without_it`.

**Cost.** Counts in the expanded form are slower on a node with more cliques than that (2 million at 1 GiB, 6 million at 12 GiB).
