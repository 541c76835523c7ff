# The journal

One entry for each key decision: the problem, what was tried, the numbers, and the wrong guesses. Entries are written when the
decision is made and say what was true then; where a later one overturns them, they point to it. [ARCHITECTURE.md](../ARCHITECTURE.md)
has the present design, and [BENCHMARKS.md](../BENCHMARKS.md) the present figures.

## Speed
- [The baseline, and what came after it](speed.md)
- [Where a rebuild's time goes](rebuild.md)
- [Earlier figures](earlier-figures.md)
- [Short messages, and what else loading loses](short-messages.md)
- [Loading: quads with their subjects, and waves that grow with the cluster](loading.md)
- [What a night reads](reading.md)
- [Each term compressed by itself](symbols.md)
- [A rebuild without loading](recomputing.md)
- [Five trade-offs, built both ways](trade-offs.md)
- [Giving the peers their best form](peers.md)
- [What many machines lose, and giving slow ones less](slow-machines.md)
- [What a night waits for](thin-rounds.md)
- [Two hundred machines, and the figures of 0.2](two-hundred.md)
- [Switching mechanisms off](what-pays.md)
- [The formats for dense clusters, settled together](formats.md)
- [From the first byte: the first steps against 0.3](first-byte.md)
- [The second measurement against 0.3](second-measurement.md)
- [The third measurement against 0.3](third-measurement.md)
- [The fourth measurement: release 0.4](fourth-measurement.md)
- [The figures of 0.2](figures-of-0.2.md)
- [A dense first run's bytes and CPU, and the roofline at 0.4](dense-first-run.md)
- [Fewer exchanges, and why every round is still saved](fewer-exchanges.md)
- [From a file to chunks: vectors, fewer wake-ups, and Turtle on all cores](upload-path.md)
- [Terms packed once, from the chunk to the dictionary](packed-terms.md)
- [Narrow tuples](narrow-tuples.md)
- [A segment that opens in constant time, and can grow](segment-container.md)
- [Writing a segment once](writing-once.md)
- [A report that costs what the run changed](report-costs.md)
- [What a round and a version cost apart from reasoning](cheaper-versions.md)
- [Quads that borrow their triples](borrowed-triples.md)
- [New terms are numbered by kind and frame](ids-by-frame.md)
- [The client parses, and sends chunks](sending-chunks.md)
- [Loading in portions](portions.md)
- [Tuples as words](tuples-as-words.md)
- [How many partitions](partition-count.md)
- [What a night reads when the closure outgrows the memory](night-reads.md)
- [A first run's CPU, stage by stage](first-run-cpu.md)
- [Where a dense first run's bytes go, and writing around the page cache](around-the-cache.md)
- [Where a dense night's CPU goes](dense-nights.md)
- [The whole graph on 48 cores](forty-eight.md)
- [One cache that evicts](one-cache.md)
- [A reasoning process that outlives its run](resident-engine.md)

## The engine
- [Where joins happen, and what to do about hubs](joins-and-hubs.md)
- [Skew: hubs among many partitions, hub subjects, and the budget](skew.md)
- [One planner for all rules](planner.md)
- [A rule compiler](rule-compiler.md)
- [Partial matches, and memory that does not follow them](partial-matches.md)
- [Dense recursion, cycles, and bodies of other shapes](join-costs.md)
- [Nearly empty rounds](running-ahead.md)
- [Symmetric and transitive predicates](equivalences.md)
- [The engine's steps](engine-steps.md)
- [The flood of duplicates: one record for a set of triples](duplicates.md)
- [Transitivity: steps, with leaps between them](transitivity.md)
- [Equality by rewriting, between rounds](equality.md)
- [Deleting](deletion.md)
- [Sparing a suspect by age](sparing.md)
- [Withdrawing without a rebuild](withdrawals.md)
- [Ending a round](termination.md)
- [What an exchange costs](exchange.md)
- [The fixed costs of an incremental run](grid.md)
- [Ids and segments](segments.md)
- [Which graphs hold a triple](graphs.md)
- [One loop for what comes and what goes](one-loop.md)
- [What a deletion costs on many shapes, and when it gives way](deletion-costs.md)
- [Ranges, records that agree, and schemas that are data](join-indexes.md)
- [One plan language, and what each of the join's mechanisms earns](plan-language.md)
- [A stored index of periods and prefixes](range-indexes.md)
- [The engine's rooms, its ports, and why it is not smaller](ports-and-rooms.md)
- [The upper layer: where its facts lie, and how it follows a change](upper-layer.md)
- [Searching for reasons, against counting derivations](reasons.md)
- [Changing the rules without a rebuild](rule-changes.md)

## Input and rules
- [Parsing: from text to chunks](parsing.md)
- [Reading the files that curators have](syntaxes.md)
- [Bases, junk and imports](bases-and-junk.md)
- [A broken download destroys no data](broken-downloads.md)
- [Which blank nodes a replacement keeps](keeping-blank-nodes.md)
- [Tests on values in rules](value-tests.md)
- [Contradictions among literals](datatypes.md)
- [OWL 2 RL: lists as rules](owl-rl.md)
- [Helper relations of any arity](helper-relations.md)
- [`owl-el` as a rule file](owl-el.md)
- [A mended built-in set reaches old clusters](renewing-built-in-rules.md)

## What it is held against
- [A reference reasoner that is plain and still manages 100 million triples](reference.md)
- [The generator: 40 rounds and their duplicates inside a small closure](generator.md)
- [Proofs without a record of derivations](proofs.md)
- [Reading SPARQL-RL, and knowing that the reference means it](sparql-rl.md)
- [Proofs and `verify` for rules that negate, count and compute](upper-proofs.md)
- [One join and one search for proofs and the audit](one-prover.md)
- [Which batch asserted a triple](origins.md)
- [Proofs in axioms, and the roots of unsatisfiable classes](axioms.md)

## The cluster
- [The catalog as a state machine](catalog.md)
- [A catalog that can grow](catalog-format.md)
- [Rejoining, when any restart may be a rollback](rejoining.md)
- [A node on the wrong disk](wrong-disks.md)
- [History files: when the catalog rots, is lost, or goes back in time](history-files.md)
- [Taking batches in](ingestion.md)
- [Copies, repair and collection](copies-and-collection.md)
- [A batch that is on no disk](lost-batches.md)
- [Which machines share a partition](copysets.md)
- [Zones, and few sets of holders for chunks](zones.md)
- [Syncing small segments together](bundles.md)
- [Checksums from the memory that made the bytes](checksums.md)
- [Noticing a disk that hangs](hanging-disks.md)
- [Attempts and checkpoints](attempts.md)
- [A new leader takes the attempt over](taking-over.md)
- [Sealing](sealing.md)
- [Stopping a run that has got out of hand](runaway-runs.md)
- [Merging between runs](merging.md)
- [Backup and restore](backup.md)
- [The archive](archive.md)
- [Standing settings: one way through history, salvage and backup](standing-settings.md)
- [Purge](purge.md)
- [An erasure reaches the followers](erasure-and-followers.md)
- [A late follower gets the deletion from its own copy](late-followers.md)
- [Data comes in and goes out as people have it](in-and-out.md)
- [Dividing a node's memory](memory.md)
- [Slow links, silent cuts and restless withdrawals](slow-links.md)
- [A busy node is not a broken one](busy-nodes.md)
- [Reads that do not notice a failure](leaderless-reads.md)
- [The gap in updates when a node fails](succession.md)
- [Slow uploads wait in a spool](spool.md)
- [How many nodes](many-nodes.md)
- [What operators asked for](operators.md)
- [A million updates](long-histories.md)
- [Sealing old records, so that a cluster never fills up](sealed-records.md)
- [Saving small batches in groups](saving-in-groups.md)
- [Drafts](drafts.md)
- [Publishing a large draft while live changes go on](catching-up.md)
- [Datasets](datasets.md)
- [Confined tokens, the provider's tokens, and reads in the log](confined-tokens.md)

## Reading
- [What a confined or revoked token could still learn](closing-the-leaks.md)
- [SPARQL: our own evaluator, on rows in which a clique is one value](sparql-evaluation.md)
- [A planner by cost for queries](query-planner.md)
- [An index of values, in the dictionary](value-index.md)
- [Reading a query token by token](sparql-tokens.md)
- [Expressions: one direct evaluator for queries and rules](expressions.md)
- [SERVICE, and the list of running queries](federation.md)
- [Named graphs in queries, and updates](graphs-in-queries.md)
- [Serializable updates, and how they share a run](serializable-updates.md)
- [An update whose later operations read](updates-in-steps.md)
- [One order of rows](order-of-rows.md)
- [Changes that succeeded, and did not do what was asked](misleading-changes.md)
- [A read holds its version](holding-versions.md)
- [Queries under load: hedging, admission, and first figures](query-load.md)
- [One token must not take the cluster](fair-queries.md)
- [Small queries: each partition on the way is visited once](small-queries.md)
- [Heavy queries: stages of tasks, where the data lies](stages.md)
- [Counts and searches without an index](first-questions.md)
- [An index of labels](label-index.md)
- [Joins at the owners: what a row costs](packed-bindings.md)
- [Filters and aggregates by the ends of a pattern](ends.md)
- [Queries whose cost followed something that they had not asked for](query-cliffs.md)
- [Planning a query again](planning-again.md)
- [A small request, answered by the thread that asks](answers-at-once.md)
- [The console: a client like any other](console.md)
- [Leaving room on the link for queries](throttle.md)
- [Saying what a run changed](what-changed.md)
- [A patch between two versions](diff.md)
- [Changes that outlast their versions](kept-changes.md)
- [SHACL: look-ups and queries over a version, and no stored report](shapes.md)
- [tessera from Python](python.md)

## Mending 0.4
- [Terms that no triple has take disk in every rebuilt version](dead-terms.md)
- [Nothing is built on another release's closure](editions.md)
- [When a closure cannot be made](failed-datasets.md)
- [Guards hold when a change lands](guards-at-landing.md)
- [Limits of erasing and confinement that stay](limits-of-erasing-and-confinement.md)
- [Telling the sides of a fork apart](links.md)
- [A pack is lost, and its batches are not](lost-packs.md)
- [A release and its imports](releases-and-imports.md)
- [When a file that has been saved is applied anew](repeating-a-file.md)
- [A publication that is asked for again](resuming-a-publication.md)
- [Trying a draft's update again](trying-updates-again.md)
- [Four known issues that stay](what-drafts-still-cost.md)
- [What the gate takes for new](what-is-new.md)
- [Losses that no node can notice](what-no-disk-knows.md)
- [Whose blank node is it?](whose-blank-node.md)
- [Who may discard a draft](whose-draft.md)

## Mending 0.5
- [A write is judged only by the request and the present state](sources-and-edits.md)
- [A pipe must show that it is whole](whole-pipes.md)
- [An id lives in one place](one-place-for-an-id.md)
- [Keeping an erased person out](the-filter.md)
- [What the filter learns](what-the-filter-learns.md)
- [A purge without a rebuild](cleaning-a-closure.md)
- [Acknowledging a write only once the archive has it](waiting-for-the-archive.md)
- [Which parameters a request may have](parameters.md)
- [A write that names a dataset changes only its graphs](writing-to-a-dataset.md)
- [Aliases in a shape's query](aliases-in-shapes.md)
- [The case of a language tag](language-tags.md)
- [No axiom is without effect in silence](ignored-axioms.md)
- [The IRIs of OBO's ids, and clusters that have the old ones](obo-iris.md)
- [What a preview shows](previews.md)

## Mending 0.6
- [The first mends: what was found, what it cost, and what is weak](first-mends-of-0.6.md)
- [A batch says what it does](what-a-batch-does.md)
- [A release follows its parent](parents-of-releases.md)
- [What is noted for corrections, and when](notes-for-corrections.md)
- [Whose a node is](whose-a-node-is.md)
- [One set through all places](one-set-through-all-places.md)
- [What a restore may do to a source](restoring-sources.md)
- [Repeats after a restore](repeats-after-a-restore.md)
- [How a backup ends while chunks are dropped](holding-chunks-for-backups.md)
- [One way to share a step among nodes](shared-steps.md)
- [Room for releases, on disk and in memory](room-for-releases.md)
- [What a read error means](unreadable-files.md)
- [Quotes in tables: read exactly, or refuse](quotes-in-tables.md)
- [The values of tables](values-of-tables.md)
- [The main job on 200 machines, with 0.6](two-hundred-machines.md)
- [Being late must make no more work](late-peers.md)
- [The memory of the dataflow's links](memory-of-links.md)
- [A deletion makes a dear search twice, and not in every round](dear-searches.md)
- [Every rule that pairs terms is on trial](every-pairing-rule-on-trial.md)
- [What tessera promises](promises-by-number.md)
- [The promises of tessera 0.6 (197bf4c5), held against new records](promises-under-operators-tasks.md)
- [A night of dumps in 400 seconds](a-night-in-400-seconds.md)
- [Kept sums: a comparison that does not read the head](kept-sums.md)
- [Nobody waits for the slowest sender](helpers.md)
- [Stores that fit their disks](smaller-stores.md)
- [A class that moves costs the superclasses that it loses](moved-classes.md)
- [Where the run of an ordinary night goes](an-ordinary-run.md)
- [The tail of a night's run](tail-of-a-run.md)
- [Thin rounds on many machines](exchanges-along-a-tree.md)
- [A verdict of "too slow" that is true, and pays](verdicts-that-pay.md)
- [Questions about all files, without going through them](counting-by-holders.md)
- [Small queries beside a night: four lanes, and three priorities](four-lanes.md)
- [Judging rows as they hold](judging-rows-as-they-hold.md)

## A night that costs what has changed
- [Where the time goes, on 48 machines](where-the-time-goes.md)
- [Schemas that fit no table](large-schemas.md)
- [Nights of dumps on eight machines](eight-machines.md)
- [Nights of dumps on 48 machines](dumps-on-many-machines.md)
- [The first measurement of 0.6](first-measurement-of-0.6.md)
- [The last measurement of 0.6](last-measurement-of-0.6.md)
- [Nights as whole dumps: the generator, the benchmark and the starting point](measuring-dumps.md)
- [The difference of two releases](difference.md)
- [Staging a file: fewer bytes, and fewer wrong guesses](staging.md)
- [Lost parts, hidden losses, and a sender that floods](lost-parts-and-hidden-losses.md)
- [Retries of parts, edits during a purge, and the ages of folded rows](retries-and-late-edits.md)
- [Comparing at scale](comparing-at-scale.md)
- [Remembered structures](remembered-structures.md): how corrections of blank nodes outlive a purge, or a release that lacks them
- [How edits outlive a release](edits-over-releases.md)
- [The states of corrections](states-of-corrections.md)
- [A publication overwrites no change that its draft has not seen](drafts-three-ways.md)
- [How much a release may lose](limit-of-loss.md)
- [Folding releases](folding.md)
- [One model of all writes](model-of-writes.md)
- [A plan for a night at half the CPU](half-a-night.md)
- [Look-ups in batches, and mapped files](mapped-files.md)
- [Only the leavers leave a clique](leavers.md)
- [Fewer exchanges in thin rounds](joining-early.md)
- [What is left of a night in the engine](the-rest-of-a-night.md)
- [One checkpoint, for cheap thin rounds and for moving work](one-checkpoint.md)
- [A night under failures: the baseline](failures-baseline.md)
- [Epochs: moving work cheaply](epochs.md)
- [Strain: 200 nodes that are short of CPU](strain.md)
- [A new closure in slices](slices.md)
- [Costs that grow with the cluster, and overload](costs-that-grow.md)
- [A spare copy in large clusters](spare-copy.md)
- [A query on thousands of partitions](many-partitions.md)
- [Twice as many reads as the nodes can answer](overload.md)

## The code
- [One chain of commits](one-chain-of-commits.md)
- [The catalog in six parts](catalog-in-parts.md)
- [Stamped chunks, one owner of the formats, and one sorter](stamps-formats-and-one-sorter.md)
- [One frozen state machine, and no more](one-frozen-state-machine.md)
- [A crate for OWL's readers, one parser of dates, and one XXH3](one-of-each.md)
- [The manual: tasks, messages, and tests that keep it true](manual.md)
- [Layers and words outside the engine](layers-and-words.md)
- [Code that a stranger can read: the account](readable-code.md)
- [One job and one direction: `node` and `query`](rooms.md)
- [What a release costs to build](build-time.md)
- [A quicker loop](quick-loop.md)

## Trying to break it
- [A review of the tests that differences and corrections changed](review-of-changed-tests.md)
- [An independent test of nights, under failures](independent-test-of-nights.md)
- [An independent test of differences, corrections and folds](independent-test-of-differences-and-corrections.md)
- [An independent test of erasure and the archive](an-independent-test-of-erasure-and-the-archive.md)
- [An independent test of loading and reading](independent-test-of-loading-and-reading.md)
- [The promises of 0.4, checked](promises-of-0.4.md)
- [The promises of 0.5, checked](promises-of-0.5.md)
- [The promises of 0.6, checked](promises-of-0.6.md)
- [Testing the promises under faults](fault-testing.md)
- [A review of the cluster](cluster-review.md)
- [A review of the engine, after hubs, records and leaps](engine-review.md)
- [A review of the rule compiler and its joins](join-review.md)
- [Rules, queries and options written to hurt](hostile-input.md)
- [One bound for every request](sandboxes.md)
- [A second look at the mended faults](second-look.md)
- [Fuzzing, and hostile uploads](fuzzing.md)
- [A newcomer's first day, and a curator's week](newcomer.md)
- [The outside checks of release 0.2](release-check.md)
- [Checks of the promises](promise-checks.md)
- [An upgrade from 0.2](upgrade.md)
- [Upgrading real data to 0.6](upgrade-to-0.6.md)
- [The bugs that have been fixed since](bugs/README.md), each in a file: how it showed, its cause, its fix, its test and the cost. The manual has [those still open](../docs/known-issues.md).
