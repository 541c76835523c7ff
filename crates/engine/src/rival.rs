//! Rival ways to close a transitive predicate, chosen by `TESSERA_TRANSITIVITY`, to be timed and then removed.
//!
//! `components` gathers the direct triples of each connected component on one worker, which searches from every
//! subject. It does so again whenever a direct triple is new.

use std::sync::LazyLock;

use hashbrown::{HashMap, HashSet};
use tessera_store::{Entry, Flags, Id, Order, Reader, Span};

use crate::{
    equality::components::Search,
    mesh::{Channel, Outbox, Votes},
    worker::Worker,
};

pub(crate) fn is(name: &str) -> bool {
    static CHOSEN: LazyLock<String> =
        LazyLock::new(|| std::env::var("TESSERA_TRANSITIVITY").unwrap_or_default());
    *CHOSEN == name
}

impl Worker<'_> {
    /// Leaves the candidates in the open exchange.
    pub fn close_components(&mut self) {
        // The flag marks the edges that are new.
        let mut edges = Vec::new();
        for (predicate, fresh) in self.program.transitive() {
            for owned in &self.partitions {
                let delta = owned.split_at(self.header.generation).1;
                let mut delta = Reader::new(delta.iter().map(|segment| &segment.by_subject));
                let mut direct = owned.stored.reader(Order::BySubject).requiring(Flags::DIRECT);
                direct.for_each(Span::predicate(predicate), |edge| {
                    let flags =
                        if fresh || delta.get(edge).is_some() { Flags::ASSERTED } else { Flags::NONE };
                    edges.extend(edge.is_live().then(|| edge.bare().with(flags)));
                });
            }
        }
        let is_new = |edge: &&Entry| edge.flags() != Flags::NONE;
        let [changed, links] = [edges.iter().filter(is_new).count(), edges.len()].map(|count| count as u64);
        let votes = self.mesh.meet(Votes { changed, links, ..Votes::default() }).1;
        if votes.changed == 0 {
            return;
        }
        let links = edges.iter().map(|edge| (edge.key(), edge.value())).collect();
        let roots: HashMap<Id, Id> =
            Search::new(&mut self.mesh, self.job).roots(links, votes.links).into_iter().collect();
        let mut outbox = Outbox::new(Channel::Links, &self.mesh);
        edges.iter().for_each(|&edge| outbox.push_to(&mut self.mesh, roots[&edge.key()].partition(), edge));
        outbox.flush(&mut self.mesh);
        let mut edges = self.mesh.meet(Votes::default()).0.take_all_entries(Channel::Links);
        edges.sort_unstable();

        let mut outbox = Outbox::new(Channel::Candidates, &self.mesh);
        for edges in edges.chunk_by(|a, b| a.predicate() == b.predicate()) {
            if !edges.iter().any(|edge| is_new(&edge)) {
                continue;
            }
            let after: HashMap<Id, &[Entry]> =
                edges.chunk_by(|a, b| a.key() == b.key()).map(|edges| (edges[0].key(), edges)).collect();
            let (mut seen, mut open) = (HashSet::new(), Vec::new());
            for (&subject, direct) in &after {
                seen.clear();
                open.extend(direct.iter().map(|edge| edge.value()));
                seen.extend(open.iter().copied());
                while let Some(node) = open.pop() {
                    for edge in after.get(&node).copied().unwrap_or_default() {
                        if seen.insert(edge.value()) {
                            open.push(edge.value());
                            self.figures.derived += 1;
                            self.figures.shipped += 1;
                            outbox.push(&mut self.mesh, Entry::new(edge.predicate(), subject, edge.value()));
                        }
                    }
                }
            }
        }
        outbox.flush(&mut self.mesh);
    }
}
