# What a burst had opened stayed open

**Found by** the review of 0.4, as a lead without a script.

**Cause.** Spare sandboxes were ended only when another task ended, and spare connections only by another call to the same peer.

**Fix.** Timers close those that have been unused for a minute, but for one sandbox, and one connection to each peer. 75 s after a burst, one of three nodes had 52 descriptors and 1 sandbox, where 0.4 had 201 and 34. One of 24 nodes had 1,204 under 400 clients, and 130 after another 100 s.

**Test.** `unused_connections_are_closed_but_for_one_to_each_peer`. The sandboxes have none.
