# Each staged file copied all masks

**Found by** a review of 0.6.

**How it showed.** After a purge, a night of 200 files took 10 MiB more for each.

**Cause.** The purged masks were unpacked for each file, kept with it, and compared entry by entry.

**Fix.** A process unpacks the same masks once, and all share them. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `the_same_records_are_unpacked_once` in `crates/writes/src/masks.rs`.
