# Long queries had each other killed

**Found by** the review of 0.4, as a lead without a script.

**How it showed.** 400 clients sent queries of 900 kB to a node of 1 GiB. In 15 s all 834 got "its process was killed".

**Cause.** Each took a look-up's place, which counts for 4 MiB, but needs many times that to parse. Their sandboxes passed the share of queries, and the largest, which were the furthest on, were killed.

**Fix.** A query of over 128 KiB first waits for one of a few places, one for each 64 MiB of that share. Tokens share them fairly. The same load now gets 209 answers, and no refusal.

**Cost.** On a node of 1 GiB a token runs two such queries at once. Others wait for half their time limit, and then get 503.

**Test.** `long_queries_take_turns_and_do_not_have_each_other_killed`.

## Updates, and shorter queries
With the same load, 118 of 154 updates of 900 kB were killed, and 42 of 2,700 queries of 120 kB. Updates now wait for those places too, and texts of 32 to 128 KiB for places of 24 MiB.
Test: `long_updates_do_not_have_each_other_killed_either`.
