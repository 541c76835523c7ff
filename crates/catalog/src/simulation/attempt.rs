//! The coordinator and its attempts. Reasoning is a toy: each round, every partition derives from each new
//! fact one that is a step deeper, until the depth runs out.

use std::collections::BTreeSet;

use super::planted;
use super::world::{Fact, World, give_way};
use crate::{Catalog, Change, Checkpoint, Command, FileId, JobId, Outcome, plan};

pub const DEPTH: u32 = 3;

/// It learns late that it has been replaced, and its attempt never does.
pub async fn coordinate(world: World, term: u64) {
    world.apply(Command::Elected { term }).unwrap();
    let mut view = world.catalog();
    while view.term == term {
        if view.run.is_none() {
            let is_due = view.has_news() || plan::needs_recomputing(&view);
            let start = is_due.then(|| Command::StartRun { rebuild: world.one_in(8), at_ms: 0 });
            for command in plan::rebalance(&view, &[].into()).into_iter().chain(start) {
                world.propose(command).await;
            }
        } else if let Some(start) = plan::next_attempt(&view, &view.usable_nodes(), 0)
            && let Some(Outcome::Job(id)) = world.propose(start).await
        {
            world.spawn(None, attempt(world.clone(), id));
            while !world.catalog().is_closed(id) {
                give_way().await;
            }
        }
        world.idle(4).await;
        if world.one_in(2) {
            view = world.catalog();
        }
    }
}

async fn attempt(world: World, id: JobId) {
    let start = world.catalog();
    if let Some(feed) = start.attempt().filter(|attempt| attempt.id == id).map(|it| it.feeds[0].clone()) {
        let closure = start.checkpointed();
        let mut engine = Engine {
            world: &world,
            id,
            lists: closure.partitions.clone(),
            checkpoint: Checkpoint {
                round: start.run.as_ref().and_then(|run| run.round).unwrap_or(0),
                ..Default::default()
            },
            files_made: 0,
            start: &start,
        };
        engine.run(feed).await;
    }
    world.propose(Command::EndAttempt { attempt: id, last_round: 0, reason: "it failed".into() }).await;
}

struct Engine<'a> {
    world: &'a World,
    id: JobId,
    start: &'a Catalog,
    lists: Vec<Vec<FileId>>,
    /// The last one that was sent.
    checkpoint: Checkpoint,
    files_made: u64,
}

impl Engine<'_> {
    async fn run(&mut self, first_feed: Vec<String>) -> Option<()> {
        let (world, attempt) = (self.world, self.id);
        self.lists.iter().flatten().all(|id| world.can_read(*id)).then_some(())?;
        let facts: BTreeSet<_> =
            self.lists.iter().flatten().flat_map(|id| world.state().contents[id].clone()).collect();
        let pending = facts.iter().filter_map(deeper).filter(|fact| !facts.contains(fact));
        let mut delta: Vec<_> = pending.filter(|_| !planted("resume-without-delta")).collect();

        let mut feed = Some(first_feed);
        while let Some(batches) = feed {
            let rules = self.start.checkpointed().rules.len();
            for batch in batches {
                world.catalog().batches[&batch]
                    .chunks
                    .iter()
                    .all(|chunk| world.can_read(chunk.file))
                    .then_some(())?;
                // Batches leave some partitions untouched.
                let partitions = (0..self.lists.len()).filter(|partition| touches(&batch, *partition));
                delta.extend(partitions.map(|partition| Fact {
                    batch: batch.clone(),
                    rules,
                    partition,
                    depth: 0,
                }));
            }
            self.checkpoint.feeds_taken += 1;
            while !self.round(&delta).await? {
                delta = delta.iter().filter_map(deeper).collect();
            }
            let asked = world.propose(Command::NextFeed { attempt, feed: self.checkpoint.feeds_taken }).await;
            feed = if let Some(Outcome::Feed(feed)) = asked { feed } else { None };
        }
        // It asks early and often, and leaves it to the catalog to say no.
        for _ in 0..30 {
            world.idle(4).await;
            let publish = Command::Publish { attempt, triples: 0, details: String::new(), at_ms: 0 };
            if world.propose(publish).await.is_some() || world.catalog().is_closed(attempt) {
                break;
            }
        }
        Some(())
    }

    /// Stores a round's new facts and sends its checkpoint. Returns whether this was the fixpoint.
    async fn round(&mut self, new: &[Fact]) -> Option<bool> {
        let changes =
            (0..self.lists.len()).filter(|partition| new.iter().any(|fact| fact.partition == *partition));
        let changes = changes.collect::<Vec<_>>().into_iter().map(|partition| self.write(partition, new));
        self.checkpoint.changes = changes.collect::<Option<_>>()?;
        self.checkpoint.fixpoint = new.is_empty();
        self.checkpoint.round += 1;
        give_way().await;
        // An unknown outcome is settled by sending it again. Even a refusal does not stop this engine.
        let command = Command::Checkpoint { attempt: self.id, checkpoint: self.checkpoint.clone() };
        while self.world.propose(command.clone()).await.is_none() && !self.world.catalog().is_closed(self.id)
        {
        }
        self.checkpoint.number += 1;
        Some(new.is_empty())
    }

    /// Adds a segment to a partition, merged with some of the last ones.
    fn write(&mut self, partition: usize, new: &[Fact]) -> Option<Change> {
        let (world, list) = (self.world, &mut self.lists[partition]);
        let keep = list.len().saturating_sub(world.below(3));
        let merged = list.drain(keep..).flat_map(|id| world.state().contents[&id].clone());
        let facts = merged.chain(new.iter().filter(|fact| fact.partition == partition).cloned()).collect();
        let id = FileId { job: self.id, number: self.files_made };
        self.files_made += 1;
        world.state().contents.insert(id, facts);
        list.push(id);
        let holders = self.start.layouts[&self.start.checkpointed().layout].homes[partition].clone();
        holders.iter().all(|node| world.put(*node, id)).then_some(())?;
        Some(Change { partition: partition as u32, keep: keep as u32, segments: vec![(id, 1)], holders })
    }
}

pub fn touches(batch: &str, partition: usize) -> bool {
    batch.parse::<usize>().unwrap() % 4 == partition % 4
}

fn deeper(fact: &Fact) -> Option<Fact> {
    (fact.depth + 1 < DEPTH).then(|| Fact { depth: fact.depth + 1, ..fact.clone() })
}
