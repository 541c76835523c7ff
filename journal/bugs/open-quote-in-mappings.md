# An open quote swallowed the rest of a table of mappings

**Shown by** `input-sssom-open-quote-drops-rows`: of 1,000 mappings one was read, and the command succeeded.

**Cause.** The csv library ends a quoted field at the next quote or at the end of the text, and rows could have any length.

**Fix.** Every row must have as many fields as the header. That is not enough, since an open quote in the last column, or two in one column,
leave the count right. So a field with a line end and two tabs is refused too, also in the header. Column names are trimmed, so that a space cannot hide `predicate_modifier`.

**Test.** `no_row_of_mappings_is_swallowed_or_taken_in_part` in `owl/tests/syntaxes`.

**Cost.** A table whose trailing tabs were trimmed is now refused, and so is a quoted text of several lines with two tabs in it.
