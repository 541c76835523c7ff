# Epochs: moving work cheaply

An *epoch* is a stretch of a run in which it is fixed who does what. **An attempt serves as one**, so reports count each.
Owners apart from homes, relief and a budget for moves are built. Processes that outlive an attempt, and slices of rounds, are not. [The baseline](failures-baseline.md) has the method and the figures.

## The problem
| on 0.5 (*measured*, once each) | | target |
|---|---|---|
| One node of six has a third of its core. | A night takes 5 times as long, and 9 if the slowness moves. | 1.5 and 2 |
| Crashes come more often than the longest round. | Twelve attempts all began at round 0. | 3 times the usual time |
| Both holders of a partition are lost. | Everything is rebuilt from the batches. | no rebuild |
| 200 nodes share eight cores. | Each verdict of "too slow" brought the next, and nothing was published. | two attempts |

An attempt tied together the processes, the links, who works on a partition, and who holds it. The last was the dearest: a node that was left out got no copies either, so all its files were copied,
11 GB [for each verdict](forty-eight.md#losing-a-machine). That is why a verdict had to wait for ten seconds of harm, and why one verdict brought the next.

## Options
| | a crash costs | |
|---|---|---|
| Tune the detectors. | as now | Moves stay dear, so they stay late. |
| Redo only the lost partitions, as Spark does. Survivors keep what they sent, and an heir replays the round. | the lost worker's part of the round, while all others wait | The heir must send exactly what the lost worker sent, or survivors hold ids that nobody has given. But its exchanges depend on its memory (`Execution::budget`) and on the order of arrival. All 44 places that end an exchange would have to be made repeatable, and every message kept. |
| Both holders do all the work. | nothing | Twice the CPU in every night, and the same need to repeat exactly. |
| Lend single joins to a partition's backup. | as now | It helps only a slow node, which still takes part in every exchange and does every insertion. |
| **Cheap changes, and rounds in slices.** All go back to the last saved step. Steps get shorter if crashes are frequent. | half a step, and a change of epoch | Chosen. It uses the one path of resuming that is already tested. |

So survivors keep their files and saved steps, but **not the step that was under way**. That is enough. With failures at random, `m` apart on average, steps of `s` and a change that costs `c`, a run takes `(e^(s/m) - 1) / (s/m) * (1 + c/m)` times as long.
A thousand machines that each go at 5% an hour have `m` = 72 s. With `c` = 5 s (*guess*), the longest step [that was measured](forty-eight.md), 143 s, gives 3.4, and steps of 15 s give 1.2.

## Owners apart from homes
`Placement` says only where the files are. An attempt has its own *keepers* for each partition: the owner, and the nodes that get its new segments (`policy/keepers`).

- A node that owns nothing is no member. It is in no exchange, but stays a home. So **relieving a slow node copies no file**, and is undone for the same small price.
- A home that is down keeps its place until it is gone. Meanwhile a *stand-in* takes the new segments, and old ones are not copied. A node that returns fetches what it has missed.
- A node that is up, but whose disk or links are at fault, gives up its homes unless there is a spare copy. That does copy its files.
- Publication still needs every partition whole on enough machines that are up. So with two copies, a node that is still down at the fixpoint does cost a copy of its files.
- With four partitions a worker, whoever inherits one has five. So 1.25 is the floor for a night that is bound by its workers.

Owning changes no holder, and publication's checks are as they were. Clocks decide only when to propose a move, and any sequence of moves is safe.

## A slow node
Suppose that a share `x` of a night passes at a third of the speed before the move. Then `3x + 1.25(1 - x)` must be under 1.5, so `x` is under a seventh. But the first three rounds are [half of a night or more](grid.md). So waiting for a round's statistics is too late.

- **Measure all the time** (`consensus/slow/cpu`). A heartbeat's reply says what share of its cores a node is allowed, and what other programs leave it. The leader records the few worst in the catalog as *relieved*, so the next run leaves them out from its start.
- **Rent or buy** (`coordinator/relief`). An open attempt ends once staying has cost as much as the step under way and a start.
- **Reads leave it too** (`read/queries/passing_on`). It is asked last for its partitions, and passes its clients' look-ups on whole. It also hands over the lead, if a limit is the cause.

### Mistakes
- **What the host steals counted as a shortage.** On 48 real machines it was 0% while a node was idle, and 20 to 40% while it was busy. So a relieved node "recovered", got work, and was relieved again: 76 attempts in seven minutes, without any fault.
  No test on one machine could show that. Now steal does not count, a recovery ends no attempt, and a long run heeds only limits, and otherwise goes by its own rounds.
- The budget counted only the work that a move threw away at full speed, and so let those 76 through. It now counts all the time since the last checkpoint.
- One node that had to give up its homes made the attempt place *all* partitions anew. So when 48 machines were started together, seven that were seconds late lost all of theirs. Now only that node's partitions move,
  and a new leader waits up to five seconds if four nodes or more are absent.
- A look-up that was passed on fell back to the slow node after a short wait. That gave it most work when it was furthest behind, and 832 reads were refused. Now a second node is asked.
- A neighbour of low priority fills an idle core, but gives way. So a node that seems crowded spins for 50 ms, to see what it would get.

## No storm of verdicts
1. A node is compared with the median. If the typical node, or over a quarter of them, is short of CPU, nobody is relieved for what neighbours take.
2. At most one node in ten is relieved, and at least one. A clearly worse one may take its place.
3. A run has two moves for free. The next needs the run to be four times as old as all moves have cost, and that factor doubles each time (`runs/moves`). The count is in the catalog, so a new leader keeps it.
4. Waiting for a core is no stall. With 72 nodes on three cores, each new leader took itself for stalled and handed over, five times in one night.

The limits for heartbeats and elections [stretch on a crowded cluster](strain.md). The list of nodes that are avoided for a fault still lives in the leader.

## A change of epoch
It is a new attempt, with new processes. A node that gets SIGTERM first waits up to five seconds for the next checkpoint, so that little is redone.

**Keeping the survivors' processes and links was planned, and is not built.** On six nodes, starting and connecting took 30 to 50 ms of a change, and that is all that it would save. Making the tables takes as long again, and they cannot be kept:
`SentFilter` would hold back candidates that nobody has any more. Segments are mapped, so their cache outlives a process anyway. Measure a start on hundreds of machines before deciding again.

For whoever builds it: timely cannot change its workers, so each epoch is a new computation, on links whose frames name their epoch. Its threads panic on an end of stream, but its empty header ends a stream cleanly.
`run_in_turn` and the router leak their connections after an error, and sorting and merging do not read the flag that unwinds. The hard part is to agree who is still in the old computation.

## Rounds in slices
Portions halve, down to an eighth, whenever an attempt fails without having saved a step. Eight saved steps undo that. A new closure also [takes its input in slices](slices.md), which was built in place of the plan below.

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

## A lost pair of holders
A partition cannot be derived again by itself: it has the only texts of its terms, whose ids all other partitions use, and numbering does not repeat.

| | chance that a partition is out of reach, with 1% of 1,000 machines down | at 5% an hour and five minutes to repair | disk |
|---|---|---|---|
| two copies | 30% | every 36 minutes | 61 bytes a triple (*measured*) |
| **three copies** | under 0.4% | every 40 hours or more | about 79 |
| two, and the archive | 30%, and then a download and a night | the same | 61, and 18 in the archive |
| parity across partitions | small | | less, but an heir would have to decode before it works |

The chances are worked out for eight partners, 4,096 partitions and independent failures. The disk takes one copy to be half of the 35 bytes that [a rebuild needs](forty-eight.md#what-would-meet-the-targets).

Large clusters now have [a spare copy](spare-copy.md).

The archive would be a second step, which is **not built**, for those who lack the disk. It holds the segments of some recent version, and lags. So the run goes back to that version *as a whole*, fetches what no node has, and takes the later batches as one night.
Reads of the lost partitions get 503 until then, since versions must rise. A purge has to erase those segments too.

## What checks it
The catalog's simulation relieves nodes and moves work at random. `faults/` has the scenarios `relief` and `stand-ins`.

| planted bug | | caught by |
|---|---|---|
| `stand-in-counts-as-whole` | A stand-in's new segments count as a copy of the partition. | the simulation, and `faults/` |
| `moves-without-a-budget` | Rule 3 is dropped. | the simulation |
