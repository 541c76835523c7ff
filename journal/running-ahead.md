# Nearly empty rounds

## The problem
Reachability along a path of 200,000 takes 200,000 rounds of one fact. 0.1 took 18 s on one core and longer on more; Soufflé takes 0.3. To come
near, a step may cost about a microsecond. A barrier among 16 threads costs a hundred times that, and on a cluster each round is also a checkpoint.

## Options
Only the last was built (8033a7e).

| option | |
|---|---|
| cheaper rounds | Done anyway: a round skips idle partitions and rules. It cannot reach a microsecond. |
| several joins to a checkpoint | Saves the checkpoints, and none of the barriers. |
| one worker takes over, with a mutable table of new facts | A second store and a second semi-naive loop, whose state must be handed back exactly. |
| **run ahead** | Chosen. |

After 64 nearly empty rounds, each worker takes its few new triples and follows them by itself, with the ordinary plans and matcher. It reads the partitions of
its whole process, which are immutable. Across processes it uses broadcast tables, which are fetched for the predicates that are not growing.

What makes it small is that **it has no duty**. All that it finds is true, and goes in as ordinary candidates, which the next round joins again. So it may drop
any match that needs a message, and stop at any time, and a checkpoint need not know of it. The price is that each fact is derived twice. Its credit grows with what it has found,
up to two million steps between checkpoints.

The path now takes 74 rounds and 0.2 s. On 8 virtual machines it takes 109 rounds and 3.2 s.

## A trap
Linear chains mark their output as not to be started from. Two workers that each run ahead could mark one another's starting triples, and then no start would be
left. This was seen on paper, not in a test. So those rules do not run ahead; transitivity has [doubling](transitivity.md) instead.

## What is left
It does not join two triples that it has just found itself, and it does not test values. Across processes it needs the static predicates to fit the broadcast allowance of
two million triples. A frontier wider than 256 still takes a round for each step.

## Through chains, and along many paths (0.7)
**The problem.** A thin round takes 0.35 s on 200 machines, and running ahead stopped at the first step through a superclass. That is how OWL is usually written, so [a path took two rounds for each edge](bugs/engine-long-path-under-restriction-takes-two-rounds-an-edge.md).
We wrote eleven such recursions of 400 steps, and ran them under `owl-rl` on three nodes of one worker. Rounds; exchanges:

| each step is | 21f3c8a3 | now |
|---|--:|--:|
| a superclass and `allValuesFrom` | 802; 2,290 | 66; 82 |
| `someValuesFrom` and a superclass | 801; 2,287 | 66; 82 |
| the same, within an intersection with a stored class | 1,078; 3,589 | 73; 237 |
| an intersection of two new classes | 1,605; 5,203 | 73; 229 |
| a property chain of two; of three; with an inverse | 67 to 69; 94 to 102 | 66 to 69; 93 to 104 |
| a cell of a union's list, or of `oneOf` | 72; 110 and 69; 95 | 73; 118 and 72; 112 |
| a cell of `owl:AllDifferent` | 332; 1,108 | 96; 217 |
| a key that needs the last equality | 402; 3,110 | 402; 2,493 |

**Linear chains.** The trap above needs a triple to arrive as a chain's output before it arrives as direct.

| option | |
|---|---|
| Send a chain's output as direct | Safe, and one line. But the next round, and every later change of the schema, then applies the chain to each superclass: the square of the depth for each instance. |
| Follow a chain's output, but leave it to the next round to derive | A triple would be older than its premise. A deletion could then spare that premise for the sake of its own consequence. Seen on paper. |
| **Send each direct find as an amendment** | Chosen. It gets its flag in whatever order the copies arrive, as equality's rewriting does. |

The trap is still known only on paper. With the amendment taken out, `no_chain_loses_its_start` passed its 40 histories, and its long form had found nothing when it was stopped after 110 s on a busy machine.
So those tests show that running through chains is exact, but not that the amendment is needed.

**Tables on demand.** They had been guessed from the round's plans, and only for predicates that were constants there. Two restrictions on different properties make the predicate a column, so no real ontology got its tables.
Now a worker notes the look-ups that it had to drop, and the next try fetches those predicates. The notes travel in the exchange that a try had anyway. A predicate that still grows, such as `rdf:type`, is fetched only after three tries in vain.

**Its own finds.** A look-up by subject also sees what the worker has just found. That made the fourth row. The ordinary join pays nothing for it, since the test is a constant of its type.

**Many paths.** The limit of 256 new triples was for the whole cluster. Between processes it is now 1,000 for each worker: 400 paths of 300 edges take under 80 rounds.
A wrong guess came with that: the round after a good try was thin enough for another, which walked the same triples again, since a worker cannot see what other processes have stored. So an ordinary round now follows each good try.

**Giving up.** A try costs two or three exchanges, and was made in every thin round. After eight in vain the pauses now grow by squares. With pauses that grew by one, 600 such rounds had 723 exchanges, against 610 with no tries at all. They now have under 1.15 times as many.

**What it costs.** All that one try finds has one birth, so a later deletion finds no older reasons among it, and retires and rederives more. That now also holds for these recursions.
A growing table is sent to all workers for the rest of the execution, up to the allowance. No time was measured, only rounds, exchanges and derivations.

**What is left.**
- The first 64 thin rounds, which are 22 s on 200 machines. Beginning sooner would give the generated cascades of 40 steps one birth.
- Across processes, a predicate of over a million triples is not broadcast, and neither is `rdf:type` in a large store. Such a path, or one that asks for a stored class at each step, still takes a round a step.
  The cure is to pass a row straight to its owner, without a barrier. But routers hold a packet until the frontier moves, so that needs a second way between the processes.
- Equalities that depend on each other, tests on values across processes, and every round of a deletion.
