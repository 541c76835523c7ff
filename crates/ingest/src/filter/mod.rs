//! The *filter*: the terms that have been erased or blocked, and their records, of which the cluster keeps only keyed hashes.
//!
//! Operators add [lists] to it, and so does the commit of a release that shows new records. Only `admin block --undo` takes anything out.
//! So a write that has been checked against it needs no second check for the lists of later releases: it counts as the earlier of the two.

mod changes;
mod index;
mod lists;
mod older;
mod view;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tessera_api::{OwningPath, Setting, SettingKind};
use tessera_catalog::{Catalog, StandingSettings};
use xxhash_rust::xxh3::xxh3_64;

use self::index::Indexes;
use self::lists::List;
pub use self::lists::Marks;
pub(crate) use self::lists::Scope;
pub(crate) use self::view::View;
use crate::siphash::SipHash;

/// The setting that gets a new value whenever a block is lifted, or widened.
const REWRITTEN: &str = "rewritten";

/// The filter of one catalog. All but comparing it may take a while, and so is for a thread that may block.
#[derive(Default)]
pub struct Filter {
    lists: Vec<Arc<Setting>>,
    /// They lead from a blocked term to its records.
    pub(crate) paths: Vec<OwningPath>,
    /// Of the operators' lists, and of the paths.
    digest: u64,
    /// Of [`REWRITTEN`].
    rewritten: u64,
    /// Of each list that a release has added, with the draft that has it alone.
    later: Vec<(u64, Option<String>)>,
    indexes: OnceLock<Indexes>,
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
            if !filter.has_same_orders(&last.1) || filter.later != last.1.later {
                last.1 = Arc::new(filter);
            }
        }
        last.1.clone()
    }
}

impl Filter {
    pub(crate) fn of(settings: impl Iterator<Item = Arc<Setting>>, paths: Vec<OwningPath>) -> Self {
        let digest = paths.iter().map(|it| xxh3_64(it.to_string().as_bytes())).fold(0, u64::wrapping_add);
        let mut filter = Self { paths, digest, ..Self::default() };
        for setting in settings.filter(|it| it.kind == SettingKind::Blocked) {
            let Some(value) = &setting.value else { continue };
            if setting.name == REWRITTEN {
                filter.rewritten = xxh3_64(value.as_bytes());
                continue;
            }
            let digest = xxh3_64(setting.name.as_bytes());
            match Scope::of(&setting) {
                Some(scope) => filter.later.push((digest, scope.draft)),
                None => filter.digest = filter.digest.wrapping_add(digest),
            }
            filter.lists.push(setting);
        }
        filter
    }

    /// Whether no operator has changed anything between it and an `other`.
    pub(crate) fn has_same_orders(&self, other: &Self) -> bool {
        (self.digest, self.rewritten) == (other.digest, other.rewritten)
    }

    /// Whether it is the same as an `other`, in every draft too.
    pub fn is_same(&self, other: &Self) -> bool {
        self.has_same_orders(other) && self.later == other.later
    }

    /// Whether it passes every row.
    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// What the record of a batch that has passed the operators' lists says. That is 0 only if it has nothing.
    pub(crate) fn short_digest(&self) -> u32 {
        (self.digest as u32).max(u32::from(!self.is_empty()))
    }

    /// Stands for all that may give a release other rows in a `draft`, or live, although no erasure has touched its head: lifted blocks,
    /// and the lists of releases. Without either it is 0.
    pub fn drift(&self, draft: Option<&str>) -> u32 {
        let seen = self.later.iter().filter(|it| it.1.is_none() || it.1.as_deref() == draft);
        seen.map(|it| it.0).fold(self.rewritten, u64::wrapping_add) as u32
    }

    /// Those that a `draft` has had since the live lists last changed, as its own have come.
    pub(crate) fn drifts_since_live_changed(&self, draft: &str) -> Vec<u32> {
        let is_own = |it: &&Arc<Setting>| Scope::of(it).is_some_and(|it| it.draft.as_deref() == Some(draft));
        let mut own = Vec::from_iter(self.lists.iter().filter(is_own));
        own.sort_by_key(|it| it.number);
        let mut all = vec![self.drift(None)];
        own.iter()
            .for_each(|it| all.push(all[all.len() - 1].wrapping_add(xxh3_64(it.name.as_bytes()) as u32)));
        all
    }

    fn indexes(&self) -> &Indexes {
        self.indexes.get_or_init(|| Indexes::of(self.lists.iter().filter_map(|it| List::of(it))))
    }

    /// How many terms it has.
    pub fn terms(&self) -> usize {
        self.indexes().by_key.iter().map(index::Index::terms).sum()
    }

    /// Those of a `term` in canonical text, in any scope.
    pub fn marks(&self, term: &[u8]) -> Marks {
        let entries = self.indexes().by_key.iter().flat_map(|it| it.find(SipHash(it.key).of(term), term));
        entries.map(|it| it.marks).collect()
    }

    /// The positions of those of some `terms` that have any.
    pub(crate) fn positions_among(&self, terms: &[&[u8]]) -> BTreeSet<usize> {
        let found = self.indexes().by_key.iter().flat_map(|index| {
            let hashes = SipHash(index.key).of_each(terms.iter().copied()).into_iter().enumerate();
            hashes.filter(|&(at, first)| !index.find(first, terms[at]).is_empty())
        });
        found.map(|it| it.0).collect()
    }

    /// The first steps of its paths, from which those go on.
    pub(crate) fn open_steps(&self) -> BTreeSet<String> {
        self.paths.iter().flat_map(|path| (0..path.0.len()).filter_map(|it| path.open_after(it))).collect()
    }
}

pub(crate) fn datatype_of(term: &[u8]) -> Option<&[u8]> {
    (term.starts_with(b"\"") && term.ends_with(b">")).then_some(())?;
    Some(&term[term.iter().rposition(|&byte| byte == b'<')?..])
}
