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

Four of 2,400 random cases later took over 90 s, and we blamed the join that goes forward, which had no limit. It now drops a match whose head is of no
use, ends at the goal, and gives up after 100 million tries. That cured a rule with a product in its body, and hardly changed the random cases. The profile
of a slow one (seed 463) had 58% in the heap of `hopes`, where every way of a node queued. Now only one that beats the others does. On a very busy machine
that proof went from 93 s to 13, and two others from 52 to 5 and from 40 to 7.

## Applying the rules once more
The engine can do this, but only as an attempt, and a cluster has one attempt at a time. `verify` does it by look-ups instead (94fcaef), which
also catches a rule that the planner always gets wrong. The price is time: at 20 million triples on three nodes of four workers, all of
`verify` took 107 s, 9 minutes of CPU and 0.85 GB a node, where the run took 20 s. The next section is what happened at a larger size.

## Making `verify` fast
At 3 billion triples it had not finished after 200 s. Both it and the fingerprint fetched the text of each term from its owner, which unpacks
8 KiB for one term once a page of triples is spread over 800 partitions. CPU seconds of four nodes, for 46.9 million facts, one run each,
on a machine with a load average of 80 to 460. All gave the same fingerprint.

| | fingerprint | all of `verify` |
|---|---|---|
| before | 160 | about 800 |
| tables of hashes, compact look-ups, rows in one allocation | 21 | 425 |
| and the schema part of a rule solved once a page (06f116a) | 17 | 140 |

We expected the second row to be the last. But with 32 restrictions on a property, each of its triples was still carried through each
of them, for rules that could not apply at all.

The tables belong to the audit and have no copies, so a node that fails ends it. Only reasoned about: caching them at the owners, which
keeps failover, but they need each other to be built (a clique's canonical name lies elsewhere) and nobody knows when to drop them; and
comparing sums of hashes with the batches, which needs no table but fails on a triple that two chunks have.

## Naming the batches
Every `explain` had all chunks read. Now a summary of 40-bit hashes, made in idle time, rules chunks out. Only reasoned about: storing it
with the chunk, which ingestion would pay for three times; and a Bloom filter, whose one error in a thousand is 15 chunks for each leaf.
At 20 million triples, a short proof cost 1.2 CPU seconds before the summaries were there and 0.1 to 0.2 after.

## At full size
On 50 machines with 3 billion triples, `explain` took 3.1 to 3.7 s before there were summaries. With them, 24 proofs of 1 to 10 lines took 0.08 to 0.8 s
(d4163ff and d0ac721). Deep facts and giant cliques were not tried there.

The fingerprint took 53 s and all of `verify` about 8 minutes. Scattered over 800 partitions, each term was a search of its own in a packed run: over a third of
the CPU time in a profile. And most machines were 40 to 50% idle, waiting for the few whose CPU other tenants took. d0ac721 keeps the terms' hashes in an
array, and has reads go to the copy that owes the fewest replies. The fingerprint then took 31 s and `verify` 264 s, one run each; the two changes were not
timed apart. Only reasoned about: letting idle machines take partitions from the slow ones.
