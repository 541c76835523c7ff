# A large catalog never arrived over slow links

**Showed as** `consensus-large-catalog-slow-links`: after a restart the founder sent 32 MiB to four voters, gave up after 10 s, and began again, for ever.

**Cause.** The limits were on the total time. They were worked out from a size that left out the kept changes, rules and files, and for a link that one transfer has to itself.

**Fix.** Whatever may carry the catalog or many entries (foundings, heartbeats, Raft's messages) is a `Network::transfer`, which fails only when nothing moves for its limit. The size counts those parts.
No voter begins a founding while another says that it is at one. A founder that has failed goes last in the next turns; without that, one that could not receive the best log kept all others waiting for ever. The leader no longer drops a new instance that is still receiving the catalog. It sends the whole catalog to four nodes at a time,
which bounds its memory, and calls no node gone for waiting its turn.

**Tests.** The last three of `consensus/tests/cluster/links.rs`, and `a_transfer_outlasts_its_limit_for_as_long_as_it_makes_progress` (peer).

**Cost.** Four nodes that stall while they are sent the catalog hold up the others for 15 s or more. One field more in a survey's answer.
