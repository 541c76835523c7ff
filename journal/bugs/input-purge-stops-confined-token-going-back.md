# After a purge, a confined token could not go back to an earlier release

**Found by** an independent test of the clients.

**How it showed.** `ingest` refused the file and spoke of an erasure, though there had been none.

**Cause.** Such a token was not told what had undone a purged batch, so any purge counted as an erasure.

**Fix.** It is told whether there has been an erasure since.

**Test.** `a_confined_token_can_go_back_after_a_purge_but_not_after_an_erasure`.

**Cost.** It learns that much even if the erasure was in a hidden graph, as it already could without a purge.
