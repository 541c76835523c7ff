# UTF-8's byte order mark was stripped and ignored

**Found by** a review of 0.6. Beside an `rml:encoding`, every accent was garbled.

**Cause.** The decoder's option to pass UTF-8 through makes it keep its encoding at that mark.

**Fix.** The mark is read first, and chooses the encoding.

**Test.** `a_byte_order_mark_overrules_the_encoding`.
