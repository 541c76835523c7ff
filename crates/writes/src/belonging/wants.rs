//! What a verdict asks of those who have the rows: which ones it has yet to see, and then which ones go. Nodes go by their hashes.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tessera_rdf::erasure::{CLASS_SIGNS, RowPattern};
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use super::steps::Steps;
use super::{Class, Finding, SAME_AS, is_blank, is_literal, stopping_term};

/// A hub has millions of rows, of which a few tell that it is somebody else's. If a full sample does not, eight times as many are wanted.
const FIRST_SAMPLES: usize = 64;

/// Which rows of a node are wanted. Each bit beyond the fourth enlarges its samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Need(u16);

impl Need {
    /// Its equalities, and samples of its steps and of its links with blank nodes.
    pub const LINKS: Self = Self(1);
    /// Those, with all steps that lead on from it, and all its links to blank nodes.
    pub const ONWARD: Self = Self(1 | 2);
    /// Its links, and samples of each other predicate.
    pub const SAMPLES: Self = Self(1 | 4);
    pub const EVERY: Self = Self(1 | 2 | 4 | 8);

    /// The same with samples that have more than so many `rows`.
    pub fn over(mut self, rows: usize) -> Self {
        while self.samples() <= rows {
            self.0 |= (self.0 & !15) << 1 | 16;
        }
        self
    }

    fn samples(self) -> usize {
        FIRST_SAMPLES << (3 * (self.0 >> 4).count_ones())
    }

    fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

/// Some nodes, each with what holds for it. With a random seed, nobody can prepare two terms that have the same hash.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Nodes<T> {
    seed: u64,
    by_hash: std::collections::HashMap<u128, T>,
    has_named: bool,
}

impl<T: Copy + Default> Nodes<T> {
    fn hash(&self, term: &[u8]) -> u128 {
        xxh3_128_with_seed(term, self.seed)
    }

    fn of(&mut self, term: &[u8]) -> &mut T {
        if self.by_hash.is_empty() {
            self.seed = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        }
        self.has_named |= !is_blank(term);
        self.by_hash.entry(self.hash(term)).or_default()
    }

    fn get(&self, term: &[u8]) -> Option<T> {
        (self.has_named || is_blank(term)).then(|| self.by_hash.get(&self.hash(term)).copied())?
    }
}

/// The rows that could change a verdict.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wants {
    nodes: Nodes<Need>,
    /// The predicate of each step, whether it is inverse, and whether it repeats.
    steps: Vec<(Vec<u8>, bool, bool)>,
    /// The same nodes, for [patterns](Self::patterns).
    #[serde(skip)]
    terms: tessera_rdf::Terms,
    /// Each IRI that only a person may link to, with that predicate.
    #[serde(skip)]
    claims: BTreeSet<[Vec<u8>; 2]>,
}

/// The hashes of the rows that have been [picked](Wants::pick), for each node, place and predicate.
#[derive(Default)]
pub struct Samples(HashMap<(u128, usize, u128), HashSet<u128>>);

impl Wants {
    pub(super) fn along(steps: &Steps) -> Self {
        let steps = steps.0.iter().map(|it| (it.predicate.clone(), it.is_inverse, it.repeats));
        Self { steps: BTreeSet::from_iter(steps).into_iter().collect(), ..Self::default() }
    }

    pub(super) fn add(&mut self, term: &[u8], need: Need) {
        let own = self.nodes.of(term);
        if std::mem::replace(own, Need(own.0 | need.0)) == Need::default() {
            self.terms.push(term);
        }
    }

    pub(super) fn add_claim(&mut self, predicate: &[u8], end: &[u8]) {
        self.claims.insert([end.to_vec(), predicate.to_vec()]);
    }

    /// Whether no row is wanted.
    pub fn is_empty(&self) -> bool {
        self.nodes.by_hash.is_empty()
    }

    /// Whether any of its nodes is not blank, and so may be in any file.
    pub fn has_named(&self) -> bool {
        self.nodes.has_named
    }

    /// Whether all rows are wanted by which a `term` leads to a blank node.
    pub fn goes_down_from(&self, term: &[u8]) -> bool {
        is_blank(term) && self.nodes.get(term).is_some_and(|it| it.has(Need::ONWARD))
    }

    /// The same with the links of some further blank `nodes`, which a holder expects to be wanted later.
    #[must_use]
    pub fn with_links_of(&self, nodes: &tessera_rdf::Terms) -> Self {
        let mut more = self.clone();
        nodes.iter().for_each(|node| more.add(node, Need::ONWARD));
        more
    }

    /// Those that one holder of rows has not been `asked` for yet, of the nodes that it `may_have`. From now on it has been.
    #[must_use]
    pub fn beyond(&self, asked: &mut Self, may_have: impl Fn(&[u8]) -> bool) -> Self {
        let mut new = Self { steps: self.steps.clone(), ..Self::default() };
        for term in self.terms.iter().filter(|it| may_have(it)) {
            let (need, before) = (self.nodes.get(term).unwrap_or_default(), asked.nodes.of(term));
            if !std::mem::replace(before, Need(before.0 | need.0)).has(need) {
                new.add(term, need);
            }
        }
        new.claims.extend(self.claims.iter().filter(|it| new.nodes.get(&it[0]).is_some()).cloned());
        new
    }

    /// For a holder that has an index. The patterns may match further rows, which do no harm.
    pub fn patterns(&self) -> Vec<RowPattern> {
        let mut all = Vec::new();
        let mut add = |node: &[u8], place: usize, predicate: Option<&[u8]>, limit| {
            let mut pattern = [None, predicate.map(<[u8]>::to_vec), None];
            pattern[place] = Some(node.to_vec());
            all.extend((place == 2 || !is_literal(node)).then_some((pattern, limit)));
        };
        for node in self.terms.iter() {
            let need = self.nodes.get(node).unwrap_or_default();
            let few = Some(need.samples());
            if need.has(Need::ONWARD) || need.has(Need::SAMPLES) {
                add(node, 0, None, few.filter(|_| !need.has(Need::ONWARD)));
            }
            if need.has(Need::SAMPLES) || is_blank(node) {
                add(node, 2, None, few.filter(|_| !need.has(Need::EVERY)));
            }
            for place in [0, 2].into_iter().filter(|it| *it == 2 || !need.has(Need::ONWARD)) {
                add(node, place, Some(SAME_AS), None);
                for (predicate, is_inverse, _) in &self.steps {
                    let leads_on = need.has(Need::ONWARD) && *is_inverse;
                    add(node, place, Some(predicate), few.filter(|_| !leads_on));
                }
            }
        }
        for [end, predicate] in &self.claims {
            let few = self.nodes.get(end).map(Need::samples);
            add(end, 2, Some(predicate), few);
            CLASS_SIGNS.iter().for_each(|(sign, _)| add(end, 0, Some(sign), few));
        }
        all
    }

    /// For a holder that has chunks: the wanted rows of one, with those that go on from them in chains, as lists do.
    pub fn pick<S: std::ops::DerefMut<Target = Samples>>(
        &self,
        chunk: &Chunk,
        samples: impl FnOnce() -> S,
    ) -> Chunk {
        let text = |at: u32| chunk.terms.get(at as usize);
        let mut needs = Vec::from_iter(chunk.terms.iter().map(|it| self.nodes.get(it).unwrap_or_default()));
        if needs.iter().all(|it| *it == Need::default()) {
            return Chunk::default();
        }
        let used = HashSet::<_>::from_iter(chunk.triples.iter().map(|it| it[1]));
        let steps = HashMap::<_, _>::from_iter(used.into_iter().filter_map(|at| {
            let own = Vec::from_iter(self.steps.iter().filter(|it| it.0 == text(at)));
            (!own.is_empty()).then_some((at, own))
        }));
        let steps_of = |predicate: u32| steps.get(&predicate).into_iter().flatten();
        let chains = chunk.triples.iter().flat_map(|&[subject, predicate, object]| {
            let repeating = steps_of(predicate).filter(|it| it.2);
            let repeating = repeating.map(move |it| if it.1 { [object, subject] } else { [subject, object] });
            repeating.chain(is_blank(text(object)).then_some([subject, object]))
        });
        go_along(chains.collect(), &mut needs);

        let (mut picked, mut samples) = (ChunkBuilder::default(), samples());
        for (action, graph, rows) in chunk.changes() {
            for &row in rows {
                let mut is_wanted = |place: usize| {
                    let (need, to_blank) = (needs[row[place] as usize], is_blank(text(row[2])));
                    let leads_on =
                        steps_of(row[1]).any(|it| it.1 == (place == 2)) || (to_blank && place == 0);
                    if need.has(Need::EVERY)
                        || text(row[1]) == SAME_AS
                        || (need.has(Need::ONWARD) && leads_on)
                    {
                        return true;
                    }
                    let is_sampled = need.has(Need::SAMPLES) || to_blank || steps.contains_key(&row[1]);
                    is_sampled && (action != Action::Add || samples.take(row.map(text), place, need))
                };
                if [0, 2].into_iter().any(|it| needs[row[it] as usize] != Need::default() && is_wanted(it)) {
                    picked.push(action, chunk.graph(graph), row.map(text));
                }
            }
        }
        picked.finish()
    }
}

/// Has the rows wanted of all nodes that some `links` lead to from one whose onward rows are.
fn go_along(mut links: Vec<[u32; 2]>, needs: &mut [Need]) {
    links.sort_unstable();
    let mut next = Vec::from_iter((0..needs.len() as u32).filter(|it| needs[*it as usize].has(Need::ONWARD)));
    while let Some(node) = next.pop() {
        for &[_, to] in
            links[links.partition_point(|it| it[0] < node)..].iter().take_while(|it| it[0] == node)
        {
            let need = &mut needs[to as usize];
            next.extend(
                (!std::mem::replace(need, Need(need.0 | Need::ONWARD.0)).has(Need::ONWARD)).then_some(to),
            );
        }
    }
}

impl Samples {
    fn take(&mut self, row: [&[u8]; 3], place: usize, need: Need) -> bool {
        let taken = self.0.entry((xxh3_128(row[place]), place, xxh3_128(row[1]))).or_default();
        taken.len() < need.samples() && taken.insert(xxh3_128(row[2 - place]))
    }
}

/// The nodes whose rows go, each with whether it is a person.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Going(Nodes<bool>);

impl Going {
    /// Those among some `findings`.
    pub fn of(findings: &[Finding<'_>]) -> Self {
        let mut nodes = Nodes::<bool>::default();
        for finding in findings.iter().filter(|it| matches!(it.class, Class::Person | Class::Record)) {
            *nodes.of(finding.term) |= finding.class == Class::Person;
        }
        Self(nodes)
    }

    /// Whether no row goes.
    pub fn is_empty(&self) -> bool {
        self.0.by_hash.is_empty()
    }

    /// As in [`Wants::has_named`].
    pub fn has_named(&self) -> bool {
        self.0.has_named
    }

    /// Gives the position of a term for which a row of the `chunk` goes.
    pub fn stops_in(&self, chunk: &Chunk) -> impl Fn([u32; 3]) -> Option<u32> + use<> {
        let going = Vec::from_iter(chunk.terms.iter().map(|it| self.0.get(it)));
        move |row| {
            stopping_term(None, row, |at| going[at as usize] == Some(true), |at| going[at as usize].is_some())
        }
    }
}
