# Transitivity: steps, with leaps between them

## The problem
Linear evaluation derives a path once, but takes a round for each edge, and an empty round costs 85 ms on 50 machines. A night that adds
one edge to the end of a path of 1,000 took 1,002 rounds. Doubling takes few rounds and is cubic.

## Four ways
All are in a6accdf, chosen by an environment variable. Rounds, and millions of triples derived, on 4 processes of 2 workers. All gave the
same number of facts. The machine was too busy for times.

| graph | steps | doubling | by component | leaps on thin deltas |
|---|---|---|---|---|
| a path of 1,000 edges | 1,001; 0.5 | 12; 167 | 3; 0.5 | 22; 1.0 |
| a night that joins its halves | 503; 0.25 | 4; 125 | 3; 0.5 | 10; 0.5 |
| a night that adds one edge at its end | 1,002; 0.001 | 3; 0.5 | 3; 0.5 | 10; 0.002 |
| a grid of 50 by 50 | 99; 3.1 | 9; 485 | 3; 1.6 | 31; 10 |
| a hierarchy of 500,000 classes, with instances | 33; 12.8 | 8; 54 | 4; 12.8 | 20; 12.9 |
| 10 million generated triples | 44; 42.2 | 44; 46.9 | 44; 42.7 | 44; 42.5 |
| their night | 44; 0.54 | 44; 0.61 | 44; 1.00 | 44; 0.54 |

**By component** gathers each component's direct triples on one worker, which searches from every subject. It has the fewest rounds and
derivations from nothing, and was the quickest on the grid. But a hierarchy is one component, which must fit one worker and keeps the
others waiting: the busiest of 8 had 1.8 to 4.5 times the mean on the first five rows, and that grows with the workers. As built it
also closes a touched component all over again, and takes 147 exchanges for the night instead of 101.

**A leap** joins the delta with all known triples instead of the direct ones. When the delta is just the longest paths, that doubles
them and derives each once. The step after it finds the longest again. It changes no flag, so any mix of steps and leaps is right, and
nothing has to go into a checkpoint: a resumed job takes four steps and leaps again.

## When to leap: two wrong guesses
We first leapt only on a thin delta, and waited after a wasteful leap, by a vote. But leaps pay on thick deltas too, since a hierarchy
that closes sooner hands its classes on as [sets](duplicates.md). And a thin delta is no protection: in a random graph the last, thin
deltas meet everything.

Now every second round after the fourth leaps, and a worker pays from a credit of two triples for each new one, plus what an empty
round costs. When that is spent it goes on in steps, within the round. No vote is needed (8f66edf). On 2 processes of 2 workers:

| graph | steps | leaps on thin deltas | **leaps on credit** |
|---|---|---|---|
| a path of 1,000 edges | 1,001; 0.5 | 22; 1.0 | 21; 1.0 |
| a night that joins two paths of 2,000 | 2,003; 4.0 | 10; 8.0 | 7; 8.0 |
| a grid of 50 by 50 | 99; 3.1 | 55; 9.3 | 23; 8.7 |
| 600 layers of 4, fully linked | 601; 11.5 | 69; 21 | 21; 18 |
| 3,000 nodes with two random edges each | 24; 15 | 18; **213** | 17; 31 |
| the hierarchy | 33; 12.8 | 22; 12.8 | 12; 15.9 |

Only transitivity leaps. A chain of other rules, such as equalities that depend on each other, still takes a round for each link.
