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

## Frozen and read-only file systems
An outside check froze the leader's file system (`fsfreeze`) during a purge, and four healthy nodes answered nothing. There were three causes.
- Applying a purge waited for its snapshot to be written, so the leader's state machine stood still while Raft's heartbeats went on.
  It now only queues that write. The wait had bought nothing: a node flushes its log anyway before it says that it has erased.
- Syncs and the catalog's files were not watched, so nobody noticed.
- A leader whose disk hung was called down, and stayed leader. It now hands over, as a slow one does.

A read-only file system fails at once and hangs nothing, and each failure was put down to its own request.

Of these ways to notice both, only the last was built.
- *Watch every sync for 18 s.* A sync waits for whatever else the file system is writing, so equally slow disks under a rebuild could
  have all nodes called down together. Syncs are watched, but get three minutes.
- *Ask `statvfs` whether the file system is read-only.* After an error, ext4 on Linux 7.3 refuses writes while its mount still says `rw`.
- *Count failed writes where they happen.* There are many such places, an idle node has none, and nothing would say when it is over.
- **Write one byte in place and sync it, every 2 s** (`node/files/health`). Unlike a read, that cannot be served by the page cache. It needs no
  room and no commit of the journal, so it gets the 18 s of any other call. One mechanism finds both faults, and their end.

The tests mount ext4 on loop devices. `mount -o remount,ro` is refused while a node has files open, so they use `remount,abort`.
Without the fix both still failed after 120 s.

## Limits
A sector that nobody reads or writes is not found out. For the 20 s until a frozen node is down, a run that includes it stands still.
