//! The changes of settings by which terms enter the filter, and leave it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tessera_api::Setting;
use tessera_rdf::erasure::waypoint_iri;
use tessera_writes::belonging::Finding;

use super::lists::{Change, Hash, LIST_ENTRIES_MAX, List, hash};
use super::{Filter, Marks, REWRITTEN, Scope};

const ANSWERS: Marks = Marks::KEEP_UNCLEAR.union(Marks::ERASE_UNCLEAR);

/// Some terms by their hashes, under any key.
struct Hashed<'a>(&'a [String], BTreeMap<u128, HashMap<Hash, &'a String>>);

impl<'a> Hashed<'a> {
    fn under(&mut self, key: u128) -> &HashMap<Hash, &'a String> {
        self.1.entry(key).or_insert_with(|| self.0.iter().map(|it| (hash(key, it.as_bytes()), it)).collect())
    }
}

/// The lists for some `entries`, which have an `owner` unless they are their own.
fn lists(
    key: u128,
    owner: Option<Hash>,
    entries: BTreeSet<(Hash, Marks)>,
    scope: Option<&Scope>,
) -> Vec<List> {
    let list = |some: &[_]| {
        let entries = owner.map(|it| (it, Marks::empty())).into_iter().chain(some.iter().copied()).collect();
        List { key, entries, scope: scope.cloned(), waits: false }
    };
    Vec::from_iter(entries).chunks(LIST_ENTRIES_MAX).map(list).collect()
}

impl Filter {
    /// Those that give these `terms` some `marks`, and filter the `records` of each owner. All are in canonical text.
    ///
    /// An erasure has shown what releases have found to be the terms', so that holds everywhere from then on. But what a confined sender has
    /// found was shown as unclear, and may have been kept. Records that are to `wait` hold from when their owner is blocked.
    pub fn adding(
        &self,
        terms: &[String],
        marks: Marks,
        (records, wait): (&BTreeMap<String, Vec<String>>, bool),
    ) -> Vec<Change> {
        let key = self.indexes().by_key.first().map_or_else(|| fastrand::u128(..), |it| it.key);
        let outdated = if marks.intersects(ANSWERS) { ANSWERS - marks } else { Marks::empty() };
        let widens = |scope: &&mut Scope| {
            marks.contains(Marks::ERASED) && !(scope.graphs.is_some() && marks.contains(Marks::KEEP_UNCLEAR))
        };
        let mut changes = self.rewriting(terms, |list, at| {
            list.entries[at].1 -= outdated;
            if let Some(scope) = list.scope.as_mut().filter(widens).filter(|_| at == 0) {
                (scope.graphs, scope.spares_protected) = (None, false);
            }
        });
        if !marks.contains(Marks::ERASED) {
            changes.extend(self.without_waiting(terms));
        }
        // Two first erasures may each have drawn a key.
        let (mut hashed, mut all) = (Hashed(terms, BTreeMap::new()), Vec::new());
        let waiting = self.lists.iter().filter_map(|it| List::of(it)).filter(|it| it.waits && it.key != key);
        let waiting =
            waiting.filter(|it| it.owner().is_some_and(|owner| hashed.under(it.key).contains_key(&owner)));
        for key in BTreeSet::from_iter(waiting.map(|it| it.key).chain([key])) {
            all.extend(lists(
                key,
                None,
                terms.iter().map(|it| (hash(key, it.as_bytes()), marks)).collect(),
                None,
            ));
        }
        for (owner, records) in records {
            let marks = |term: &str| match term.starts_with("_:") {
                true => Marks::LABEL,
                false => Marks::RECORD | (marks & Marks::ERASED),
            };
            let entries = records.iter().map(|it| (hash(key, it.as_bytes()), marks(it))).collect();
            let own = lists(key, Some(hash(key, owner.as_bytes())), entries, None);
            all.extend(own.into_iter().map(|it| List { waits: wait, ..it }));
        }
        changes.extend(all.iter().filter_map(List::added));
        changes
    }

    /// Those that drop the lists which still wait for the block of any of these `terms`. Such a list has kept nothing out, so its records
    /// may be somebody else's by now.
    pub fn without_waiting(&self, terms: &[String]) -> Vec<Change> {
        let mut terms = Hashed(terms, BTreeMap::new());
        let waiting = self.lists.iter().filter_map(|setting| {
            let list = List::of(setting)?;
            let owner = *terms.under(list.key).get(&list.owner()?)?;
            self.still_waits(&list, owner).then(|| (setting.name.clone(), None))
        });
        waiting.collect()
    }

    fn still_waits(&self, list: &List, owner: &str) -> bool {
        list.waits && !self.marks(owner.as_bytes()).contains(Marks::BLOCKED)
    }

    /// Those that lift the block of any of these `terms`, and of their records. No path goes on from them any more.
    pub fn removing(&self, terms: &[String]) -> Vec<Change> {
        let steps = self.open_steps();
        let waypoints =
            terms.iter().flat_map(|term| steps.iter().map(|it| waypoint_iri(it, term.as_bytes())));
        let mut changes = self.rewriting(&Vec::from_iter(waypoints.chain(terms.to_vec())), |list, at| {
            let lifted =
                if list.entries[at].1.is_empty() { &mut list.entries } else { &mut list.entries[at..=at] };
            lifted.iter_mut().for_each(|(_, marks)| *marks = Marks::empty());
        });
        if changes.last().is_some_and(|it| it.0 != REWRITTEN) {
            changes.push(rewritten());
        }
        changes
    }

    /// The settings by which the `findings` of a release hold in its `scope`. Their owners are of this filter.
    pub(crate) fn lists_for(&self, findings: &[Finding<'_>], scope: &Scope) -> Vec<(String, String)> {
        let mut by_owner = BTreeMap::<_, BTreeSet<_>>::new();
        for finding in findings {
            let (key, owner) = self.hash_of(finding.owner);
            let mut marks = Marks::RECORD | Marks::LATER;
            marks.set(Marks::ERASE_UNCLEAR, finding.is_presumed);
            for term in finding.terms_to_block() {
                by_owner.entry((key, owner)).or_default().insert((hash(key, term.as_bytes()), marks));
            }
        }
        let all = by_owner
            .into_iter()
            .flat_map(|((key, owner), entries)| lists(key, Some(owner), entries, Some(scope)));
        all.filter_map(|it| it.setting()).collect()
    }

    /// The lists of records of any of these `owners`, each after its owner, and without its scope, which comes last.
    pub(crate) fn lists_of(&self, owners: &[String]) -> Vec<(String, Arc<Setting>, Scope)> {
        let mut owners = Hashed(owners, BTreeMap::new());
        let lists = self.lists.iter().filter_map(|setting| {
            let (scope, list) = (Scope::of(setting).unwrap_or_default(), List::of(setting)?);
            let owner = (*owners.under(list.key).get(&list.owner()?)?).clone();
            if self.still_waits(&list, &owner) {
                return None;
            }
            let (name, value) = List { scope: None, waits: false, ..list }.added()?;
            Some((owner, Setting { name, value, ..Setting::clone(setting) }.into(), scope))
        });
        lists.collect()
    }

    /// Has `edit` change each list at each position at which it has one of the `terms`. An entry that loses all its marks goes.
    fn rewriting(&self, terms: &[String], edit: impl Fn(&mut List, usize)) -> Vec<Change> {
        let (mut terms, mut removals, mut additions) =
            (Hashed(terms, BTreeMap::new()), Vec::new(), Vec::new());
        let mut is_of_release = false;
        for (setting, old) in self.lists.iter().filter_map(|it| Some((it, List::of(it)?))) {
            let (wanted, mut new) = (terms.under(old.key), old.clone());
            let found = (0..old.entries.len()).filter(|&at| wanted.contains_key(&old.entries[at].0));
            found.for_each(|at| edit(&mut new, at));
            if new != old {
                is_of_release |= old.scope.is_some();
                let left = new
                    .entries
                    .into_iter()
                    .zip(old.entries)
                    .filter(|(new, old)| !new.1.is_empty() || old.1.is_empty());
                removals.push((setting.name.clone(), None));
                additions.extend(List { entries: left.map(|(new, _)| new).collect(), ..new }.added());
            }
        }
        [removals, additions, Vec::from_iter(is_of_release.then(rewritten))].concat()
    }
}

fn rewritten() -> Change {
    (REWRITTEN.to_owned(), Some(format!("{:016x}", fastrand::u64(..))))
}

#[cfg(test)]
impl Filter {
    pub(crate) fn after(&self, changes: Vec<Change>) -> Self {
        let mut lists = BTreeMap::from_iter(self.lists.iter().map(|it| (it.name.clone(), it.value.clone())));
        lists.extend(changes);
        let kind = tessera_api::SettingKind::Blocked;
        let setting =
            |(name, value)| Arc::new(Setting { kind, name, number: 1, value, seen: Default::default() });
        Self::of(lists.into_iter().map(setting), Vec::new())
    }
}

#[test]
fn a_lifted_block_takes_its_records_along_and_a_later_answer_wins() {
    let terms = |names: &[&str]| Vec::from_iter(names.iter().map(|it| it.to_string()));
    let records = BTreeMap::from([("ada", ["a", "shared"]), ("ben", ["b", "shared"])]);
    let records = records.into_iter().map(|(owner, its)| (owner.into(), terms(&its))).collect();
    let (erase, keep) = (Marks::BLOCKED | Marks::ERASE_UNCLEAR, Marks::BLOCKED | Marks::KEEP_UNCLEAR);
    let mut filter = Filter::default();
    filter = filter.after(filter.adding(&terms(&["ada", "ben", "cem"]), erase, (&records, true)));
    filter = filter.after(filter.adding(&terms(&["ben"]), keep, (&BTreeMap::new(), false)));
    filter = filter.after(filter.adding(&terms(&["cem"]), Marks::BLOCKED, (&BTreeMap::new(), false)));
    filter = filter.after(filter.removing(&terms(&["ada"])));
    let record = Marks::RECORD;
    let marks = ["ada", "a", "ben", "b", "shared", "cem"].map(|it| filter.marks(it.as_bytes()));
    assert_eq!(marks, [Marks::empty(), Marks::empty(), keep, record, record, erase]);
    assert!(filter.after(filter.removing(&terms(&["ben", "cem"]))).is_empty());
}

#[test]
fn records_wait_for_their_owner_whichever_key_each_has_drawn() {
    let (owners, empty) = (["ada", "ben"].map(String::from), Filter::default());
    let records = |owner: &String| BTreeMap::from([(owner.clone(), vec![format!("of-{owner}")])]);
    let changes = owners.iter().flat_map(|it| empty.adding(&[], Marks::BLOCKED, (&records(it), true)));
    let mut filter = empty.after(changes.collect());
    for owner in owners {
        let record = format!("of-{owner}");
        assert_eq!(filter.marks(record.as_bytes()), Marks::empty());
        filter =
            filter.after(filter.adding(&[owner], Marks::BLOCKED | Marks::ERASED, (&BTreeMap::new(), false)));
        assert_eq!(filter.marks(record.as_bytes()), Marks::RECORD);
    }
}

#[test]
fn a_block_of_0_5_holds_until_it_is_lifted() {
    let [first, second] = [7, !7].map(|key| crate::siphash::SipHash(key).of(b"<x:ada>"));
    let setting = (format!("{:032x}-{first:016x}{second:016x}", 7), Some(String::new()));
    let filter = Filter::default().after(vec![setting]);
    assert_eq!([b"<x:ada>", b"<x:ben>"].map(|it| filter.marks(it)), [Marks::BLOCKED, Marks::empty()]);
    assert!(filter.after(filter.removing(&["<x:ada>".into()])).is_empty());
}
