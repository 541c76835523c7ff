//! Finds labels and synonyms by some of their words.
//!
//! There is no index, so a run does nothing for this. A literal's partition has both its text and the triples that have
//! it as object. So each partition can tell by itself which of its terms are labels, and reads only those.

use std::cell::OnceCell;

use regex::bytes::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_store::{Entry, Flags, Id, Layout, Order, Partition, Span};

use crate::{Closure, Error, Reply, Request, View, error::Result, shards::expect_reply};

/// The properties that give a label or a synonym.
const PROPERTIES: [&str; 14] = [
    "<http://www.w3.org/2000/01/rdf-schema#label>",
    "<http://www.w3.org/2004/02/skos/core#prefLabel>",
    "<http://www.w3.org/2004/02/skos/core#altLabel>",
    "<http://www.w3.org/2004/02/skos/core#hiddenLabel>",
    "<http://www.geneontology.org/formats/oboInOwl#hasExactSynonym>",
    "<http://www.geneontology.org/formats/oboInOwl#hasRelatedSynonym>",
    "<http://www.geneontology.org/formats/oboInOwl#hasBroadSynonym>",
    "<http://www.geneontology.org/formats/oboInOwl#hasNarrowSynonym>",
    "<http://purl.obolibrary.org/obo/IAO_0000111>",
    "<http://purl.obolibrary.org/obo/IAO_0000118>",
    "<http://purl.org/dc/terms/title>",
    "<http://xmlns.com/foaf/0.1/name>",
    "<http://schema.org/name>",
    "<https://schema.org/name>",
];

/// How many labels a search finds at most: the closest.
const LABELS_MAX: usize = 1000;
const WORDS_BYTES_MAX: usize = 256;
const WORDS_MAX: usize = 16;
/// A page covers so many of a partition's terms, which takes about a tenth of a second if all are labels.
const PAGE_TERMS: u32 = 1 << 19;

/// Asks one partition for the closest matches among a page of its terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsRequest {
    view: View,
    words: Vec<String>,
    /// The key of each of the [`PROPERTIES`].
    properties: Vec<Option<Id>>,
    /// The sequence number of the first term.
    from: u32,
    /// Labels that are further off are no longer of interest.
    distance_max: Distance,
}

/// What one partition found, and where to go on if there is more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsPage {
    found: Vec<Label>,
    next: Option<u32>,
    /// How many labels were read.
    pub(crate) work: usize,
}

/// How far a label is from what was sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Distance {
    /// See [`Sought::rank`].
    rank: usize,
    length: usize,
}

impl Distance {
    const MAX: Self = Self { rank: usize::MAX, length: usize::MAX };
}

/// Sorts the closest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Label {
    distance: Distance,
    id: Id,
    /// A bit for each of the [`PROPERTIES`] that it may be a value of.
    properties: u16,
}

impl Closure {
    /// The closest labels that contain all the words of `text`, in any case, as rows of a label, a property that may have it
    /// as a value, and its rank. `proceed` is called between pages.
    pub(crate) fn find_labels(
        &self,
        view: View,
        text: &str,
        proceed: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<[Vec<u8>; 3]>> {
        let words = Vec::from_iter(text.split_whitespace().map(str::to_owned));
        if !(1..=WORDS_MAX).contains(&words.len()) || text.len() > WORDS_BYTES_MAX {
            let rule = format!("a search takes 1 to {WORDS_MAX} words, of {WORDS_BYTES_MAX} bytes together");
            return Err(Error::BadQuery(rule));
        }
        let (properties, property_names): (Vec<_>, Vec<_>) = self.label_properties(view)?.into_iter().unzip();
        let mut waiting = Vec::from_iter(self.all_partitions().into_iter().map(|partition| (partition, 0)));
        let mut best = Vec::<Label>::new();
        while !waiting.is_empty() {
            proceed()?;
            let distance_max = best.get(LABELS_MAX - 1).map_or(Distance::MAX, |last| last.distance);
            let request = |&(partition, from): &(usize, u32)| {
                let (words, properties) = (words.clone(), properties.clone());
                (partition, Request::Labels(LabelsRequest { view, words, properties, from, distance_max }))
            };
            let replies = self.ask(waiting.iter().map(request).collect())?;
            for ((partition, _), reply) in std::mem::take(&mut waiting).into_iter().zip(replies) {
                let page = expect_reply!(reply, Reply::Labels(page) => page);
                waiting.extend(page.next.map(|from| (partition, from)));
                best.extend(page.found);
            }
            keep_closest(&mut best);
        }
        let names = &self.names(view, best.iter().map(|label| label.id).collect())?;
        let rows = best.iter().flat_map(|label| {
            let properties =
                property_names.iter().enumerate().filter(|(bit, _)| label.properties >> bit & 1 == 1);
            let rank = oxrdf::Literal::from(label.distance.rank as i64).to_string().into_bytes();
            properties
                .map(move |(_, property)| [names.one(label.id).to_vec(), property.clone(), rank.clone()])
        });
        Ok(rows.collect())
    }

    /// The key and the name that each of the [`PROPERTIES`] has in `view`.
    fn label_properties(&self, view: View) -> Result<Vec<(Option<Id>, Vec<u8>)>> {
        let terms = PROPERTIES.map(str::as_bytes);
        if view != View::Canonical {
            return Ok(self.keys(view, &terms)?.into_iter().zip(terms.map(Vec::from)).collect());
        }
        // A property with aliases shows under its clique's one name, and only once.
        let mut keys = self.keys(View::Expanded, &terms)?;
        let mut seen = hashbrown::HashSet::new();
        keys.iter_mut().for_each(|key| *key = key.filter(|&key| seen.insert(key)));
        let names = self.names(view, seen.into_iter().collect())?;
        Ok(keys.into_iter().map(|key| (key, key.map_or(Vec::new(), |key| names.one(key).to_vec()))).collect())
    }
}

fn keep_closest(labels: &mut Vec<Label>) {
    labels.sort_unstable();
    labels.truncate(LABELS_MAX);
}

/// The words of a search, compiled. Most pages have no match, so the ranks are compiled at the first.
struct Sought {
    escaped: Vec<String>,
    words: Vec<Regex>,
    /// For each rank but the last, the patterns that must all match.
    ranks: OnceCell<[Vec<Regex>; 4]>,
}

impl Sought {
    fn new(words: &[String]) -> Self {
        let escaped = Vec::from_iter(words.iter().map(|word| regex::escape(word)));
        Self {
            words: escaped.iter().map(|word| in_any_case(word)).collect(),
            escaped,
            ranks: OnceCell::new(),
        }
    }

    /// `None` unless `label` contains all the words. It is 0 if it is just the phrase, 1 if it has the phrase as whole
    /// words, 2 if it has each word whole, 3 if it has the phrase with the last word unfinished, and otherwise 4.
    fn rank(&self, label: &[u8]) -> Option<usize> {
        let all_match = |patterns: &Vec<Regex>| patterns.iter().all(|pattern| pattern.is_match(label));
        if !all_match(&self.words) {
            return None;
        }
        let ranks = self.ranks.get_or_init(|| {
            let phrase = self.escaped.join("[ _-]+");
            let whole = |text: &String| in_any_case(&format!(r"\b{{start-half}}{text}\b{{end-half}}"));
            [
                vec![in_any_case(&format!("^{phrase}$"))],
                vec![whole(&phrase)],
                self.escaped.iter().map(whole).collect(),
                vec![in_any_case(&format!(r"\b{{start-half}}{phrase}"))],
            ]
        });
        Some(ranks.iter().position(all_match).unwrap_or(ranks.len()))
    }
}

fn in_any_case(pattern: &str) -> Regex {
    RegexBuilder::new(pattern).case_insensitive(true).build().expect("a few short words, escaped")
}

impl LabelsRequest {
    pub(crate) fn answer(&self, layout: &Layout, partition: &Partition) -> LabelsPage {
        let end = partition.term_count().min(self.from.saturating_add(PAGE_TERMS));
        let (ids, properties): (Vec<Id>, Vec<u16>) = self.labels(layout, partition, end).into_iter().unzip();
        let sought = Sought::new(&self.words);
        let (mut found, mut distance_max) = (Vec::new(), self.distance_max);
        partition.texts(&ids, |position, text| {
            let unescaped;
            let mut value = &text[1..memchr::memrchr(b'"', text).expect("a literal")];
            if memchr::memchr(b'\\', value).is_some()
                && let Ok(oxrdf::Term::Literal(literal)) = tessera_rdf::from_text(text)
            {
                unescaped = literal;
                value = unescaped.value().as_bytes();
            }
            let Some(rank) = sought.rank(value) else { return };
            let length = str::from_utf8(value).map_or(value.len(), |value| value.chars().count());
            let distance = Distance { rank, length };
            if distance <= distance_max {
                found.push(Label { distance, id: ids[position], properties: properties[position] });
            }
            if found.len() == 2 * LABELS_MAX {
                keep_closest(&mut found);
                distance_max = found[LABELS_MAX - 1].distance;
            }
        });
        keep_closest(&mut found);
        LabelsPage { found, next: (end < partition.term_count()).then_some(end), work: ids.len() }
    }

    /// The page's literals that are labels, in order, each with its properties.
    fn labels(&self, layout: &Layout, partition: &Partition, end: u32) -> Vec<(Id, u16)> {
        // Ids sort by sequence number before partition.
        let [first, beyond] = [self.from, end].map(|sequence| Id::new(Kind::Literal, 0, sequence));
        let (mut reader, mut labels) = (partition.reader(Order::ByObject), Vec::new());
        for (bit, property) in self.properties.iter().enumerate() {
            let &Some(property) = property else { continue };
            let [start, end] = [first, beyond].map(|key| Entry::new(property, key, Id::MIN));
            reader.for_each(Span { start, end }, |entry| {
                let asserted = entry.flags().has(Flags::ASSERTED);
                let label = (entry.key(), 1 << bit);
                if (if self.view == View::Asserted { asserted } else { entry.is_live() })
                    && labels.last() != Some(&label)
                {
                    labels.push(label);
                }
            });
            // A hub's triples may all lie elsewhere.
            labels.extend(layout.hubs.range(first..beyond).map(|(&hub, _)| (hub, 1 << bit)));
        }
        labels.retain(|(id, _)| id.partition() == partition.index);
        labels.sort();
        labels.dedup_by(|(id, bit), (same, bits)| {
            *bits |= if id == same { *bit } else { 0 };
            id == same
        });
        labels
    }
}
