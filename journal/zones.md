# Zones, and few sets of holders for chunks

**The problem.** Each chunk went to the three machines that ranked best for its name. After 1,000 updates on twelve machines, 218 of the 220 sets of three held every copy of some chunk.
Destroying four of those machines lost 21 acknowledged batches, and nothing was published again. The voters were the lowest node numbers, so one zone had three of the five.

## Zones are sought, and machines are required
If a copy were required in each zone, one zone's outage would stop all writes. So the rule of safety still counts machines, and policy and repair spread the copies.

One rule was added all the same. A slow or failed holder gets a stand-in, and two stand-ins could put all three copies in one zone, with a 201. So the catalog
counts a chunk's copies only if they span two zones, as long as a second zone has a usable node (`keeps_chunk`). The same test guards the giving up of a copy.
Segments had no such rule at first, since they can be recomputed. But an earlier version cannot, so [a publication now needs two zones](bugs/a-version-was-published-in-one-zone.md). A checkpoint does not.

## Chunks
The target was at most one fatal set in 100 among 48 machines, which is 172 sets. Only the last option was built; the others were reasoned about.

| option | against it |
|---|---|
| Hash chunks to 160 groups, and rank the machines for each | A machine is in 10 groups, give or take 3, so the fullest disk has about 1.7 times its share. |
| Three neighbours on a ring, as partners are | Even without zones. With zones one must skip, and a machine that follows a run of another zone gets a share for each of them. |
| A ring in which the zones alternate | Even, but one machine more shifts its zone against the others, and many of the sets change. |
| Seats stored in the catalog | More state, a migration, and a rule for filling empty seats. |
| **Nodes take turns to choose among a fixed number of sets,** as in Maglev hashing | A join moves more than the newcomer's share. |

Taking turns fills the disks evenly by construction, and a zone is only one more reason why a set has no room. The number of sets is the power of two from twice the machines, so passing 16, 32 or 64
machines moves most chunks once. Stand-ins are ranked by the set and not by the chunk, so an outage too adds few sets. Chunks of 0.3 move to their sets by the ordinary repair.

`crates/catalog/tests/zones.rs` prints these, for 2,000 batches. A share is what one machine should hold.

| machines | fatal sets | the fullest machine, in shares | moved by a join, in shares |
|---|--:|--:|--:|
| 12 | 30 of 220 | 1.07 | 1.75 |
| 12 in three zones | 27 | 1.19 | 1.09 |
| 48 | 127 of 17,296 | 1.01 | 2.97 |
| 48 in three zones | 125 | 1.02 | 1.54 |
| 48 in four zones | 126 | 1.14 | 4.06 |

Ranking moved exactly one share. I had guessed 2.5 for this, and the test's first bound of 4 was too low: the last few places go to whoever is left, so they change with any join.
Four shares of 49 are 8% of the chunks, and chunks are about a third of a disk.

## Partitions, and how many copies
A machine's partner in each ring is now the next machine of another zone, and a backup goes to the zone that has fewest of the partition's homes.

**The default stays at two copies.** With zones, no single zone takes both. Without them, a given pair among 48 machines shares a partition about one time in six, and both must go within the time of a repair.
What that costs is a rebuild, with no loss of data. A third copy costs half as much again of the closure's disk, and doubles what every run copies, every night. Disk is what limits the target of 48 cores.
Whoever cannot afford the outage sets `admin copies --segment 3`.

## Voters
Five voters go 2, 2 and 1. With zones of 2, 1 and 1 machines, four voters would not outlive the large zone, and three do, so it is three.

A voter that restarts loses its instance. With two of five voters in a dead zone, one restart would end the quorum, and recovery waits for all voters. So a zone with no node up loses its votes at once, and not after
`--gone-after`. A single voter that is down keeps its vote as before, so that a rolling restart changes no voters. [No zone gets a third vote](bugs/one-of-three-zones-went-on-alone.md) by that. The fault `zone_destroyed` restarts a voter during the outage.

## Under faults
The scenarios `zones` and `zones-of-two` destroy a zone three times each under load, on nine and six nodes. Nothing was lost. Saving, publishing and exporting without the zone took 4.6 s by the median and 12.5 s at most,
in an unoptimised build on a machine with a load over 100.

## Limits
- After a zone's loss, two thirds of the partitions need a new copy before the next version can be published. Batches are saved meanwhile, but on a large closure an update is not visible within seconds.
- The manifest for Kubernetes has not been run.
