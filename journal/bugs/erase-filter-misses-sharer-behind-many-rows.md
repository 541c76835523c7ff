# An erased person's own links hid a living patient's

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** A shared monitor was dropped and blocked, depending on the order of the rows.

**Cause.** Only the first 64 rows that led to a node were looked at.

**Fix.** A full sample that shows no stranger is asked for again, eight times as large.

**Test.** `one_stranger_is_found_among_any_number_of_other_links` in `writes/src/belonging/hospitals.rs`.
