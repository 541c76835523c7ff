//! What a reader may ask of a partition, and the replies. This is all that the two sides share.

pub(crate) mod binding;
pub(crate) mod counts;
pub(crate) mod ends;
pub(crate) mod literals;
pub(crate) mod pattern;
pub(crate) mod quads;
pub(crate) mod search;
pub(crate) mod stride;
pub(crate) mod totals;
pub(crate) mod words;

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, de};
use tessera_expression::ValueRange;
use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Order, Span};

use self::counts::{Aliases, CountedPredicates};
use self::ends::{Detail, EndsPage, EndsRequest};
use self::literals::{LabelsPage, LabelsRequest, LiteralsPage, LiteralsRequest};
use self::quads::{EffectPage, EffectRequest, GraphSizes, QuadPage, QuadRequest};
use self::search::{Page, PageRequest, Prefetch, Prefetched, Texts};
use self::totals::{TotalsPage, TotalsRequest};
use crate::{Estimate, Pattern, View};

/// For more cliques' sizes than this, it pays to have the [`AliasCounts`](crate::AliasCounts).
pub(crate) const SIZES_LOOKED_UP_MAX: usize = 16;

/// A bounded piece of work for one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The ids of some terms, and the matches of some patterns with them, if they are few and here.
    Ids(Terms, Prefetch),
    /// The representatives of some terms.
    Representatives(Vec<Id>),
    /// For some representatives, one more than their aliases here, which is all of them unless it is a hub.
    Sizes(Vec<Id>),
    /// How many aliases the hubs have here.
    HubAliases,
    /// The text of some terms, and which of them a view names by their cliques; as many as fit so many bytes.
    Texts(View, Vec<Id>, usize),
    /// The first page of some entries.
    Scan(Order, Span),
    /// The same by subject, but only those that are live and are not in the version of this number, which has the
    /// same ids. A page may be empty before the span is done.
    Compare(u64, Span),
    /// The first predicates in a span. There may be more, unless there are none.
    Predicates(Span),
    /// So many live matches at most of each of some patterns, which have a predicate and a key of this partition.
    Values(Vec<Pattern>, usize),
    /// Which of some by-subject entries are not live here. They come [packed](Entry::pack).
    Lacking(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A page of the terms from a sequence number on.
    Terms(u32),
    /// The sizes of some graphs, among a page of the quads from this triple on.
    GraphSizes(GraphSizes, Entry),
    /// How many live triples there are.
    StoredCounts,
    /// Which cliques are largest, up to so many.
    LargestCliques(usize),
    /// How many triples the first few objects of a predicate have.
    CountByObject(Id),
    /// About how many triples match a pattern.
    Estimate(Pattern),
    /// How many literals are within a range.
    CountLiterals(ValueRange),
    /// A page of the literals within some ranges.
    Literals(LiteralsRequest),
    /// A page of matches for some triple patterns.
    Search(PageRequest),
    /// A page of the quads that match some patterns.
    Quads(QuadRequest),
    /// A page of what one batch did.
    Effect(EffectRequest),
    /// A page of one of the sums that make up a count.
    Totals(TotalsRequest),
    /// A page of the labels with some words, or of the things with some id.
    Labels(LabelsRequest),
    /// Another request, to be answered from the lower layer alone.
    Lower(#[serde(deserialize_with = "deserialize_lower")] Box<Request>),
    /// How many triples some predicates have.
    PredicateCounts(CountedPredicates),
    /// The matches of some patterns that have one end here, if they are few. The id is `Prefetch`'s `aliases_as`.
    FewMatches(View, Option<Id>, Vec<Pattern>),
    /// As `Sizes`, from a reader that will not ask again, so that each is looked up and no list of all cliques is made.
    CountedSizes(Vec<Id>),
    /// The first page of the entries of a view that have one of some sorted keys, under any predicate of a span.
    ScanKeys(View, Order, Span, Vec<Id>),
    /// How many terms there are.
    TermCount,
    /// The standings of some sorted triples, after the batches up to a sequence.
    Standings(u64, Vec<(Entry, quads::WhichGraphs)>),
    /// As `Compare`, but the entries that a view shows in just one of the two versions, whichever that is.
    Differing(u64, View, Span),
    /// About one in so many of the triples that give the canonical form a line.
    Sample(std::num::NonZero<u64>),
    /// A few ranges of sequence numbers that have all the representatives with aliases here.
    CliqueRanges,
    /// For some patterns with a predicate, how many live matches each has here, and the one that the number beside it chooses.
    Draw(Vec<(Pattern, u64)>),
    /// A page of the quads, from this triple and graph on, that are held here and not in the version of this number, which has the same ids.
    CompareQuads(u64, (Entry, Id)),
    /// The first predicates of a span whose triples may differ in the version of this number, which has the same ids.
    ChangedPredicates(u64, Span),
    /// As `Predicates`, of the entries by object.
    PredicatesByObject(Span),
    /// A page of the distinct subjects or objects of some predicates.
    Ends(EndsRequest),
    /// The ids of the terms with some hashes.
    IdsByHash(Vec<u64>),
}

/// Refuses one [`Request::Lower`] inside another, since a long chain of them would overflow the stack.
fn deserialize_lower<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<Request>, D::Error> {
    thread_local!(static IS_INSIDE: Cell<bool> = const { Cell::new(false) });
    if IS_INSIDE.replace(true) {
        return Err(de::Error::custom("a request asks for the lower layer twice"));
    }
    let request = Box::deserialize(deserializer);
    IS_INSIDE.set(false);
    request
}

impl Request {
    /// The other version that it needs, and its reply if that has the same segments.
    pub fn compared(&self) -> Option<(u64, Reply)> {
        match *self {
            Self::Compare(other, span) | Self::Differing(other, _, span) => {
                Some((other, Reply::Scan(Vec::new(), Span { start: span.end, ..span })))
            }
            Self::ChangedPredicates(other, _) => Some((other, Reply::Predicates(Vec::new()))),
            Self::CompareQuads(other, from) => {
                Some((other, Reply::Quads(QuadPage { found: Vec::new(), done: 1, from, work: 0 })))
            }
            _ => None,
        }
    }

    /// Whether its reply may have more than `bytes` of terms, because some are known to be long.
    pub fn wants_more_text_than(&self, bytes: usize) -> bool {
        match self {
            Self::Lower(request) => request.wants_more_text_than(bytes),
            _ => matches!(*self, Self::Texts(_, _, bytes_max) if bytes_max > bytes),
        }
    }

    /// Whether its owner only reads segments for it, and never waits for what another thread is working out.
    pub fn needs_only_segments(&self) -> bool {
        match self {
            Self::Lower(request) => request.needs_only_segments(),
            Self::Sizes(ids) => ids.len() <= SIZES_LOOKED_UP_MAX,
            Self::Ids(..) | Self::Texts(..) | Self::Representatives(_) | Self::FewMatches(..) => true,
            Self::Search(_) | Self::Quads(_) | Self::Values(..) | Self::Lacking(_) => true,
            _ => false,
        }
    }

    /// Whether it may go through millions of entries or terms, for a short reply.
    pub fn is_long(&self) -> bool {
        matches!(self, Self::Labels(_) | Self::Sample(_))
            || matches!(self, Self::Ends(request) if request.detail < Detail::Text)
            || matches!(self, Self::Totals(request) if request.reads_cliques() || request.is_reduced())
    }
}

/// The answer to the [`Request`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// For each term that the closure has, its id and its representative.
    Ids(Vec<Option<(Id, Id)>>, Vec<Prefetched>),
    /// One for each term.
    Representatives(Vec<Id>),
    /// One for each representative.
    Sizes(Vec<u64>),
    /// For the hubs that have any.
    HubAliases(Vec<(Id, u64)>),
    /// Those that fit.
    Texts(Texts),
    /// The entries, live or not, and what is left of the span.
    Scan(Vec<Entry>, Span),
    /// In order.
    Predicates(Vec<Id>),
    /// How many matches each pattern has, and the values of all their entries.
    Values(Vec<usize>, Vec<Id>),
    /// The entries.
    Lacking(Vec<Entry>),
    /// None after the last.
    Terms(Terms),
    /// The counts, and where to go on if there is more.
    GraphSizes(GraphSizes, Option<Entry>),
    /// Counts for the subjects of this partition.
    StoredCounts {
        /// The triples whose predicate is an IRI.
        visible: u64,
        /// The terms that another one represents.
        aliases: Aliases,
    },
    /// Their representatives and the hubs, each with its number of aliases here.
    LargestCliques(Vec<(Id, u64)>),
    /// In this partition.
    CountByObject(Vec<(Id, u64)>),
    /// Counts for this partition alone.
    Estimate(Estimate),
    /// In this partition.
    CountLiterals(u64),
    /// The literals, and where to go on.
    Literals(LiteralsPage),
    /// The matches, and where to go on.
    Search(Page),
    /// The matches, and where to go on.
    Quads(QuadPage),
    /// The counts, and where to go on.
    Effect(EffectPage),
    /// The totals, and where to go on.
    Totals(TotalsPage),
    /// The shortest, and where to go on.
    Labels(LabelsPage),
    /// In this partition, in order.
    PredicateCounts(Vec<(Id, u64)>),
    /// One for each pattern.
    FewMatches(Vec<Prefetched>),
    /// In this partition.
    TermCount(u32),
    /// Each with the position of its triple, and its graph.
    Standings(Vec<(usize, Id, quads::StoredStanding)>),
    /// The entries by subject.
    Sample(Vec<Entry>),
    /// One for each pattern that has a match.
    Draw(Vec<Option<(u64, [Id; 3])>>),
    /// The owner has done some of what it must do first, and is to be asked again.
    Unready,
    /// They may overlap.
    CliqueRanges(Vec<std::ops::Range<u32>>),
    /// The ends, and where to go on.
    Ends(EndsPage),
    /// Each after its hash.
    IdsByHash(Vec<(u64, Id)>),
}

impl Reply {
    /// Whether [`Closure::apply_clique_sizes`](crate::Closure::apply_clique_sizes) has something to do.
    pub fn awaits_sizes(&self) -> bool {
        matches!(self, Self::Totals(page) if page.awaits_sizes)
    }

    /// About how many entries and terms the owner had to look at.
    pub fn work(&self) -> usize {
        let triples =
            |found: &[Prefetched]| found.iter().flat_map(|it| &it.triples).map(Vec::len).sum::<usize>();
        match self {
            Self::Ids(items, prefetched) => items.len() + triples(prefetched),
            Self::FewMatches(found) => triples(found),
            Self::Representatives(items) | Self::Predicates(items) => items.len(),
            Self::Sizes(items) => items.len(),
            Self::IdsByHash(items) => items.len(),
            Self::Standings(items) => items.len(),
            Self::HubAliases(items) | Self::CountByObject(items) => items.len(),
            Self::Texts((_, items)) => items.len(),
            Self::Scan(items, _) | Self::Lacking(items) | Self::Sample(items) => items.len(),
            Self::Values(counts, values) => counts.len() + values.len(),
            Self::GraphSizes(counted, _) => counted.sizes.values().sum::<u64>() as usize,
            Self::Draw(drawn) => drawn.len(),
            Self::Terms(terms) => terms.len(),
            Self::CliqueRanges(ranges) => ranges.len(),
            Self::StoredCounts { .. }
            | Self::Estimate(_)
            | Self::CountLiterals(_)
            | Self::TermCount(_)
            | Self::Unready => 1,
            Self::Literals(page) => page.found.len(),
            Self::LargestCliques(items) | Self::PredicateCounts(items) => items.len(),
            Self::Search(page) => page.work,
            Self::Quads(page) => page.work,
            Self::Effect(page) => page.work,
            Self::Totals(page) => page.work,
            Self::Ends(page) => page.work,
            Self::Labels(page) => page.found.len(),
        }
    }
}

/// Takes apart a reply, which is always of its request's kind.
macro_rules! expect_reply {
    ($reply:expr, $kind:pat => $contents:expr) => {
        match $reply {
            $kind => $contents,
            _ => unreachable!("a reply is of its request's kind"),
        }
    };
}
pub(crate) use expect_reply;

#[test]
fn a_request_for_the_lower_layer_cannot_hold_another() {
    let plain = postcard::to_stdvec(&Request::Lower(Request::Predicates(Span::ALL).into())).unwrap();
    let nested = |depth| postcard::from_bytes::<Request>(&[&vec![plain[0]; depth], &plain[1..]].concat());
    assert_eq!([1_000_000, 2, 1].map(|depth| nested(depth).is_ok()), [false, false, true]);
}
