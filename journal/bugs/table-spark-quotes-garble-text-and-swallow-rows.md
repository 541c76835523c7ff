# Spark's quotes garbled text and swallowed rows

**Found by** a review of 0.6. Its default CSV was released without some rows, with status 0.

**Cause.** The library accepts text after a closing quote.

**Fix.** [Quotes are checked](../quotes-in-tables.md), and the table is refused with its line.

**Test.** `a_table_gives_its_values_or_is_refused`.
