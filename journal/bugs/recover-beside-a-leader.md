# `admin recover` overrode a working leader

**Showed as** `operations-recover-beside-leader`.

**Cause.** The command stopped only if a leader was reported and this node could also catch up with it.

**Fix.** It asks every seed and member, and changes nothing if any reports a leader. It is refused by a node that was removed, that has given way, or that a seed's cluster claims. It also fails, to be tried again,
if the node with the best log drops out between the survey and the fence. A node that is cut off from all who know of the leader still cannot tell; that is the loss that the operator accepts.

**Tests.** `an_override_is_refused_beside_a_leader_that_the_node_cannot_hear` and `a_seed_that_was_removed_is_not_waited_for_and_overrides_nobody`.

**Cost.** None.
