# The upper layer: where its facts lie, and how it follows a change

Rules that negate, count and compute read the closure and never feed it. Their facts must be seen by every reader and by no other rule, also in later
nights, and a night must cost what it changes.

## Where the facts lie
| option | |
|---|---|
| a flag on the entry | An entry has no bit left. And a fact that passes from one layer to the other would be an amendment to the counts and a new triple to the rules. Not built. |
| segments of their own | Nodes merge neighbouring segments, and a retirement in one layer would hide the other's triple. Not built. |
| hidden relations, and a visible copy | The copy has the same problem, and every fact is written twice. Not built. |
| **predicates of their own, which a reader shows as the real ones** | Chosen (3ec3dd7). No format changed, and equality, deletion and merging pass over them. Queries, exports and counts needed no change, and `diff` one line. |

A fact is stored there only while the lower layer lacks it, so counts add up and a member of a group is found once. An atom that may match either layer
becomes two, and joins with an empty atom are never run. The price is the one that `tessera:asserted` pays: a concluded predicate must be among the first
33 million terms of its partition.

A triple does not say which stratum concluded it. That is needed only if the data equates two constants so that a rule could read a later stratum's facts.
Then the layer is retired and worked out anew in each run, and the report names the constants. The same happens once when a constant gets another representative.

## Rules become clauses
Only four operators are new: `Absent`, `Replace`, `Evaluate` and `Reduce`. Each needs only the registers, so the search for a join order is as it was. Everything
that a change could arrive through is a stored relation, from which a join can start:

| in a rule | relation |
|---|---|
| a `NOT` of more than one atom, or with a variable of its own | the values for which it has a match. It changes only when one gains its first or loses its last. |
| a `GROUP` | from each key to its aggregate |
| a computed value that is joined on, or an IRI that may be an alias | between it and its inputs |
| `STR`, `MIN`, `MAX` or a new blank node, under equality | from a representative to its canonical member: one more aggregate, over the aliases |

A `NOT` in a recursive rule may test a variable that only the recursion binds. Its relation then depends on the rule that negates it. So the values asked about
are kept for good, and the rule waits a round for each answer. Retiring them with the rest left stale answers behind, which was seen on paper.

## Following a change
Each component takes the net change of what it reads, which is the segments since the last complete closure, read as one. It retires in the closure as it was,
and derives in the closure as it is, with the joins, the insertion and the search for older reasons that a [deletion](one-loop.md) has. Steps that file
fewer than 32,000 entries share a round, so a small night has no more checkpoints than without the layer.

| tried | without | with | |
|---|--:|--:|---|
| sparing by birth, in work: one node of a graph of 20,000 is closed to a recursive rule. A build takes 727,000. | 1,007,800 | 179 | stays (088f201) |
| `!=` decided by ids where a side is no literal, in seconds on `family` | 7.8 | 3.5 | stays (664f2b4) |
| a negated triple with a variable predicate looked up in place, and not copied first, in seconds on `missing-inverses` | 2.9 | 1.1 | stays (b4b9eb6) |
| a test of the head's two ends made once for each pair, after the pairs have travelled as sets, in seconds on `family`; `disconnected` | 3.5; 3.6 | 1.2; 1.6 | stays (11a6ffc) |

With sparing, the rounds after the first must join in the closure as the component found it, and not in last night's: a reason may have come tonight.
The histories on tangled graphs fail at once without that.

**Members of groups are not stored.** A stored member of three variables would be a tuple, with a term and three triples. Instead a join counts them where it finds them. Only when
several atoms have changed can two plans find one member, and then members are shipped by their hash. At first they always were. A group of 32 or more keeps its
accumulator as the label of a hidden term, and a smaller one is aggregated afresh, which is needed anyway when a least value goes.

## Against the peers
`python3 -m benchmarks.stratified` at 11a6ffc: seconds for the whole process, on one core of a virtual machine of 6. Soufflé with B-trees and with tries, FlowLog and Nemo were each run
twice. The best was then run three times in turn with tessera, and these are the medians. Runs of one program differed by up to half. All that finished derived as many facts.

| | tessera | the best peer | ratio |
|---|--:|--:|--:|
| `missing-inverses` | 1.05 | FlowLog 4.43 | 0.24 |
| `common-ancestors` | 2.84 | FlowLog 5.17 | 0.55 |
| `highest-degree` | 2.84 | FlowLog 4.67 | 0.61 |
| `winning-streaks` | 2.61 | FlowLog 3.81 | 0.69 |
| `live-variables` | 4.16 | Soufflé 3.59 | 1.16 |
| `emissions` | 1.60 | FlowLog 1.33 | 1.20 |
| `family` | 1.52 | Soufflé 1.19 | 1.28 |
| `crdt` | 4.04 | FlowLog 3.12 | 1.29 |
| `disconnected` | 1.97 | Soufflé 1.34 | 1.47 |
| `shortest-edges` | 2.28 | FlowLog 1.25 | 1.82 |

The geometric mean is 0.9, and 1.04 without the first: that is level. The programs are restated after the peers' examples, with no derived relation of more than two columns, and the data is ours.
Three of the changes above were made for these very programs, so others will do worse. Soufflé has no plans here. Most of `shortest-edges` is loading three triples where a peer loads one row.

## What the random histories found
Four bugs, all in the first 831 histories:
- The join took the first member of each group for enough, since nothing after `Reduce` needs a register.
- A relation that stood for a whole body dropped a computation that was still to come.
- A filter in the earlier closure asked for the text of a term that had come since. An earlier store now has all the terms.
- The last delta was kept apart from later segments before it had been merged, and the merge panicked.

They could not find a fifth, which sixteen machines did (a62cc96): the layer's last round may have no exchange, so one worker got a whole round ahead of another.

## Two limits, mended later
**A predicate's place.** The upper layer and `tessera:asserted` each have 2³⁷ predicates for the 2³⁹ ids of IRIs, and a run panicked at a predicate beyond the first 2²⁵ terms of its partition.
Now an IRI beyond the first 2²⁴ gives up three bits of its partition instead (8c01a6a), which keeps the order that the reader relies on. So with up to 512 partitions every IRI fits. With more, the limit is 2²⁴ terms in
each of the later partitions, which takes over 8 billion terms, and more partitions lift it. The 41 bits of an id leave no room for all cases: that would take a wider entry, or the three packed relations.

**Computed terms** were in one hash table until the round ended. Now the table becomes a dictionary in a scratch file whenever it outgrows its share of `--memory` (5fd0819). A test that computes 294 MB of text under a limit of 64 MiB took 640 MB before, and takes under 147.

## Not done
- All rows that compute one value go to its owner to be numbered, so a `SET` with two outcomes works on two workers. Its nights are small, but its build is slow.
- One aggregate's results are held in memory, whatever `--memory` says.
- Chains, equivalences and running ahead are not used in this layer. A transitive rule that joins its own output twice is cubic here.
- Retiring never gives way to a rebuild of the layer. It [now does](deletion-costs.md#the-worst-change) to one of the closure.
- Each aggregate of a `GROUP` joins its body again.
