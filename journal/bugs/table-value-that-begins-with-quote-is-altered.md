# A value that began with a quote was altered

**Found by** a review of 0.6. In tables that never quote, `"Big" Joe` lost its quotes, and an open quote joined rows.

**Cause.** The library accepts text after a closing quote, and joined rows were noticed only among tabs.

**Fix.** [Quotes are checked](../quotes-in-tables.md), and the table is refused with its line.

**Test.** `a_table_gives_its_values_or_is_refused`.
