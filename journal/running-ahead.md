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
