//! Answers the requests that go through the quads of a partition.

use std::collections::HashMap;

use tessera_rdf::Kind;
use tessera_store::{Cause, Change, Entry, Id, Order, Partition, Quad, QuadReader, Span, Stamp};

use crate::Reply;
use crate::request::pattern::{is_match, span};
use crate::request::quads::{
    EffectPage, EffectRequest, FIRST_QUAD, GraphFilter, GraphSizes, QuadPage, QuadRequest, StoredStanding,
    WhichGraphs,
};

/// How many quads an owner looks at for one reply.
const PAGE_WORK_MAX: usize = 1 << 16;
/// Going on within a triple means passing over its earlier graphs, so a page with fewer quads does not end there.
const PARTED_QUADS_MIN: usize = 1 << 13;
/// An owner answers after about this many quads.
const COUNTED_QUADS_MAX: usize = 4 << 20;
/// An owner answers after this many triples.
const EFFECT_TRIPLES_MAX: usize = 1 << 16;

impl GraphFilter {
    /// It leaves out other graphs only if these are listed.
    pub(super) fn reader<'a>(&'a self, partition: &'a Partition) -> QuadReader<'a> {
        self.listed().map_or_else(|| partition.quads(), |graphs| partition.quads_of(graphs))
    }
}

impl QuadRequest {
    /// Its one pattern matches everything.
    fn deleted(&self, partition: &Partition) -> QuadPage {
        let mut page = QuadPage { found: Vec::new(), done: 0, from: FIRST_QUAD, work: 0 };
        let mut last = None::<Quad>;
        for quad in partition.quads().history(Span { start: self.from.0, ..Span::ALL }) {
            let before = last.replace(quad).filter(|it| it.triple == quad.triple);
            if before.is_none() && (page.found.len() >= self.found_max || page.work >= COUNTED_QUADS_MAX) {
                return QuadPage { from: (quad.triple, Id::MIN), ..page };
            }
            page.work += 1;
            let triple = quad.triple.triple(Order::BySubject);
            if before.is_some_and(|it| it.graph == quad.graph && it.stamp.change() == Change::Added)
                && quad.stamp.change() != Change::Added
                && self.graphs.contains(quad.graph)
                && triple.iter().any(|term| term.kind() == Kind::Blank)
            {
                page.found.push((0, triple, quad.graph));
            }
        }
        QuadPage { done: 1, ..page }
    }

    /// Each pattern has a subject and a predicate.
    fn supplied(&self, partition: &Partition, graph: Id, release: u64) -> QuadPage {
        let mut page = QuadPage { found: Vec::new(), done: 0, from: self.from, work: 0 };
        let mut reader = self.graphs.reader(partition);
        for &(position, pattern) in &self.patterns {
            let span = span(Order::BySubject, pattern);
            let mut history = reader.history(Span { start: span.start.max(page.from.0), ..span }).peekable();
            while let Some(&Quad { triple, .. }) = history.peek() {
                if page.found.len() >= self.found_max.max(1) || page.work >= PAGE_WORK_MAX {
                    return QuadPage { from: (triple, Id::MIN), ..page };
                }
                page.work += 1;
                let quads = std::iter::from_fn(|| history.next_if(|it| it.triple == triple));
                let stamps = quads.filter(|it| it.graph == graph).map(|it| it.stamp);
                let StoredStanding { supplied_since, last_left, .. } =
                    StoredStanding::through(release, stamps);
                let has_left = supplied_since.is_none() && last_left.is_some();
                if if let GraphFilter::LeftBy(..) = self.graphs { has_left } else { supplied_since.is_some() }
                {
                    page.found.push((position, triple.triple(Order::BySubject), graph));
                }
            }
            (page.done, page.from) = (page.done + 1, FIRST_QUAD);
        }
        page
    }

    pub(crate) fn answer(&self, partition: &Partition) -> QuadPage {
        match self.graphs {
            GraphFilter::DeletedWithBlankNodesOutside(_) => return self.deleted(partition),
            GraphFilter::SuppliedAt(graph, release) | GraphFilter::LeftBy(graph, release) => {
                return self.supplied(partition, graph, release);
            }
            _ => {}
        }
        let mut page = QuadPage { found: Vec::new(), done: 0, from: self.from, work: 0 };
        let mut reader = self.graphs.reader(partition);
        let (mut last, may_part) = (None, !matches!(self.graphs, GraphFilter::Among(_)));
        let wants_plain = !matches!(self.graphs, GraphFilter::WithBlankNodesIn(_));
        for &(position, pattern) in &self.patterns {
            let mut span = if pattern[1].is_some() { span(Order::BySubject, pattern) } else { Span::ALL };
            span.start = span.start.max(page.from.0);
            for Quad { triple: entry, graph, .. } in reader.within(span) {
                if (entry, graph) < page.from {
                    continue;
                }
                let is_full = page.found.len() >= self.found_max || page.work >= PAGE_WORK_MAX;
                let is_new = last.replace((position, entry)) != Some((position, entry));
                if is_full && (is_new || may_part && page.found.len() >= PARTED_QUADS_MIN) {
                    return QuadPage { from: (entry, graph), ..page };
                }
                page.work += 1;
                let triple = entry.triple(Order::BySubject);
                let is_wanted = wants_plain || triple.iter().any(|term| term.kind() == Kind::Blank);
                if is_wanted && self.graphs.contains(graph) && is_match(pattern, triple) {
                    page.found.push((position, triple, graph));
                }
            }
            (page.done, page.from) = (page.done + 1, FIRST_QUAD);
        }
        page
    }
}

/// The answer to [`Request::CompareQuads`](crate::Request::CompareQuads). Only a triple with a quad in a segment that the versions do
/// not share can differ. It may be a forgotten one, which is how a batch is withdrawn.
pub(super) fn compare(here: &Partition, there: Option<&Partition>, from: (Entry, Id)) -> QuadPage {
    let (both, shared) = super::segments_to_compare(here, there);
    let [mut ours, mut theirs] = both.map(QuadReader::of);
    let mut unshared = both.map(|segments| {
        let mut reader = QuadReader::of(&segments[shared..]);
        reader.go_to(from.0);
        reader.map(|quad| quad.triple).take_while(|&triple| triple < Span::ALL.end).peekable()
    });
    let mut page = QuadPage { found: Vec::new(), done: 0, from, work: 0 };
    while let Some(triple) = unshared.iter_mut().filter_map(|it| it.peek().copied()).min() {
        if page.work >= PAGE_WORK_MAX {
            return QuadPage { from: (triple, Id::MIN), ..page };
        }
        page.work += 1;
        unshared.iter_mut().for_each(|it| while it.next_if_eq(&triple).is_some() {});
        let mut others = theirs.within(Span::triple(triple)).map(|it| it.graph).peekable();
        for Quad { graph, .. } in ours.within(Span::triple(triple)).filter(|it| (triple, it.graph) >= from) {
            if page.found.len() >= PARTED_QUADS_MIN {
                return QuadPage { from: (triple, graph), ..page };
            }
            while others.next_if(|&other| other < graph).is_some() {}
            if others.peek() != Some(&graph) {
                page.found.push((0, triple.triple(Order::BySubject), graph));
            }
        }
    }
    QuadPage { done: 1, ..page }
}

/// The answer to [`Request::Standings`](crate::Request::Standings).
pub(super) fn standings(
    partition: &Partition,
    sequence: u64,
    wanted: &[(Entry, WhichGraphs)],
) -> Vec<(usize, Id, StoredStanding)> {
    let (mut reader, mut found, mut first) = (partition.quads(), Vec::new(), 0);
    for same in wanted.chunk_by(|one, other| one.0 == other.0) {
        let mut asked = HashMap::<_, Vec<_>>::new();
        (first..).zip(same).for_each(|(position, it)| asked.entry(it.1).or_default().push(position));
        first += same.len();
        // This finds most triples without unpacking their blocks.
        if reader.first_possible(same[0].0) > same[0].0 {
            continue;
        }
        let mut history = reader.history(Span::triple(same[0].0)).peekable();
        while let Some(&Quad { graph, .. }) = history.peek() {
            let stamps = std::iter::from_fn(|| history.next_if(|it| it.graph == graph));
            let standing = StoredStanding::through(sequence, stamps.map(|it| it.stamp));
            let ways = [Some(WhichGraphs::One(graph)), standing.edit.map(|it| WhichGraphs::EditedBy(it.0))];
            let positions = ways.iter().flatten().filter_map(|it| asked.get(it)).flatten();
            found.extend(positions.map(|&position| (position, graph, standing)));
        }
    }
    found
}

impl StoredStanding {
    fn through(sequence: u64, stamps: impl Iterator<Item = Stamp>) -> Self {
        stamps.filter(|it| it.sequence() <= sequence).fold(Self::default(), Self::after)
    }

    fn after(self, stamp: Stamp) -> Self {
        let (sequence, is_held) = (stamp.sequence(), stamp.change() == Change::Added);
        let since = |first: Option<u64>, adds: bool| adds.then(|| first.unwrap_or(sequence));
        match stamp.cause() {
            Cause::Edit => Self {
                edit: Some((sequence, is_held)),
                added_since: since(self.added_since, is_held),
                ..self
            },
            Cause::Reset => Self { supplied_since: since(self.supplied_since, is_held), ..Self::default() },
            Cause::Supply => {
                Self { supplied_since: since(self.supplied_since, true), retracted_by: None, ..self }
            }
            Cause::Retraction => {
                let last_left = self.supplied_since.map(|_| sequence).or(self.last_left);
                let last_came = self.supplied_since.or(self.last_came);
                Self {
                    supplied_since: None,
                    retracted_by: self.retracted_by.or(Some(sequence)),
                    last_left,
                    last_came,
                    ..self
                }
            }
        }
    }
}

impl GraphSizes {
    /// Counts a partition's quads from the triple `start` on. Also says where to go on, if it stopped early.
    pub(crate) fn count(mut self, partition: &Partition, start: Entry) -> Reply {
        let (mut quads, mut last) = (partition.quads(), start);
        for (scanned, quad) in quads.within(Span { start, ..Span::ALL }).enumerate() {
            if scanned >= COUNTED_QUADS_MAX && quad.triple != last {
                return Reply::GraphSizes(self, Some(quad.triple));
            }
            self.add(quad.graph, 1);
            last = quad.triple;
        }
        Reply::GraphSizes(self, None)
    }
}

impl EffectRequest {
    pub(crate) fn answer(&self, partition: &Partition) -> EffectPage {
        let (mut page, times) = (EffectPage::default(), Stamp::times_of(&[self.sequence]));
        let (mut own, mut all) = (partition.quads().only_at(&times), partition.quads());
        let mut again = partition.quads();
        let mut changes = own.history(Span { start: self.from, ..Span::ALL }).peekable();
        while let Some(&Quad { triple, .. }) = changes.peek() {
            if page.work == EFFECT_TRIPLES_MAX || page.to_delete.len() == self.deleted_max {
                return EffectPage { next: Some(triple), ..page };
            }
            let mut earlier =
                all.history(Span::triple(triple)).filter(|it| it.stamp.sequence() < self.sequence).peekable();
            let (mut is_added_anywhere, mut is_meant) = (false, false);
            while let Some(change) = changes.next_if(|it| it.triple == triple) {
                let is_added =
                    |quad: Quad| quad.graph == change.graph && quad.stamp.change() == Change::Added;
                let last = std::iter::from_fn(|| earlier.next_if(|it| it.graph <= change.graph)).last();
                let (was_held, is_held) = (last.is_some_and(is_added), is_added(change));
                page.added += u64::from(is_held && !was_held);
                page.deleted += u64::from(was_held && !is_held);
                is_added_anywhere |= is_held;
                // A clearing also stamps triples that the graph did not hold, to begin or end their masks.
                let is_cleared = change.stamp.cause() == Cause::Reset || self.cleared.contains(change.graph);
                is_meant |= was_held || !is_cleared;
            }
            if !is_added_anywhere && !matches!(&self.refilled, GraphFilter::Among(none) if none.is_empty()) {
                let so_far =
                    again.history(Span::triple(triple)).filter(|it| it.stamp.sequence() <= self.sequence);
                let mut so_far = so_far.filter(|it| self.refilled.contains(it.graph)).peekable();
                while let Some(quad) = so_far.next() {
                    let is_last = so_far.peek().is_none_or(|next| next.graph != quad.graph);
                    is_added_anywhere |= is_last && quad.stamp.change() == Change::Added;
                }
            }
            page.to_delete.extend((is_meant && !is_added_anywhere).then_some(triple));
            page.work += 1;
        }
        page
    }
}
