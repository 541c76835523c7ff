# Quotes after a space stayed in the value

**Found by** a review of 0.6. `1, "Ann Lee"` gave a literal with quotes.

**Cause.** Values were trimmed after the library had split the row.

**Fix.** Such a table is refused with its line.

**Test.** `a_repeated_header_and_quotes_after_a_space_are_refused`.
