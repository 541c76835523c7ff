//! Finds the literals of a partition: by value in its index, and by words among all its labels.

use std::cell::OnceCell;

use regex::bytes::{Regex, RegexBuilder};
use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Layout, Order, Partition, Span};

use crate::request::literals::{
    Distance, FoundLabel, IndexCursor, LabelsPage, LabelsRequest, LiteralsPage, LiteralsRequest, keep_closest,
};

/// A page covers so many of a partition's terms, which takes about a tenth of a second if all are labels.
const PAGE_TERMS: u32 = 1 << 19;
/// After each so many, it may end.
const STRETCH_TERMS: u32 = 1 << 13;

impl LiteralsRequest {
    pub(crate) fn answer(&self, partition: &Partition) -> LiteralsPage {
        let (mut index, mut found, mut entries) = (partition.value_index(), Vec::new(), Vec::new());
        let mut from = self.from.entry;
        for (range, &values) in self.ranges.iter().enumerate().skip(self.from.range) {
            let mut span = Span::values(values);
            span.start = span.start.max(std::mem::take(&mut from));
            while index.read(&mut span, &mut entries) {
                for &entry in &entries {
                    if found.len() == self.found_max {
                        return LiteralsPage { found, next: Some(IndexCursor { range, entry }) };
                    }
                    found.push((range, partition.literal(entry)));
                }
            }
        }
        LiteralsPage { found, next: None }
    }
}

impl LabelsRequest {
    pub(crate) fn answer(&self, layout: &Layout, partition: &Partition) -> LabelsPage {
        let (mut from, end) = (self.from, partition.term_count().min(self.from.saturating_add(PAGE_TERMS)));
        let matcher = WordMatcher::new(&self.words);
        let (mut found, mut distance_max, mut work) = (Vec::new(), self.distance_max, 0);
        while from < end && (self.closest.is_some() || found.len() < self.found_max) {
            let stretch = [from, end.min(from.saturating_add(STRETCH_TERMS))];
            let (ids, properties): (Vec<Id>, Vec<u16>) =
                self.labels(layout, partition, stretch).into_iter().unzip();
            partition.texts(&ids, |position, text| {
                let distance = matcher.distance(text).filter(|&distance| distance <= distance_max);
                let (id, properties) = (ids[position], properties[position]);
                found.extend(distance.map(|distance| FoundLabel { distance, id, properties }));
            });
            if let Some(closest) = self.closest.filter(|&closest| found.len() > closest) {
                keep_closest(&mut found, closest);
                distance_max = found.last().map_or(distance_max, |last| last.distance);
            }
            (from, work) = (stretch[1], work + ids.len());
        }
        // Texts come in the order of their segments.
        found.sort_unstable_by_key(|label| label.id);
        LabelsPage { found, next: (from < partition.term_count()).then_some(from), work }
    }

    /// The literals between two sequence numbers that are labels, in order, each with its properties.
    fn labels(&self, layout: &Layout, partition: &Partition, stretch: [u32; 2]) -> Vec<(Id, u16)> {
        // Ids sort by sequence number before partition.
        let [first, beyond] = stretch.map(|sequence| Id::new(Kind::Literal, 0, sequence));
        let (mut reader, mut labels) = (partition.reader(Order::ByObject), Vec::new());
        for (bit, property) in self.properties.iter().enumerate() {
            let &Some(property) = property else { continue };
            let [start, end] = [first, beyond].map(|key| Entry::new(property, key, Id::MIN));
            reader.for_each(Span { start, end }, |entry| {
                let label = (entry.key(), 1 << bit);
                if self.view.shows(entry) && labels.last() != Some(&label) {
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

/// The words of a search, compiled. Most pages have no match, so the ranks are compiled at the first.
struct WordMatcher {
    escaped: Vec<String>,
    words: Vec<Regex>,
    /// For each rank but the last, the patterns that must all match.
    ranks: OnceCell<[Vec<Regex>; 4]>,
}

impl WordMatcher {
    fn new(words: &[String]) -> Self {
        let escaped = Vec::from_iter(words.iter().map(|word| regex::escape(word)));
        Self {
            words: escaped.iter().map(|word| in_any_case(word)).collect(),
            escaped,
            ranks: OnceCell::new(),
        }
    }

    /// That of the literal with this `text`, if it contains all the words.
    fn distance(&self, text: &[u8]) -> Option<Distance> {
        let unescaped;
        let mut value = &text[1..memchr::memrchr(b'"', text).expect("a literal")];
        if memchr::memchr(b'\\', value).is_some()
            && let Ok(oxrdf::Term::Literal(literal)) = tessera_rdf::from_text(text)
        {
            unescaped = literal;
            value = unescaped.value().as_bytes();
        }
        let rank = self.rank(value)?;
        Some(Distance {
            rank,
            length: str::from_utf8(value).map_or(value.len(), |value| value.chars().count()),
        })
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
