# Backup and restore

The options below were reasoned about, not built or timed. Only the chosen ones were tested, in `crates/cli/tests/backup`.

**What to keep.** Batches and the catalog's history, but no closure. Segments belong to one split into partitions, so they
would suit a cluster of another size badly, and merging rewrites them, so no backup of them would stay incremental. Chunks never
change and are never dropped. That makes one reading of the catalog a consistent backup, with nothing pinned and no run held up.

**Who carries the bytes.** Nodes that wrote to the bucket themselves would be faster, but each would need its keys, and a directory
would have to be mounted on all. Chunks are small (2.3 bytes a triple on LUBM), so the command carries them.

**Names.** A file's id is unique only within one cluster, and a restored cluster should be able to go on backing up to the same
place. So a chunk is stored under its checksum, and a batch counts as present if the last manifest has its id and content hash.
A new, empty cluster with the old nightly backup job would have buried the good backup under an empty, later one; a backup is
therefore refused if the last one has a batch that the cluster lacks.

**Interruptions.** The first sketch had three steps: begin, upload, and a final command that installed the history. It became
one: the history goes in first, with its batches marked as *awaited*, and the catalog refuses runs while any is. An awaited batch is
saved by the ordinary upload, with its three copies, and only if its triples have the recorded hash. Nothing else needs resuming.

**The gap.** Filling the versions between the backup and `--last-seen` with empty records would have kept the list dense, but
would have told clients that those versions added nothing, which nobody knows. The records became a map, and the gap answers 410.

**Found on the way.** The server took `.` and `..` as batch ids. They never reach a file's name, but URL libraries drop them
from a path, so such a batch could not have been backed up or withdrawn. They are now refused.

**Not done.** A backup that is interrupted starts its new batches again. One batch is restored through one node, from its start
after a failure. A single lost chunk cannot be put back into a running cluster from a backup.

## Backups that overlap
A backup took its number when it ended, so a slow one could bury a later one, and a restore then lacked acknowledged batches and brought back
purged ones. A look at the newest manifest just before writing would leave a race, and a lock would outlive a killed backup. So the order is
now settled before anything is copied: the number follows the last backup that was complete at the start, and the catalog's revision breaks
ties. The revision alone would not do, since it starts again in a restored cluster. `--keep` still needs the place to itself: it cannot tell
the chunks of a running backup from those of a killed one, which may hold purged data.
