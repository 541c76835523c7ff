//! Connected components of links that are spread over all workers, in a logarithmic number of exchanges.
//!
//! Each term hooks onto its least neighbour, pointer jumping flattens the trees that result, and the links
//! between different trees are the next, smaller problem. Once that is small, each worker finishes it.

use hashbrown::HashMap;
use tessera_store::{Entry, Id};

use super::links::{Known, Link, Links};
use crate::{
    Job,
    mesh::{Channel, Mesh, Outbox, Votes},
};

type Parents = HashMap<Id, Id>;

/// An order that has nothing to do with how the links were written, so that trees are shallow.
fn scrambled(id: Id) -> u64 {
    let mixed = id.bits().wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

pub(super) struct Search<'a, 'm> {
    mesh: &'a mut Mesh<'m>,
    job: &'a Job,
    pub pairs_received: u64,
}

impl<'a, 'm> Search<'a, 'm> {
    pub fn new(mesh: &'a mut Mesh<'m>, job: &'a Job) -> Self {
        Self { mesh, job, pairs_received: 0 }
    }

    /// Given the `links` [around](Known::Around) this worker's terms, pairs each of those terms with the one that
    /// stands for its component.
    pub fn roots(&mut self, links: &[Link]) -> Vec<(Id, Id)> {
        self.pairs_received += links.len() as u64;
        let least =
            |around: &[Link]| around.iter().flat_map(|&(a, b)| [a, b]).min_by_key(|&id| scrambled(id));
        let mut parents: Parents = links
            .chunk_by(|a, b| a.0 == b.0)
            .filter_map(|around| Some((around[0].0, least(around)?)))
            .collect();
        self.flatten(&mut parents);

        let halfway = links.iter().filter(|(a, b)| a < b).map(|(a, b)| (b.partition(), *b, parents[a]));
        let halfway = self.exchange(halfway, 0).0;
        let mut between: Vec<Link> =
            halfway.into_iter().map(|(b, a)| (a, parents[&b])).filter(|(a, b)| a != b).collect();
        between.sort_unstable();
        between.dedup();
        let above = match Links::exchange(&between, self.job, self.mesh).0.sort_out(self.job, self.mesh) {
            Known::All(links) => {
                self.pairs_received += links.len() as u64;
                union_find(&links).into_iter().collect()
            }
            Known::Around(links) => {
                let own = self.roots(&links).into_iter().collect();
                self.ask(parents.values().copied(), &own, 0).0
            }
        };
        parents.values_mut().for_each(|parent| *parent = above.get(parent).copied().unwrap_or(*parent));
        parents.into_iter().collect()
    }

    /// Replaces each parent by its own parent until all are roots.
    fn flatten(&mut self, parents: &mut Parents) {
        let mut climbing: Vec<Id> =
            parents.iter().filter(|(term, parent)| term != parent).map(|(term, _)| *term).collect();
        loop {
            let (above, anywhere) =
                self.ask(climbing.iter().map(|term| parents[term]), parents, climbing.len() as u64);
            if anywhere == 0 {
                return;
            }
            climbing.retain(|term| {
                above.get(&parents[term]).map(|&grandparent| parents.insert(*term, grandparent)).is_some()
            });
        }
    }

    /// Asks the owners of `terms` for their parents, of which only those that differ from the term come back.
    /// Also returns the sum of the votes.
    fn ask(&mut self, terms: impl Iterator<Item = Id>, own: &Parents, vote: u64) -> (Parents, u64) {
        // A worker without a partition has no terms to ask about.
        let home = self.job.owners.iter().position(|&owner| owner == self.mesh.index()).unwrap_or(0);
        let questions = terms.map(|term| (term.partition(), term, Id::from_bits(home as u64)));
        let (questions, votes) = self.exchange(questions, vote);
        let answer = |(term, home): Link| {
            Some((home.bits() as usize, term, *own.get(&term).filter(|&&up| up != term)?))
        };
        (self.exchange(questions.into_iter().filter_map(answer), 0).0.into_iter().collect(), votes)
    }

    /// Sends pairs to partitions. Returns the distinct pairs that came, sorted within each partition, and
    /// the sum of the votes.
    fn exchange(&mut self, pairs: impl IntoIterator<Item = (usize, Id, Id)>, vote: u64) -> (Vec<Link>, u64) {
        let mut outbox = Outbox::new(Channel::Links, self.mesh);
        pairs
            .into_iter()
            .for_each(|(partition, a, b)| outbox.push_to(self.mesh, partition, Entry::new(Id::MIN, a, b)));
        outbox.flush(self.mesh);
        let (mut inbox, votes) = self.mesh.meet(Votes { links: vote, ..Votes::default() });
        let pairs = inbox.take_all_entries(Channel::Links);
        self.pairs_received += pairs.len() as u64;
        (pairs.iter().map(|pair| (pair.key(), pair.value())).collect(), votes.links)
    }
}

/// Each term of `links` with its component's root.
pub(super) fn union_find(links: &[Link]) -> Vec<(Id, Id)> {
    fn root(parents: &mut [usize], mut term: usize) -> usize {
        while parents[term] != term {
            parents[term] = parents[parents[term]];
            term = parents[term];
        }
        term
    }
    let (mut numbers, mut terms, mut parents) =
        (HashMap::with_capacity(2 * links.len()), Vec::new(), Vec::new());
    for &(a, b) in links {
        let [a, b] = [a, b].map(|term| {
            let number = *numbers.entry(term).or_insert(terms.len());
            if number == terms.len() {
                terms.push(term);
                parents.push(number);
            }
            root(&mut parents, number)
        });
        parents[a] = b;
    }
    (0..terms.len()).map(|number| (terms[number], terms[root(&mut parents, number)])).collect()
}
