//! Sends changes to the partitions that keep the graphs of their triples.

use std::cell::LazyCell;

use tessera_rdf::Action;
use tessera_store::{Change, Entry, Id, Layout, Order, Quad, QuadReader, QuadWriter, Segment, Span, Stamp};

use super::{
    Pending, Received,
    alike::AlikeOutbox,
    messages::{ALIASES, CHANGES, CLEARINGS, Changes, MOVED},
    net::Clearing,
    short::{Abbreviations, ShortQuad},
};
use crate::{
    dataflow::{Address, Channel, Exchange, Outbox},
    execution::Changeset,
    load::{Numbered, numbering::NumberedChunk},
    state::Store,
};

/// Changes on their way out.
pub(crate) struct ChangeOutbox<'a> {
    quads: QuadOutbox<'a>,
    alike: AlikeOutbox,
    /// A partition needs the representatives of the terms that it is sent, to pass the new triples on.
    aliases: Outbox<Entry>,
    clearings: Vec<(Id, Clearing)>,
}

impl<'a> ChangeOutbox<'a> {
    pub fn new(layout: &'a Layout, exchange: &Exchange) -> Self {
        Self {
            quads: QuadOutbox::new(CHANGES, layout, exchange),
            alike: AlikeOutbox::new(layout.partitions),
            aliases: Outbox::new(ALIASES, exchange),
            clearings: Vec::new(),
        }
    }

    pub fn push(&mut self, exchange: &mut Exchange, NumberedChunk { ids, chunk }: &NumberedChunk) {
        let has_aliases = ids.iter().any(|(id, representative)| id != representative);
        for (time, (action, graph, triples)) in
            (Changeset::start_of_chunk(chunk.position)..).zip(chunk.changes())
        {
            let graph = graph.map_or(Id::UNNAMED_GRAPH, |position| ids[position as usize].0);
            let (graph, change) = match action {
                Action::Add => (graph, Change::Added),
                Action::Delete => (graph, Change::Deleted),
                // With the least id it sorts before the triple's changes to any other graph.
                Action::DeleteEverywhere => (Id::MIN, Change::DeletedEverywhere),
                Action::Clear | Action::End => {
                    self.clearings.push((graph, Clearing { place: time, is_end: action == Action::End }));
                    continue;
                }
            };
            let stamp = Stamp::new(time, change);
            let terms = |&[s, p, o]: &[u32; 3]| [ids[s as usize], ids[p as usize], ids[o as usize]];
            for triples in triples.chunks((exchange.budget.wave_bytes / size_of::<Quad>()).max(1)) {
                let (triples, layout) = (triples.iter().map(terms), self.quads.layout);
                if !self.alike.suits(triples.len()) {
                    triples.for_each(|terms| self.push_one(exchange, terms, (graph, stamp)));
                    continue;
                }
                let placed = |terms| (layout.graphs_partition(as_written(terms)), as_written(terms));
                if has_aliases {
                    triples.clone().for_each(|terms| self.push_aliases(exchange, terms, placed(terms).0));
                }
                self.alike.push(exchange, triples.map(placed), (graph, stamp));
            }
        }
    }

    /// Takes in the clearings of a partition's `earlier` portions, and sends on those of their changes whose subject has become a hub.
    pub fn resume(&mut self, earlier: &mut Pending, exchange: &mut Exchange) {
        let (here, layout) = (earlier.aliases.index, self.quads.layout);
        // Every partition has them all.
        if here == 0 {
            self.clearings.append(&mut earlier.clearings);
        }
        if earlier.changes.is_empty() || layout.input_hubs.iter().all(|hub| hub.partition() != here) {
            return;
        }
        let (mut changes, mut leaving) = (QuadReader::new(&earlier.changes).peekable(), Vec::new());
        let mut staying = QuadWriter::new(Some(&exchange.execution.tuning.scratch));
        while let Some(change) = changes.next() {
            match layout.graphs_partition(change.triple) == here {
                true => staying.push(change),
                false => leaving.push(change),
            }
            if leaving.len() * size_of::<Quad>() >= exchange.budget.wave_bytes || changes.peek().is_none() {
                let terms = Vec::from_iter(leaving.iter().flat_map(|it| it.triple.triple(Order::BySubject)));
                let numbered =
                    Vec::from_iter(terms.iter().copied().zip(earlier.aliases.representatives(&terms)));
                for (Quad { graph, stamp, .. }, terms) in leaving.drain(..).zip(numbered.as_chunks().0) {
                    self.push_one(exchange, *terms, (graph, stamp));
                }
            }
        }
        earlier.changes = vec![staying.finish()];
    }

    #[inline(always)]
    fn push_one(&mut self, exchange: &mut Exchange, terms: [Numbered; 3], (graph, stamp): (Id, Stamp)) {
        let partition = self.quads.push(exchange, Quad { triple: as_written(terms), graph, stamp });
        self.push_aliases(exchange, terms, partition);
    }

    #[inline(always)]
    fn push_aliases(&mut self, exchange: &mut Exchange, terms: [Numbered; 3], partition: usize) {
        let [subject, predicate, object] = terms;
        if (subject.0 != subject.1) | (predicate.0 != predicate.1) | (object.0 != object.1) {
            for (id, other) in terms.into_iter().filter(|(id, other)| id != other) {
                self.aliases.push(exchange, partition, Entry::new(Id::ALIAS_OF, id, other));
            }
        }
    }

    /// Ends the exchange, and returns what all workers have sent this one.
    pub fn finish<'e>(mut self, exchange: &mut Exchange<'e>) -> Received<'e> {
        self.quads.flush(exchange);
        self.alike.finish(exchange);
        exchange.broadcast(CLEARINGS, self.clearings);
        let (changes, moved, aliases, clearings) =
            exchange.complete((CHANGES, MOVED, self.aliases, CLEARINGS));
        let (mut clearings, execution) = (clearings.into_items(), exchange.execution);
        clearings.sort_unstable();
        let by_graph = clearings.chunk_by(|a, b| a.0 == b.0);
        let clearings = by_graph.map(|same| (same[0].0, same.iter().map(|it| it.1).collect())).collect();
        Received { execution, changes, moved, aliases, clearings }
    }
}

#[inline(always)]
fn as_written([subject, predicate, object]: [Numbered; 3]) -> Entry {
    Entry::new(predicate.0, subject.0, object.0)
}

/// Records the new hubs of the input that this worker owns, and sends the quads that it has of them to their new places.
pub(crate) fn move_quads(store: &mut Store, exchange: &mut Exchange) {
    for place in 0..store.partitions.len() {
        let (stored, layout) = (&store.partitions[place].stored, &store.layout);
        let recorded = LazyCell::new(|| stored.input_hubs());
        let is_new = |hub: &&Id| hub.partition() == stored.index && recorded.binary_search(hub).is_err();
        let own = Vec::from_iter(layout.input_hubs.iter().filter(is_new));
        drop(recorded);
        if own.is_empty() {
            continue;
        }
        let mut moved = QuadOutbox::new(MOVED, layout, exchange);
        let mut left_behind = QuadWriter::new(Some(&store.execution.tuning.scratch));
        for quad in stored.quads().history(Span::ALL) {
            if layout.graphs_partition(quad.triple) != stored.index {
                moved.push(exchange, quad);
                left_behind.push(Quad { stamp: Stamp::new(quad.stamp.time(), Change::Forgotten), ..quad });
            }
        }
        moved.flush(exchange);
        own.into_iter().for_each(|&hub| left_behind.push(Quad::of_input_hub(hub)));
        store.push_loaded(place, Segment { quads: left_behind.finish(), ..Segment::default() });
    }
}

/// Unlike an [`Outbox`], it also packs what stays in this process, which is then a quarter of the size.
struct QuadOutbox<'a> {
    channel: Channel<Changes>,
    layout: &'a Layout,
    by_partition: Vec<Vec<ShortQuad>>,
    abbreviations: Abbreviations,
    /// How many are gathered for one partition before they are sent.
    gathered_max: usize,
}

impl<'a> QuadOutbox<'a> {
    fn new(channel: Channel<Changes>, layout: &'a Layout, exchange: &Exchange) -> Self {
        let gathered_max = exchange.budget.wave_bytes / size_of::<ShortQuad>() / layout.partitions;
        let by_partition = vec![Vec::new(); layout.partitions];
        Self { channel, layout, by_partition, abbreviations: Abbreviations::default(), gathered_max }
    }

    /// Returns the partition that `quad` goes to.
    #[inline(always)]
    fn push(&mut self, exchange: &mut Exchange, quad: Quad) -> usize {
        let partition = self.layout.graphs_partition(quad.triple);
        self.by_partition[partition].push(self.abbreviations.shorten(quad));
        if !self.abbreviations.have_room(1, exchange.budget.wave_bytes) {
            self.flush(exchange);
        } else if self.by_partition[partition].len() >= self.gathered_max {
            self.send(exchange, partition);
        }
        partition
    }

    fn flush(&mut self, exchange: &mut Exchange) {
        (0..self.by_partition.len()).for_each(|partition| self.send(exchange, partition));
        self.abbreviations = Abbreviations::default();
    }

    #[inline(never)]
    fn send(&mut self, exchange: &mut Exchange, partition: usize) {
        let quads = &mut self.by_partition[partition];
        if !quads.is_empty() {
            ShortQuad::group(quads);
            let packed = Quad::pack(quads.iter().map(|&quad| self.abbreviations.expand(quad)));
            let message = Changes { count: quads.len(), packed };
            exchange.send(self.channel, Address::Partition(partition), message);
            quads.clear();
        }
    }
}
