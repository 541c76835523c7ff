//! Follows the rows from the erased people to all that would be theirs, and from everybody else along the same paths.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use tessera_rdf::Kind;
use tessera_rdf::erasure::{CLASS_SIGNS, Key, leads_to_class};

use super::keys::{Begun, ended, held_keys, is_new_key, is_seen};
use super::rows::Graph;
use super::steps::Steps;
use super::{Answer, Asker, Doubt, Entry, FIRST, Known, Owner, SAME_AS, is_blank, is_literal};

/// What a node is to an owner. Those from `Led` to `Below` are records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    Person,
    /// A path has led to it, or it is known.
    Led,
    /// It is an alias of a record, or has the key of one.
    Alias,
    /// It is unclear, and the answer has taken it.
    Taken,
    /// It is blank, and hangs from a record.
    Below,
    /// The step with this number has led to it.
    Waypoint(u32),
}

impl Role {
    /// The same for all kinds of records.
    pub fn class(self) -> Self {
        if (Self::Led..=Self::Below).contains(&self) { Self::Led } else { self }
    }
}

/// A node, its role, and the number of its owner.
pub(super) type Holding = (u32, Role, u32);
/// Nodes in their [classes](Role::class) that are in doubt, each with why, and with a row that shows it.
pub(super) type Barriers = BTreeMap<(u32, Role), (Doubt, [u32; 3])>;

/// Why an IRI would be a person, and the row that says so.
type Dispute = (Doubt, Option<[u32; 3]>);

/// What does not change while some rows are judged.
pub(super) struct Case<'a, 'k> {
    pub graph: Graph<'a>,
    pub steps: Steps,
    pub asker: Asker,
    pub owners: Vec<(Owner, Option<Answer>)>,
    /// With whether each is settled.
    pub known: BTreeMap<Holding, bool>,
    /// The known records that are only [presumed](Entry::is_presumed).
    pub presumed: HashSet<u32>,
    pub begun: Begun,
    /// What whole keys say, each with its IRI.
    keyed: Vec<(Holding, String)>,
    /// The predicates by which a write may give a person a further key.
    identifying: HashSet<u32>,
    filter: &'k dyn Known,
    /// The numbers of the steps of each predicate.
    by_predicate: HashMap<u32, Vec<usize>>,
}

/// How far the rows lead.
#[derive(Default)]
pub(super) struct Spread {
    pub held: BTreeSet<Holding>,
    /// What would be held but for a barrier.
    pub barred: BTreeSet<Holding>,
    /// The IRIs that would be a person, each with its owner.
    pub disputed: BTreeMap<(u32, u32), Dispute>,
    /// The other nodes that are linked with a person, each with its owner and the link.
    pub linked: BTreeMap<(u32, u32), [u32; 3]>,
    /// The rows by which a write gives a person a further key, each with that owner.
    pub new_keys: BTreeSet<([u32; 3], u32)>,
    next: Vec<Holding>,
}

impl Spread {
    pub fn roles(&self, node: u32) -> impl Iterator<Item = Role> {
        self.held.range((node, Role::Person, 0)..).take_while(move |it| it.0 == node).map(|it| it.1)
    }

    pub fn has(&self, node: u32) -> bool {
        self.roles(node).next().is_some()
    }

    pub fn is_person(&self, node: u32) -> bool {
        self.roles(node).next() == Some(Role::Person)
    }

    /// Whether the rows go of which it is the subject.
    pub fn goes(&self, node: u32) -> bool {
        self.roles(node).next().is_some_and(|it| it <= Role::Below)
    }

    pub fn stays(&self, row: [u32; 3]) -> bool {
        !self.goes(row[0]) && !self.is_person(row[1]) && !self.is_person(row[2])
    }
}

impl<'a, 'k> Case<'a, 'k> {
    pub fn new(graph: Graph<'a>, known: &'k impl Known, asker: Asker) -> Self {
        let (steps, entries) = (Steps::of(known), known.entries_in(graph.terms));
        let mut by_predicate = HashMap::new();
        graph
            .rows()
            .for_each(|it| _ = by_predicate.entry(it[1]).or_insert_with(|| steps.by(graph.text(it[1]))));
        let mut owners = indexmap::IndexSet::new();
        let mut holding = |node, role: Option<Role>, entry: &Entry| {
            let role = role.unwrap_or(if entry.is_person { Role::Person } else { Role::Led });
            (node, role, owners.insert_full((entry.owner, entry.answer)).0 as u32)
        };
        let mut all = BTreeMap::<_, bool>::new();
        for (&node, entry) in entries.iter().flat_map(|(node, its)| its.iter().map(move |it| (node, it))) {
            *all.entry(holding(node, None, entry)).or_default() |= entry.is_settled;
        }
        let links =
            graph.rows().filter(|it| !by_predicate[&it[1]].is_empty() || graph.text(it[1]) == SAME_AS);
        for node in HashSet::<_>::from_iter(links.flat_map(|it| [it[0], it[2]])) {
            for (step, own) in (0..).zip(&steps.0).filter(|it| it.1.is_open) {
                for entry in own.waypoints(known, graph.text(node)) {
                    *all.entry(holding(node, Some(Role::Waypoint(step)), &entry)).or_default() |=
                        entry.is_settled;
                }
            }
        }
        let mut begun = held_keys(graph.terms, graph.rows(), known, |it| entries.contains_key(&it));
        begun.retain(|node, _| !entries.contains_key(node));
        let mut whole = ended(&begun, known);
        // An operator who blocks such a key only says that it holds.
        let presumed =
            HashSet::<_>::from_iter(whole.iter().filter(|it| it.1.is_presumed).map(|it| it.2.clone()));
        whole.retain(|it| it.1.is_presumed || !presumed.contains(&it.2));
        let keyed = whole.into_iter().map(|(node, entry, iri)| {
            (holding(node, (!entry.is_person).then_some(Role::Alias), &entry), iri)
        });
        let keyed = keyed.collect();
        let identifying = by_predicate.keys().copied();
        let identifying =
            identifying.filter(|it| asker == Asker::Write && known.is_identifying(graph.text(*it)));
        // More rows may make a key hold that only points to its node so far.
        begun.extend(super::keys::begun_keys(graph.terms, graph.rows(), known, |_| true));
        Self {
            owners: owners.into_iter().collect(),
            known: all,
            presumed: entries
                .iter()
                .filter(|it| it.1.iter().all(|it| it.is_presumed))
                .map(|it| *it.0)
                .collect(),
            begun,
            identifying: identifying.collect(),
            filter: known,
            keyed,
            by_predicate,
            graph,
            steps,
            asker,
        }
    }

    pub fn answer(&self, owner: u32) -> Option<Answer> {
        self.owners[owner as usize].1
    }

    /// Whether a `node` is known in this `class`, as anybody's.
    pub fn is_known(&self, node: u32, class: Role) -> bool {
        self.known.range((node, class, 0)..=(node, class, u32::MAX)).next().is_some()
    }

    /// Whether this `owner` gets a node that is in `doubt`.
    pub fn takes(&self, owner: u32, doubt: &Doubt) -> bool {
        self.answer(owner) == Some(Answer::Erase)
            && (*doubt == Doubt::Unclear || self.asker == Asker::Erasure)
    }

    /// The steps that a `row` may be, each with the nodes from which and to which it leads.
    pub fn steps_of(&self, row: [u32; 3]) -> impl Iterator<Item = (usize, [u32; 2])> {
        self.by_predicate[&row[1]].iter().map(move |&step| (step, self.steps.0[step].ends(row)))
    }

    /// Those that lead on from a `node` after a step, or else from a person, each with its end and its row.
    pub fn onward(&self, node: u32, after: Option<usize>) -> impl Iterator<Item = (usize, u32, [u32; 3])> {
        self.graph.around(node).flat_map(move |row| {
            let next = self.steps_of(row).filter(move |(step, [from, _])| {
                *from == node && self.steps.before(*step).any(|it| it == after)
            });
            next.map(move |(step, [_, to])| (step, to, row))
        })
    }

    /// The nodes that are said to be the same as one, each with the row that says so.
    pub fn aliases(&self, node: u32) -> impl Iterator<Item = (u32, [u32; 3])> {
        let says_so =
            |it: &[u32; 3]| self.graph.text(it[1]) == SAME_AS && !is_literal(self.graph.text(it[2]));
        self.graph.around(node).filter(says_so).map(move |it| (if it[0] == node { it[2] } else { it[0] }, it))
    }

    /// All that is reached without passing the `barriers`.
    pub fn spread(&self, barriers: &Barriers) -> Spread {
        let mut spread = Spread { held: self.known.keys().copied().collect(), ..Spread::default() };
        spread.next.extend(self.known.keys());
        for (holding, iri) in &self.keyed {
            self.reach_by_key(&mut spread, barriers, *holding, (iri, (Doubt::Key(iri.clone()), None)));
        }
        self.go_on(&mut spread, barriers);
        while self.follow_new_keys(&mut spread, barriers) {
            self.go_on(&mut spread, barriers);
        }
        let goes = |it: &&(u32, u32)| is_blank(self.graph.text(it.0)) && spread.goes(it.0);
        for gone in Vec::from_iter(spread.disputed.keys().filter(goes).copied()) {
            spread.disputed.remove(&gone);
        }
        self.find_linked(&mut spread);
        for (node, owner) in Vec::from_iter(spread.linked.keys().copied()) {
            if self.takes(owner, &Doubt::Unclear) && self.further_row(&spread, node).is_some() {
                self.reach(&mut spread, barriers, (node, Role::Taken, owner), || (Doubt::Unclear, None));
            }
        }
        self.go_on(&mut spread, barriers);
        spread
    }

    /// A key that no operator has seen takes nothing by itself.
    fn reach_by_key(
        &self,
        spread: &mut Spread,
        barriers: &Barriers,
        holding: Holding,
        (iri, why): (&str, Dispute),
    ) {
        if is_seen(self.filter, iri) {
            self.reach(spread, barriers, holding, || why);
        } else if !self.is_known(holding.0, Role::Person) {
            spread.disputed.entry((holding.0, holding.2)).or_insert(why);
        }
    }

    /// Notes the further keys of the persons so far, and goes to whoever else has one. Says whether there were any.
    fn follow_new_keys(&self, spread: &mut Spread, barriers: &Barriers) -> bool {
        let (text, before) = (|at| self.graph.text(at), spread.new_keys.len());
        let persons = spread.held.iter().filter(|it| it.1 == Role::Person && !self.identifying.is_empty());
        let rows = persons.flat_map(|it| self.graph.at(0, it.0).map(move |row| (row, it.2)));
        for key @ ([person, predicate, value], owner) in
            Vec::from_iter(rows.filter(|it| self.identifying.contains(&it.0[1])))
        {
            if !is_new_key(self.filter, self.owners[owner as usize].0, text(predicate), text(value))
                || !spread.new_keys.insert(key)
            {
                continue;
            }
            let iri = Key::of_person(text(predicate), text(value))[3].iri();
            for row in self.graph.at(2, value).filter(|it| it[1] == predicate && it[0] != person) {
                let doubt = if is_blank(text(row[0])) { Doubt::Key(iri.clone()) } else { Doubt::SameAs };
                self.reach_by_key(
                    spread,
                    barriers,
                    (row[0], Role::Person, owner),
                    (&iri, (doubt, Some(row))),
                );
            }
        }
        spread.new_keys.len() > before
    }

    /// `why` says what makes the node a person, if it is to be one.
    fn reach(
        &self,
        spread: &mut Spread,
        barriers: &Barriers,
        holding @ (node, role, owner): Holding,
        why: impl FnOnce() -> Dispute,
    ) {
        let (kind, is_known) = (Kind::of(self.graph.text(node)), self.is_known(node, role.class()));
        if self.is_known(node, Role::Person) || (kind == Kind::Literal && role <= Role::Below) {
            return;
        }
        if role == Role::Person && kind == Kind::Iri && self.asker == Asker::Write {
            spread.disputed.entry((node, owner)).or_insert_with(why);
        } else if !is_known && barriers.get(&(node, role.class())).is_some_and(|it| !self.takes(owner, &it.0))
        {
            spread.barred.insert(holding);
        } else if spread.held.insert(holding) {
            spread.next.push(holding);
        }
    }

    fn go_on(&self, spread: &mut Spread, barriers: &Barriers) {
        while let Some((node, role, owner)) = spread.next.pop() {
            let mut reach = |node, role, row| {
                self.reach(spread, barriers, (node, role, owner), || (Doubt::SameAs, Some(row)));
            };
            let is_record = role.class() == Role::Led;
            for (alias, row) in self.aliases(node).filter(|_| role != Role::Below) {
                reach(alias, if is_record { Role::Alias } else { role }, row);
            }
            if is_record {
                let below = self.graph.at(0, node).filter(|it| is_blank(self.graph.text(it[2])));
                below.for_each(|row| reach(row[2], Role::Below, row));
                continue;
            }
            let after = if let Role::Waypoint(step) = role { Some(step as usize) } else { None };
            for (step, to, row) in self.onward(node, after) {
                if self.steps.0[step].is_open {
                    reach(to, Role::Waypoint(step as u32), row);
                }
                if self.steps.0[step].is_last {
                    reach(to, Role::Led, row);
                }
            }
        }
    }

    /// Notes what links to a person, the blank nodes that a person links to, and the IRIs that nobody else links to in that way.
    fn find_linked(&self, spread: &mut Spread) {
        let (text, mut linked) = (|at| self.graph.text(at), BTreeMap::new());
        let is_barred = |node| {
            spread.barred.range((node, Role::Person, 0)..=(node, Role::Below, u32::MAX)).next().is_some()
                || spread.disputed.range((node, 0)..=(node, u32::MAX)).next().is_some()
        };
        for row @ [subject, predicate, object] in self.graph.rows() {
            let is_end = is_blank(text(object));
            let links = [
                (object, subject, text(predicate) != FIRST),
                (predicate, object, is_end),
                (subject, object, is_end || (spread.is_person(subject) && self.is_unshared(spread, row))),
            ];
            for (person, node, _) in links.into_iter().filter(|it| it.2) {
                let owners = spread.held.range((person, Role::Person, 0)..=(person, Role::Person, u32::MAX));
                let owners = owners.map(|it| it.2).filter(|it| self.answer(*it) != Some(Answer::Keep));
                for owner in owners.filter(|_| !spread.goes(node) && !is_barred(node)) {
                    linked.entry((node, owner)).or_insert(row);
                }
            }
        }
        spread.linked = linked;
    }

    /// Whether a person's `row` leads to an IRI that is no class, and that nobody else links to by this predicate, under any of its names.
    fn is_unshared(&self, spread: &Spread, [_, predicate, end]: [u32; 3]) -> bool {
        let text = |at| self.graph.text(at);
        let names = || self.aliases(end).map(|it| it.0).chain([end]);
        let is_sign = |row: [u32; 3]| {
            CLASS_SIGNS
                .iter()
                .any(|(sign, class)| *sign == text(row[1]) && class.is_none_or(|it| it == text(row[2])))
        };
        let is_of_others =
            |row: [u32; 3]| leads_to_class(text(row[1])) || (row[1] == predicate && !spread.goes(row[0]));
        Kind::of(text(end)) == Kind::Iri
            && !spread.has(end)
            && !names().any(|it| self.graph.at(2, it).any(is_of_others) || self.graph.at(0, it).any(is_sign))
    }

    /// A row of a `node` that would stay.
    pub fn further_row(&self, spread: &Spread, node: u32) -> Option<[u32; 3]> {
        self.graph.around(node).find(|it| spread.stays(*it))
    }

    /// The nodes that somebody else's paths lead to, each with the step, and with the last row on the way.
    pub fn of_others(&self, spread: &Spread) -> BTreeMap<(u32, usize), [u32; 3]> {
        let first =
            self.graph.rows().flat_map(|row| self.steps_of(row).map(move |(step, ends)| (step, ends, row)));
        let first =
            first.filter(|(step, [from, _], _)| self.steps.0[*step].before.is_none() && !spread.has(*from));
        let (mut next, mut all) =
            (Vec::from_iter(first.map(|(step, [_, to], row)| (step, to, row))), BTreeMap::new());
        while let Some((step, node, row)) = next.pop() {
            if !spread.is_person(node) && !all.contains_key(&(node, step)) {
                all.insert((node, step), row);
                next.extend(self.aliases(node).map(|(alias, _)| (step, alias, row)));
                next.extend(self.onward(node, Some(step)));
            }
        }
        all
    }
}
