# Parquet's checksums were not checked

**Found by** a review of 0.6. A flipped bit gave a patient another record number.

**Cause.** The library was built without its feature `crc`.

**Fix.** It has that feature. See [the values of tables](../values-of-tables.md).

**Test.** `the_checksums_of_parquet_are_checked`.
