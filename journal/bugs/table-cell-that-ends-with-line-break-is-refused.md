# A last cell that ended with a line break was refused

**Found by** an independent test of the fixes. It came from [the check of quotes](../quotes-in-tables.md).

**Cause.** The line that had only the closing quote counted as blank, so the table seemed to be one without quoting too.

**Fix.** Only inner lines count as blank.

**Test.** `a_last_cell_may_end_with_a_line_break`.
