# A plan for a night at half the CPU

**A proposal, of which some sections now say what was built.** A figure is marked *measured*, *read* (from the code at 08768416) or *guess*. The arguments for exactness are on paper, and no test has met them.
Paths are under `crates/`, less `src/`.

## The problem
A real night costs 0.5 about 8 µs of CPU for each changed triple on one node, and 20 on four. The limit is estimated at 0.9. Deletions are 9% of the changes and 61% of the worker's time, and two thirds of what they retire comes back.
The targets, over 0.5, are 0.5 of the CPU, 0.6 of the time, 0.6 of the exchanges and 0.5 of a small update's CPU, with a first run no dearer.

The *reference night* is night 2 of `generate --real-nights --seed 31 --triples 120M`, on one node of one worker. Its profile is *measured*, on a busy machine, with throw-away counters. The last two columns are *guesses*.

| | CPU, s | exchanges | blocks opened | changes | CPU after them |
|---|--:|--:|--:|---|--:|
| upload | 1.76 | | | | 1.76 |
| numbering terms | 1.36 | 2 | 295,000 | 1 | 1.0 |
| quads | 0.87 | 2 | 367,000 | 1 | 0.45 |
| finding and retiring suspects | 1.30 | 176 | 408,000 | 1, 3, 4 | 0.7 |
| searching for older reasons | 1.16 | 167 | 197,000 | 1, 3, 5 | 0.65 |
| cliques | 2.18 | 83 | 292,000 | 1, 2 | 0.8 |
| rederiving | 0.51 | 10 | 130,000 | 1, 2, 4 | 0.25 |
| inserting and joining | 1.24 | 92 | 323,000 | 1 | 0.85 |
| checkpoints, and the node's other work | 1.05 | | | 7 | 0.4 |
| afterwards: report, merges, scrub | 1.89 | | | 8 | 1.0 |
| all | 13.3 | 542 | 2.0 million | | **7.9** |

**So all of this plan comes to about 0.6 on one node, and perhaps 0.55 on four,** where rounds weigh more. Shapes with many cliques or subproperties should gain more.
For 0.5 on the generator's nights, the upload has to fall too (it is three times its limit), or change 6 has to pay. The upload needs work from the start. It is not planned here.

## Where 0.6 starts
*Measured:* cb474036 (0.5) and 08768416 in turn, three times, on a virtual machine of 32 cores that ran nothing else. Its host was quiet only in the first turn, and 0.5 always went first. All answers were right.

| | 0.5 | 08768416 | ratio in each turn |
|---|--:|--:|--:|
| **`benchmarks.night --triples 30M --seed 31 --nights 3 --cluster 4 --cores 8`** | | | |
| a first run, CPU s | 45.2, 55.8, 56.3 | 50.5, 58.1, 53.6 | 1.12, 1.04, 0.95 |
| the same, s to its version | 5.2, 6.6, 6.8 | 6.1, 7.2, 6.3 | 1.16, 1.09, 0.93 |
| a real night, CPU s (nine nights) | 11.2 to 16.0 | 11.5 to 15.1 | 1.02, 1.01, 0.99 |
| the same, s to its version | 1.45 to 2.24 | 1.46 to 1.92 | 1.00, 0.97, 0.91 |
| one update, CPU ms | 183, 197, 197 | 198, 192, 194 | 1.08, 0.98, 0.99 |
| **`tessera bench --nodes 6 --workers 4 --nights 2`,** the whole command | | | |
| `--triples 50M`, CPU s | 117, 145, 139 | 121, 129, 135 | 1.03, 0.89, 0.97 |
| `--triples 20M --owl-rl --delete 2:random`, CPU s | 94, 107, 107 | 94, 101, 115 | 1.00, 0.95, 1.07 |

The mends since 0.5 cost a night nothing that shows. **A first run is not settled:** the quiet turn had it 12% dearer on four nodes, and only 3% on six. In that turn the two plain nights of 50 million also took 0.63 and 0.59 s to publish,
against 0.51 and 0.50. Measure both again before blaming a change below for them. The new rules for `owl:Thing` are only in `owl-rl`, so they cannot be the cause.

That night changes 412,000 triples, so it costs 27 µs or more for each, in 87 rounds. Four idle nodes use 40 to 80 ms a second, which adds 0.2 to 0.4 s to every figure. Judge on 60 million triples or more.

## 0. First, counts
CPU moves by a fifth on a shared machine, and counts do not. The engine counts exchanges, but no report has them (*read*), so the benchmark prints rounds in their place.

1. Add `exchanges` to a round of the report (`api/run`, `run/coordinator/statistics`, `cli/commands/reason`, the API's description), and print its ratio in `benchmarks/night.py`. That commit is the baseline for exchanges.
2. Add the blocks opened and the bytes copied to `Statistics`, from counters of the thread in `store/blocks`.
3. Move `delete` and `retract` from `engine/worker/mod` to `engine/worker/deleting`, so that changes 3 and 7 share no file.

## 1. Look up in batches, without a copy
**[Built](mapped-files.md),** but for checksums of groups, for fetching a join's matches ahead, and for skipping segments by a term's age. The plan guessed 25 to 30% of a night, from a model in which a look-up fell from 980 ns or more to 105 or less.
With change 8 and the first step of 5 it gained 13% on one node, and 6% on four.

## 2. Let only the leavers leave a clique
Built: see [leavers](leavers.md).

## 3. Three exchanges in a thin round of deletion
Built, in another way: see [joining early](joining-early.md). That also has the tables of change 9.

## 4. The schema first
**Not built.** Its premise is wrong: `subClassOf` is data to the rules, and no worker has it in a table. It has 1.6 million pairs at 30 million triples, and grows with the graph.
Settling it first would put its 25 rounds, and those that bring pairs back, before all others. *Measured:* of the types that are retired without a search, 37 to 45% come back on generated nights, and 9% on `taxa`. A moved class would gain nothing, since its types come back by an edge that is added later.

**Today** (*read*). A pair of a transitive predicate is never spared, nor is a type that a chain passed along. So a lost edge retires every pair through it, and each pair retires a type of every instance.
*Measured:* 336 edges cause 1.47 million of night 1's 2.08 million retirements, and 42% of those come back. Without the edges, three runs took 29%, 0% and 13% less.

**Mechanism.** Each worker has the asserted schema in the tables of `Support`. Call a pair *grounded* if a path of edges that are still asserted joins it. Search from the suspects' subjects only, and remember the results.
1. Spare a suspect pair that is grounded.
2. A lost edge that is still grounded is retired, since it has no birth. But it is no trigger for the linear chain.
3. A type that is suspect because of a lost pair is spared if its subject has an *asserted* type from which that class is grounded. That is one batched read of the subject's types. Do not try it for other suspects, of which [nine in ten are really lost](deletion-costs.md#tried-or-considered-and-not-kept).

**Why it stays exact.** Each spared triple follows from asserted ones alone, and has a direct triple beneath it, as a chain needs. It is a suspect again when any of its derivations loses a premise.
It must join `spared`, so that `find_among` sees it: under a clique's name it may stand for the very reason of that clique. Derived schema, and a schema too large for the tables, take the old path. Recognise the case by `Shape::Chain`, and not by name.

**Gain by itself:** only what comes back can be saved. So it is about 12% of the worst night's run and 5% on average (*guess*), and not 29%. Count the retired facts that come back.

## 5. Counts of derivations for `rdf:type`
**Counting was bounded, and not built.** It could spare only the searching and rederiving by domains and ranges. *Measured,* after changes 2 and 3: those are 13 to 22% of all searching and rederiving on generated nights, 32% on `xrefs`, and under 3% on `cohort` and `signal`.
All searching and rederiving is 19% of the worker on generated nights, and 24% on `xrefs`. So counts could gain 4% and 8% of the worker, before their own cost. `python3 -m benchmarks.differential` repeats the comparison with the peer.

[Exact counts lost](reasons.md#the-other-design-counts-of-derivations), since each derivation must arrive exactly once. But differential dataflow, which counts, deletes in a quarter of our CPU.
*Measured:* all searching and rederiving is 13% of the reference night, so counts cannot gain more there. On `cohort` it is half of the workers' time: 7.8 million seeks for 36,000 suspects, probably one for each subproperty.

1. **Search by subject first.** Where a rule has many rows that differ in their predicate, list the subject's predicates with `store/reader/by_key`, and meet them with the rule's table. It leaves out only look-ups that would find nothing, and stores nothing.
   It should gain 20% on `cohort` (*guess*). Building that index takes a seek for each predicate and range of 512 keys, so count the seeks.
   [Built another way](mapped-files.md): the join did ask by subject already, and it was the leaps between keys and predicates that were dear.
2. **Then try a lower bound in place of a count:** two bits beside the birth, for derivations by a domain or range from an asserted triple without aliases and an asserted axiom. A suspect whose bound stays above 0 needs no search.
   Additions may be dropped, so the sender's filter stays. But none may be counted twice, and no loss may be dropped: not by folding duplicates, nor on resuming. A lost axiom sets the bound to 0.

Before building 2, count the searches that it would spare after 1. Keep it only if a night gains 5% and a first run loses nothing. We expect it to fail that test (*guess*).

## 6. Sets of classes
**The bound is *measured*, and it is worth building.** Without the rule that passes types along, the engine's nights under `rdfs` took 0.50 and 0.74 of the CPU on 30 million generated triples, and 0.70 and 0.59 on `taxa`.
Their work was 0.28 to 0.49. First runs took 0.94 and 0.84, with parsing. Each ran once, side by side on a busy machine, in one process without upload or checkpoints.

*Measured:* naming a subject's set of classes divides the records by 1.95 on generated data, 2.46 on `taxa`, 1.42 on `cohort` and 1.21 on `xrefs`. The first two have 21,000 and 64,000 distinct sets. A first run should gain 1.2 to 1.3 times (*guess*).

A set that also held the direct types would need a birth and flags for each member. So **keep the direct types as entries, and make only the chain's output implicit**: `s a d` holds if `s` has a direct type below `d`. The `DIRECT` flag draws that line already.
A lost edge then retires no inherited type, which is the only cure for the 58% that change 4 leaves. But each rule that reads a type needs a row for every subclass, an inherited type takes the birth of its oldest direct one, and queries, counts, proofs, differences and fingerprints must expand it.

1. Bound it in an hour, with a throw-away switch that drops types without `DIRECT` in `keep_changes`. Use `rdfs`, where no other rule reads them. The answers are wrong, and the CPU is the most that can be gained.
2. If a night gains under 15%, write that down and stop. Otherwise build it behind `Reader`, as the upper layer's facts are shown, and time a query for a giant class first.

It touches the files of nearly all the others, so only the bound runs beside them.

## 7. The checkpoint
**We agree with [one checkpoint](one-checkpoint.md).** It keeps the promise of three rounds, and takes the commit and the new file out of a thin round. Its bound is 2.7 s of a night's 15 on four nodes (*measured*). A night needs these from it:
- The round that ends the retiring must be a base. `merge_retirements` merges all the deletion's segments, also those from before the last base.
- Its empty exchange counts against the target. After change 3 a thin round may be quicker than a mirrored sync, and each would then have one. Report how many there are.
- Its vote must ride on whichever exchange comes last, since change 3 leaves a round no fixed last step.
- A base should keep its bundle until a measurement says otherwise. Ten bases with a file for each small segment could cost what the tails save.
- It does nothing for a small update, whose only saved round is a base.

## 8. The report
*Measured:* about 1.2 s of the reference night, and 1.4 of 15 on four nodes. Counters in the engine [cannot give `removed`](report-costs.md#the-options), since a line names the least text of its clique. Leaving it to a request would only move the cost, since `tessera run` asks.

[Built](mapped-files.md#the-report) in place of step 2: an owner compares two versions without their shared segments, and predicates are compared by id. Steps 1 and 3 are open.

1. Profile it again after change 2. A clique that is dissolved may elect another representative, which moves every member. One that stays moves only its leavers, so most nights should need no sample of 200,000 triples (*guess*).
2. Have each owner count the retired triples without a changed clique in one pass over the new segments, and send only the sum.
3. Keep the parsed rules, which `read/reports` parses for each report (*read*). Reuse the earlier report's notes on layers and ignored constructs if none of the predicates that they read has changed.

The closure is not touched, and `conformance/tests/graphs/reports.rs` holds the result against the exports. **Gain by itself:** 5 to 7% (*guess*). Count the CPU from publication until idle.

## 9. One small update
*Measured:* 195 ms of CPU on four nodes, and 40 to 50 ms until it is visible. On one node it makes 3,060 system calls, 36 threads, 324 `statx` and 17 syncs. Background threads have 29% of the CPU, tokio 27%, the workers 20% and consensus 18%.
No one change halves it. In this order, with *guessed* gains:

| step | where | gain |
|---|---|--:|
| Work out the report and the kept changes from one comparison, on one thread, of only the partitions that changed. | `query/diff`, `query/report`, `read/reports` | 20% |
| Commit the effect, the step and the report together. Start the run with the batch's commit, and open the next job ahead. That is four commits for [today's eight](fewer-exchanges.md#not-built). | `catalog`, `ingest`, by `Command::InTurn` | 20% |
| Keep the writers' threads between attempts. Look for stale segments only when the node has replaced or removed a file, and each second as now. | `run/child/{mod,host,segments}` | 8% |
| Keep the rules' tables through a deletion that retires no schema. `forget_retired` always drops them (*read*). Their allowance must then be given back. | `engine/worker/steps`, `engine/state/broadcast` | 8% of a deletion |

Each part of a joint commit is still checked by itself, and a report that is lost is made again from the catalog. Count calls, threads and syncs with `strace -c`, over 100 updates.

## Who has which files
Step 0 comes first. Then these can go side by side, and each step above leaves the tests passing.

| track | changes, in order | files |
|---|---|---|
| the store | 1.1, 1.3, 1.4 | `store`, `disk` |
| its callers | 5.1, 1.2, 1.5 | `engine/operators/join` but for `mod`, `engine/operators/changes`, `engine/load`, `engine/plan/{compile,steps}` |
| cliques | 2 | `engine/maintain/deletion/{cliques,input,terms}`, `engine/equality`, `engine/tests/{clique_costs,deletion}.rs` |
| rounds of deletion | 3a to 3c, 4, the tables of 9 | `engine/maintain/{context,deletion/{mod,support,retirements}}`, `engine/operators/{insert,join/mod}`, `engine/plan/deletion`, `engine/worker/{deleting,steps}`, `engine/state/broadcast`, `engine/tests/deletion_costs.rs` |
| the checkpoint | 7, then 3d, and the threads and commits of 9 | `run`, `catalog`, `node/files`, `engine/{worker/mod,execution,dataflow,state/store}` |
| the report | 8, the first step of 9, the bounds of 5.2 and 6 | `query/{report,diff}`, `read/reports` |

Each track moves the look-ups in its own files to `find_batch`. Step 3d waits until the rounds of deletion are done, since it needs their files. Mapping is switched on by one line in `run/child/segments`, and SIGBUS is handled in `run/member`; the checkpoint's track makes both edits.
[Epochs](epochs.md) want the checkpoint's files too, and later those of joins and deletion, so agree on the order.

Time each change by itself with `python3 -m benchmarks.night --baseline` its parent. The shapes `taxa`, `cohort` and `xrefs` are not in the repository, and are given as folders. The comparison with differential dataflow is not in `benchmarks/` yet.
