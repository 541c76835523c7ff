# A node that came back ended the quorum

**Found by** an independent test of the seven voters that a cluster has while a zone is down, with `zones-returning-node-ends-quorum`. A zone and two more voters were down, and the cluster worked. When one node of that zone returned, it stopped.

**Cause.** With three zones up again the voters shrink to five. Those that stayed were taken in the order of their numbers, up or down, and three of the five were dead.

**Fix.** Voters that are up come first.

**Test.** `a_node_that_returns_to_its_zone_never_ends_the_quorum` tries every such choice of nodes.
