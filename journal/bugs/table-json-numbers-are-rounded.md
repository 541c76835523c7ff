# JSON's long numbers were rounded

**Found by** a review of 0.6. Two long ids became one IRI, and a decimal lost digits, with status 0.

**Cause.** The library parses them to doubles, and the guard caught only some.

**Fix.** A record that may have a rounded number is walked beside its text. See [the values of tables](../values-of-tables.md).

**Test.** `a_number_of_json_keeps_its_digits`.
