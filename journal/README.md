# The journal

One entry for each key decision: the problem, what was tried, the numbers, and the wrong guesses. Entries are written when the
decision is made and say what was true then; where a later one overturns them, they point to it. [ARCHITECTURE.md](../ARCHITECTURE.md)
has the present design, and [BENCHMARKS.md](../BENCHMARKS.md) the present figures.

| | entries |
|---|---|
| **speed** | [the baseline and after](speed.md) · [where a rebuild's time goes](rebuild.md) · [what a night reads](reading.md) · [a rebuild without loading](recomputing.md) · [five trade-offs, built both ways](trade-offs.md) · [the peers in their best form](peers.md) |
| **speed** | [the baseline and after](speed.md) · [where a rebuild's time goes](rebuild.md) · [five trade-offs, built both ways](trade-offs.md) · [the peers in their best form](peers.md) · [what many machines lose](slow-machines.md) · [switching mechanisms off](what-pays.md) |
| **the engine** | [joins and hubs](joins-and-hubs.md) · [skew](skew.md) · [the planner](planner.md) · [the rule compiler](rule-compiler.md) · [partial matches](partial-matches.md) · [dense recursion and other shapes](join-costs.md) · [nearly empty rounds](running-ahead.md) · [symmetric and transitive](equivalences.md) · [the engine's steps](engine-steps.md) · [duplicates](duplicates.md) · [transitivity](transitivity.md) · [equality](equality.md) · [deletion](deletion.md) · [sparing by age](sparing.md) · [withdrawals](withdrawals.md) · [ending a round](termination.md) · [what an exchange costs](exchange.md) · [the fixed costs of a run](grid.md) · [ids and segments](segments.md) · [graphs](graphs.md) · [parsing](parsing.md) · [the syntaxes of OWL](syntaxes.md) · [bases, junk and imports](bases-and-junk.md) · [tests on values](value-tests.md) · [datatypes](datatypes.md) · [`owl-rl` and its lists](owl-rl.md) · [helper relations of any arity](helper-relations.md) · [`owl-el`](owl-el.md) |
| **speed** | [the baseline and after](speed.md) · [where a rebuild's time goes](rebuild.md) · [five trade-offs, built both ways](trade-offs.md) · [the peers in their best form](peers.md) |
| **the engine** | [joins and hubs](joins-and-hubs.md) · [skew](skew.md) · [the planner](planner.md) · [the rule compiler](rule-compiler.md) · [partial matches](partial-matches.md) · [dense recursion and other shapes](join-costs.md) · [nearly empty rounds](running-ahead.md) · [symmetric and transitive](equivalences.md) · [the engine's steps](engine-steps.md) · [duplicates](duplicates.md) · [transitivity](transitivity.md) · [equality](equality.md) · [deletion](deletion.md) · [sparing by age](sparing.md) · [withdrawals](withdrawals.md) · [one loop for what comes and goes](one-loop.md) · [ending a round](termination.md) · [what an exchange costs](exchange.md) · [the fixed costs of a run](grid.md) · [ids and segments](segments.md) · [graphs](graphs.md) · [parsing](parsing.md) · [the syntaxes of OWL](syntaxes.md) · [bases, junk and imports](bases-and-junk.md) · [tests on values](value-tests.md) · [datatypes](datatypes.md) · [`owl-rl` and its lists](owl-rl.md) · [helper relations of any arity](helper-relations.md) · [`owl-el`](owl-el.md) |
| **what it is held against** | [the reference reasoner](reference.md) · [the generator](generator.md) · [proofs](proofs.md) · [proofs in axioms](axioms.md) |
| **the engine** | [joins and hubs](joins-and-hubs.md) · [skew](skew.md) · [the planner](planner.md) · [the rule compiler](rule-compiler.md) · [partial matches](partial-matches.md) · [dense recursion and other shapes](join-costs.md) · [ranges and large schemas](join-indexes.md) · [the plan language](plan-language.md) · [nearly empty rounds](running-ahead.md) · [symmetric and transitive](equivalences.md) · [the engine's steps](engine-steps.md) · [duplicates](duplicates.md) · [transitivity](transitivity.md) · [equality](equality.md) · [deletion](deletion.md) · [sparing by age](sparing.md) · [withdrawals](withdrawals.md) · [ending a round](termination.md) · [what an exchange costs](exchange.md) · [the fixed costs of a run](grid.md) · [ids and segments](segments.md) · [graphs](graphs.md) · [parsing](parsing.md) · [the syntaxes of OWL](syntaxes.md) · [bases, junk and imports](bases-and-junk.md) · [tests on values](value-tests.md) · [datatypes](datatypes.md) · [`owl-rl` and its lists](owl-rl.md) · [helper relations of any arity](helper-relations.md) · [`owl-el`](owl-el.md) |
| **what it is held against** | [the reference reasoner](reference.md) · [the generator](generator.md) · [proofs](proofs.md) |
| **the cluster** | [the catalog](catalog.md) · [rejoining](rejoining.md) · [history files](history-files.md) · [taking batches in](ingestion.md) · [copies and collection](copies-and-collection.md) · [copysets](copysets.md) · [bundles](bundles.md) · [checksums](checksums.md) · [disks that hang](hanging-disks.md) · [attempts](attempts.md) · [sealing](sealing.md) · [runaway runs](runaway-runs.md) · [merging](merging.md) · [backup](backup.md) · [purge](purge.md) · [memory](memory.md) · [slow links](slow-links.md) · [how many nodes](many-nodes.md) · [what operators asked for](operators.md) |
| **reading** | [evaluating SPARQL](sparql-evaluation.md) · [its tokens](sparql-tokens.md) · [named graphs and updates](graphs-in-queries.md) · [changes that did not do what was asked](misleading-changes.md) · [a read holds its version](holding-versions.md) · [queries under load](query-load.md) · [small queries](small-queries.md) · [counts and search](first-questions.md) · [the console](console.md) · [room on the link](throttle.md) · [what a run changed](what-changed.md) · [a patch between versions](diff.md) · [changes that outlast their versions](kept-changes.md) · [from Python](python.md) |
| **the cluster** | [the catalog](catalog.md) · [rejoining](rejoining.md) · [history files](history-files.md) · [taking batches in](ingestion.md) · [copies and collection](copies-and-collection.md) · [copysets](copysets.md) · [bundles](bundles.md) · [checksums](checksums.md) · [disks that hang](hanging-disks.md) · [attempts](attempts.md) · [sealing](sealing.md) · [runaway runs](runaway-runs.md) · [merging](merging.md) · [backup](backup.md) · [a million updates](long-histories.md) · [purge](purge.md) · [memory](memory.md) · [slow links](slow-links.md) · [how many nodes](many-nodes.md) · [what operators asked for](operators.md) |
| **reading** | [evaluating SPARQL](sparql-evaluation.md) · [its tokens](sparql-tokens.md) · [named graphs and updates](graphs-in-queries.md) · [changes that did not do what was asked](misleading-changes.md) · [a read holds its version](holding-versions.md) · [queries under load](query-load.md) · [small queries](small-queries.md) · [counts and search](first-questions.md) · [the console](console.md) · [room on the link](throttle.md) · [what a run changed](what-changed.md) · [a patch between versions](diff.md) · [from Python](python.md) |
| **the code** | [layers and words](layers-and-words.md) · [the account, and what is not done](readable-code.md) |
| **trying to break it** | [faults](fault-testing.md) · [a review of the cluster](cluster-review.md) · [and of the engine](engine-review.md) · [and of its joins](join-review.md) · [hostile rules and queries](hostile-input.md) · [sandboxes](sandboxes.md) · [fuzzing](fuzzing.md) |
