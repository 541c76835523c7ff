# A repeated header became a row

**Found by** a review of 0.6. Parts that were joined by `cat` gave a patient called "name".

**Cause.** Only the first header was passed over.

**Fix.** The table is refused with that line. It is not passed over, since a row may really have those values.

**Test.** `a_repeated_header_and_quotes_after_a_space_are_refused`.
