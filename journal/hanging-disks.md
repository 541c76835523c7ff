# Noticing a disk that hangs

## The problem
The documents said that a disk which hangs for 20 s is left out. In 0.1 only one call had that limit: the sync of a round's
segments. With pipes in place of one node's files, an attempt stood still for over 140 s and every node was ready, since heartbeats
come from threads that never touch the disk.

## Options
Only the last was built.
- *Refuse pipes.* We do, as a pipe is not the file on record. But that mends the case: a failing disk has regular files.
- *A timeout around each job on the disk.* Workers read blocks in the midst of a round, and a round has no time limit.
- *A probe that reads a file now and then.* It is served by the page cache, and misses the one sector that hangs.
- *Set aside a copy that hangs.* A stall that passes would discard good copies, perhaps the only ones.
- *Stop the node,* as when its directory vanishes. A lone node would be ended by one long stall.
- **Each thread shows when it is in a call to the disk** (`store/disk`), at the cost of two stores to its own counter. Twice a second
  another thread looks, and the same call at 36 looks is a hang. Calls are cut to 1 MiB, so a slow disk is not a hung one. Looks are
  counted, not seconds, so a paused process blames nobody.

A reasoning process that finds a hang ends the attempt, and its node is left out. A node that finds one says so in its answer to the
heartbeat, and the leader treats it as dead: down at once, and gone later. It comes back when the call returns.

## Testing it
With pipes refused, the test needed a regular file that hangs. A lease (`F_SETLEASE`) makes Linux hold up every `open` for 45 s, on
any build. In the fault suite the node was down 22 s after the fault, of which up to 3 passed before the scrub came to read. At 0.1
it was still up after 120 s.

## Limits
A disk that nobody reads is not found out. Syncs are not watched, as their time grows with the file: those of a round have their own
limit, and those of a copy have the limit of its call.
The catalog's files, and those into which an exchange overflows, are not watched either.
