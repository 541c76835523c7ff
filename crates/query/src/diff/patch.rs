//! The lines that the export of one version has and that of another lacks, which in both directions make a patch.
//!
//! It takes two steps. [`ChangedTriples`] lists the stored triples whose lines may be missing from the other version,
//! each once. Then the text of their terms is looked up there, and decides. So the first step only saves work:
//! where the versions share their ids it lists what changed, and across a rebuild it lists everything.
//!
//! Cliques are not expanded to be compared. The members of each are grouped by the clique that they are in on the
//! other side, and one look-up settles all the lines with a subject, a predicate and an object from three such groups.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use tessera_rdf::Terms;
use tessera_store::{Entry, Id};

use super::changed::ChangedTriples;
use crate::closure::export::{TakeLine, take_product, terms_of, write_lines};
use crate::closure::names::SAME_AS;
use crate::error::Result;
use crate::{Closure, Form, Names, VersionPair};

const LOOK_UPS_AT_ONCE: usize = 1 << 16;
/// The groups of smaller cliques are cheaper to work out again than to keep.
const CACHED_MEMBERS_MIN: usize = 16;

impl VersionPair<'_> {
    /// Writes the RDF Patch that turns one export into the other, reading `threads` partitions at once: first the
    /// deletions, then the additions. Returns the number of rows.
    pub fn patch(self, form: Form, threads: usize, out: &mut (impl Write + Send)) -> Result<u64> {
        let mut rows = 0;
        for (row, direction) in [("D ", self), ("A ", self.reversed())] {
            let candidates = ChangedTriples::find(direction, form, threads)?;
            let missing = MissingLines::new(direction, form);
            let (partitions, threads) = candidates.partitions(threads);
            rows += write_lines(&partitions, row, threads, out, |partition, take| {
                candidates.for_each(partition, &mut |triples| missing.lines(triples, take))
            })?;
        }
        Ok(rows)
    }
}

/// Names of one key that also have one key in the other version, or that it does not know.
struct MemberGroup {
    key: Option<Id>,
    names: Terms,
}

type MemberGroups = Arc<[MemberGroup]>;

/// Takes names, each after its key in the other version.
fn grouped<'a>(names: impl Iterator<Item = (Option<Id>, &'a [u8])>) -> MemberGroups {
    let mut by_key = BTreeMap::<Option<Id>, Terms>::new();
    names.for_each(|(key, text)| by_key.entry(key).or_default().push(text));
    by_key.into_iter().map(|(key, names)| MemberGroup { key, names }).collect()
}

/// Finds which lines of `here` are missing `there`.
pub(super) struct MissingLines<'a> {
    here: &'a Closure,
    there: &'a Closure,
    form: Form,
    /// The groups of large cliques, and the size of their names.
    cache: Mutex<(HashMap<Id, MemberGroups>, usize)>,
}

impl<'a> MissingLines<'a> {
    pub fn new(VersionPair { from: (_, here), to: (_, there), .. }: VersionPair<'a>, form: Form) -> Self {
        Self { here, there, form, cache: Mutex::default() }
    }

    /// How many [lines](Self::lines) of `triples` are missing.
    pub fn count(&self, triples: &[[Id; 3]]) -> Result<usize> {
        let mut lines = 0;
        self.lines(triples, &mut |_| {
            lines += 1;
            Ok(())
        })?;
        Ok(lines)
    }

    /// Hands `take` the missing lines of `triples`, which may be the records of cliques in the canonical form.
    pub fn lines(&self, triples: &[[Id; 3]], take: TakeLine) -> Result<()> {
        let keys = |range| {
            let mut keys = terms_of(&triples[range], &[0, 1, 2]);
            keys.retain(|&key| key != Id::ALIAS_OF);
            keys
        };
        let (view, bytes_max) = (self.form.view(), self.here.names_bytes_max / 2);
        self.here.for_each_names_that_fit(view, triples.len(), bytes_max, keys, |range, names| {
            let Some(names) = names else { return self.lines_in_portions(triples[range.start], take) };
            let groups = self.groups(keys(range.clone()), &names)?;
            self.settle_all(triples[range].iter().map(|triple| triple.map(|key| &*groups[&key])), take)
        })
    }

    /// The same for a triple whose cliques are too large to hold.
    fn lines_in_portions(&self, [subject, predicate, object]: [Id; 3], take: TakeLine) -> Result<()> {
        let portions = |key, take: &mut dyn FnMut(&[MemberGroup]) -> Result<()>| {
            self.here.for_each_portion(key, |texts| {
                take(&grouped(
                    self.there.keys(self.form.view(), texts)?.into_iter().zip(texts.iter().copied()),
                ))
            })
        };
        portions(predicate, &mut |predicates| {
            portions(subject, &mut |subjects| {
                portions(object, &mut |objects| self.settle_all([[subjects, predicates, objects]], take))
            })
        })
    }

    /// Settles each choice of groups for the three terms of each of `triples`.
    fn settle_all<'g>(
        &self,
        triples: impl IntoIterator<Item = [&'g [MemberGroup]; 3]>,
        take: TakeLine,
    ) -> Result<()> {
        let mut choices = Vec::new();
        for [subjects, predicates, objects] in triples {
            for (predicate, subject) in predicates.iter().flat_map(|p| subjects.iter().map(move |s| (p, s))) {
                choices.extend(objects.iter().map(|object| [subject, predicate, object]));
                if choices.len() >= LOOK_UPS_AT_ONCE {
                    self.settle(&std::mem::take(&mut choices), take)?;
                }
            }
        }
        self.settle(&choices, take)
    }

    fn groups(&self, mut keys: Vec<Id>, names: &Names) -> Result<HashMap<Id, MemberGroups>> {
        keys.sort_unstable();
        keys.dedup();
        let mut groups = HashMap::with_capacity(keys.len() + 1);
        let cache = self.cache.lock();
        keys.retain(|key| cache.0.get(key).map(|known| groups.insert(*key, known.clone())).is_none());
        drop(cache);

        let texts = Vec::from_iter([SAME_AS].into_iter().chain(keys.iter().flat_map(|&key| names.of(key))));
        let mut found = self.there.keys(self.form.view(), &texts)?.into_iter().zip(texts);
        for (key, members) in
            [(Id::ALIAS_OF, 1)].into_iter().chain(keys.iter().map(|&it| (it, names.of(it).len())))
        {
            let own = grouped(found.by_ref().take(members));
            if members >= CACHED_MEMBERS_MIN {
                self.remember(key, &own);
            }
            groups.insert(key, own);
        }
        Ok(groups)
    }

    fn remember(&self, key: Id, groups: &MemberGroups) {
        let bytes =
            groups.iter().map(|group| size_of::<MemberGroup>() + group.names.text_bytes()).sum::<usize>();
        let mut cache = self.cache.lock();
        if cache.1 + bytes > self.here.names_bytes_max {
            *cache = Default::default();
        }
        cache.0.insert(key, groups.clone());
        cache.1 += bytes;
    }

    fn settle(&self, choices: &[[&MemberGroup; 3]], take: TakeLine) -> Result<()> {
        let wanted = choices.iter().flat_map(|&choice| self.entries(choice));
        let lacking = HashSet::<Entry>::from_iter(self.there.lacking(wanted)?);
        for &choice in choices {
            if self.entries(choice).all(|entry| lacking.contains(&entry)) {
                take_product(choice.map(|group| group.names.iter()), take)?;
            }
        }
        Ok(())
    }

    /// The entries of which any one would give the other version these lines.
    fn entries(&self, [subject, predicate, object]: [&MemberGroup; 3]) -> impl Iterator<Item = Entry> {
        let may_be_alias = self.form == Form::Canonical && predicate.names.get(0) == SAME_AS;
        let (ends, predicates) =
            (subject.key.zip(object.key), [predicate.key, may_be_alias.then_some(Id::ALIAS_OF)]);
        predicates
            .into_iter()
            .flatten()
            .filter_map(move |predicate| Some(Entry::new(predicate, ends?.0, ends?.1)))
    }
}
