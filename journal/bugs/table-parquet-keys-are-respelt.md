# Parquet's keys were spelt otherwise

**Found by** a review of 0.6. Joins on UUIDs, doubles and decimals gave no links.

**Cause.** A UUID was read as bytes, and numbers were compared by spelling.

**Fix.** A UUID has its usual spelling, and numbers join by value. See [the values of tables](../values-of-tables.md).

**Test.** `numbers_join_by_value_and_texts_by_spelling` and `uuids_and_old_timestamps_are_exact`.
