# Erasing a patient took the address of his wife

**Found by** a review of 0.6.

**How it showed.** It was purged and blocked, without a question.

**Cause.** `erase` had its own definition of records, which never tested a record for other owners.

**Fix.** It asks the filter's function. See [one set through all places](../one-set-through-all-places.md).

**Test.** `a_shared_record_that_the_operator_has_had_erased_stays_out_unattended` in `cli/tests/runs/erase_places.rs`.
