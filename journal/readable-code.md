# Code that a stranger can read: the account

0.1 had small files and good layers between its crates, but a private language, and inside some crates everything could reach everything. The changes
are in [the engine's steps](engine-steps.md) and [layers and words](layers-and-words.md). This entry compares the result with 0.1 (adaa883), and lists what is not done.

## The fixpoint loop
Both are `engine/src/worker.rs`, shortened: the timing, and the test that ends the loop, are left out. In 0.1:

```rust
for round in self.job.first_round.. {
    let candidates = if self.header.fixpoint { self.load(has_input)? } else { self.join() };
    let changed = self.store(candidates);
    self.prepare_next_round();
    self.header.fixpoint = !changed && self.header.unsettled.is_empty();
    self.header.unsettled.extend(self.program.unmirrored().filter(|_| changed));
    self.report(round, started)?;
}
```

Now:

```rust
for round in self.execution.first_round.. {
    let candidates = if is_fixpoint {
        self.load(input)?
    } else if self.deletion.is_some() {
        self.delete()?
    } else {
        let (plans, runs_ahead) = self.plan();
        self.join(&plans, runs_ahead)
    };
    self.store.generation += 1;
    self.replicated.cardinalities.begin_round();
    let changed = if self.deletion.is_some() {
        self.retire(candidates);
        true
    } else {
        let inserted = self.insert(candidates);
        inserted.changed | self.equate(inserted)
    };
    self.store.merge_segments();
    self.doubling.advance(self.statistics.new, &self.execution.tuning);
    let header = self.header(changed);
    is_fixpoint = header.fixpoint;
    self.report(round, header, started)?;
}
```

It is longer, since it deletes, and since planning, equality and merging were hidden in `store` and `prepare_next_round`. The gain is one level down. `Worker` had methods
in 12 files; now it has them in one, and each lends a step only the parts that it needs. The loop itself still goes through `self`, so its own calls do not show who changes what.

## Lines of Rust
Comments, blank lines and inline tests are counted. "Tests" is everything outside `src/`.

| crate | source in 0.1 | now | tests in 0.1 | now |
|---|--:|--:|--:|--:|
| engine | 5,560 | 12,771 | 479 | 1,036 |
| node | 7,652 | 10,742 | 0 | 0 |
| query | 6,230 | 9,623 | 830 | 1,449 |
| rdf | 2,286 | 5,778 | 520 | 852 |
| catalog | 4,047 | 5,766 | 381 | 611 |
| consensus | 3,424 | 4,546 | 868 | 965 |
| cli | 3,516 | 4,255 | 3,866 | 6,513 |
| store | 1,754 | 2,866 | 152 | 312 |
| generate | 1,719 | 2,768 | 453 | 650 |
| proof | 2,267 | 2,632 | 321 | 502 |
| conformance | 717 | 1,722 | 479 | 1,613 |
| rules | 649 | 1,372 | 135 | 195 |
| peer | 1,001 | 1,008 | 176 | 176 |
| client | 736 | 794 | 130 | 130 |
| reference | 454 | 751 | 0 | 0 |
| api | 459 | 689 | 0 | 0 |
| testkit | 463 | 464 | 0 | 0 |
| python | 0 | 287 | 0 | 0 |
| failpoints | 73 | 73 | 0 | 0 |
| **all** | 43,007 | 68,907 | 8,790 | 15,004 |

No crate shrank. The source grew by three fifths, with a rule compiler, deletion, graphs, updates, more syntaxes and Python.

## What was deleted
Little was deleted that was not also replaced.

- The engine's first planner, join, mirror and untyped messages, for the rule compiler and typed channels (8033a7e). With them went ballots and other messages disguised as triples.
- Five conversions to HTTP statuses, for one (9fd5bb4).
- Five separate benchmark scripts and rule files, for one suite (724eceb).
- Rings of imports: 23 files in `consensus`, 15 in `engine` and 10 in `generate`.

## The last renames and moves
They change no behaviour and no format. They were checked by the compiler and the lints, and were not timed.

| was | is |
|---|---|
| four types called `Closure` | `query::Closure`, `engine::StoredClosure`, `ReferenceClosure`, `PyClosure` (still `Closure` to Python) |
| the store's `Run` | `SortedRun`; a `Run` is the reasoner's |
| the engine's `Job` | `Execution`; a job is the catalog's. *Assignment* and *task* already mean something in a rule engine. |
| two types called `Survey` | `VersionCounts` in `query`, `Features` in the JSON-LD reader |
| `Patience`, `Owed`, `Laggards`, `Underway` | `Timeouts`, `PendingCalls`, `SlowNodes`, `UploadState` |
| `Filed`, `Heard`, `Tries`, `News`, `Bond`, `Owned` | `WrittenSegment`, `ReceivedOrders`, `RetryState`, `CatchUp`, `CliqueShape`, `OwnedPartition` |

The four files of over 420 lines were split, and the audit of a version no longer knows HTTP.

## What is not done
As of then. [A second pass](layers-and-words.md#a-second-pass) and [a third](rooms.md) have since done part of it.

- **The store knows the engine's flags.** `DIRECT` means something only to transitivity, yet `store` defines it. The flags are part of the segment format, and
  cursors skip blocks by them, so this takes a design and a measurement, and not a move.
- **Disk errors still unwind** through the store, to the nearest `guarded`.
- **`node` is still one crate**, for storage, runs, reading and HTTP. 14 files outside `http/` use `Problem`: request handlers and their parts, which lie beside what they serve.
- **Rings remain**, counted by following each `use` to the file that defines the name. `engine` has one of 2 files. `node` has one of 6, because `Node` holds `Files` and
  `Reads` and they call back into it, and two of 2. The largest were never worked on: 28 files in `catalog`, whose state holds every file's types while every file adds methods to it,
  21 in `query`, 7 in `proof`, and 5 each in `store` and `rdf`. The count does not see calls of methods, so it flatters.
- **The join evaluators of `proof` and `query` were not merged.**
- **Timely's own exchange was not timed** against ours ([what that would take](grid.md)), and `peer` has not been moved to hyper or tower.
- **Words.** `Conduct`, `Keeper`, `Intake`, `Mail` and the *survey* of recovery are still our own, and a report's phase is still `absorb`, since clients read it.
  In `store` and near it, variables and comments still say *run* for a sorted run. Small types in different crates share names, such as `Change` and `Purpose`.
- **Three source files have 380 to 400 lines:** `engine/src/worker.rs`, `query/src/sparql/compile/mod.rs` and `node/src/files/store.rs`.
