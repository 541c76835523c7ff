# One planner for all rules

## The problem
Built-in rules must be rule files like a user's, and yet a plain join of them is hopeless. `rdfs9` on a hierarchy 30 deep derives
each inherited type up to 30 times, `rdfs11` is cubic, and `rdfp2` on 50,000 subjects with one key is 2.5 billion pairs. Schema can be
derived, arrive on a later night, or be renamed by `sameAs` in the middle of a run.

## Decisions
**Tables, not specialised rules.** Making one ground rule for each schema triple is the textbook way, and falls over when an ontology
has 100,000 restrictions that are all triggered by `rdf:type`. The schema atoms of a rule are instead joined into a table, and a plan
consults it between data atoms, taking no more from it than the next look-up needs.

**Settled rows.** A row of that table has either met all triples, and needs only deltas from now on, or is fresh, and gets one plan
over everything. A renamed constant makes all of a rule's rows fresh. That one mechanism covers the first round, derived schema,
ontology changes at night, renamed vocabulary and resuming from a checkpoint, which only has to list the unsettled rules.

**Chains.** `x A y . y B z => x A z` with `B` transitive need only start from `A` triples that it did not derive itself. That is
linear transitivity when `A` is `B`, and "do not re-apply the hierarchy" when it is `rdfs9`, so one flag (`DIRECT`) does both. On a
tree nothing is derived twice: 28,913,996 derived and as many new on `shapes.py hierarchy`.

The flag had a trap, seen while writing the argument down rather than by a test. If `y` and `z` merge, the direct `x A y` is rewritten
onto the inherited `x A z`, is dropped as known, and the chain has lost its start. So a rewritten triple *insists* on its flags. A
second trap is two chains over the same `A`, when one flag cannot say which derived a triple; then neither uses it.

**Shared keys.** If a rule only equates the terms that share a key, one trigger entry for each key is enough. When the key is a hub,
every partition must choose the same one, so they keep the least of the rows that they were all sent.

**No rule ordering** beyond equality before each join. Ordering saves duplicates among dependent rules at the cost of more rounds, and
at 200 workers an empty round costs 80 ms. Over a whole rebuild there are 1.2 duplicates for each new fact, most of them in the late
rounds that no ordering removes.

Later, transitive chains learnt to [leap](transitivity.md), and plans to conclude [whole sets at once](duplicates.md).

## How it was checked
Engine and reference agreed at the first run on all the real data, and then on 3,000 random cases with every threshold set tiny.
