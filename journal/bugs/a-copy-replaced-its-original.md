# A cluster on copied disks took over its original

**Found** by an independent test of the archive. Three nodes were started on copies of production's disks, with addresses and seeds of their own. During production's next rolling restart,
each took its original's place. Production then answered 503, and a test batch was in its archive. After a full stop, copies and originals could also found one group together.

**Cause.** The seeds decided only between clusters with different numbers. A copy has the original's number, and found the original by the voters' addresses on its disk.

**Fix** (`consensus/site`). A node on a disk that is empty, or that last ran at another address, deals only with the nodes that the seeds connect it to.
Probes and heartbeats carry the hashes of the sender's address and seeds, and a random number that connected nodes share. A disk remembers its leader's number together with its own address,
so nodes that have not moved still find each other when their seeds are out of date. The copy now becomes a cluster of its own.

A first version was symmetric, and broke two tests of lost history: a member that had lost its identity, and voters that had gone on from old disks elsewhere, no longer answered the cluster that called them.
A cluster that has never moved as a whole knows only the addresses of its own members, so any node now answers that.

That had two holes. The suite's `a_member_that_never_voted_is_asked_before_the_voters_go_on` showed the first, now and then: a disk learnt its site up to 200 ms after its cluster,
and in between passed for one that had moved. Voters on such old disks went on without the member that knew better. Both are now stored in one write.
An independent test found the second. A survey also asks the addresses that have once called, such as a removed voter's, and a copy there answered, so production followed it.
A probe now says whether it is for a member's address, and only then must anyone answer (`a_copy_at_the_address_of_a_removed_voter_is_not_asked`).

Other ways were thought through, and not built.
- *Refuse the copy's `Join`.* That leaves the mixed group after a full stop.
- *Let the copy call only its seeds.* Once it has a leader, that must call every member, and a member whose disk was not copied would follow it.
- *Give the copy a new cluster number.* Every record and file has the old one, and a node of a cluster that has truly moved may start late.

A copy that names one of the original's seeds, or has a member's address, is still taken for a node that has moved. That is how the manual says to move one, and nothing else differs.

**Test.** `a_copy_with_its_own_seeds_stays_apart_however_its_original_restarts` (backup).

**Cost.** Some 50 bytes in each heartbeat. A moved node whose seeds do not connect it to the others waits, and says so.
