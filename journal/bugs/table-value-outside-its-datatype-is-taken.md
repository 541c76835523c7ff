# Values outside their datatypes were taken

**Found by** a review of 0.6. -1 passed as `xsd:nonNegativeInteger`, and any text as `xsd:gYear`.

**Cause.** Only the digits of integers, and three types of time, were checked.

**Fix.** Each integer type has its range, and each type of time is parsed. See [the values of tables](../values-of-tables.md).

**Test.** `a_value_must_fit_its_datatype`.
