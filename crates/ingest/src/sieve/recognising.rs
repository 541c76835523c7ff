//! Has a corrected structure of blank nodes judged under the labels that its corrections name.
//!
//! A release has other labels until it has been compared, which comes after the filter. So once a verdict stands, the holders of the files
//! look for remembered forms among the structures that it touches. Those are judged again, with their masks and beside their edits, and
//! the comparison is told what is left of them. See `journal/judging-rows-as-they-hold.md`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use serde::{Deserialize, Serialize};
use tessera_difference::{Checks, Forms, SealedPart, structures};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, ChunkBuilder, Kind};
use tessera_writes::belonging::{Class, Finding, Going, Known, Verdict, stopping_term};
use xxhash_rust::xxh3::xxh3_64;

use super::rows::only;
use super::{DEEP_NODE_BYTES, Sieve, bytes_of};

/// With more erased people in one structure, not every choice of them is tried.
const OWNERS_MAX: usize = 4;

/// What the holders look for. Terms go by their hashes, since a false match only has a structure looked at.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sought {
    checks: Checks,
    /// The blank nodes whose structures may be corrected ones.
    nodes: HashSet<u64>,
    /// Their rows that have reached no disk.
    stopped: Chunk,
    /// The terms for which rows go, each with its owner, and whether it is a person.
    going: HashMap<u64, (u128, bool)>,
}

/// The part of the node that judges.
#[derive(Default)]
pub(crate) struct Recognition {
    forms: Forms,
    stopped: Vec<Chunk>,
    /// The blank nodes that have been sought.
    asked: HashSet<u64>,
    /// As in the last pass.
    going: HashMap<u64, (u128, bool)>,
    /// The old label of each that the release has.
    labels: HashMap<Vec<u8>, Vec<u8>>,
    /// The structures that have those, as they were delivered.
    found: Vec<Chunk>,
}

fn is_blank(term: &[u8]) -> bool {
    Kind::of(term) == Kind::Blank
}

fn blank_nodes(chunk: &Chunk) -> impl Iterator<Item = u64> {
    chunk.terms.iter().filter(|it| is_blank(it)).map(xxh3_64)
}

/// Those that have one of some blank `nodes`.
fn rows_with(chunk: &Chunk, nodes: &HashSet<u64>) -> Chunk {
    let has = Vec::from_iter(chunk.terms.iter().map(|it| is_blank(it) && nodes.contains(&xxh3_64(it))));
    match has.contains(&true) {
        true => only(chunk, |at, _| chunk.triples[at].iter().any(|it| has[*it as usize])),
        false => Chunk::default(),
    }
}

/// What a `structure` may have been when it was corrected, the largest first. It had lost the rows of those who were erased by then.
fn earlier_states(structure: &Chunk, going: &HashMap<u64, (u128, bool)>) -> Vec<Chunk> {
    let going = Vec::from_iter(structure.terms.iter().map(|it| going.get(&xxh3_64(it))));
    let owner = |row: &[u32; 3]| {
        let is_person = |at: u32| going[at as usize].is_some_and(|it| it.1);
        Some(going[stopping_term(None, *row, is_person, |at| going[at as usize].is_some())? as usize]?.0)
    };
    let owners = Vec::from_iter(structure.triples.iter().map(owner));
    let all = Vec::from_iter(BTreeSet::from_iter(owners.iter().flatten().copied()));
    let mut later: Vec<Vec<u128>> = match all.len() {
        count @ ..=OWNERS_MAX => {
            let chosen =
                |bits: usize| (0..count).filter(|it| bits >> it & 1 == 1).map(|it| all[it]).collect();
            (1..(1 << count) - 1).map(chosen).collect()
        }
        _ => all.iter().map(|it| vec![*it]).collect(),
    };
    later.sort_by_key(|it| std::cmp::Reverse(it.len()));
    let state = |later: Vec<u128>| only(structure, |at, _| owners[at].is_none_or(|it| later.contains(&it)));
    later.into_iter().flat_map(|it| structures(&[state(it)])).collect()
}

impl Sieve {
    /// Notes the structures of a `part` that are `sought` as leads, each whole.
    pub fn recognise(&self, sought: &Sought, part: &SealedPart) -> io::Result<()> {
        let gather = |nodes: &HashSet<u64>| {
            let (mut all, mut bytes) = (Vec::new(), 0);
            for chunk in part.chunks() {
                let rows = rows_with(&chunk?, nodes);
                bytes += bytes_of(&rows);
                self.check_size(bytes).map_err(io::Error::other)?;
                all.push(rows);
            }
            io::Result::Ok(all)
        };
        let mut rows = gather(&sought.nodes)?;
        let mut nodes = HashSet::from_iter(rows.iter().flat_map(blank_nodes));
        // Mostly all nodes of a structure go, and so are known already.
        let beyond = &nodes - &sought.nodes;
        if !beyond.is_empty() {
            let joined =
                part.nodes_joined_with(|it| beyond.contains(&xxh3_64(it)), self.bytes_max / DEEP_NODE_BYTES)?;
            nodes.extend(joined.iter().map(xxh3_64));
            rows = gather(&nodes)?;
        }
        rows.push(rows_with(&sought.stopped, &nodes));
        for structure in structures(&rows) {
            let mut is_remembered = sought.checks.has(&structure)?;
            for state in earlier_states(&structure, &sought.going) {
                is_remembered = is_remembered || sought.checks.has(&state)?;
            }
            self.note_leads(Vec::from_iter(is_remembered.then_some(structure))).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// What is left of the corrected structures that it has judged, under their old labels.
    pub fn recognised(&self) -> Vec<Chunk> {
        self.recognised.lock().clone()
    }
}

impl Recognition {
    /// For a source with these `forms`.
    pub fn new(forms: Forms) -> Self {
        Self { forms, ..Self::default() }
    }

    /// Keeps what it needs of the first `leads`.
    pub fn note_stopped(&mut self, sieve: &Sieve, leads: &[Chunk]) {
        for chunk in leads.iter().filter(|it| !self.forms.is_empty() && it.terms.iter().any(is_blank)) {
            let stopped = HashSet::<_>::from_iter(sieve.view.sight(chunk).0.into_iter().map(|it| it.0));
            let has_blank =
                |at: usize| chunk.triples[at].iter().any(|it| is_blank(chunk.terms.get(*it as usize)));
            self.stopped.push(only(chunk, |at, _| stopped.contains(&at) && has_blank(at)));
        }
    }

    /// What is to be sought for a `verdict` that stands, unless all of that has been. Only the blank nodes that `are_own` are in the release.
    pub fn sought(
        &mut self,
        known: &impl Known,
        Verdict { theirs, unsettled, .. }: &Verdict<'_>,
        are_own: impl Fn(&[u8]) -> bool,
    ) -> Option<Sought> {
        (!self.forms.is_empty()).then_some(())?;
        let judged = theirs.iter().map(|it| it.term).chain(unsettled.iter().map(|it| it.term));
        let judged = judged.filter(|it| is_blank(it) && are_own(it)).map(xxh3_64);
        let nodes = judged.chain(self.stopped.iter().flat_map(blank_nodes));
        let nodes = HashSet::from_iter(nodes.filter(|it| self.asked.insert(*it)));
        (!nodes.is_empty()).then_some(())?;
        let mut stopped = ChunkBuilder::default();
        self.stopped.iter().for_each(|it| stopped.append(it, |_, _| true));
        let stopped = stopped.finish();
        let blocked = known.entries_in(&stopped.terms).into_iter().map(|(at, its)| {
            (xxh3_64(stopped.terms.get(at as usize)), (its[0].owner.0, its.iter().any(|it| it.is_person)))
        });
        let found = theirs.iter().filter(|it| matches!(it.class, Class::Person | Class::Record));
        let found = found.map(|it| (xxh3_64(it.term), (it.owner.0, it.class == Class::Person)));
        self.going = blocked.chain(found).collect();
        Some(Sought { checks: self.forms.checks(), nodes, stopped, going: self.going.clone() })
    }

    /// Takes the structures that the holders have `found`.
    pub fn take(&mut self, found: &[Chunk]) -> Result<(), Error> {
        for structure in found {
            let before = self.labels.len();
            for state in [structure].into_iter().chain(&earlier_states(structure, &self.going)) {
                if !state.terms.iter().any(|it| self.labels.contains_key(it)) {
                    self.labels.extend(self.forms.take_labels(state).map_err(Error::internal)?);
                }
            }
            self.found.extend((self.labels.len() > before).then(|| structure.clone()));
        }
        Ok(())
    }

    /// Each label of the release that has an old one, before that.
    pub fn labels(&self) -> &HashMap<Vec<u8>, Vec<u8>> {
        &self.labels
    }

    fn relabelled(&self, rows: &Chunk) -> Chunk {
        let mut all = ChunkBuilder::default();
        for (_, graph, triples) in rows.changes() {
            for row in triples.iter().map(|it| it.map(|at| rows.terms.get(at as usize))) {
                all.push(
                    Action::Add,
                    rows.graph(graph),
                    row.map(|it| self.labels.get(it).map_or(it, |old| old)),
                );
            }
        }
        all.finish()
    }

    /// Some `rows` of the release under the old labels, without those that purged masks hide then.
    pub fn as_they_hold(&self, sieve: &Sieve, rows: Chunk) -> Chunk {
        if !rows.terms.iter().any(|it| is_blank(it) && self.labels.contains_key(it)) {
            return rows;
        }
        let rows = self.relabelled(&rows);
        sieve.masks.sift(&rows).unwrap_or(rows)
    }

    /// The nodes that go for some `findings`, under the labels of the release. Tells the `sieve` what that leaves of the structures.
    pub fn finish(&self, sieve: &Sieve, findings: &[Finding<'_>]) -> Going {
        let new = HashMap::<_, _>::from_iter(self.labels.iter().map(|(new, old)| (&old[..], &new[..])));
        let delivered =
            findings.iter().map(|it| Finding { term: new.get(it.term).unwrap_or(&it.term), ..it.clone() });
        let going = Going::of(&Vec::from_iter(delivered));
        let left = self.found.iter().map(|rows| {
            let (stops, stopped) = (going.stops_in(rows), sieve.view.sight(rows).0);
            let stays = |at: usize, _| {
                stops(rows.triples[at]).is_none() && stopped.binary_search_by_key(&at, |it| it.0).is_err()
            };
            self.relabelled(&only(rows, stays))
        });
        *sieve.recognised.lock() = structures(&Vec::from_iter(left));
        going
    }
}
