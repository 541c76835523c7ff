# One checkpoint, for cheap thin rounds and for moving work

**A proposal. Nothing here is built:** [every second thin round is saved](cheaper-versions.md#thin-rounds) in its place. A figure is marked *measured*, with its source, or *guess*. What is said of today's code was read at 465ae3ed.

## The problem
Two pieces of work want to change the checkpoint, and it should change once.

- **A night should be cheaper.** On four nodes a checkpoint costs 20 to 30 ms of CPU, even for a round that holds nearly nothing. With one thin round in 16 saved, a run fell from 11.7 to 9.0 s of CPU,
  and no worker waited for a checkpoint any more (*measured* on 0.5, with a throw-away switch). That is the most that this design can gain. The switch broke the promise that a crash redoes at most three rounds, and the promise stays.
- **[Work should move between rounds](epochs.md).** Another node must be able to go on from any recent round, soon, and whichever nodes have failed since.

Today each round of each member takes all of these steps:

| step | where |
|---|---|
| All small segments are serialised again, changed or not. | `run/child/writer` |
| They become a new file, the *bundle*, which is created and synced on two nodes. A segment with terms gets a file of its own. | `run/member/saving` |
| The member calls the leader. | `run/member/reporting` |
| The voters commit a command. Every node is sent it, and clones the closure's lists of files to apply it. | `catalog/runs/checkpoints` |
| The last bundle is deleted, and the node tells its reasoning process to go on. | `follow_checkpoints` |

## Options
| | files a round | commits a round | |
|---|---|---|---|
| Save every second or third round. | fewer | fewer | *Measured* in [fewer exchanges](fewer-exchanges.md): an eighth less CPU, but longer waits, since a save then overlaps one round or none. |
| Call several thin rounds one, or save by time. | fewer | fewer | It only rewords the promise. |
| Do not sync. | as now | one | A power cut of the whole cluster would redo more than three rounds. |
| Append to a log, and commit each round. | none | one | The commit stays, which is the part that grows with the nodes and the partitions. It is a good first step. |
| A log for each partition, on that partition's homes. | none | none | A node calls up to eight partners in each round, even to say that nothing has changed. Going from nine bundles to one [gained 6%](thin-rounds.md). |
| **A log for each member, and no commit.** | none | none | Proposed. |

The commit can go because **nobody has seen a round**. No client is told anything that rests on one. Any round that all members have saved is a correct place to go on from, so the choice can wait until a failure asks for it.

## The design
A checkpoint is a *base* and a *tail*.

**The base** is today's `Checkpoint`, without bundles: every segment is a file on its partition's homes, and the catalog records it. A round is a base if any of these holds.
All workers know each of them alike, so the engine decides, and says so in `RoundEnd`.

- It is a fixpoint, or the first saved round of a changeset, of a portion or of an attempt. So a tail never changes which batches the closure has, and the check of `Saved::sharing` stays where it is.
- The triples that were added or retired since the last base exceed a limit, counted by the replicated cardinalities. About 4,000 for each partition matches today's 16 KiB (*guess*).
- The tail has 64 rounds.

A small change still passes over its first two rounds.

**The tail** is one open file for each member, named after the attempt's job, and mirrored on the nodes that would hold its bundle today. Each round that is no base appends one record:

| a record has | why |
|---|---|
| the cluster, the job, the member, the base's round and its own | A record of another attempt or history is never taken for this one's. |
| the patch to the header, and a hash of the whole header | Members must agree on it, as now. |
| for each partition that has changed, how many segments stay, and the bytes of the new ones | It is `Change`, with contents in place of labels. |
| the round's statistics | The report stays whole after a crash. |
| a checksum that includes that of the record before | A torn or damaged record ends the tail there. |

Between two bases the engine merges only segments that were made since the first of them, so a record is never much larger than the limit. Only speed depends on that.
A record is *saved* once `fdatasync` has returned on all mirrors. Records that wait share a call and a sync. The file is filled with zeros ahead of its end, so that a sync writes no metadata. A base begins a new file, and the old one goes once the catalog has that base.

**The limit of three rounds moves into the dataflow.** Every exchange's closing gets one more vote: whether this member has saved all rounds up to two before the present one. A base counts as saved when the member's catalog shows it.
At the end of a round all workers have the same last sum. If it is full, they go on. Otherwise each waits for its own member, and they hold one empty exchange. So the leader has no part in a thin round, and a save still overlaps nearly two.

**After a failure** the coordinator's roll call also asks each node how far its tails reach. The *cut* is the least, over the members, of the furthest round in any copy of that member's tail.
`StartAttempt` records the job, the cut, the header there, and which nodes have each tail. New owners fetch the records up to the cut, as they now fetch bundles. The run keeps that tail until it has its next base.

The first round after a cut is a base, which keeps recovery simple: there is never a tail on top of a tail. If that proves too dear under frequent crashes, let the new tail begin with the old one's segments.

## Invariants
1. Only one process appends to a tail, and no record is ever changed. So two copies differ only in length.
2. A cut is a round that *every* member's tail reaches without a gap, from the base that the catalog has, with the same header.
3. Once a cut is recorded, later records of that tail are never read. A paused member that wakes and appends does no harm, so no clock is needed.
4. No worker begins round `r + 3` before every member has saved round `r` on all its mirrors. So after the loss of any one node, the cut is at most three rounds back.
5. A tail that is short, damaged or missing costs only rounds. The base is always a correct start. If all copies of one tail are lost, up to 64 thin rounds are redone, where today all is rebuilt.
6. A version has no tail. Readers, backups and repair never meet one. A purge erases tails with the other files of their jobs.
7. A tail is not collected between the end of its attempt and the next cut. This is new: today an ended job's unrecorded files may go at once.

The roll call must wait for, or give up on, the same nodes as it does for a checkpoint's holders. Otherwise a restart of the whole cluster would cut at the base, because some nodes were a second late.

## What it should gain
A thin round would cost a member one call, and two appends with their syncs: 0.5 to 1 ms of CPU (*guess*), against the 5 to 7.5 that were measured. A night of 85 rounds would have about ten bases (*guess*).
A base costs more than now, since each small segment gets a file. With 4,096 partitions that may be too much, and a base could then keep its bundle. Measure it before deleting bundles.

## Planted bugs
| name | the bug | what should catch it |
|---|---|---|
| `cut-at-the-longest-tail` | The cut is the furthest round of any member. | the simulation: a wrong closure |
| `tail-past-the-cut` | A new owner reads all the records that it finds. | the simulation, with a member that goes on after its attempt has ended |
| `tail-of-another-base` | The base's round is not compared. | the simulation, with a base that was proposed and never recorded |
| `tail-collected` | Invariant 7 is dropped. | `crash_in_round_30`, with `--collect-after 0s` |
| `vote-before-the-mirror` | A member votes once its own disk has the record. | `crash_in_round_30`, with a slow mirror and a node that does not return |
| `torn-record` | The checksum is not checked. | a test that cuts and damages a tail at every byte |

## Steps
Each leaves the tests passing. The first two can be done side by side.

1. **The file** (`node/files/tail`, new): append, mirror, read up to a round, with a fuzz target. It knows nothing of rounds' contents.
2. **The engine** (`execution/host`, `worker/mod`, `state/store/merges`, `dataflow/tally`): `RoundEnd::is_base`, the bound on merges, and the vote. `Host` gets `saved_through` and `wait_until_saved`. At first every round is a base.
3. **Tails in place of bundles, still committed** (`run/child/writer`, `run/member/{saving,supply}`, `catalog/runs/checkpoints`, `catalog/simulation/attempt`). A thin round's command names only its round and header. Time this by itself.
4. **No commit** (`catalog/coordinator/{mod,tracker,step}`, `catalog/runs/attempts`, `run/coordinator`, `run/member/reporting`): the cut, and the planted bugs. Members send their statistics with each base, and four times a second for the live report.

Whoever builds this owns those files until step 4 has landed. [Epochs](epochs.md) need only `Host`'s two calls and the cut, and work with today's checkpoints until then. With epochs, read "epoch" for "attempt" above.

Some tests count checkpoints, or strike at the failpoints `checkpoint-before-copies` and `checkpoint-after-copies`. One pauses the coordinator at its 41st checkpoint, which a night would no longer have.
They need replacements that are as strict, checked by somebody else. The coordinator also looks terms up in a checkpoint's files to explain a runaway, and will see them only from the next base on.
