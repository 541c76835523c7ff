# A long decimal had no number in an export

**Found by** a review of 0.6. The column `number` had a null for 55 digits.

**Cause.** The nearest double was taken only of what fitted 128 bits.

**Fix.** It is taken of the text. See [the values of tables](../values-of-tables.md).

**Test.** `a_decimal_of_any_length_has_a_number`.
