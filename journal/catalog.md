# The catalog as a state machine

**The problem.** Uploads, attempts, repair, merging and collection all run at once, on nodes whose knowledge is stale and which may
pause for any time. If each had to be right about the others, every pair would be a race. So all of them only *propose*, and one pure
function (`Catalog::apply`) refuses whatever would break a promise. The alternatives below were reasoned about, not built.

| question | chosen | instead of | because |
|---|---|---|---|
| When may a file be deleted? | Its name holds the *job* that made it; it may go once that job is closed and nothing refers to it. A closed job can record nothing. | An age limit. | A paused upload outlasts any limit. |
| Whose word on a copy counts? | That of a node's current process, while it is up. After a restart it is down until it has compared its disk with the catalog. | Trusting the node's id. | It may have confirmed a copy and then been rolled back. |
| Where does liveness live? | In the catalog. | In the leader's memory. | Placement and repair become pure functions, and every node works out its own repair from the same state. |
| What happens to a batch under the seal? | It is refused, and its node proposes it again afterwards. | Recording it for the version after. | If that attempt fails, the next version is not the sealed one, and the batch would have to change its number. |
| What stops a stream of batches from prolonging a run? | The third feed of an attempt seals. | Sealing at the first fixpoint. | That would hold acknowledgements for a whole feed in the common case of one late batch. |
| What lifts a stuck seal? | The end of the attempt. After 60 s without a checkpoint, a waiting upload gets 503. At first it ended the attempt, which threw away any sealed round longer than that. | A separate command. | Fewer states; the checkpoint is kept anyway. |
| How is a refusal made atomic? | Apply to a clone of persistent maps. | Validating before changing. | No command can get it wrong, and readers get their snapshots for free. |

A batch that is withdrawn before any version holds it is listed by that version under both `batches` and `withdrawn`. That keeps
both its acknowledgement and the first promise true.

## Placement
Shares follow workers to within one partition. Copies that had to be made, in `tests/placement.rs`:

| nodes | a node is lost: copies lost, made | a node joins: copies it takes, made |
|---|---|---|
| 5, of 4 workers | 32, 32 | 13, 13 |
| 50, of 4 workers | 32, 32 | 15, 17 |
| 199, of 1 worker, four to a machine | 8, 8 | 3, 3 |
| 11, of 1, 4 and 16 workers | 8, 9 | 64, 64 |

In the first three, all of the lost node's work went to nodes that already had its files. Chunks are not moved for balance, so a new
node holds only chunks that are saved or repaired after it joined. The [review](cluster-review.md) changed that.
Backups have since been confined to [a few partners](copysets.md).

## What it costs
One run of a throw-away benchmark on a busy 32-core machine (e719677), with ten segments in each partition:

| nodes, partitions, files | a checkpoint of every partition | a snapshot | publishing | a node's repair plan | placing a rebuild |
|---|---|---|---|---|---|
| 50, 800, 23,000 | 11 kB, 0.8 ms | 370 kB | 3 ms | 8 ms | 9 ms |
| 200, 3,200, 92,000 | 47 kB, 5.5 ms | 1.7 MB | 33 ms | 39 ms | 195 ms |

The repair plan looks at every file, on every node, twice a second. It is what would give way first. That
has [since changed](many-nodes.md).

## The simulation
`src/simulation` drives the real catalog and plans with futures that a seed interleaves. The coordinator and the engine in it are
stand-ins, deliberately more reckless than the real ones: they go on after a refusal, and ask to publish early. The real coordinator's
tasks are not in it; they are tested with processes. (Since 0886706 the coordinator's decisions are in the catalog's crate, and the
simulation drives the real ones.)

It passed its first 150 seeds, and I took that for done. Beyond them it found:

- An older version that had lost both copies of a segment stayed for ever, so the cluster never again reported full copies (seed 173,
  and the same symptom in each further thousand). Such versions are now dropped.
- A delayed `StartAttempt` whose layout had been replaced was refused as nonsense, which tells the caller not to retry (seed 180).
- A delayed `Join` can arrive long after its process has ended. That led me to see that one from an earlier disk made the catalog
  forget all copies of a healthy node. Now only the node's own check of its files forgets copies.

After these (23447c1), 6,000 seeds passed, with 18,293 versions published amid faults. Each of ten planted bugs is caught within the
first three seeds.
