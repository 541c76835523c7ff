# Saving small batches in groups

**The problem.** A small update took two commits (its job, and its record), a file with two fsyncs on each of three disks, three reads back, and a
confirmation from three history files. Fifty clients got 411 saves a second out of six one-core nodes, at 11 CPU-ms each. Raft and the history files already shared their
fsyncs. What was not shared was the files, the commands and the calls.

**What was built** (`ingest/group`). An upload keeps up to 16 KiB of chunks in memory, and opens no job until it needs one. The first small batch to reach a
node leads a group. Others join while it waits for the group before, and then for its job. The group has one pack, one command and one confirmation.
No timer delays a batch that is alone, and a group of one is saved just as before, with a file of its own.

- **A group has one try.** Whoever is not on record afterwards goes on alone, through the old path with its retries and refusals. So the group needs no
  errors of its own, and its command returns no list of outcomes, of which the replica would have kept 4,096.
- **The leader proposes for all the clients.** If any has left once the turn is taken, the group fails, since that client may already have sent a later change elsewhere.
- **A group that hangs holds up the next for 100 ms at most.**
- **A pack may hold the bytes of a batch that was refused.** They go when the pack is sealed or purged.
- Conditional updates, drafts and restores go alone. In a group, all but the first of the conditional ones would be refused.

**What it gains.** `benchmarks/long_history.py --updates 3000 --rest 0`, three times each in turn, on a disk and four cores of a very crowded machine. The release build of 0.3 ran against
df8f056d in the `fast` profile.

| | 0.3 | in groups |
|---|---|---|
| CPU-ms of all nodes for a save | 5.0, 7.5, 6.2 | 3.1, 3.3, 4.2 |
| saves a second, mostly noise | 310, 217, 245 | 419, 367, 189 |

That is 1.9 times less CPU by the medians. **The aim of three times the saves was not shown.** Of what is left, 47% is in the runtime that serves requests, 45% in that of consensus, 4% in the
log's writer and 4% in the sandboxes. Each update still asks the leader twice how far the log is committed, and passes between threads many times. Those are the next things to try.

**Not built.** Opening the next job ahead of time would take one commit off a lone client's wait. But a node notices the chunks of a lost history by their jobs
being unknown to the catalog, and a job opened before a fork and used after it would hide its chunk.
