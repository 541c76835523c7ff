# A purge waited for a reader who only looked back

**Found by** the fault scenario `graph-store`, after purges had begun to wait for followers. Its purge did not end within two minutes, and deletions got 503 meanwhile.

**Cause.** The scenario's reader asks for the changes between random versions, one of which may not exist yet. Each such request left it "at" the earlier version, so it was expected back there for ever.
And a request that happened to begin where one long before had ended counted as a long pause, which made the purge more patient.

**Fix.** A request for a version that is yet to come counts only if it begins at the one before. A return counts only within 16 of the sender's requests, which leaves room for clients that poll by turns under one name.
That was not enough: while a node was cut off, the reader's timeouts made 16 requests last a minute. So a poller must also go on from its last answer in nine requests out of ten.

**Test.** The scenario, unchanged. The whole guess was later [replaced by a fixed grace](purge-cuts-off-slower-of-two-pollers.md).
