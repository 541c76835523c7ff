//! The filter as one write meets it: in its draft or live, and in each of its graphs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hashbrown::HashMap;
use tessera_api::OwningPath;
use tessera_catalog::{Catalog, Protection};
use tessera_rdf::erasure::Key;
use tessera_rdf::{Chunk, Terms};
use tessera_writes::belonging::{Answer, Entry, Known, Owner, Sighted, sight};

use super::index::Index;
use super::lists::Hash;
use super::{Filter, Marks, datatype_of};
use crate::siphash::SipHash;

#[derive(Clone)]
pub(crate) struct View {
    pub filter: Arc<Filter>,
    pub draft: Option<String>,
    pub protection: Arc<Protection>,
    /// The inverse functional properties of the latest version. They add to those that erasures have met.
    pub identifying: Arc<BTreeSet<Vec<u8>>>,
    /// Whether an erased label is a record.
    pub has_labels: bool,
}

impl PartialEq for View {
    fn eq(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| (it.drift(), &it.protection.patterns));
        self.filter.has_same_orders(&other.filter) && own.0 == others.0 && (own.0 == 0 || own.1 == others.1)
    }
}

impl View {
    pub fn of(filter: Arc<Filter>, catalog: &Catalog, draft: Option<String>) -> Self {
        Self {
            filter,
            draft,
            protection: catalog.settings.protection().clone(),
            identifying: Arc::default(),
            has_labels: true,
        }
    }

    /// See [`Filter::drift`].
    pub fn drift(&self) -> u32 {
        self.filter.drift(self.draft.as_deref())
    }

    /// What holds in any of the `graphs` with these IRIs.
    pub fn within<'a>(&self, graphs: impl Iterator<Item = &'a str> + Clone) -> InScopes<'_> {
        let holds = self.filter.indexes().scopes.iter().map(|scope| {
            scope.as_ref().is_none_or(|scope| {
                scope.is_seen_from(self.draft.as_deref())
                    && graphs.clone().any(|it| scope.has(it, &self.protection))
            })
        });
        InScopes { filter: &self.filter, holds: holds.collect(), view: Some(self) }
    }

    /// Without the lists of releases.
    pub fn of_operators(&self) -> InScopes<'_> {
        InScopes { view: Some(self), ..self.filter.of_operators() }
    }

    /// [Sights](sight) each row of a `chunk` by what holds in its graph. Gives the stopped rows in order, and any leads.
    pub fn sight(&self, chunk: &Chunk) -> (Vec<(usize, u32)>, Vec<Chunk>) {
        let (mut alike, mut all) = (BTreeMap::<_, Vec<_>>::new(), (Vec::new(), Vec::new()));
        let graphs = chunk.changes().map(|it| it.1).filter(|_| !self.filter.is_empty());
        for graph in BTreeSet::from_iter(graphs) {
            alike.entry(self.within([&*chunk.graph_iri(graph)].into_iter()).holds).or_default().push(graph);
        }
        for (holds, graphs) in alike {
            let known = InScopes { filter: &self.filter, holds, view: Some(self) };
            let Sighted { stopped, leads } = sight(chunk, &known, |it| graphs.binary_search(&it).is_ok());
            all.0.extend(stopped);
            all.1.extend(Some(leads).filter(|it| !it.is_empty()));
        }
        all.0.sort_unstable();
        all
    }
}

/// Some of the lists of a filter.
pub(crate) struct InScopes<'a> {
    filter: &'a Filter,
    /// For each scope.
    holds: Vec<bool>,
    /// That of a write.
    view: Option<&'a View>,
}

impl Filter {
    /// Without the lists of releases.
    pub(crate) fn of_operators(&self) -> InScopes<'_> {
        InScopes {
            filter: self,
            holds: self.indexes().scopes.iter().map(Option::is_none).collect(),
            view: None,
        }
    }

    /// The key and the hash of an `owner` that it has given.
    pub(super) fn hash_of(&self, Owner(owner): Owner) -> (u128, Hash) {
        (self.indexes().by_key[(owner >> 96) as usize].key, ((owner >> 32) as u64, owner as u32))
    }
}

impl InScopes<'_> {
    fn indexes(&self) -> impl Iterator<Item = (u128, &Index)> {
        (0..).zip(&self.filter.indexes().by_key)
    }

    /// Those of a `term` that have all of some `marks`, given its `first` hash in an index.
    fn find(&self, (number, index): (u128, &Index), first: u64, term: &[u8], marks: Marks) -> Vec<Entry> {
        let counting = Marks::BLOCKED
            | Marks::RECORD
            | if self.view.is_some_and(|it| it.has_labels) { Marks::LABEL } else { Marks::empty() };
        let entries = index.find(first, term).iter().filter_map(|entry| {
            let (owner, scope) = index.head(entry);
            let counts = entry.marks.contains(marks) && entry.marks.intersects(counting);
            (counts && self.holds[scope]).then_some(())?;
            let said: Marks = index
                .with_hash(owner)
                .iter()
                .map(|it| it.marks)
                .filter(|it| it.contains(Marks::BLOCKED))
                .collect();
            let answers = [(Marks::KEEP_UNCLEAR, Answer::Keep), (Marks::ERASE_UNCLEAR, Answer::Erase)];
            Some(Entry {
                owner: Owner(number << 96 | u128::from(owner.0) << 32 | u128::from(owner.1)),
                answer: answers.into_iter().find(|it| said.contains(it.0)).map(|it| it.1),
                is_person: entry.marks.contains(Marks::BLOCKED),
                is_settled: entry.marks.intersects(Marks::ERASED | Marks::LABEL),
                is_presumed: entry.marks.contains(Marks::RECORD | Marks::LATER | Marks::ERASE_UNCLEAR),
            })
        });
        entries.collect()
    }
}

impl Known for InScopes<'_> {
    fn paths(&self) -> &[OwningPath] {
        &self.filter.paths
    }

    fn entries(&self, term: &[u8]) -> Vec<Entry> {
        self.indexes()
            .flat_map(|it| self.find(it, SipHash(it.1.key).of(term), term, Marks::empty()))
            .collect()
    }

    fn is_identifying(&self, predicate: &[u8]) -> bool {
        self.view.is_some_and(|it| it.identifying.contains(predicate))
            || !self.entries(Key::sign_of_identifying(predicate).iri().as_bytes()).is_empty()
    }

    /// A literal also has those of a blocked datatype, and of an erased IRI that it spells.
    fn entries_in(&self, terms: &Terms) -> HashMap<u32, Vec<Entry>> {
        let (mut found, terms) =
            (HashMap::<_, Vec<_>>::new(), (0..terms.len()).map(|at| (at as u32, terms.get(at))));
        let spelt = terms.clone().take_while(|_| !self.filter.is_empty());
        let spelt = Vec::from_iter(spelt.filter_map(|(at, it)| Some((at, iri_spelt_by(it)?))));
        for index in self.indexes() {
            let datatypes =
                terms.clone().filter_map(|(at, term)| Some((at, datatype_of(term)?, Marks::BLOCKED)));
            let spelt = spelt.iter().map(|(at, iri)| (*at, &iri[..], Marks::BLOCKED | Marks::ERASED));
            let texts = Vec::from_iter(
                terms.clone().map(|(at, it)| (at, it, Marks::empty())).chain(datatypes).chain(spelt),
            );
            let hashes = SipHash(index.1.key).of_each(texts.iter().map(|it| it.1));
            for (first, (at, text, marks)) in hashes.into_iter().zip(texts) {
                let entries = self.find(index, first, text, marks);
                if !entries.is_empty() {
                    found.entry(at).or_default().extend(entries);
                }
            }
        }
        found
    }
}

/// For a string or an `xsd:anyURI` whose whole text may be one.
fn iri_spelt_by(term: &[u8]) -> Option<Vec<u8>> {
    let quoted = term.strip_suffix(b"^^<http://www.w3.org/2001/XMLSchema#anyURI>").unwrap_or(term);
    let text = quoted.strip_prefix(b"\"")?.strip_suffix(b"\"")?;
    (text.contains(&b':') && !text.contains(&b' ')).then(|| [b"<", text, b">"].concat())
}
