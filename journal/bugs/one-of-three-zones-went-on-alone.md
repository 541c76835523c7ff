# One of three zones acknowledged writes alone

**Found** by an independent test of the operator's tools. The leader's zone lost its link to one zone, ten seconds later that to the other, and then its disks. A batch and a version were lost with it.

**Cause.** The votes of a zone that seemed down all passed on, three and two. The zone with three then had a quorum by itself.

**Fix.** Of three or more zones, none gets over two votes. The fifth stays in the zone that is down. If that has none, as after an override or a removal, there are four: the first mend missed this.
To confirm each change in two zones, as [with two zones](one-of-two-zones-went-on-alone.md), would have saved the data, but left the other two zones without a quorum.

That cost availability: while one of three zones was down, one more voter could fail, where two could before. Five voters that are all up cannot be had, since one of two zones would have three.
But seven can: if both zones that are left have three machines, each gets three votes, and the seventh stays where it was.

A review of that mend found two more ways to a quorum in one zone. If a zone had one usable node and the third no vote, the votes were two and one. They are now one and one.
And if a new voter could not start, the leader filled its place with any old one. It now asks the same policy again, without that node.

**Tests.** `catalog/tests/zones.rs`. It had asked that all five voters be up during the outage, which was the bug. It now asks for at least five that are up, that two more may fail, and that no zone has a quorum.
`none_of_three_zones_gets_a_quorum_while_another_can_vote` tries random failures.

**Cost.** While a zone is down, a commit needs four voters, and both other zones. With zones of two machines, one more voter may fail, as before. With one vote in each of two zones, none may.
