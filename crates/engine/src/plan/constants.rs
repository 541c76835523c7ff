//! The terms that the rules mention, and their ids. Equality may rename them.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use tessera_rdf::Terms;
use tessera_rules::{RuleSet, SAME_AS, UpperLayer};
use tessera_store::Id;

#[derive(Debug, Default)]
pub(crate) struct Constants {
    texts: Vec<String>,
    positions: HashMap<String, usize>,
    /// The id of each as it is written, and its representative.
    written: Vec<Id>,
    ids: Vec<Id>,
    distinct_ids: HashSet<Id>,
    equality: bool,
    /// Whether the tables have to be made anew, as they do when an id changes.
    pub(super) changed: bool,
}

impl Constants {
    pub(super) fn new(rules: &RuleSet) -> Self {
        let mut constants = Self { equality: rules.equality, ..Self::default() };
        constants.position(SAME_AS);
        constants
    }

    pub(super) fn position(&mut self, text: &str) -> usize {
        *self.positions.entry_ref(text).or_insert_with(|| {
            self.texts.push(text.to_owned());
            self.texts.len() - 1
        })
    }

    pub(super) fn id(&self, position: usize) -> Id {
        self.ids[position]
    }

    pub(super) fn representative(&self, text: &str) -> Id {
        self.ids[self.positions[text]]
    }

    /// The positions of the `upper` layer's constants that other terms represent, with those terms.
    pub fn upper_aliases(&self, upper: &UpperLayer) -> Vec<(usize, Id)> {
        let positions = BTreeSet::from_iter(upper.constants().map(|text| self.positions[text]));
        positions.into_iter().filter(|&it| self.is_alias(it)).map(|it| (it, self.ids[it])).collect()
    }

    /// Makes these `texts` constants too, from the next numbering on.
    pub fn extend<'t>(&mut self, texts: impl IntoIterator<Item = &'t str>) {
        texts.into_iter().for_each(|text| _ = self.position(text));
    }

    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.texts.iter().map(String::as_str)
    }

    /// The position here of the constant that `other` has at this one.
    pub fn translate(&self, position: usize, other: &Self) -> Option<usize> {
        self.positions.get(other.texts.get(position)?).copied()
    }

    /// Takes the ids and the representatives from `other`, which has all these constants.
    pub fn set_as_in(&mut self, other: &Self) {
        let positions = self.texts.iter().map(|text| other.positions[text]);
        self.set(positions.map(|it| (other.written[it], other.ids[it])).collect());
    }

    pub fn terms(&self) -> Terms {
        let mut terms = Terms::default();
        self.texts.iter().for_each(|text| terms.push(text.as_bytes()));
        terms
    }

    /// Whether another term represents this one.
    pub(super) fn is_alias(&self, position: usize) -> bool {
        self.ids[position] != self.written[position]
    }

    pub fn any_is_alias(&self) -> bool {
        self.ids != self.written
    }

    /// Takes the ids and the representatives of [`Constants::terms`].
    pub fn set(&mut self, numbered: Vec<(Id, Id)>) {
        let representatives;
        (self.written, representatives) = numbered.into_iter().unzip();
        self.represent_by(representatives);
    }

    fn represent_by(&mut self, ids: Vec<Id>) {
        if ids != self.ids {
            (self.distinct_ids, self.changed) = (ids.iter().copied().collect(), true);
            self.ids = ids;
        }
    }

    pub fn replace(&mut self, replacement: impl Fn(Id) -> Id) {
        self.represent_by(self.ids.iter().copied().map(replacement).collect());
    }

    pub fn contains(&self, term: Id) -> bool {
        self.distinct_ids.contains(&term)
    }

    /// The predicate that merges cliques, if any does.
    pub fn same_as(&self) -> Option<Id> {
        self.equality.then(|| self.ids[0])
    }
}
