# Beside an encoding, bytes that were not UTF-8 became U+FFFD

**Found by** an independent test of the fixes. It came from [a fix](table-utf8-mark-is-stripped-and-ignored.md). Müller and Möller became one IRI.

**Cause.** The mark made the library decode UTF-8 itself, which it does leniently.

**Fix.** The mark chooses the encoding first, so such bytes are an error as in any other table.

**Test.** `a_byte_order_mark_overrules_the_encoding`.
