//! Sends changes to the partitions that keep the graphs of their triples.

use tessera_rdf::Action;
use tessera_store::{Entry, Id, Layout, Quad, Stamp};

use super::Clearings;
use crate::{
    Job,
    load::NumberedChunk,
    mesh::{Address, Body, Channel, Mesh, Outbox},
};

/// Changes on their way out. It must be flushed before the workers meet.
pub(crate) struct ChangeOutbox<'a> {
    layout: &'a Layout,
    by_partition: Vec<Vec<Quad>>,
    /// How many are gathered for one partition before they are sent.
    gathered_max: usize,
    /// A partition needs the representatives of the terms that it is sent, to pass the new triples on.
    aliases: Outbox,
    clearings: Clearings,
}

impl<'a> ChangeOutbox<'a> {
    pub fn new(job: &Job, layout: &'a Layout, mesh: &Mesh) -> Self {
        Self {
            layout,
            by_partition: vec![Vec::new(); layout.partitions],
            gathered_max: job.budget().wave_bytes / size_of::<Quad>() / layout.partitions,
            aliases: Outbox::new(Channel::Aliases, mesh),
            clearings: Clearings::new(),
        }
    }

    pub fn push(&mut self, mesh: &mut Mesh, NumberedChunk { ids, chunk }: &NumberedChunk) {
        // A chunk has fewer than 2^31 operations.
        for (time, (action, graph, triples)) in (u64::from(chunk.position) << 31..).zip(chunk.changes()) {
            let graph = graph.map_or(Id::UNNAMED_GRAPH, |position| ids[position as usize].0);
            if action == Action::Clear {
                self.clearings.entry(graph).and_modify(|last| *last = time.max(*last)).or_insert(time);
            }
            let stamp = Stamp::new(time, action == Action::Add);
            for positions in triples {
                let terms @ [subject, predicate, object] = positions.map(|position| ids[position as usize]);
                let triple = Entry::new(predicate.0, subject.0, object.0);
                let partition = self.layout.graphs_partition(triple);
                for (id, representative) in terms.into_iter().filter(|(id, other)| id != other) {
                    self.aliases.push_to(mesh, partition, Entry::new(Id::ALIAS_OF, id, representative));
                }
                self.by_partition[partition].push(Quad { triple, graph, stamp });
                if self.by_partition[partition].len() >= self.gathered_max {
                    self.send(mesh, partition);
                }
            }
        }
    }

    pub fn flush(mut self, mesh: &mut Mesh) {
        (0..self.by_partition.len()).for_each(|partition| self.send(mesh, partition));
        self.aliases.flush(mesh);
        if !self.clearings.is_empty() {
            let words = self.clearings.iter().flat_map(|(graph, &time)| [graph.bits(), time]);
            mesh.send(Channel::Clearings, Address::Everyone, 0, Body::from_words(words));
        }
    }

    fn send(&mut self, mesh: &mut Mesh, partition: usize) {
        let changes = &mut self.by_partition[partition];
        if !changes.is_empty() {
            let (count, body) = (changes.len() as u64, Body::Bytes(Quad::pack(changes)));
            mesh.send(Channel::Changes, Address::Partition(partition), count, body);
            changes.clear();
        }
    }
}
