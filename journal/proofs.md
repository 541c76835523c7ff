# Proofs without a record of derivations

Timings are from a 32-core machine whose load was 60 to 100.

## The problem
A closure does not say which fact came first, so following rules backwards can prove a fact by itself. Equality makes it worse: stored
triples name representatives, and so take for granted the very merge that may need proving.

## Options
Only the last was built.
- **Store a round or a reason with each triple.** It would make search trivial, but every run would pay, and `verify` would be trusting the engine.
- **Search backwards in the original terms.** Every variable then has a choice among up to 50,000 names, and we did not see how to make it complete.
- **Guess backwards, prove forwards** (6cb2e72). The backward search only gathers asserted triples, and a small reasoner derives the goal from
  them. A wrong guess costs time and nothing else.

At 20 million triples in one process, the median of 300 random facts took 1 ms and 10 round trips. Facts of the last rounds, with 22 ways to
each step, took 0.13 to 0.22 s and 200 to 300 round trips. Through HTTP on three nodes, with the batches named, six deep facts took 0.4 to 0.9 s, and
members of six cliques of 50,000 took 0.3 to 1.3 s; the slowest had 3.4 MB of JSON.

## What went wrong
The search follows its newest leaf, and we took that to be an arbitrary one. It was the one with the highest id, which in ordered input lies furthest from
the source. On 40 layers of 200, each step with 20 edges from the layer before:

| further edges into each step | in order of ids | shuffled |
|---|---|---|
| 1 from the next layer | 2.3 s | 0.05 s |
| 5 from its own and 5 from the next | 12 s | 0.26 s |
| 20 from the next | over 25 s | 4.7 to 12 s |

The last row is a random walk, and stays slow. So do closures in which nearly every triple follows from every other: the worst of some 300 random
ones took 19 s for a fact among 19,000. A hint of each triple's round would cure both.

## Applying the rules once more
The engine can do this, but only as an attempt, and a cluster has one attempt at a time. `verify` does it by look-ups instead (94fcaef), which
also catches a rule that the planner always gets wrong. The price is time: at 20 million triples on three nodes of four workers, all of
`verify` took 107 s, 9 minutes of CPU and 0.85 GB a node, where the run took 20 s. It has not been tried at a larger size.
