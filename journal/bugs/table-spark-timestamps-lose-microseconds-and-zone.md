# Spark's timestamps lost microseconds and zone

**Found by** a review of 0.6. Events within a millisecond got one value.

**Cause.** The library's rows round INT96 to milliseconds.

**Fix.** Such a column is read a second time, unconverted. Spark's mark in the file gives the zone. See [the values of tables](../values-of-tables.md).

**Test.** `uuids_and_old_timestamps_are_exact`.
