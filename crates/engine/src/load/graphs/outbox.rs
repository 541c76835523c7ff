//! Sends changes to the partitions that keep the graphs of their triples.

use tessera_rdf::Action;
use tessera_store::{Change, Entry, Id, Layout, Quad, Stamp};

use super::messages::{ALIASES, CHANGES, CLEARINGS, Changes};
use crate::{
    algorithms::sort_by_bits,
    dataflow::{Address, Exchange, Outbox},
    execution::Changeset,
    load::numbering::NumberedChunk,
};

/// Changes on their way out. It must be flushed before the next barrier.
pub(crate) struct ChangeOutbox<'a> {
    layout: &'a Layout,
    by_partition: Vec<Vec<Quad>>,
    /// How many are gathered for one partition before they are sent.
    gathered_max: usize,
    /// A partition needs the representatives of the terms that it is sent, to pass the new triples on.
    aliases: Outbox<Entry>,
    clearings: Vec<(Id, u64)>,
}

impl<'a> ChangeOutbox<'a> {
    pub fn new(layout: &'a Layout, exchange: &Exchange) -> Self {
        Self {
            layout,
            by_partition: vec![Vec::new(); layout.partitions],
            gathered_max: exchange.budget.wave_bytes / size_of::<Quad>() / layout.partitions,
            aliases: Outbox::new(ALIASES, exchange),
            clearings: Vec::new(),
        }
    }

    pub fn push(&mut self, exchange: &mut Exchange, NumberedChunk { ids, chunk }: &NumberedChunk) {
        for (time, (action, graph, triples)) in
            (Changeset::start_of_chunk(chunk.position)..).zip(chunk.changes())
        {
            let graph = graph.map_or(Id::UNNAMED_GRAPH, |position| ids[position as usize].0);
            let (graph, change) = match action {
                Action::Add => (graph, Change::Added),
                Action::Delete => (graph, Change::Deleted),
                // With the least id it sorts before the triple's changes to any other graph.
                Action::DeleteEverywhere => (Id::MIN, Change::DeletedEverywhere),
                Action::Clear => {
                    self.clearings.push((graph, time));
                    continue;
                }
            };
            let stamp = Stamp::new(time, change);
            for positions in triples {
                let [subject, predicate, object] = positions.map(|position| ids[position as usize]);
                let triple = Entry::new(predicate.0, subject.0, object.0);
                let partition = self.layout.graphs_partition(triple);
                if triple != Entry::new(predicate.1, subject.1, object.1) {
                    for (id, other) in
                        [subject, predicate, object].into_iter().filter(|(id, other)| id != other)
                    {
                        self.aliases.push(exchange, partition, Entry::new(Id::ALIAS_OF, id, other));
                    }
                }
                self.by_partition[partition].push(Quad { triple, graph, stamp });
                if self.by_partition[partition].len() >= self.gathered_max {
                    self.send(exchange, partition);
                }
            }
        }
    }

    pub fn flush(mut self, exchange: &mut Exchange) {
        (0..self.by_partition.len()).for_each(|partition| self.send(exchange, partition));
        self.aliases.flush(exchange);
        exchange.broadcast(CLEARINGS, self.clearings);
    }

    fn send(&mut self, exchange: &mut Exchange, partition: usize) {
        let changes = &mut self.by_partition[partition];
        if !changes.is_empty() {
            // In order they pack a third smaller.
            sort_by_bits(changes, |change| change.triple.bits());
            let message = Changes { count: changes.len(), packed: Quad::pack(changes) };
            exchange.send(CHANGES, Address::Partition(partition), message);
            changes.clear();
        }
    }
}
