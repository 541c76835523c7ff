# The first node of a lost zone could not be removed while a run waited

**Found by** an independent test of the runbooks, with `zones-remove-of-lost-zone-hangs`. One of two zones was gone for good, and `admin remove` repeated "still holds data" for ever.

**Cause.** A run waits until the silent zone's nodes are drained or removed. A node can be removed only once its partitions have other homes, and those were given only by an attempt, or while there was no run.

**Fix.** The coordinator also moves partitions while a run waits for a zone. Taking the removal of one node for leave to go on without the whole zone was rejected: that is the operator's decision.

**Test.** `two_zones::the_nodes_of_a_lost_zone_can_be_removed_in_turn_while_a_run_waits_for_it`.
