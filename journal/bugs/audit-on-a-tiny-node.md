# An audit took more than a tiny node could lend

**How it showed.** On a node of 192 MiB, reasoning lends an audit 48 MiB. One check took up to 230 MiB, whatever the node had.

**Cause.** Its portions had fixed sizes: 2 million hashes of terms before any went to disk, half a million triples for each round trip, and 8 million hashes of quads for each sorted run.

**Fix.** Where half of reasoning's share is under 230 MiB, all portions are 4 to 16 times smaller. That is about twice the ratio of the memories, since pages and chunks do not shrink.
Larger nodes work as before. To refuse audits on small nodes was the other option, and would have taken `verify` from every test cluster.

**Test.** `an_audit_on_a_tiny_node_takes_no_more_than_reasoning_can_lend`.

**Cost.** More round trips on such a node. That was not timed.
