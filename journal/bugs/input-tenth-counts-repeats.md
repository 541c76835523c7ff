# Repeated lines passed the check for a failed download

**Found by** a reading of the code, in an independent test of `ingest`.

**How it showed.** With `tenth=true`, one triple that was sent 50 times replaced a graph of 50.

**Cause.** The node counted rows, both for a live batch and at a publication.

**Fix.** It keeps the 4,096 smallest hashes of the rows. Those give the exact number of distinct ones up to there, and beyond it an estimate, to which a tenth is added.

**Test.** `a_node_refuses_what_leaves_under_a_tenth_if_it_is_asked_to`.

**Cost.** One comparison for each row of a replacement.
