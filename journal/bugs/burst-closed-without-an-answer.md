# A burst of connections was closed without an answer

**Found by** the review of 0.4, as a lead without a script.

**Cause.** When over 1,024 connections have yet to send a request, the oldest of the busiest address is closed. It was told nothing, so its client could not know that its request had not been carried out.

**Fix.** It gets a 503 with `Retry-After` first, if that can be written at once. One whose TLS handshake has not ended is still only closed. A higher limit would let strangers hold more memory.

**Test.** `a_client_that_is_crowded_out_before_its_request_is_told_to_try_again`.

**Cost.** One write for each such connection.
