//! The *filter*: the terms that have been erased or blocked, of which the cluster keeps only keyed hashes.
//!
//! The hashes are settings, up to some thousand in each. Such a *list* is named after its key and its content, and never changes: a
//! block is lifted by putting a shorter list in its place. New terms take a key that is in use, so a chunk is hashed once. But each list
//! has its own copy, so the lists of two histories, or of a backup, need not agree on one.
//!
//! A list of records begins with the term that they belong to, and goes when the block of that term is lifted.

mod learnt;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use tessera_api::{OwningPath, Setting, SettingKind};
use tessera_catalog::{Catalog, StandingSettings};
use tessera_rdf::Chunk;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::keys::Begun;
use crate::siphash::SipHash;

const LIST_ENTRIES_MAX: usize = 4096;
const ENTRY_BYTES: usize = 12;

bitflags::bitflags! {
    /// What the filter says of a term. The lists store these bits.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
    pub struct Marks: u8 {
        /// No row may have it.
        const BLOCKED = 1;
        /// No row may have it as its subject.
        const RECORD = 2;
        /// An erasure has found it, so it is no misspelling.
        const ERASED = 4;
        /// The operator has said that what is unclear about it stays.
        const KEEP_UNCLEAR = 8;
        /// The operator has said that what is unclear about it goes.
        const ERASE_UNCLEAR = 16;
        /// A release has shown it to belong to an erased person, so other graphs may still have its rows.
        const LATER = 32;
        /// A release has led a path to it, which goes on from there.
        const WAYPOINT = 64;
        /// It is the label of a blank node that an erasure takes. No edit may give that a row, which nothing would lead to afterwards.
        const LABEL = 128;
    }
}

/// The hashes of a term under a key and under its complement. Of the second, 24 bits are kept.
type Hash = (u64, u32);
/// The owner of a list of records has no marks there.
type Entry = (Hash, Marks);
type Change = (String, Option<String>);

fn hash(key: u128, term: &[u8]) -> Hash {
    (SipHash(key).of(term), second_hash(SipHash(!key).of(term)))
}

fn second_hash(whole: u64) -> u32 {
    whole as u32 >> 8
}

struct List {
    key: u128,
    entries: Vec<Entry>,
}

impl List {
    /// Release 0.5 gave each term a setting without a value, whose name has both hashes.
    fn of(setting: &Setting) -> Option<Self> {
        let (key, rest) = setting.name.split_once('-')?;
        let entry = |bytes: &[u8; ENTRY_BYTES]| {
            let [first @ .., marks, a, b, c] = *bytes;
            ((u64::from_le_bytes(first), u32::from_le_bytes([a, b, c, 0])), Marks::from_bits_retain(marks))
        };
        let entries = match setting.value.as_deref()? {
            "" => {
                let both = u128::from_str_radix(rest, 16).ok()?;
                vec![(((both >> 64) as u64, second_hash(both as u64)), Marks::BLOCKED)]
            }
            text => BASE64_STANDARD.decode(text).ok()?.as_chunks().0.iter().map(entry).collect(),
        };
        Some(Self { key: u128::from_str_radix(key, 16).ok()?, entries })
    }

    /// The change that adds it, unless it would filter nothing.
    fn added(&self) -> Option<Change> {
        self.entries.iter().find(|(_, marks)| !marks.is_empty())?;
        let bytes = Vec::from_iter(self.entries.iter().flat_map(|&((first, second), marks)| {
            first.to_le_bytes().into_iter().chain((second << 8 | u32::from(marks.bits())).to_le_bytes())
        }));
        Some((format!("{:032x}-{:032x}", self.key, xxh3_128(&bytes)), Some(BASE64_STANDARD.encode(bytes))))
    }
}

/// The entries under one key.
struct Index {
    /// In order, and one for each term.
    entries: Vec<Entry>,
    /// A bit for the first hash of each entry, so that few other terms need a search.
    bits: Vec<u64>,
}

impl Index {
    fn new(mut entries: Vec<Entry>) -> Self {
        entries.retain(|(_, marks)| !marks.is_empty());
        entries.sort_unstable();
        entries.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1 |= next.1).is_some());
        let mut bits = vec![0; entries.len().div_ceil(4).next_power_of_two()];
        for &((first, _), _) in &entries {
            let word = Self::word(first, bits.len());
            bits[word] |= 1 << (first % 64);
        }
        Self { entries, bits }
    }

    fn word(first: u64, words: usize) -> usize {
        (first / 64) as usize & (words - 1)
    }

    fn marks(&self, key: u128, first: u64, term: &[u8]) -> Option<Marks> {
        (self.bits[Self::word(first, self.bits.len())] >> (first % 64) & 1 == 1).then_some(())?;
        let wanted = (first, second_hash(SipHash(!key).of(term)));
        Some(self.entries[self.entries.binary_search_by_key(&wanted, |it| it.0).ok()?].1)
    }
}

/// The filter of one catalog. All but comparing it may take a while, and so is for a thread that may block.
#[derive(Default)]
pub struct Filter {
    lists: Vec<Arc<Setting>>,
    /// They lead from a blocked term to its records.
    pub(crate) paths: Vec<OwningPath>,
    /// Tells it from other filters.
    digest: u64,
    indexes: OnceLock<BTreeMap<u128, Index>>,
    /// That of the catalog, if its own lists are only what releases have [learnt].
    base: Option<Arc<Self>>,
    /// If it is for a release: what the head of that source has learnt, and whether the release is whole, and so has to show that again.
    own: Option<(Arc<Self>, bool)>,
}

impl PartialEq for Filter {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

/// Spares each upload the reading of all settings.
#[derive(Default)]
pub(crate) struct LastFilter(Mutex<(StandingSettings, Arc<Filter>)>);

impl LastFilter {
    pub fn of(&self, catalog: &Catalog) -> Arc<Filter> {
        let mut last = self.0.lock();
        if !last.0.ptr_eq(catalog.settings.standing()) {
            last.0 = catalog.settings.standing().clone();
            let filter = Filter::of(last.0.values().cloned(), catalog.owning_paths());
            if filter != *last.1 {
                last.1 = Arc::new(filter);
            }
        }
        last.1.clone()
    }
}

impl Filter {
    pub(crate) fn of(settings: impl Iterator<Item = Arc<Setting>>, paths: Vec<OwningPath>) -> Self {
        let lists =
            Vec::from_iter(settings.filter(|it| it.kind == SettingKind::Blocked && it.value.is_some()));
        let names = lists.iter().map(|it| xxh3_64(it.name.as_bytes()));
        let digest =
            names.chain(paths.iter().map(|it| xxh3_64(it.to_string().as_bytes()))).fold(0, u64::wrapping_add);
        Self { lists, paths, digest, indexes: OnceLock::new(), base: None, own: None }
    }

    /// Whether it passes every row.
    pub fn is_empty(&self) -> bool {
        self.base().lists.is_empty()
    }

    /// What the record of a batch that has passed it says. That is 0 only if it has nothing.
    pub(crate) fn short_digest(&self) -> u32 {
        (self.base().digest as u32).max(u32::from(!self.is_empty()))
    }

    fn indexes(&self) -> &BTreeMap<u128, Index> {
        self.indexes.get_or_init(|| {
            let mut by_key = BTreeMap::<_, Vec<_>>::new();
            for List { key, entries } in self.all_lists() {
                by_key.entry(key).or_default().extend(entries);
            }
            by_key.into_iter().map(|(key, entries)| (key, Index::new(entries))).collect()
        })
    }

    /// Its own and those of its base, each after its key.
    fn all_indexes(&self) -> impl Iterator<Item = (&u128, &Index)> {
        self.base.iter().flat_map(|it| it.indexes()).chain(self.indexes())
    }

    /// How many terms it has.
    pub fn terms(&self) -> usize {
        self.indexes().values().map(|it| it.entries.len()).sum()
    }

    /// Those of a `term` in canonical text.
    pub fn marks(&self, term: &[u8]) -> Marks {
        self.all_indexes().filter_map(|(&key, index)| index.marks(key, SipHash(key).of(term), term)).collect()
    }

    pub(crate) fn is_record(&self, term: &str) -> bool {
        self.marks(term.as_bytes()).contains(Marks::RECORD)
    }

    /// Those of a chunk's terms that have any marks, by their positions. A blank node has those of the keys that it has in this chunk.
    pub(crate) fn marks_in(&self, chunk: &Chunk) -> HashMap<u32, Marks> {
        let (mut found, mut begun) = (self.marks_of_terms(chunk), Begun::new());
        self.continue_keys(chunk, &mut begun);
        self.whole_keys(&begun).for_each(|(at, marks, _)| *found.entry(at).or_default() |= marks);
        found
    }

    /// The same without the keys. A literal also has the marks of its datatype, and of an erased IRI that it spells.
    pub(crate) fn marks_of_terms(&self, chunk: &Chunk) -> HashMap<u32, Marks> {
        let mut found = HashMap::<_, Marks>::new();
        let terms = (0..chunk.terms.len()).map(|at| (at as u32, chunk.terms.get(at)));
        let spelt = terms
            .clone()
            .take_while(|_| !self.is_empty())
            .filter_map(|(at, it)| Some((at, iri_spelt_by(it)?)));
        let spelt = Vec::from_iter(spelt);
        for (&key, index) in self.all_indexes() {
            let datatypes = terms.clone().filter_map(|(at, term)| Some((at, datatype_of(term)?)));
            let texts = Vec::from_iter(
                terms.clone().chain(datatypes).chain(spelt.iter().map(|(at, iri)| (*at, &iri[..]))),
            );
            let hashes = SipHash(key).of_each(texts.iter().map(|it| it.1));
            for (number, (first, &(at, text))) in hashes.into_iter().zip(&texts).enumerate() {
                let counts =
                    |marks: &Marks| number < texts.len() - spelt.len() || marks.contains(Marks::ERASED);
                if let Some(marks) = index.marks(key, first, text).filter(counts) {
                    *found.entry(at).or_default() |= marks;
                }
            }
        }
        found.retain(|_, marks| {
            *marks -= Marks::LATER | Marks::WAYPOINT | Marks::LABEL;
            !marks.is_empty()
        });
        found
    }

    /// The one of its entries, as a term, that gives a `term` some of [those](Self::marks_of_terms).
    pub(crate) fn cause_of(&self, term: &[u8]) -> Vec<u8> {
        let others = [datatype_of(term).map(<[u8]>::to_vec), iri_spelt_by(term)].into_iter().flatten();
        [term.to_vec()].into_iter().chain(others).find(|it| !self.marks(it).is_empty()).unwrap_or_default()
    }

    fn key_for_new_lists(&self) -> u128 {
        self.all_indexes().next().map(|it| *it.0).unwrap_or_else(|| fastrand::u128(..))
    }

    fn all_lists(&self) -> impl Iterator<Item = List> {
        self.lists.iter().filter_map(|it| List::of(it))
    }

    /// The changes of settings that give these `terms` some `marks`, and filter the `records` of each owner. All are in canonical text.
    pub fn adding(
        &self,
        terms: &[String],
        marks: Marks,
        records: &BTreeMap<String, Vec<String>>,
    ) -> Vec<Change> {
        let key = self.key_for_new_lists();
        let entries = |terms: &[String], marks| {
            let mut entries = Vec::from_iter(terms.iter().map(|term| (hash(key, term.as_bytes()), marks)));
            entries.sort_unstable();
            entries
        };
        let answers = Marks::KEEP_UNCLEAR | Marks::ERASE_UNCLEAR;
        let outdated = if marks.intersects(answers) { answers - marks } else { Marks::empty() };
        let mut changes = self.rewriting(terms, |list, at| list[at].1 -= outdated);
        let of_terms = terms.chunks(LIST_ENTRIES_MAX).map(|some| entries(some, marks));
        let of_records = records.iter().flat_map(|(owner, records)| {
            let owner = [(hash(key, owner.as_bytes()), Marks::empty())];
            records.chunks(LIST_ENTRIES_MAX).map(move |some| {
                let (labels, iris): (Vec<_>, Vec<_>) =
                    some.iter().cloned().partition(|it| it.starts_with("_:"));
                [
                    &owner[..],
                    &entries(&iris, Marks::RECORD | (marks & answers)),
                    &entries(&labels, Marks::LABEL),
                ]
                .concat()
            })
        });
        changes.extend(of_terms.chain(of_records).filter_map(|entries| List { key, entries }.added()));
        changes
    }

    /// Those that lift the block of any of these `terms`, and of their records.
    pub fn removing(&self, terms: &[String]) -> Vec<Change> {
        self.rewriting(terms, |list, at| {
            let lifted = if list[at].1.is_empty() { list } else { &mut list[at..=at] };
            lifted.iter_mut().for_each(|(_, marks)| *marks = Marks::empty());
        })
    }

    /// Has `edit` change each list at each position at which it has one of the `terms`. An entry that loses all its marks goes.
    fn rewriting(&self, terms: &[String], edit: impl Fn(&mut [Entry], usize)) -> Vec<Change> {
        let hashes = |key| HashSet::from_iter(terms.iter().map(|it| hash(key, it.as_bytes())));
        let mut wanted = BTreeMap::<_, HashSet<_>>::new();
        let (mut removals, mut additions) = (Vec::new(), Vec::new());
        for (setting, List { key, entries: old }) in
            self.lists.iter().filter_map(|it| Some((it, List::of(it)?)))
        {
            let (wanted, mut new) = (wanted.entry(key).or_insert_with(|| hashes(key)), old.clone());
            (0..old.len()).filter(|&at| wanted.contains(&old[at].0)).for_each(|at| edit(&mut new, at));
            if new != old {
                let left =
                    new.into_iter().zip(old).filter(|(new, old)| !new.1.is_empty() || old.1.is_empty());
                removals.push((setting.name.clone(), None));
                additions.extend(List { key, entries: left.map(|(new, _)| new).collect() }.added());
            }
        }
        [removals, additions].concat()
    }
}

pub(crate) fn datatype_of(term: &[u8]) -> Option<&[u8]> {
    (term.starts_with(b"\"") && term.ends_with(b">")).then_some(())?;
    Some(&term[term.iter().rposition(|&byte| byte == b'<')?..])
}

/// For a string or an `xsd:anyURI` whose whole text may be one.
fn iri_spelt_by(term: &[u8]) -> Option<Vec<u8>> {
    let quoted = term.strip_suffix(b"^^<http://www.w3.org/2001/XMLSchema#anyURI>").unwrap_or(term);
    let text = quoted.strip_prefix(b"\"")?.strip_suffix(b"\"")?;
    (text.contains(&b':') && !text.contains(&b' ')).then(|| [b"<", text, b">"].concat())
}

#[cfg(test)]
impl Filter {
    pub(crate) fn after(&self, changes: Vec<Change>) -> Self {
        let mut lists = BTreeMap::from_iter(self.lists.iter().map(|it| (it.name.clone(), it.value.clone())));
        lists.extend(changes);
        Self::of(lists.into_iter().map(learnt::setting), Vec::new())
    }
}

#[test]
fn a_lifted_block_takes_its_records_along_and_a_later_answer_wins() {
    let terms = |names: &[&str]| Vec::from_iter(names.iter().map(|it| it.to_string()));
    let records = BTreeMap::from([("ada", ["a", "shared"]), ("ben", ["b", "shared"])]);
    let records = records.into_iter().map(|(owner, its)| (owner.into(), terms(&its))).collect();
    let (erase, keep) = (Marks::BLOCKED | Marks::ERASE_UNCLEAR, Marks::BLOCKED | Marks::KEEP_UNCLEAR);
    let mut filter = Filter::default();
    filter = filter.after(filter.adding(&terms(&["ada", "ben", "cem"]), erase, &records));
    filter = filter.after(filter.adding(&terms(&["ben"]), keep, &BTreeMap::new()));
    filter = filter.after(filter.adding(&terms(&["cem"]), Marks::BLOCKED, &BTreeMap::new()));
    filter = filter.after(filter.removing(&terms(&["ada"])));
    let record = Marks::RECORD | Marks::ERASE_UNCLEAR;
    let marks = ["ada", "a", "ben", "b", "shared", "cem"].map(|it| filter.marks(it.as_bytes()));
    assert_eq!(marks, [Marks::empty(), Marks::empty(), keep, record, record, erase]);
    assert!(filter.after(filter.removing(&terms(&["ben", "cem"]))).is_empty());
}

#[test]
fn a_block_of_0_5_holds_until_it_is_lifted() {
    let [first, second] = [7, !7].map(|key| SipHash(key).of(b"<x:ada>"));
    let setting = (format!("{:032x}-{first:016x}{second:016x}", 7), Some(String::new()));
    let filter = Filter::default().after(vec![setting]);
    assert_eq!([b"<x:ada>", b"<x:ben>"].map(|it| filter.marks(it)), [Marks::BLOCKED, Marks::empty()]);
    assert!(filter.after(filter.removing(&["<x:ada>".into()])).is_empty());
}
