# Epochs: moving work without ending the attempt

**A proposal. Nothing here is built.** A figure is marked *measured*, with its source, or *guess*. What is said of today's code was *read* at 465ae3ed, and of timely at 0.32.0.
[One checkpoint](one-checkpoint.md) goes with this entry, and [costs that grow](costs-that-grow.md) has threads, connections, small updates and overload. [The baseline](failures-baseline.md) has the figures to beat.

## The problem
| on 0.5 (*measured*, once each) | | target |
|---|---|---|
| One node of six has a third of its core. | A night takes 5 times as long, and 9 if the slowness moves. | 1.5 and 2 |
| Crashes come more often than the longest round. | Twelve attempts all began at round 0. | 3 times the usual time |
| Both holders of a partition are lost. | Everything is rebuilt from the batches. | no rebuild |
| 200 nodes share eight cores. | Each verdict of "too slow" brought the next, and nothing was published. | two attempts |

An attempt ties together four things that need not change together (*read*):

| an attempt fixes | so any change |
|---|---|
| the processes (`Resting::keep` keeps only one that has published) | kills every reasoning process, with its caches |
| the links (`child/sockets` greets with the attempt's id) | dials all again |
| who works on a partition (`homes[0]`) | needs a new attempt |
| who holds it (`next_attempt` places on the attempt's nodes alone) | gives a node that is left out no copies either, so all its files are copied: 11 GB [for each verdict](forty-eight.md#losing-a-machine) |

The last row is the dearest. It is why a verdict has to wait for ten seconds of harm, and why one verdict brings the next.
**Cheap restarts alone do not mend the second target:** a round that is longer than the time between crashes never ends, however quickly it begins again.

## Options
| | a crash costs | |
|---|---|---|
| Tune the detectors. | as now | Moves stay dear, so they stay late. |
| Redo only the lost partitions, as Spark does. Survivors keep what they sent, and an heir replays the round. | the lost worker's part of the round, while all others wait | The heir must send exactly what the lost worker sent, or survivors hold ids that nobody has given. But its exchanges depend on its memory (`Execution::budget`) and on the order of arrival. All 44 places that end an exchange would have to be made repeatable, and every message kept. |
| Both holders do all the work. | nothing | Twice the CPU in every night, and the same need to repeat exactly. |
| Lend single joins to a partition's backup. | as now | It helps only a slow node, which still takes part in every exchange and does every insertion. |
| **Epochs, and rounds in slices.** All go back to the last saved step, in the same processes. Steps get shorter if crashes are frequent. | half a step, and a change of epoch | Proposed. It uses the one path of resuming that is already tested. |

So survivors keep their processes, links, open segments, caches and saved steps, but **not the step that was under way**. That is enough. With failures at random, `m` apart on average, steps of `s` and a change that costs `c`, a run takes `(e^(s/m) - 1) / (s/m) * (1 + c/m)` times as long.
A thousand machines that each go at 5% an hour have `m` = 72 s. With `c` = 5 s (*guess*), the longest step [that was measured](forty-eight.md), 143 s, gives 3.4, and steps of 15 s give 1.2.

## Owners apart from homes
The attempt gets a field of its own, and `Placement` says only where the files are.

```rust
/// Who does what, from one saved round on.
struct Epoch {
    number: u32,
    /// The nodes that reason, in the order of their processes.
    members: Vec<NodeId>,
    /// For each partition, one of its homes that has it whole.
    owners: Vec<NodeId>,
    /// Where new segments go while a home is away.
    stand_ins: BTreeMap<u32, NodeId>,
    from_round: u32,
    /// Into how many slices a large round is cut.
    slices: u32,
}
```

- A node that owns nothing is no member. It is in no exchange and relays nothing in the grid, but stays a home. So **relieving a slow node copies no file**, and can be undone for the same small price.
- A home that is down keeps its place until it is *gone*, as it does between runs today. Meanwhile a stand-in takes the new segments, and old ones are not copied. A node that returns fetches what it has missed, and can own again in the same run.
- Publication still needs every partition whole on enough machines that are up. If only that is lacking, repair begins at once, without waiting for `--gone-after`.
- `policy/primaries` already passes partitions along chains of partners without copying. With four partitions a worker, whoever inherits one has five, so 1.25 is the floor. Eight would give 1.125 among nine nodes or more, and 1.25 still among six.

`RunCommand::NextEpoch { term, attempt, after, epoch }` is refused unless `after` is the present number. Checkpoints, shares of chunks, faults and reports name their epoch.
A node that restarts or falls silent now ends the *epoch* (`end_attempt_with`). An attempt ends only for a rebuild, a doubling, a cancellation, a recovery of the voters, or its fixpoint. Its job stays open, and file names get the epoch's number.

## A change of epoch
**After a failure,** the command names the last saved round. Each node tells its reasoning process, which sets the flag that `unwind_if` reads. The workers unwind, and start the next `Execution` from that round.

**For a planned move,** such as a SIGTERM, the catalog first records the wish. Each member votes for it in its exchanges once it has seen it. At the first end of a round with any such vote, all workers stop, and that round is saved. Nothing is redone.
A stopping node waits for that, hands over the lead, and gives up after a few seconds, when it counts as a crash. That limit only costs time.

**Timely cannot change its workers, so each epoch is a new timely computation, on links that stay.** A link belongs to a pair of processes, and is greeted with the cluster and both processes' names.
It carries frames of `(attempt, epoch, hop, bytes)`. Timely is given a `Stream` that is one epoch's part of a link. Frames of an earlier epoch are dropped, and those of a later one wait, which the window of waves bounds.

Three things in timely need care, and a prototype should meet them first (*read*):
- Its threads panic on an end of stream, and a queue that is dropped while unwinding poisons its other end. Either let those threads die, and have `report_panics` pass over an ended epoch's, or end each stream with timely's empty header.
- `run_in_turn` and the router leak the connections after an error (`mem::forget`, `ManuallyDrop`). A process that lives on must free them.
- Only waits and a join's look-ups read the flag. Sorting, numbering and merging must too. A process that has not unwound in some seconds is killed, as today, and then joins like a new node.

**What a worker keeps.** Its `Tables` are dropped at every change, and made again as on resuming today. They hold the effects of the abandoned round: above all, `SentFilter` would hold back candidates that nobody has any more.
Making them took 0.56 s of CPU on 32 workers with thousands of predicates (*measured*). To keep them, an heir that was no member would have to be sent them, so leave that until a profile asks for it.

Segments that an execution starts with are never merged (`inherited`). That must come to mean those that the *run* started with, or each epoch would leave a layer of them.
A change should take 30 to 100 ms on six nodes (*guess*): one commit, an exchange to agree, and the tables.

## Rounds in slices
`slices` is 1 at first, so **a night without faults does no more than now**. It doubles, up to 64, whenever an epoch ends by a failure without having saved a step. It halves after eight saved steps in a row, and the next run starts with it. No clock is involved.
A slice ends like a round, with a checkpoint, and the header says which phase and slice comes next. Reports and the promise still count whole rounds. A thin round is never cut.

| phase | a slice is | it leaves | difficulty (*guess*) |
|---|---|---|---|
| loading | a portion: `PORTIONS_MAX` and the least size follow `slices` | a pending segment, [as now](portions.md) | small, but more dictionaries to search |
| a join | the plans, on one in `slices` of each partition's blocks of triggers | its candidates, as a pending sorted run | medium |
| an insertion, and the last portion's merge | a range of each partition's pending runs | segments of the delta's generation; insertion already has passes | medium |
| a deletion's consequences, and deriving again | as a join | pending suspects or candidates | large |
| equality; closing an equivalence | not cut | | |
| the upper layer | its steps, as now | | none |

Slices must be fixed by what is stored, such as ranges of keys, and never by a worker or its memory, since the next epoch has others. Plans may differ between epochs, and so may their triggers. So a join's slices
must divide the *delta* of each delta rule, whichever atom a plan begins with, and for an unsettled rule one atom that the header names. That is the hardest point of this design. A plan that cannot be cut so runs whole, in the first slice.
A rule is settled only after its last slice. Pending candidates cost one more write and copy, perhaps a tenth of a round (*guess*), and only while crashes are frequent.

Build the first three rows, and then measure which step is the longest. A giant merge of cliques remains a step that needs a quiet spell.

## A slow node
Suppose that a share `x` of a night passes at a third of the speed before the move. Then `3x + 1.25(1 - x)` must be under 1.5, so `x` is under a seventh. But the first three rounds are [half of a night or more](grid.md). So waiting for a round's statistics is too late.

- **Measure all the time, and keep it across runs.** A node reports, with its heartbeat, the share of the last half second in which its threads were ready and did not run (`schedstat`, throttling, steal). Under steady requests the first epoch then leaves it out already.
  In a run, a member also reports how long it has waited in exchanges. The one that never waits is the slowest. As now, its time counts only for a typical amount of work, so that a hub is not taken for a slow machine.
- **Rent or buy, with the true price.** Move at the next end of a step if the time lost exceeds the last change of epoch. Abandon the step only once the time lost exceeds what it has done so far. `coordinator/weighing` has this rule, and loses its ten seconds and its copying.
  An abandoned step doubles `slices` too, which is what helps against slowness that moves.
- **Reads must leave it too.** 1,500 look-ups a second are about 30% of six nodes' capacity (*measured*), so a node at a third has nothing left for its worker. That is probably why the night takes five times as long, and not three (*guess*).
  A relieved node is asked last for its partitions, and passes its clients' queries on whole.
- It still syncs new segments as a home, and a base waits for that. If that shows, give it a stand-in too.

## No storm of verdicts
Most of the loop goes with the copying and the restarts. Four rules bound the rest. They are in the catalog, so a new leader keeps them, and `AvoidedNodes` moves there.

1. A verdict compares a node with the median. If over a quarter of the nodes are short of CPU, there is none. Today up to half may be called slow.
2. At most one node in ten is relieved, and at least one. A worse one may take its place.
3. Moves are paid from a budget. It starts at two, and gains one for each stretch of saved work that took ten times as long as the last change of epoch. So moves that do not help cost a tenth at most.
4. Silence is a verdict too. While over a quarter of the heartbeats are late, or the leader is itself stalled, the limits for silence and for links double, up to a minute. A connection that is refused or reset still counts at once.

With 200 nodes on one machine the Raft term also reached 62. Nothing above mends that, and the election timeout needs rule 4 as well.

## A lost pair of holders
A partition cannot be derived again by itself: it has the only texts of its terms, whose ids all other partitions use, and numbering does not repeat.

| | chance that a partition is out of reach, with 1% of 1,000 machines down | at 5% an hour and five minutes to repair | disk |
|---|---|---|---|
| two copies | 30% | every 36 minutes | 61 bytes a triple (*measured*) |
| **three copies** | under 0.4% | every 40 hours or more | about 79 |
| two, and the archive | 30%, and then a download and a night | the same | 61, and 18 in the archive |
| parity across partitions | small | | less, but an heir would have to decode before it works |

The chances are worked out for eight partners, 4,096 partitions and independent failures. The disk takes one copy to be half of the 35 bytes that [a rebuild needs](forty-eight.md#what-would-meet-the-targets).

**Default to three copies from 32 machines on.** The setting exists. It also gives each partition two heirs, and a base can then be recorded with two of three copies, so that a slow home holds up only the publication. It costs half as much again in syncs and copying, which must be timed.

The archive is the second step, for those who lack the disk. It holds the segments of some recent version, and lags. So the run goes back to that version *as a whole*, fetches what no node has, and takes the later batches as one night.
Reads of the lost partitions get 503 until then, since versions must rise. A purge has to erase those segments too.

## Invariants
1. In one epoch a partition has one owner, and it starts from exactly the saved round that the catalog names.
2. No message of one epoch is opened in another. The epoch is in each frame, and independently in the tally's `step`.
3. An exchange ends as now, by the frontier and the tally of all of its epoch's workers. **No exchange ever ends without a member**: its epoch ends. So a fixpoint is still a whole round of one epoch that changed nothing.
4. A checkpoint is made of one epoch's reports, and is refused once that epoch has ended.
5. All that outlives an epoch in a process is immutable, and named by a file or a saved round.
6. A portion is shared out in one epoch, and is saved whole or loaded again.
7. While a header names a slice, nothing is a fixpoint, and each earlier slice's output is in the checkpoint.
8. Owning changes no holder. Publication's checks do not change.
9. Clocks decide only when to propose `NextEpoch`. Any sequence of those is safe.

## Planted bugs
The catalog's simulation should propose epochs at random, and let members of old ones go on. Its toy reasoning needs slices. The engine's tests get a host that changes the owners at every exchange in turn, and compare with the reference.

| name | the bug | caught by |
|---|---|---|
| `checkpoint-of-an-ended-epoch` | The catalog checks only the attempt. | the simulation |
| `reports-of-two-epochs` | The tracker keeps its reports over a change. | the simulation |
| `shares-outlive-their-epoch` | The chunks of a lost member go to nobody. | the simulation |
| `owner-without-its-files` | A home that has just returned owns at once, with its old list. | the simulation |
| `file-name-used-again` | Names lack the epoch. | the simulation |
| `stand-in-counts-as-whole` | A stand-in's new segments count as a copy of the partition. | the simulation's check of copies |
| `slice-skipped`, `fixpoint-within-a-round` | An epoch resumes a slice late, or an empty slice ends the run. | the simulation, and the engine's tests |
| `slices-by-plan` | A slice is cut from a plan's trigger. | the engine's tests, with other memory in each epoch |
| `sent-filter-survives` | `Tables` are kept over an abandoned round. | the engine's tests, and `faults/` |
| `frame-of-an-ended-epoch` | A link passes it on. | the tally must stop the run, in `engine/tests/network.rs` |
| `verdicts-without-a-budget` | Rule 3 is dropped. | the simulation, as a run that does not end |

## Steps
Three lines of work share no files until they meet. Each step passes the tests by itself, and should be timed by itself.

| | step | files | done when |
|---|---|---|---|
| A1 | Owners apart from homes, and stand-ins. A change is still a new attempt. | `catalog/policy/{placement,primaries,repair}`, `catalog/runs/attempts`, `run/member/{spec,supply,saving}` | Leaving a node out copies no old segment. |
| A2 | `Epoch` and `NextEpoch`. Members still start new processes for each. | `catalog/runs/{epochs,command,checkpoints,report}`, `coordinator/tracker`, `simulation`, `api/run` | The simulation catches its six bugs. |
| A3 | Verdicts and their budget in the catalog. | `coordinator/{avoided,weighing,pace}`, `consensus/slow`, `run/coordinator/statistics` | 200 local nodes publish. |
| B1 | Workers unwind, and take another assignment with other peers. | `engine/worker/launch`, `engine/dataflow/{abandon,line,router,tally}` | A thousand changes leak no thread and no memory. |
| B2 | Links that outlast an attempt. | `run/child/{mod,sockets,parent}`, `run/member/{mod,resting,process}`, `run/pipe` | Survivors keep their process ids through a kill. |
| B3 | Planned moves, and SIGTERM. It needs A2. | `engine/worker/mod`, `run/child/host`, `server` | The scenes `stops` and `slow`. |
| C1 | Three copies by default; portions that follow `slices`. | `catalog/settings`, `catalog/runs/loading` | `pair`, with three copies |
| C2 | Slices of insertions, and then of joins, forced by `Tuning` in tests. | `engine/operators/{insert,join,candidates}`, `engine/load`, `store`'s header | Random histories pass with 1, 2 and 7 slices. |
| C3 | `slices` follows the failures; then deletions. It needs A2. | `coordinator`, `engine/maintain/deletion` | `rebuild`, `crashes` and `moving` |

Begin with A1 and B1. A1 should give most of the gain against storms, and B1 is where the design may fail. If it does, A1, A2 and C still stand, with a new process for each epoch.
A1 and step 3 of [the checkpoint](one-checkpoint.md#steps) both change `run/member/saving`, so A1 goes first. C2 meets any work on the speed of joins and deletions.

**An epoch that throws work away must count as an attempt in reports.** The fault tests and the target of two attempts count those, and a new name must not meet a target.
