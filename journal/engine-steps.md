# The engine's steps

## The problem
In 0.1 `Worker` had 14 fields and methods in 12 files, so any step could touch anything. Every message was a list of triples or of bytes with a tag, so a ballot was a
triple whose predicate was a rank, and "this table is given up" a triple whose subject was no term. The rule compiler would have doubled both.

## What changed (8033a7e)
A round in 0.1:

```rust
let candidates = if self.header.fixpoint { self.load(has_input)? } else { self.join() };
let changed = self.store(candidates);
self.prepare_next_round();
```

`Worker` now has its methods in one file, and lends each step what it needs. Without the lifetimes:

```rust
fn load(input, &mut Constants, &mut Store, &mut Exchange, &mut Statistics) -> Result<Loaded, Error>
fn join(&[&Plan], (&Store, &Replicated), Derivations, &mut Doubling, &mut Exchange, &mut Statistics) -> Candidates
fn insert(Candidates, .., &mut Store, &mut Replicated, &mut Exchange, &mut Statistics) -> Inserted
fn merge(Links, &mut Constants, (&Store, &Cardinalities), &mut Exchange, &mut Statistics) -> Candidates
fn close(&[Equivalence], &Store, &mut Derivations, &mut Exchange, work) -> Candidates
```

So the signatures say that only `insert` changes what every worker knows alike, and that the other steps can only propose.

**Messages** have types. A step declares `const BALLOTS: Channel<Vec<Ballot>>` beside its code. One enum of all messages was the alternative, but the exchange would then import
every step, and every step the exchange. Within a process a payload is moved as it is. One disguise stays: a record of a subject and a set is packed like an entry, for the sake
of its sorting and encoding.

**Words.** Mesh, courier, lane, parcel, sack, storeroom, meet, mirror, steward, leap, gait, pace and figures are gone from the engine. Earlier entries of this journal keep them:

| then | now | then | now |
|---|---|---|---|
| mesh, meet | exchange, barrier | mirror | broadcast tables |
| courier, lane, parcel | router, transport, message | leap, gait | path doubling, strategy |
| absorb | insert, though the report's phase keeps its name | figures | statistics |

## The price
The engine grew from 5,560 lines to 9,640 with graphs and before deletion, most of that in the planner and the join.

Two tests of costs changed. The one that credits new triples to rules allowed 5,000 either way, which for its largest rule was little over one standard deviation of the sample; it failed
when the sample's hash changed, and now allows a tenth of each rule's count. The one on broadcast tables now counts all rounds, since a table is fetched when a plan first wants it.
