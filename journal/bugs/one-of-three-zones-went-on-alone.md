# One of three zones acknowledged writes alone

**Found** by an independent test of the operator's tools. The leader's zone lost its link to one zone, ten seconds later that to the other, and then its disks. A batch and a version were lost with it.

**Cause.** The votes of a zone that seemed down all passed on, three and two. The zone with three then had a quorum by itself.

**Fix.** Of three or more zones, none gets over two votes. The fifth stays in the zone that is down. If that has none, as after an override or a removal, there are four: the first mend missed this.
To confirm each change in two zones, as [with two zones](one-of-two-zones-went-on-alone.md), would have saved the data, but left the other two zones without a quorum.

**Test.** `catalog/tests/zones.rs`. It had asked that all five voters be up during the outage, which was the bug. It now asks for four, and that no zone has three.

**Cost.** Availability: while one of three zones is down, one more voter may fail, where two could.
