//! Finds all that one closure asserts about some people. [`Belonging`] says whose each node is, and this gives it the rows that it wants.
//!
//! What the rules have equated comes as rows of `owl:sameAs`. A literal comes as text only if a verdict can depend on that.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tessera_api::{Lead, LeadKind, OwningPath};
use tessera_rdf::erasure::{ALIAS_STEP, Key, RowPattern, waypoint_iri};
use tessera_rdf::{Action, ChunkBuilder, Terms};
use tessera_store::Id;
use tessera_writes::belonging::{
    Answer, Asker, Belonging, Class, Entry, Finding, Listed, Origin, Owner, Wants, is_link,
};

use super::mentions::{Mentioned, at};
use crate::error::Result;
use crate::{Closure, View};

const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";
const TRIPLES_AT_ONCE: usize = 1024;
const OWNERS_MAX: usize = 64;

/// What is known of some people, although the closure may not show it. Terms are in canonical text.
#[derive(Default)]
pub struct Known {
    /// The operator's.
    pub paths: Vec<OwningPath>,
    /// These are theirs.
    pub leads: BTreeSet<Lead>,
    /// These may be, since a sender has shown them who must not decide what others lose.
    pub unclear: BTreeSet<Lead>,
    /// The records and waypoints that an earlier erasure has taken although they are shared.
    pub settled: BTreeSet<String>,
    /// The nodes that are not theirs, whatever the closure shows.
    pub spared: BTreeSet<String>,
}

/// What [`Closure::whose`] has found.
#[derive(Default)]
pub struct Whose {
    /// The people's triples, and their records'.
    pub going: Mentioned,
    /// Those that would go too if the unclear nodes were theirs.
    pub unclear: Mentioned,
    /// Some that stay, and are linked with a record or an unclear node.
    pub further_links: Mentioned,
    /// All that is theirs, but for the blank nodes that hang from a record.
    pub leads: BTreeSet<Lead>,
    /// Those blank nodes.
    pub below: BTreeSet<Lead>,
    /// Those of the leads that somebody else has too.
    pub shared: BTreeSet<Lead>,
    /// The unclear nodes, and the further ones that those lead to.
    pub doubted: BTreeSet<String>,
}

/// The terms under which the filter knows a `lead`.
pub fn entries_of(Lead { term, kind, .. }: &Lead) -> Vec<String> {
    match kind {
        LeadKind::Record => vec![term.clone()],
        LeadKind::Alias => [term.as_bytes(), b""].map(|it| waypoint_iri(ALIAS_STEP, it)).into(),
        LeadKind::Waypoint(steps) => [term.as_bytes(), b""].map(|it| waypoint_iri(steps, it)).into(),
        LeadKind::Key(predicate) => {
            Key::of_person(predicate.as_bytes(), term.as_bytes()).map(Key::iri).into()
        }
    }
}

/// The rows that one search has gathered so far.
struct Search<'a> {
    closure: &'a Closure,
    known: &'a Known,
    /// In order. An [`Owner`] is a position among them.
    persons: Vec<&'a String>,
    rows: Belonging,
    triples: BTreeSet<[Id; 3]>,
    /// The literals that are a person, or have one as their datatype, each with that person.
    literals: HashMap<Id, &'a String>,
    /// The nodes whose aliases have been looked up.
    equated: BTreeSet<String>,
}

impl Closure {
    /// For some `persons`, among whom are the owners of all that is `known`. The `literals` have one of them as their datatype, and come in
    /// portions of which only one is held at a time. Without an `answer`, the unclear nodes are listed.
    pub fn whose(
        &self,
        persons: &BTreeSet<String>,
        literals: impl IntoIterator<Item = Result<Terms>>,
        (known, answer): (&Known, Option<Answer>),
    ) -> Result<Whose> {
        let mut search = Search {
            closure: self,
            known,
            persons: persons.iter().collect(),
            rows: Belonging::default(),
            triples: BTreeSet::new(),
            literals: HashMap::new(),
            equated: BTreeSet::new(),
        };
        let (naming, keeps) = (search.naming(literals)?, answer == Some(Answer::Keep));
        let (least, most) = (search.listed(Answer::Keep), search.listed(Answer::Erase));
        search.gather(&naming, if keeps { &least } else { &most })?;

        let verdict = search.rows.judge(&least, Asker::Erasure);
        let mut sure = &known.leads | &search.leads(&verdict.theirs);
        let blocked = BTreeSet::from_iter(verdict.unsettled.iter().map(|it| it.term));
        let is_blocked = |it: &&Lead| it.kind != LeadKind::Alias && blocked.contains(it.term.as_bytes());
        let (mut shared, mut all) =
            (BTreeSet::from_iter(sure.iter().filter(is_blocked).cloned()), sure.clone());
        if !keeps {
            let mut theirs = search.rows.judge(&most, Asker::Erasure).theirs;
            all.extend(&search.leads(&theirs) | &known.unclear);
            if answer == Some(Answer::Erase) {
                theirs.retain(|it| it.is_shared);
                shared.extend(search.leads(&theirs));
                sure.clone_from(&all);
            }
        }
        let going = &naming.0 | &self.rows_of(&sure)?.0;
        let unclear = &self.rows_of(&(&all - &sure))?.0 - &going;
        self.check_size(going.len() + unclear.len())?;
        let further_links =
            self.further_links(&self.ids_of(persons)?, &self.ids_of(records(&all))?, &(&going | &unclear))?;
        let doubted = all.difference(&sure).filter(|it| !known.unclear.contains(it));
        let doubted = doubted.map(|it| it.term.clone()).collect();
        let (below, leads) = self.split_below(sure, &going)?;
        Ok(Whose {
            going: Mentioned(going),
            unclear: Mentioned(unclear),
            further_links,
            leads,
            below,
            shared,
            doubted,
        })
    }

    /// Those that go with some `leads`.
    fn rows_of(&self, leads: &BTreeSet<Lead>) -> Result<Mentioned> {
        let mut all = self.naming(leads.iter().filter(|it| it.kind == LeadKind::Alias).map(|it| &it.term))?;
        all.0.append(&mut self.held(self.ids_of(records(leads))?.into_iter().map(|it| at(0, it)).collect())?);
        Ok(all)
    }

    /// Those of some `leads` that are blank and hang from a record by one of the `going` triples, and the others.
    fn split_below(
        &self,
        leads: BTreeSet<Lead>,
        going: &BTreeSet<([Id; 3], Id)>,
    ) -> Result<(BTreeSet<Lead>, BTreeSet<Lead>)> {
        let above = self.ids_of(records(&leads))?;
        let hanging =
            BTreeSet::from_iter(going.iter().filter(|it| above.contains(&it.0[0])).map(|it| it.0[2]));
        let labels = Vec::from_iter(records(&leads).filter(|it| it.starts_with("_:")).map(String::as_bytes));
        let keys = labels.iter().zip(self.keys(View::Asserted, &labels)?);
        let below = keys.filter(|it| it.1.is_some_and(|id| hanging.contains(&id)));
        let below = BTreeSet::from_iter(below.map(|it| it.0.to_vec()));
        Ok(leads
            .into_iter()
            .partition(|it| it.kind == LeadKind::Record && below.contains(it.term.as_bytes())))
    }

    /// For each of some `terms` that is not `given`: which of those it is an alias of, as far as this closure shows that.
    pub fn alias_leads(&self, given: &BTreeSet<String>, terms: &[String]) -> Result<BTreeSet<Lead>> {
        let mut all = BTreeSet::new();
        for clique in self.cliques_of(&Vec::from_iter(terms.iter().map(String::as_bytes)))? {
            let (owners, aliases): (Vec<_>, Vec<_>) = clique.into_iter().partition(|it| given.contains(it));
            let aliases = aliases.into_iter().filter(|it| terms.binary_search(it).is_ok());
            let lead = |term| Some(Lead { term, kind: LeadKind::Alias, owner: owners.iter().min()?.clone() });
            all.extend(aliases.filter_map(lead));
        }
        Ok(all)
    }

    /// Those of the records among some `leads` that are blank, and that the rules equate with another of those records.
    pub fn blank_aliases<'a>(&self, leads: &'a BTreeSet<Lead>) -> Result<Vec<&'a Lead>> {
        let all = BTreeMap::from_iter(
            leads.iter().filter(|it| it.kind == LeadKind::Record).map(|it| (&it.term, it)),
        );
        let labels = Vec::from_iter(all.keys().filter(|it| it.starts_with("_:")).map(|it| it.as_bytes()));
        let cliques = self.cliques_of(&labels)?.into_iter();
        let cliques = cliques.map(|it| Vec::from_iter(it.iter().filter_map(|name| all.get(name).copied())));
        Ok(cliques.filter(|it| it.len() > 1).flatten().filter(|it| it.term.starts_with("_:")).collect())
    }
}

fn records(leads: &BTreeSet<Lead>) -> impl Iterator<Item = &String> {
    leads.iter().filter(|it| it.kind == LeadKind::Record).map(|it| &it.term)
}

impl<'a> Search<'a> {
    /// The triples that name the persons, or have one of these `literals`.
    fn naming(&mut self, literals: impl IntoIterator<Item = Result<Terms>>) -> Result<Mentioned> {
        let closure = self.closure;
        let mut all = closure.naming(self.persons.iter().copied())?;
        for portion in literals {
            let portion = portion?;
            let texts = Vec::from_iter(portion.iter());
            let keys = texts.iter().zip(closure.keys(View::Asserted, &texts)?);
            let typed = HashMap::<_, _>::from_iter(keys.filter_map(|(text, id)| {
                Some((id?, self.person(&text[text.iter().rposition(|it| *it == b'"')? + "\"^^".len()..])?))
            }));
            all.0.append(&mut closure.held(typed.keys().map(|&it| at(2, it)).collect())?);
            self.literals.extend(typed);
            closure.check_size(all.0.len().max(self.literals.len()))?;
        }
        let plain = Vec::from_iter(self.persons.iter().copied().filter(|it| it.starts_with('"')));
        let keys = closure.keys(View::Asserted, &Vec::from_iter(plain.iter().map(|it| it.as_bytes())))?;
        self.literals.extend(keys.into_iter().zip(plain).filter_map(|(id, text)| Some((id?, text))));
        Ok(all)
    }

    fn person(&self, term: &[u8]) -> Option<&'a String> {
        self.persons.binary_search_by(|it| it.as_bytes().cmp(term)).ok().map(|at| self.persons[at])
    }

    /// What is known, had the operator given this `answer`.
    fn listed(&self, answer: Answer) -> Listed {
        let mut listed = Listed { paths: self.known.paths.clone(), ..Listed::default() };
        let mut note = |term: String, owner: &String, is_person, is_settled| {
            let owner = Owner(self.persons.binary_search(&owner).expect("each owner is sought") as u128);
            let entry = Entry { owner, answer: Some(answer), is_person, is_settled, is_presumed: false };
            let entries = listed.entries.entry(term.into_bytes()).or_default();
            // All owners have the signs of steps and keys, and one is enough to tell that those are in use.
            if !entries.contains(&entry) && entries.len() < OWNERS_MAX {
                entries.push(entry);
            }
        };
        self.persons.iter().for_each(|it| note((*it).clone(), it, true, false));
        let unclear = self.known.unclear.iter().filter(|_| answer == Answer::Erase);
        for lead in self.known.leads.iter().chain(unclear).filter(|it| it.kind != LeadKind::Alias) {
            let is_settled = self.known.settled.contains(&lead.term);
            entries_of(lead).into_iter().for_each(|term| note(term, &lead.owner, false, is_settled));
        }
        listed
    }

    fn leads(&self, findings: &[Finding]) -> BTreeSet<Lead> {
        let lead = |it: &Finding| Lead {
            term: String::from_utf8_lossy(it.term).into_owned(),
            kind: match &it.class {
                Class::Person => LeadKind::Alias,
                Class::Record => LeadKind::Record,
                Class::Waypoint(steps) => LeadKind::Waypoint(steps.clone()),
                Class::Key(predicate) => LeadKind::Key(predicate.clone()),
            },
            owner: self.persons[it.owner.0 as usize].clone(),
        };
        findings.iter().map(lead).collect()
    }

    /// All rows that a verdict needs, from those `naming` the persons and the known leads on.
    fn gather(&mut self, naming: &Mentioned, listed: &Listed) -> Result<()> {
        self.add(naming.0.iter().map(|it| it.0).collect(), listed)?;
        let (mut patterns, mut asked) = (self.first_rows(), Wants::default());
        loop {
            self.add(self.closure.triples_matching(&patterns)?, listed)?;
            self.add_aliases(&patterns)?;
            patterns = self.rows.judge(listed, Asker::Erasure).wants.beyond(&mut asked, |_| true).patterns();
            if patterns.is_empty() {
                return Ok(());
            }
        }
    }

    /// A node counts only once a row has it.
    fn first_rows(&self) -> Vec<RowPattern> {
        let steps = self.known.paths.iter().flat_map(|it| &it.0).map(|it| it.predicate.as_str());
        let (steps, mut all) = (BTreeSet::from_iter(steps.chain([SAME_AS])), Vec::new());
        for Lead { term, kind, .. } in self.known.leads.iter().chain(&self.known.unclear) {
            let mut add = |place: usize, predicate: Option<&str>, limit| {
                let mut pattern = [None, predicate.map(Vec::from), None];
                pattern[place] = Some(term.clone().into_bytes());
                all.extend((place == 2 || !term.starts_with('"')).then_some((pattern, limit)));
            };
            match kind {
                LeadKind::Alias => {}
                LeadKind::Key(predicate) => add(2, Some(predicate), None),
                LeadKind::Record => [0, 2].into_iter().for_each(|place| add(place, None, Some(1))),
                LeadKind::Waypoint(_) => {
                    steps
                        .iter()
                        .for_each(|it| [0, 2].into_iter().for_each(|place| add(place, Some(it), Some(1))));
                }
            }
        }
        all
    }

    fn add(&mut self, triples: BTreeSet<[Id; 3]>, listed: &Listed) -> Result<()> {
        let new = Vec::from_iter(triples.into_iter().filter(|it| self.triples.insert(*it)));
        self.closure.check_size(self.triples.len())?;
        let (mut links, mut rows) = (HashMap::new(), ChunkBuilder::default());
        for triples in new.chunks(TRIPLES_AT_ONCE) {
            let predicates = self.closure.names(View::Asserted, triples.iter().map(|it| it[1]).collect())?;
            let mut has_text = |it: &[Id; 3]| {
                !self.literals.contains_key(&it[2])
                    && (it[2].is_resource()
                        || *links.entry(it[1]).or_insert_with(|| is_link(listed, predicates.one(it[1]))))
            };
            let ids = triples.iter().flat_map(|it| [Some(it[0]), has_text(it).then_some(it[2])]).flatten();
            let names = self.closure.names(View::Asserted, ids.collect())?;
            for triple in triples {
                let object = match has_text(triple) {
                    true => names.one(triple[2]),
                    false => self.literals.get(&triple[2]).map_or(&b"\"\""[..], |it| it.as_bytes()),
                };
                let row = [names.one(triple[0]), predicates.one(triple[1]), object];
                if self.counts(row) {
                    rows.push(Action::Add, None, row);
                }
            }
        }
        self.rows.add(&rows.finish(), |_| Some(Origin::Write));
        Ok(())
    }

    /// Nothing leads to a spared node. But it may be somebody whose own path shows that another node is shared.
    fn counts(&self, row: [&[u8]; 3]) -> bool {
        let is_spared =
            |place: usize| str::from_utf8(row[place]).is_ok_and(|it| self.known.spared.contains(it));
        let leads_away = |from: usize| {
            let mut steps = self.known.paths.iter().map(|it| &it.0[0]);
            steps.any(|it| it.predicate.as_bytes() == row[1] && it.is_inverse == (from == 2))
                && !is_spared(2 - from)
                && self.person(row[2 - from]).is_none()
        };
        [0, 2].into_iter().all(|place| !is_spared(place) || leads_away(place))
    }

    /// Those of the nodes in some `patterns`.
    fn add_aliases(&mut self, patterns: &[RowPattern]) -> Result<()> {
        let nodes = patterns.iter().flat_map(|(it, _)| [&it[0], &it[2]]).flatten().map(Vec::as_slice);
        let is_new = |it: &&[u8]| {
            !it.starts_with(b"\"")
                && self.person(it).is_none()
                && !self.equated.contains(&*String::from_utf8_lossy(it))
        };
        let nodes = Vec::from_iter(BTreeSet::from_iter(nodes).into_iter().filter(is_new));
        let mut rows = ChunkBuilder::default();
        for mut clique in self.closure.cliques_of(&nodes)? {
            self.equated.extend(clique.iter().cloned());
            clique.retain(|it| !it.starts_with('"') && !self.known.spared.contains(it));
            for alias in clique.iter().skip(1) {
                rows.push(Action::Add, None, [&clique[0], SAME_AS, alias].map(str::as_bytes));
            }
        }
        self.rows.add(&rows.finish(), |_| Some(Origin::Write));
        self.closure.check_size(self.equated.len())
    }
}
