# The flood of duplicates: one record for a set of triples

## The problem
In rounds 25 to 40 a step of a pathway gets the same 16 classes from 22 predecessors on 22 workers. No sender can know, so about 20
duplicates crossed the network for each new fact ([trade-offs.md](trade-offs.md)). The target is 3, and the aim 1.

## Counted, and not built
From the edges of 30 million generated triples, placed at random on 200 workers in 50 processes. What would leave a process for each
new fact:

| placement | copies of the delta | candidates | in all |
|---|---|---|---|
| as it was | | 20.5 | 20.5 |
| combining among a process's four workers | | 17.6 | 17.6 |
| pulling: the delta goes to the edges' other ends | 17.6 | | 17.6 |
| edges on a grid of 7 by 7 processes | 5.9 | 5.8 | 11.7 |
| each source's edges at its least successor, by hash | 1.0 | 8.1 | 9.1 |

None comes near 3. The last two also need a third copy of the edges and a third exchange in every round, which a night would pay for.

## Built: products (9b7efd5, f45ed40)
If an atom's value goes only into the head, a plan's conclusions for one key are a list of subjects times a list of objects. The
planner sees that in any rule. The plan then runs once for each row instead of each pair, and from four objects on, a subject gets one
*record* that names the set. Records are shipped, sorted and folded, and only then expanded (`engine/src/candidates/records.rs`).

One late round at its real width, on 50 processes of 4 workers and 800 partitions, all on one machine and joined by sockets:
`shapes.py flood 38000000`, and an eightieth of it for a night. All figures are for each new fact.

| | triples derived | entries sent | bytes between processes |
|---|---|---|---|
| a rebuild's round, as triples | 22 | 21.7 | 67 |
| a rebuild's round, as records | 22 | **2.0**: 1.4 records and 0.6 members of sets | **6.6** |
| a night's round, as triples | 22 | 21.0 | 75 |
| a night's round, as records | 22 | 21.0 | 101 |

The whole job for the rebuild's round took 43 s of processor time instead of 131, and 3.5 GiB instead of 10.4 (one run, busy machine).

**What this is and is not.** In a rebuild two entries cross for each new fact, 1.3 of them duplicate records. But 22 records still cross
for each step, and 21 of them are duplicates. The gain is the 16 classes that share each edge. With one class on each edge 20
duplicates cross as before, and only a placement by community would help. **In a night the target is missed**: a worker has fewer than
two records for each partition, so each brings its set along, and the bytes are a third more (0.4 MB a machine in a round). Sets that
stay known from round to round cured that later: see [below](#sets-that-every-worker-knows-d39a134).

## What it costs elsewhere
Products and [leaps](transitivity.md) together, dc8a45c against f45ed40, in turn on a quiet machine of 32 cores. Medians of three, in
seconds. All counts were the same.

| graph | 1 core, before | after | 16 cores, before | after |
|---|---|---|---|---|
| generated, 10 million triples | 9.66 | 8.66 | 1.47 | 1.30 |
| LUBM(1), renamed 50 times | 2.14 | 2.10 | 0.31 | 0.30 |
| BioPAX and Reactome, multiplied | 1.81 | 1.85 | 0.28 | 0.28 |
| Relation Ontology and GO-CAM, multiplied | 1.47 | 1.50 | 0.24 | 0.25 |
| UniProt, multiplied | 1.70 | 1.60 | 0.32 | 0.27 |
| 5,000 predicates | 1.13 | 1.07 | 0.22 | 0.23 |
| the same, and a rule with a free predicate | 2.63 | 1.26 | 0.42 | 0.26 |
| a hierarchy of 500,000 classes | 6.31 | 5.10 | 0.84 | 0.65 |
| a hub subject | 0.85 | 1.01 | 0.19 | 0.18 |
| dependent equalities | 6.61 | 6.51 | 1.86 | 1.97 |
| a path of 1,000 edges | 1.30 | 0.18 | 1.68 | 0.09 |
| a three-way join | 0.60 | 0.60 | 0.14 | 0.15 |

The hub subject's runs ranged from 0.80 to 1.07 s before and from 0.85 to 1.10 s after. A free predicate now has its rows shipped and
sorted even within a partition, so that keys and predicates can leap over each other instead of being multiplied.

On eight local nodes of 4 workers with 50 million triples, a full closure shipped 1.01 GiB instead of 1.33, and took 7.00, 6.67 and
7.51 s instead of 7.87, 7.07 and 7.27. **The nights there were slower**, by 3%; and with 9b7efd5 against its parent, five nights
took 8.3 to 9.9 s instead of 7.9 to 8.3 in four runs. With f45ed40, four nights took 6.36, 6.56 and 5.86 s instead of 5.70,
5.91 and 5.85. The engine's phases were level there, and the difference was nearly all in waiting for checkpoints, on one shared disk.
We have not found why; the new code always ran second. The engine alone takes 0.35 s for a night with or without records and leaps.

## The other duplicates
Outside the late rounds, 10 million triples derive 22 million for 12 million new facts. 15 million of those come from `rdfs9`, mostly,
we think, where a subject has several direct classes with ancestors in common. That is a property of the data and not of the rules, so
the planner cannot see it. For giant classes they never leave their partition. The two rules for inverses derive 1.5 million, about half,
it seems, by undoing each other. Stopping that needs a flag on the triple, and an entry has no bit left. Nothing was changed for either.

## Sets that every worker knows (d39a134)
In a night's late round on 50 machines, a worker has about 2,400 records for 800 partitions, and they name 16 sets of 16 classes. Each
parcel defined its sets anew. Only the last of these ways out was built; the others were counted.

| | entries for each new fact |
|---|---|
| each worker tells all others its sets in every round, as was done for the popular ones | 31 |
| each process tells all processes | 3.2 |
| each link remembers what was defined on it | 1.4 in the end, but 31 to get there, and a table for each peer |
| a set is named by a hash of its members | 1.4, but exactness would rest on the hash, and an owner must still learn the members |
| **one table that all workers share** | 1.4, and 200 copies of each set once in a job |

The difficulty is to agree on the table without an exchange of its own. But records are spread by subject, so any one partition sees a fair
sample of the definitions. The one that a set hashes to announces it once it has been told twice, along with the pass that ends the round in
any case. By then about twice as many definitions have been sent as there are partitions, so announcing never costs more than half of what
it might have saved. This replaced the popular sets, and lives only as long as the job (`engine/src/candidates/common.rs`).

At e698d91, on 50 machines and 3 billion triples, rounds 25 to 40 of twenty-one nights sent 1.35 to 1.87 entries for each new fact instead of 20.6, and
36 to 39 bytes where the baseline sends 105. The worst single round had 6.1, as some sets were not known yet. A rebuild sends 1.35 instead of 2.0.
A night's late rounds wait for the network's delay and not for its speed, so we do not credit this with the time that nights have gained.

The caveat above stands: 21 of a step's 22 records are still duplicates, and the gain is the 16 classes that share each of them.

These sets were [deleted later](what-pays.md).
