# One loop for what comes and what goes

[Deletion](deletion.md) and [sparing](sparing.md) were built by passing themselves off as addition. That was hard to read, and it was also the cause of their cliffs.

| it posed as | now |
|---|---|
| an ordinary round, in a loop that branched on `self.deletion` twice | a loop of its own, `Worker::retract` |
| `insert`, with a callback to decide, a second set of counts and tables, and tables swapped in and out | `insert::amend`, which files entries that are final. The worker's own tables follow the retirements, and the deletion holds the old ones. |
| a view of the store, in which "wanted" meant the opposite and an extra age hid the trigger | a join that is *given* its triples |
| candidates whose flags meant "certain" and "lost" | `Suspects`, `Retirements`, and a channel for each of the two |
| a triple with a birth as its object, to ask about all of a subject's suspects | the suspect itself, in a run with births |

## The loop
Before (29ef0f3), without the timing:
```rust
for round in first_round.. {
    let input = if is_fixpoint { open_feed(feed)? } else { None };
    let candidates = if is_fixpoint { self.load(input)? }          // may set self.deletion
        else if self.deletion.is_some() { self.delete()? }         // may clear it
        else { self.join(self.plan()) };
    let changed = if self.deletion.is_some() { self.retire(candidates); true }
        else { let inserted = self.insert(candidates); inserted.changed | self.equate(inserted) };
    is_fixpoint = self.report(round, changed)?;
}
```
After (5deefbd):
```rust
self.resume()?;
while let Some(feed) = open_feed()? {
    let candidates = match self.load(feed)? {
        Loaded::Gained(candidates) => candidates,
        Loaded::Lost { triples, .. } => self.retract(Deletion::begin(..), triples)?,
    };
    self.derive(candidates)?;
}

fn retract(deletion, mut next: Retirements) -> Candidates {    fn derive(mut candidates) {
    loop {                                                         loop {
        let retired: Triples = deletion.retire(next)?;                 let inserted = self.insert(candidates);
        if retired.is_empty() { break }                                let changed = inserted.changed | self.equate(inserted);
        self.end_round()?;                                             if self.end_round(changed)? { return }
        next = deletion.consequences(&retired)?;                       candidates = self.apply_rules();
    }                                                              }
    deletion.rederive()                                        }
}
```
There is one layer, so nothing takes a net change yet. `Triples::since` is the way to hand one on: it is the segments since some generation, a join can be given it,
and reading them as one gives each triple's last state with whether it was there before, rewritings by equality included. A second layer would have to keep those segments
from being merged with older ones, as a deletion does now.

**It did not get shorter.** `deletion/`, `plan/deletion.rs` and `worker.rs` had 1,311 lines, and have about 1,450. The loop and its types added about 100, and counting work the rest.

## Ask about the triple, not about its subject
The search for support, and rederiving, used to bind only the subject, because a flood's 16 classes then share their edges. So a subject that lost one triple derived all its others again,
in every round. Now the whole head is bound, and the planner starts from the cheaper end or intersects the two. The flood is looked after by a first try that follows only
one match of each look-up. Only the suspects that are left get the full search.

Work in millions, a count. One process of 4 workers, one run each.

| deleted | a rebuild | 29ef0f3 | by triple (5deefbd) | with the rest (0ea7ea5) | that, as plain DRed | adding back |
|---|--:|--:|--:|--:|--:|--:|
| 0.5% of the generator's 16 million | 370 | 60 | 49 | 42 | 214 | 4.6 |
| the same with a one-class flood, 2 million | 31 | 5.4 | 4.2 | 4.0 | 12.8 | 0.45 |
| the same with dependent equalities | 52 | 6.3 | 5.3 | 4.4 | 24 | 0.46 |
| 0.5% of LUBM(15), `owl-rl` | 19 | 2.4 | 0.73 | 0.72 | 2.1 | 0.12 |
| 0.1% of GO, `owl-el` | 41 | 11.0 | 6.4 | 6.2 | **416** | 0.5 |
| 0.5% of a random flood with uneven degrees | 8.6 | 0.60 | 0.57 | 0.57 | 10.1 | 0.06 |
| 2,000 paths of 500 edges, each cut 30 from its end | 14 | **205** | 2.1 | 2.1 | 1.8 | 0.5 |
| 0.1% of a SKOS hierarchy of 100,000 | 57 | **74** | 16 | 12 | 7.5 | 3.4 |
| one edge of an equivalence of 600 | 7.5 | **441** | | 5.2 | | 0.9 |

**Sparing stays.** Plain DRed (the search switched off by a throw-away change) saves up to a third where nothing has a second reason, and costs 3 to 67 times as much everywhere else.

- Following two edges with no second pass was proposed, and not built. It suits the generator, where every edge is a reason. In a random graph about half are younger than the suspect,
  so a quarter of the suspects would be retired in vain, each would make ten more, and the whole flood would go as it does under plain DRed.
- The first try gains 14% on the generator. It began at 2,000 suspects for each worker, which the flood's tail just fails to reach at a billion triples on 64 workers.
  At 250, a round of that tail ships a tenth of the rows and takes a third of the CPU, for two more exchanges. Where an intersection finds the matches it lost 15% (GO), so there is none there.
- Binding the whole head made a new cliff, found by trying a transitive path: 26 million where it had been 0.25. The intersection counted all of a subject's triples, when only the direct ones can match.
- For inherited classes it was a loss too, which only a clock showed: the round that rederives took 0.79 s where it had taken 0.53. So a linear chain is rederived by subject
  again, with 150,000 rows for 1.6 million.
- Intersecting whenever both ends are bound gained nothing, and nearly doubled the paths.
- A hub's broadcast table is fetched only for a plan with many rows, but only in a deletion. For every plan, it cost a small night a further exchange in each round (146 for 108).
- Broadcast tables now know their triples' births, so derived triples in them count as reasons. The same tables then serve the rounds that follow, which saves one of three fetches.

## On a clock
Seconds for deleting 0.5% of 60 million generated triples, on 4 nodes of 6 workers on one quiet machine. Three runs in turn; answers not checked.

| | the deletion | adding back | its first three rounds | the flood's 40 | rederiving and cliques |
|---|--:|--:|--:|--:|--:|
| 29ef0f3 | 3.74 to 4.07 | 1.24 to 1.30 | 1.2 | 1.5 | 1.1 |
| 0ea7ea5 | 3.42 to 3.58 | 1.28 to 1.43 | 0.7 | 1.4 | 1.3 |

**That is 1.1 times quicker, where 2 were wanted.** It was a wrong guess that time would follow work. A round of the tail has six exchanges where one that adds has two or three,
and its look-ups each read another block. On 16 machines a billion triples took 18.7 s at 48d8b2f, once, against about 22. Both were timed before the first try began at 250, and before the rederiving by subject.

## Giving way by work
The old limit counted triples, so it never saw the three cliffs in the table. Now the header records how much work each triple took when the closure last doubled, and a deletion may do a fifth
of what that makes a rebuild. A join stops in the middle when one worker has used its part, and a round does not file what it could not afford.
The first guess was 15%, which stopped 0.1% of GO just short of its end.

A deletion's work takes about twice as long as a rebuild's. On the generator's 4 million, deleting every `subClassOf`, 8% or half of all triples gave way after 0.2, 0.5 and 0.5 of a rebuild's CPU
seconds, with a limit of a quarter. Deleting 1% of GO gave way after 1.1: each worker has a fixed allowance besides, a third of a second, and a rebuild of GO takes less than a second.

## Not done
- **Cliques are still dissolved whole.** That is 45% of the generator's deletion at 16 million, nearly all for its six giant cliques, which have at most 50,000 members at any size.
- A triple that a chain passed along is still retired and rederived, and so is one whose rule has derived schema. The second is most of what `owl-el` retires in vain.
- A flood with one class on each edge had given way to a rebuild at a billion triples. None of the three floods tried here did, with either limit, so the cause is not known.

## How it is checked
Histories now last 50 nights, also with hubs and under `owl-el`. `engine/tests/deletion_costs.rs` counts the work of each cliff.
