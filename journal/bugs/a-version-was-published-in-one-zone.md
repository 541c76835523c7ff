# A version was published with both copies in one zone

**Found** as a lead from reading the code, and then shown on four real nodes in the zones a, a, b and c. The reasoning processes of b and c were killed twice each, so the next attempt left both out, and published from zone a alone.
When that zone was then stopped, the version could not be read. Slow nodes, full disks and cut links lead to the same attempt.

**Cause.** A publication counted machines and not zones, and so did each choice to leave a node out. Repair spread the copies only afterwards. Three more ways led to the same state:

- A partition that a run did not change counted as whole on two old holders in one zone, while its new home in another had yet to fetch it.
- A merge put its file on the partition's homes, and dropped parts that had a copy in another zone, even if those homes were in one.
- With three zones, the others were waited for only while they had a node that was *up*. A node that is starting votes before it is up. So after a restart, the first zone to be ready could save batches and publish alone.

**Fix.** `keeps_partition` is the one test for a publication, a merge, and leaving a node out. [The wait for a second zone](one-of-two-zones-went-on-alone.md) now holds for any number of zones, and also for an attempt that is under way.
A checkpoint may still be in one zone.

**Tests.** The last four in `crates/catalog/tests/zones.rs`.

**Cost.** A run keeps a slow node if it is the last outside one zone, and fails or waits while all nodes outside one zone are broken. Whoever overrides the loss of all zones but one must drain or remove their nodes before writes go on.
Clusters without zones are not affected.
