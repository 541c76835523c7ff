//! The owner's side of every request: a pure function of one partition.

mod matching;
mod scanner;
mod totals;

use std::sync::OnceLock;

use tessera_rdf::{Kind, Terms};
use tessera_store::{Entry, Flags, Id, Layout, Order, Partition, Reader, Span, guarded};

use crate::{
    Reply, Request, View, bulk::span, changes::VersionCounts, contradictions::count_by_object, diff::compare,
    names::Texts, search::route, statistics::Estimate, totals::Aliases,
};

/// Large, so that an export unpacks each block of text for many terms at once.
pub(crate) const SCAN_ENTRIES_MAX: usize = 1 << 17;
const TERMS_MAX: u32 = 1 << 17;
const TERMS_BYTES_MAX: usize = 16 << 20;
/// For more cliques' sizes than this, it pays to have the [`AliasCounts`].
const SIZES_LOOKED_UP_MAX: usize = 16;

/// The entries whose predicate is an IRI, which are those that users see.
pub(crate) fn visible() -> Span {
    Span { start: Span::ALL.start, end: Entry::new(Id::new(Kind::Blank, 0, 0), Id::MIN, Id::MIN) }
}

/// Answers `request` from `partition`. Every copy of the partition gives an equivalent reply.
/// `other` is the same partition of the version that a [`Request::Compare`] names; `None` counts as empty.
pub fn answer(
    layout: &Layout,
    partition: &Partition,
    other: Option<&Partition>,
    aliases: &AliasCounts,
    request: &Request,
) -> Result<Reply, tessera_store::Error> {
    let (partition, request) = match request {
        Request::Lower(request) => (&partition.lower_layer(), &**request),
        _ => (partition, request),
    };
    guarded(|| match request {
        Request::Lower(_) => unreachable!("a reader asks for the lower layer once"),
        Request::Ids(terms, prefetch) => {
            let ids = partition.ids(terms);
            let known: Vec<Id> = ids.iter().flatten().copied().collect();
            let mut representatives = partition.representatives(&known).into_iter();
            let ids = Vec::from_iter(ids.into_iter().map(|id| Some((id?, representatives.next()?))));
            let prefetched = matching::prefetched(layout, partition, prefetch, &ids);
            Reply::Ids(ids, prefetched)
        }
        Request::Representatives(ids) => Reply::Representatives(partition.representatives(ids)),
        Request::Sizes(ids) if ids.len() > SIZES_LOOKED_UP_MAX => {
            Reply::Sizes(ids.iter().map(|&id| aliases.clique_size(partition, id)).collect())
        }
        Request::Sizes(ids) => {
            let mut cliques = CliqueSizes::new(partition);
            Reply::Sizes(ids.iter().map(|&id| cliques.of(id)).collect())
        }
        Request::HubAliases => {
            let mut cliques = CliqueSizes::new(partition);
            let counts = layout.hubs.keys().map(|&hub| (hub, cliques.of(hub) - 1));
            Reply::HubAliases(counts.filter(|&(_, aliases)| aliases > 0).collect())
        }
        Request::Texts(view, ids, bytes_max) => {
            Reply::Texts(texts(layout, partition, *view, ids, *bytes_max))
        }
        Request::Scan(order, span) => {
            let (mut reader, mut rest) = (partition.reader(*order), *span);
            let (mut page, mut entries) = (Vec::new(), Vec::new());
            while page.len() < SCAN_ENTRIES_MAX && reader.read(&mut rest, &mut entries) {
                page.extend_from_slice(&entries);
            }
            Reply::Scan(page, rest)
        }
        Request::Compare(_, span) => compare(partition, other, *span),
        Request::Predicates => Reply::Predicates(partition.reader(Order::BySubject).predicates(visible())),
        Request::Values(patterns, limit) => values(layout, partition, patterns, *limit),
        Request::Lacking(packed) => {
            let mut lacking = Entry::unpack(packed).expect("a reader's entries");
            let mut found = partition.find(&lacking).into_iter();
            lacking.retain(|_| !found.next().flatten().is_some_and(Flags::is_live));
            Reply::Lacking(lacking)
        }
        Request::Terms(first) => {
            let sequences = *first..partition.term_count().min(first + TERMS_MAX);
            // A text is found by its sequence number, whatever its kind.
            let ids = Vec::from_iter(sequences.map(|sequence| Id::new(Kind::Iri, partition.index, sequence)));
            let mut terms = Terms::default();
            partition.texts(&ids, |_, text| {
                if terms.text_bytes() < TERMS_BYTES_MAX {
                    terms.push(text);
                }
            });
            Reply::Terms(terms)
        }
        Request::GraphSizes(sizes, start) => sizes.clone().count(partition, *start),
        Request::StoredCounts => {
            let mut reader = partition.reader(Order::BySubject);
            let visible = reader.count(visible());
            let blank = Span::keys(Id::ALIAS_OF, Id::of_kinds(Kind::Blank..=Kind::Blank));
            let all = reader.count(Span::predicate(Id::ALIAS_OF));
            let of_blank_nodes =
                [Order::BySubject, Order::ByObject].map(|it| partition.reader(it).count(blank));
            Reply::StoredCounts {
                visible,
                aliases: Aliases { all, of_blank_nodes: of_blank_nodes.iter().sum() },
            }
        }
        Request::VersionCounts => Reply::VersionCounts(VersionCounts::of(layout, partition)),
        Request::CountByObject(predicate) => Reply::CountByObject(count_by_object(partition, *predicate)),
        Request::Estimate(pattern) => Reply::Estimate(Estimate::within(partition, *pattern)),
        Request::CountLiterals(range) => {
            Reply::CountLiterals(partition.term_index().count(Span::values(*range)))
        }
        Request::Literals(request) => Reply::Literals(request.answer(partition)),
        Request::Quads(request) => Reply::Quads(request.answer(partition)),
        Request::Effect(request) => Reply::Effect(request.answer(partition)),
        Request::Totals(request) => Reply::Totals(totals::page(layout, partition, aliases, request)),
        Request::Labels(request) => Reply::Labels(request.answer(layout, partition)),
        Request::Search(request) => Reply::Search(matching::page(layout, partition, request)),
    })
}

fn values(layout: &Layout, partition: &Partition, patterns: &[[Option<Id>; 3]], limit: usize) -> Reply {
    let mut readers = [Order::BySubject, Order::ByObject].map(|order| partition.reader(order));
    let (mut values, mut entries) = (Vec::new(), Vec::new());
    let counts = patterns.iter().map(|&pattern| {
        let (order, start) = (route(layout, pattern).1, values.len());
        let mut span = span(order, pattern);
        while values.len() < start + limit && readers[order as usize].read(&mut span, &mut entries) {
            values.extend(entries.iter().filter(|entry| entry.is_live()).map(|entry| entry.value()));
        }
        values.truncate(start + limit);
        values.len() - start
    });
    Reply::Values(counts.collect(), values)
}

/// The texts of `ids` that fit `bytes_max`.
fn texts(layout: &Layout, partition: &Partition, view: View, ids: &[Id], bytes_max: usize) -> Texts {
    let representatives = if view == View::Canonical { partition.representatives(ids) } else { ids.to_vec() };
    let mut sizes = matches!(view, View::Expanded | View::Canonical).then(|| CliqueSizes::new(partition));
    let clique = |(&id, representative): (&Id, Id)| {
        let may_head = |sizes: &mut CliqueSizes| id.is_resource() && (layout.is_hub(id) || sizes.of(id) > 1);
        let shared = representative != id || sizes.as_mut().is_some_and(may_head);
        shared.then_some(representative)
    };
    let cliques: Vec<_> = ids.iter().zip(representatives).map(clique).collect();
    let (mut texts, mut terms) = (Terms::default(), Vec::with_capacity(ids.len()));
    partition.texts(ids, |position, text| {
        if texts.text_bytes() + text.len() <= bytes_max {
            texts.push(text);
            terms.push((ids[position], cliques[position]));
        }
    });
    (texts, terms)
}

/// Counts the members of cliques, as far as this partition knows them: all, if it owns a representative that
/// is no hub.
struct CliqueSizes<'a>(Option<Reader<'a>>);

impl<'a> CliqueSizes<'a> {
    fn new(partition: &'a Partition) -> Self {
        let mut reader = partition.reader(Order::ByObject);
        Self(reader.first_from(Span::predicate(Id::ALIAS_OF).start).map(|_| reader))
    }

    fn of(&mut self, representative: Id) -> u64 {
        match &mut self.0 {
            Some(reader) if representative.is_resource() => {
                1 + reader.count(Span::key(Id::ALIAS_OF, representative))
            }
            _ => 1,
        }
    }
}

/// How many aliases each representative has in one partition of one version. It is worked out when it is first needed,
/// and an owner may keep it or not.
#[derive(Debug, Default)]
pub struct AliasCounts {
    counts: OnceLock<Vec<(Id, u64)>>,
    /// Bits, by sequence number modulo their length. That of each representative is set, which spares most other terms a search.
    filter: OnceLock<Vec<u8>>,
}

impl AliasCounts {
    fn clique_size(&self, partition: &Partition, id: Id) -> u64 {
        let counts = self.of(partition);
        let place =
            |id: Id, bytes: usize| ((id.sequence() as usize / 8) & (bytes - 1), 1 << (id.sequence() % 8));
        let filter = self.filter.get_or_init(|| {
            let mut filter = vec![0; (2 * counts.len()).next_power_of_two()];
            for &(representative, _) in counts {
                let (byte, bit) = place(representative, filter.len());
                filter[byte] |= bit;
            }
            filter
        });
        let (byte, bit) = place(id, filter.len());
        if filter[byte] & bit == 0 {
            return 1;
        }
        counts.binary_search_by_key(&id, |it| it.0).map_or(1, |at| 1 + counts[at].1)
    }

    /// In order.
    fn of(&self, partition: &Partition) -> &[(Id, u64)] {
        self.counts.get_or_init(|| {
            let mut counts = Vec::<(Id, u64)>::new();
            partition.reader(Order::ByObject).for_each(Span::predicate(Id::ALIAS_OF), |entry| {
                match counts.last_mut() {
                    _ if !entry.is_live() => {}
                    Some((representative, count)) if *representative == entry.key() => *count += 1,
                    _ => counts.push((entry.key(), 1)),
                }
            });
            counts.shrink_to_fit();
            counts
        })
    }
}
