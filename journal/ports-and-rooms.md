# The engine's rooms, its ports, and why it is not smaller

## Rooms
`engine/src` had 21 files and 10 folders side by side. It now has ten modules, each of which uses only those below it (4b535aa). Breaking the rings took five small moves.
A test reads the table on the crate's front page, and fails on an import upwards.

They did not become crates. `dataflow` and `plan` could, but every step reads its limits from one `Execution`, and all that they share would have to be public.

| was | is |
|---|---|
| feed | changeset, also in the catalog and the node. *Epoch*, timely's word, already means something in `consensus`. |
| the phase `absorb` | `insert`, also in reports |
| two types each called `Body`, `Changes`, `Count`, `Cursor`, `Header`, `Phase`, `Place`, `Progress`, `Tally` and `Waiting`, and three each `Source` and `Wanted` | one each |
| `Flags::DIRECT` in the store | `Flags::MARKED`, to which the store gives no meaning. The engine calls it `DIRECT`. |

## Ports
About 30 steps called the barrier themselves. Each had to flush its outboxes first, fill in a struct of ten votes that all steps shared, and take the right channels out of an untyped inbox.
`shuffle` and `all_gather` [had not helped them](exchange.md#timelys-own-edges-timed-at-last), since they send several things in one exchange to save trips.

- *An operator for each kind of exchange* would have needed a dozen.
- *One enum of messages for each step* would have mixed entries with other items, and lost their packing.
- **Ports** (76a209e). An outbox, a channel, a sum and a flag are each a port, and so is a tuple of ports. `Exchange::complete` takes one, and returns what it brought, with the matching type.

```rust
// before
as_written.flush(exchange);
as_stored.flush(exchange);
let (mut inbox, votes) = exchange.barrier(Votes { pending: count, ..Votes::default() });
let lost = inbox.take(LOST, address);
// after
let (lost, unspared, count) = exchange.complete((as_written, as_stored, Sum(count)));
```

The barrier, the inbox and the votes are now private (1168892). A message that no port claims is a panic, where it used to be dropped in silence. `ask` is a shuffle of questions and one of answers.
**All workers must still call the same operators in the same order.** No type proves that; the tally checks it at run time.
Ports cost 160 lines. With old and new at once on one core, 54 programs took 1.003 times the CPU time.

## The loop
Without the timing. One driver now picks, plans and runs the joins of a round, a deletion and the upper layer (052c225), where there were three.

```rust
self.resume()?;
while let Some(changeset) = open_changeset()? {
    let candidates = match self.load(changeset)? {
        Loaded::Gained(candidates) => candidates,
        Loaded::Lost { triples, .. } => self.retract(Deletion::begin(..), triples)?,
    };
    self.derive(candidates)?;
}

fn derive(mut candidates) {
    loop {
        let inserted = self.insert(candidates);
        let changed = inserted.changed | self.equate(inserted);
        self.index_ranges();
        if !changed && self.program.unsettled().is_empty() { return self.follow_with_upper_layer() }
        self.end_round(changed)?;
        candidates = self.apply_rules();
    }
}
```

## What was switched off
As [before](what-pays.md#forty-more-on-other-peoples-data), all variants ran at once on one core, on the suite, the ten stratified programs and four real ontologies. The figure is the worst CPU time without, over that with.
Some were switched off together, so a figure is for its whole row.

| mechanism | without it | |
|---|---|---|
| one pass over the entries that several plans scan | 1.02, on GO and the generator's graph | deleted, 8304a61 |
| remembering a table's last group; a long list's length; the last comparison; one entry for each predicate | 1.04 | the first two deleted |
| remembering a gap in which no triple is; the last computed value | 1.02 | the first deleted |
| counting a group's members where they are found | 1.09 | stays |
| recognising the same set again, in three places | 1.14 on `path-9` | stays |
| letting buckets grow | 1.47 on `path-9` | stays |
| testing a negated pair once, and not for each match | 2.8 on `family` | stays |
| gathering rows if the rest of the plan is dear | 128 on `barbell` | stays |

**One deletion was wrong.** Rederiving a transitive path counts the same long list again and again, and none of these programs deletes. 19a9f8c put that memory back.
The others that stay despite their figure each guard against a shape that the suite lacks, in under 15 lines.

## Lines
| | before | after |
|---|--:|--:|
| `engine` | 16,264 | 17,544 |
| `store` | 3,444 | 3,685 |
| `proof` | 4,659 | 4,840 |

**The goal of 18,300 for the three is missed, and they grew.** Of the growth in `engine` and `store`, 420 lines are the [range indexes](range-indexes.md), 160 the ports, and about 1,000 faster loading, deletion and equality
from the same day. What was merged or deleted here took out about 220. These are the ideas that looked doubled, and why they were not:

| | |
|---|---|
| the upper layer's planner and the lower one's | They already shared templates, join orders, the compiler and the matcher. What was doubled was picking joins, running them and making tuples, and that is now one. |
| connected components, equivalences, elections | The last two already call the first. Its union-find is now petgraph's. |
| sets, rows, products | [Merged before](plan-language.md#one-way-to-send-a-set). |
| hubs, degrees, cardinalities | Three facts, each needed at another time: a term's share of one partition, a sampled spread, and an exact count. |
| `Compare` and `Evaluate` | One operator would save about 25 lines, in the innermost loop of the program on which we are furthest behind. Not built. |
| running ahead as ordinary joins on a tiny delta | It would save about 170 lines. A step now takes under a microsecond, and we guessed at five. Not built. |

So 6,000 fewer lines would take giving up mechanisms that pay, or a feature.

## Disk errors still unwind
A damaged block leaves a look-up by `resume_unwind`, and `guarded` turns that into an error. Two other ways were considered, and neither was built.
- *Return a `Result`.* By a rough count 160 calls in four crates read blocks, many inside closures and in the join's recursion, and all their callers would change too.
- *Let a bad block read as empty, and have the caller check afterwards.* Until it does, a worker would ship, and a query stream, answers that are wrong.

## Speed
The 33 programs that the peers run, on a virtual machine of 8 cores that ran nothing else; old and new in turn, the fastest of three. 90134b3, which also has that day's other changes, took 0.98 times
as long as b31b6f9 by geometric mean, both on one core and on 8. Every count was right. The peers were not run again.
`closure-grid` and `closure-right` took 1.05 to 1.12 times as long, since the Bloom filter was no longer made for them. `rule-chain` took 1.34 times on 8 cores, and `near-product` 1.62 on one, which
did not show again with both at once on one core (0.96). The other 29 were between 0.54 and 1.10.
