//! The owner's side of every request: a pure function of one partition.

mod cliques;
mod counts;
mod ends;
mod few_matches;
mod labels;
mod literals;
mod matching;
mod merger;
#[cfg(all(test, target_os = "linux"))]
mod peaks;
mod quads;
mod runs;
mod scanner;
mod totals;

use std::sync::Arc;

use tessera_rdf::{Kind, Terms};
use tessera_store::{Entry, Flags, Id, Layout, Order, Partition, Reader, Segment, Span, guarded};

pub use self::cliques::AliasCounts;
use self::cliques::{CliqueCounter, texts};
use crate::request::SIZES_LOOKED_UP_MAX;
use crate::request::counts::PREDICATES_MAX;
use crate::request::pattern::{route, span, visible};
use crate::{Pattern, Reply, Request, View};

/// Large, so that an export unpacks each block of text for many terms at once.
const SCAN_ENTRIES_MAX: usize = 1 << 17;
/// For requests that go to many partitions at once.
const SMALL_PAGE_ENTRIES_MAX: usize = 1 << 13;
const TERMS_MAX: u32 = 1 << 17;
const TERMS_BYTES_MAX: usize = 16 << 20;

/// Answers `request` from `partition`. Every copy of the partition gives an equivalent reply. For the pages and estimates
/// of a query it is the very same, however the segments have been merged, since the order of its rows follows from them.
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
            let prefetched = few_matches::prefetched(layout, partition, prefetch, &ids);
            Reply::Ids(ids, prefetched)
        }
        Request::FewMatches(view, aliases_as, patterns) => {
            Reply::FewMatches(few_matches::few_matches(layout, partition, *view, *aliases_as, patterns))
        }
        Request::Representatives(ids) => Reply::Representatives(partition.representatives(ids)),
        Request::Sizes(ids) => {
            let mut cliques = CliqueCounter::new(partition);
            let kept = |id| (ids.len() > SIZES_LOOKED_UP_MAX).then(|| aliases.clique_size(partition, id))?;
            Reply::Sizes(ids.iter().map(|&id| kept(id).unwrap_or_else(|| cliques.of(id))).collect())
        }
        Request::CountedSizes(ids) => {
            let mut cliques = CliqueCounter::new(partition);
            Reply::Sizes(ids.iter().map(|&id| cliques.of(id)).collect())
        }
        Request::CliqueRanges => Reply::CliqueRanges(cliques::ranges(partition)),
        Request::Draw(patterns) => Reply::Draw(counts::draw(layout, partition, patterns)),
        Request::IdsByHash(hashes) => Reply::IdsByHash(partition.ids_by_hash(hashes)),
        Request::TermCount => Reply::TermCount(partition.term_count()),
        Request::HubAliases => {
            let mut cliques = CliqueCounter::new(partition);
            let counts = layout.hubs.keys().map(|&hub| (hub, cliques.of(hub) - 1));
            Reply::HubAliases(counts.filter(|&(_, aliases)| aliases > 0).collect())
        }
        Request::Texts(view, ids, most) => Reply::Texts(texts(layout, partition, *view, ids, *most)),
        Request::Scan(order, span) => {
            let (mut reader, mut rest) = (partition.reader(*order), *span);
            let (mut page, mut entries) = (Vec::new(), Vec::new());
            while page.len() < SCAN_ENTRIES_MAX && reader.read(&mut rest, &mut entries) {
                page.extend_from_slice(&entries);
            }
            Reply::Scan(page, rest)
        }
        Request::ScanKeys(view, order, span, keys) => scan_keys(partition.reader(*order), *view, *span, keys),
        &Request::Differing(_, view, span) => differing(partition, other, view, span),
        &Request::ChangedPredicates(_, span) => predicates(unshared(partition, other), span),
        Request::Compare(_, span) => compare(partition, other, *span),
        &Request::Predicates(span) => predicates(partition.reader(Order::BySubject), span),
        &Request::PredicatesByObject(span) => predicates(partition.reader(Order::ByObject), span),
        Request::Ends(request) => Reply::Ends(ends::page(layout, partition, aliases, request)),
        Request::Values(patterns, limit) => values(layout, partition, patterns, *limit),
        Request::Sample(stride) => {
            let has_lines = |predicate| predicate < visible().end.predicate() || predicate == Id::ALIAS_OF;
            Reply::Sample(partition.sample(stride.get(), has_lines))
        }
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
            let (visible, aliases) = counts::stored_counts(partition);
            Reply::StoredCounts { visible, aliases }
        }
        &Request::LargestCliques(wanted) => {
            Reply::LargestCliques(counts::largest_cliques(layout, partition, wanted))
        }
        Request::PredicateCounts(wanted) => Reply::PredicateCounts(counts::by_predicate(partition, wanted)),
        Request::CountByObject(predicate) => {
            Reply::CountByObject(counts::count_by_object(partition, *predicate))
        }
        Request::Estimate(pattern) => Reply::Estimate(counts::estimate(partition, *pattern)),
        Request::CountLiterals(range) => {
            Reply::CountLiterals(partition.value_index().count(Span::values(*range)))
        }
        Request::Literals(request) => Reply::Literals(request.answer(partition)),
        Request::Quads(request) => Reply::Quads(request.answer(partition)),
        Request::CompareQuads(_, from) => Reply::Quads(quads::compare(partition, other, *from)),
        Request::Standings(at, wanted) => Reply::Standings(quads::standings(partition, *at, wanted)),
        Request::Effect(request) => Reply::Effect(request.answer(partition)),
        Request::Totals(request) => Reply::Totals(totals::page(layout, partition, aliases, request)),
        Request::Labels(request) => request.answer(layout, partition).map_or(Reply::Unready, Reply::Labels),
        Request::Search(request) => Reply::Search(matching::page(layout, partition, request)),
    })
}

fn predicates(mut reader: Reader, span: Span) -> Reply {
    Reply::Predicates(reader.predicates(span).take(PREDICATES_MAX).collect())
}

fn values(layout: &Layout, partition: &Partition, patterns: &[Pattern], limit: usize) -> Reply {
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

/// The answer to [`Request::ScanKeys`]. It goes through one predicate after another, and so reads no block twice.
fn scan_keys(mut reader: Reader, view: View, mut rest: Span, keys: &[Id]) -> Reply {
    let (mut page, mut entries) = (Vec::new(), Vec::new());
    while page.len() < SMALL_PAGE_ENTRIES_MAX && reader.read_under(&mut rest, keys, &mut entries) {
        page.extend(entries.iter().filter(|&&entry| view.shows(entry)));
    }
    Reply::Scan(page, rest)
}

/// The segments of two versions, and how many of the oldest they share.
fn segments_to_compare<'a>(
    here: &'a Partition,
    there: Option<&'a Partition>,
) -> ([&'a [Arc<Segment>]; 2], usize) {
    let (ours, theirs) = (&here.segments[..], there.map_or(&[][..], |there| &there.segments));
    ([ours, theirs], ours.iter().zip(theirs).take_while(|(one, other)| Arc::ptr_eq(one, other)).count())
}

/// A reader by subject of some stacks of segments.
fn reader_of<'a>(stacks: &[&'a [Arc<Segment>]]) -> Reader<'a> {
    Reader::new(stacks.iter().copied().flatten().map(|segment| &segment.by_subject)).with_upper_facts()
}

/// A reader of the segments that only one of two versions has.
fn unshared<'a>(here: &'a Partition, there: Option<&'a Partition>) -> Reader<'a> {
    let ([ours, theirs], shared) = segments_to_compare(here, there);
    // Both sides count: a merge forgets a triple that came and went within the segments that it replaces.
    reader_of(&[&ours[shared..], &theirs[shared..]])
}

/// The answer to [`Request::Differing`].
fn differing(here: &Partition, there: Option<&Partition>, view: View, mut span: Span) -> Reply {
    let (mut unshared, (stacks, _)) = (unshared(here, there), segments_to_compare(here, there));
    let [mut ours, mut theirs] = stacks.map(|stack| reader_of(&[stack]));
    let shows = |reader: &mut Reader, entry| reader.get(entry).is_some_and(|it| view.shows(it));
    let (mut page, mut entries, mut examined) = (Vec::new(), Vec::new(), 0);
    while examined < SMALL_PAGE_ENTRIES_MAX && unshared.read(&mut span, &mut entries) {
        examined += entries.len();
        page.extend(entries.iter().filter(|&&entry| shows(&mut ours, entry) != shows(&mut theirs, entry)));
    }
    Reply::Scan(page, span)
}

/// The answer to [`Request::Compare`].
fn compare(here: &Partition, there: Option<&Partition>, mut span: Span) -> Reply {
    let (mut unshared, (stacks, shared)) = (unshared(here, there), segments_to_compare(here, there));
    let are_all_theirs = shared == stacks[0].len();
    // An entry says whether its triple was live in the segments before it, so the large old ones need not be read. But it does not
    // say so of the other layer.
    let has_layers = stacks.iter().any(|stack| reader_of(&[stack]).has_upper_facts());
    let stacks = stacks.map(|stack| &stack[if has_layers { 0 } else { shared }..]);
    let mut readers = stacks.map(|stack| reader_of(&[stack]));
    let (mut page, mut entries, mut examined) = (Vec::new(), Vec::new(), 0);
    while examined < SCAN_ENTRIES_MAX && unshared.read(&mut span, &mut entries) {
        examined += entries.len();
        entries.retain(|entry| !(are_all_theirs && entry.is_live()));
        // The other version goes first, since it has most of them.
        for (side, must_be_live) in [(1, false), (0, true)] {
            let is_only_source = !has_layers && stacks[1 - side].is_empty();
            let unless_found = |it: &Entry| {
                if is_only_source { it.is_live() } else { !has_layers && it.flags().has(Flags::AMENDS) }
            };
            let mut are_live = Vec::from_iter(entries.iter().map(unless_found));
            if !is_only_source {
                readers[side].get_each(&entries, |position, stored| are_live[position] = stored.is_live());
            }
            let mut are_live = are_live.into_iter();
            entries.retain(|_| are_live.next() == Some(must_be_live));
        }
        page.extend(entries.iter().map(|entry| entry.bare()));
    }
    Reply::Scan(page, span)
}
