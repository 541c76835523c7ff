# A small number was refused as a decimal

**Found by** a review of 0.6. 0.00005 stopped a release, as `5e-5`.

**Cause.** A double was spelt with an exponent, and that text was judged.

**Fix.** A value that is a number in its table is written out by its value. See [the values of tables](../values-of-tables.md).

**Test.** `a_number_of_json_keeps_its_digits`.
