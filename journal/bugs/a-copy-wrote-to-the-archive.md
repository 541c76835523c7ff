# A cluster on copied disks wrote into the original's archive

**Found** as a lead in the review of the archive's mends, and then reproduced. A test cluster that was started from copies of production's disks added its own batches to production's archive.
Production would take those for history that it had lost, and a purge of the copy would delete production's earlier backups. A cluster that is *restored* has another number, and never did this.

**Cause.** The place was tied to the cluster's number, which a copy shares. By its disks, a copy is the original after a full stop.

**Fix.** Each new group of voters claims the archive in the file `writer.json` (`backup/archiver/claim`). It stays out if the last claim has none of its own address and seeds, or if the group that holds the archive objects within five seconds.
An objection stays in the catalog, so the copy does not take over when the original next stops. `tessera admin archive` claims anew.

Either sign alone was too weak. Copies of virtual machines keep their addresses, and an original that is stopped cannot object. A lease that is written every few seconds would have piled up versions in a bucket, so the holder only reads.
A copy with the original's addresses that starts while the original is down still gets the archive: that is just a restart.

An independent test found two more cases. An archive of 0.4 has no claim, so a rehearsed upgrade took it; the addresses that the members had before now stand in.
And a copy that can call the original [replaced its nodes as they restarted](a-copy-replaced-its-original.md).

**Test.** `cli/tests/backup/clones.rs`.

**Cost.** After a full stop the first backup comes five seconds later; clients do not wait for that. The leader reads two small files every 1.5 s. A cluster whose addresses and seeds all change needs `admin archive` again.
