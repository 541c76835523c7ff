//! Finds the new cliques, and for each the member that is dearest to move. Only a term's owner can rank it.
//!
//! A few links are known to all workers, who each work out every replacement. Of many, nearly all are pairs and
//! stars, which elect at their centres. The rest are usually few, and else need a search for their components.

use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Order};

use super::{
    Replacements,
    components::{Search, union_find},
    links::{Known, Link, Links, pairs},
    mentioning,
};
use crate::{
    leapfrog::for_each_key,
    mesh::{Channel, Outbox, Votes},
    worker::Worker,
};

/// Bits of a rank, from the most telling down. Below them is the number of triples that mention the term.
mod rank {
    /// `sameAs` always stays, so that old triples never turn into links unnoticed.
    pub const SAME_AS: u64 = 1 << 39;
    /// Readers rely on a clique with an IRI having one as its representative.
    pub const IRI: u64 = 1 << 38;
    pub const CONSTANT: u64 = 1 << 37;
    pub const PREDICATE: u64 = 1 << 36;
    pub const HUB: u64 = 1 << 35;
    /// Replacing such a term concerns every worker, and not only its owner.
    pub const WIDELY_KNOWN: u64 = CONSTANT | PREDICATE | HUB;
}

/// A member's claim to represent the clique that is counted at the owner of `root`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ballot {
    root: Id,
    member: Id,
    rank: u64,
}

fn cliques(ballots: &[Ballot]) -> impl Iterator<Item = &[Ballot]> {
    ballots.chunk_by(|a, b| a.root == b.root)
}

/// Each ballot that loses, with the member that wins.
fn outcomes(clique: &[Ballot]) -> impl Iterator<Item = (Ballot, Id)> {
    let winner = clique.iter().max_by_key(|ballot| ballot.rank).expect("a clique has members").member;
    clique.iter().filter(move |ballot| ballot.member != winner).map(move |&loser| (loser, winner))
}

impl Worker<'_> {
    /// Returns all the replacements, given all the links. Takes one exchange.
    pub(super) fn elect_alike(&mut self, links: &[Link]) -> Replacements {
        let mut members = union_find(links);
        members.sort_unstable();
        let own = members.iter().copied().filter(|&(member, _)| self.owns(member)).collect();
        let mut outbox = Outbox::new(Channel::Ballots, &self.mesh);
        for Ballot { member, rank, .. } in self.ballots(own) {
            outbox.push_to_everyone(&mut self.mesh, Entry::new(Id::MIN, member, Id::from_bits(rank)));
        }
        outbox.flush(&mut self.mesh);
        let ranks = self.mesh.meet(Votes::default()).0.take_all_entries(Channel::Ballots);
        assert_eq!(ranks.len(), members.len(), "each member is ranked by its owner");

        let ballot =
            |((member, root), rank): (Link, Entry)| Ballot { root, member, rank: rank.value().bits() };
        let mut ballots: Vec<_> = members.into_iter().zip(ranks).map(ballot).collect();
        ballots.sort_unstable();
        self.figures.work += (links.len() + ballots.len()) as u64;
        cliques(&ballots).flat_map(outcomes).map(|(loser, winner)| (loser.member, winner)).collect()
    }

    /// Returns at least the replacements of this worker's terms, and of those that are widely known.
    pub(super) fn elect_apart(&mut self, around: Vec<Link>) -> Replacements {
        let (mut replacements, tangled) = self.elect_in_stars(around);
        if tangled.is_empty() {
            return replacements;
        }
        match tangled.sort_out(self.job, &mut self.mesh) {
            Known::All(links) => replacements.extend(self.elect_alike(&links)),
            Known::Around(around) => {
                let mut search = Search::new(&mut self.mesh, self.job);
                let members = search.roots(&around);
                self.figures.work += search.pairs_received;
                let own = self.ballots(members);
                let ballots = self.cast(own, Vec::new());
                self.declare(cliques(&ballots));
                replacements
                    .extend(pairs(self.mesh.meet(Votes::default()).0.take_all_entries(Channel::Ballots)));
            }
        }
        replacements
    }

    /// A *leaf* has one neighbour, and votes there. A term that hears from all its neighbours is the centre of a
    /// star. Takes two exchanges, and also returns the links of the other components.
    fn elect_in_stars(&mut self, around: Vec<Link>) -> (Replacements, Links) {
        self.figures.work += around.len() as u64;
        let by_term = || around.chunk_by(|a, b| a.0 == b.0);
        let own = self.ballots(by_term().map(|links| (links[0].0, links[0].0)).collect());
        let leaves = by_term().zip(&own).filter(|(links, _)| links.len() == 1);
        let leaves = leaves.map(|(links, &ballot)| Ballot { root: links[0].1, ..ballot }).collect();
        let ballots = self.cast(leaves, own);

        let (mut stars, mut tangled) = (Vec::new(), Vec::new());
        for (links, heard) in by_term().zip(cliques(&ballots)) {
            let is_centre = heard.len() > links.len();
            let is_leaf = |term: &Id| heard.binary_search_by_key(term, |ballot| ballot.member).is_ok();
            match links {
                // Of a pair, both are.
                [(leaf, neighbour)] => stars.extend((is_centre && leaf < neighbour).then_some(heard)),
                _ if is_centre => stars.push(heard),
                _ => tangled.extend(links.iter().filter(|(a, b)| a < b || is_leaf(b))),
            }
        }
        self.declare(stars);
        let (tangled, mut inbox) = Links::exchange(&tangled, self.job, &mut self.mesh);
        (pairs(inbox.take_all_entries(Channel::Ballots)).collect(), tangled)
    }

    /// Ranks this worker's `members`, which come with their roots. Sorted by member within each partition.
    fn ballots(&mut self, mut members: Vec<Link>) -> Vec<Ballot> {
        self.figures.work += members.len() as u64;
        members.sort_unstable_by_key(|&(member, _)| (member.partition(), member));
        let mut ballots = Vec::with_capacity(members.len());
        for members in members.chunk_by(|a, b| a.0.partition() == b.0.partition()) {
            let terms: Vec<Id> = members.iter().map(|&(member, _)| member).collect();
            let ranked = members.iter().zip(self.ranks(&terms));
            ballots.extend(ranked.map(|(&(member, root), rank)| Ballot { root, member, rank }));
        }
        ballots
    }

    /// Sends `ballots` to their roots. Returns those that came, with those already `here`, sorted within each partition.
    fn cast(&mut self, ballots: Vec<Ballot>, mut here: Vec<Ballot>) -> Vec<Ballot> {
        let mut outbox = Outbox::new(Channel::Ballots, &self.mesh);
        for Ballot { root, member, rank } in ballots {
            // The first field packs well only if it has few values.
            outbox.push(&mut self.mesh, Entry::new(Id::from_bits(rank), root, member));
        }
        outbox.flush(&mut self.mesh);
        let arrived = self.mesh.meet(Votes::default()).0.take_all_entries(Channel::Ballots);
        self.figures.work += arrived.len() as u64;
        let ballot = |entry: Entry| Ballot {
            root: entry.key(),
            member: entry.value(),
            rank: entry.predicate().bits(),
        };
        here.extend(arrived.into_iter().map(ballot));
        here.sort_by_key(|&ballot| (ballot.root.partition(), ballot));
        here
    }

    /// Tells those concerned who replaces each loser.
    fn declare<'b>(&mut self, cliques: impl IntoIterator<Item = &'b [Ballot]>) {
        let mut outbox = Outbox::new(Channel::Ballots, &self.mesh);
        for (loser, winner) in cliques.into_iter().flat_map(outcomes) {
            let replacement = Entry::new(Id::MIN, loser.member, winner);
            if loser.rank & rank::WIDELY_KNOWN == 0 {
                outbox.push(&mut self.mesh, replacement);
            } else {
                outbox.push_to_everyone(&mut self.mesh, replacement);
            }
        }
        outbox.flush(&mut self.mesh);
    }

    /// How dear it would be to replace each of `terms`, which are sorted and from one of this worker's partitions.
    fn ranks(&self, terms: &[Id]) -> Vec<u64> {
        let owned = self.partitions.iter().find(|owned| owned.stored.index == terms[0].partition());
        let stored = &owned.expect("members come to their owners").stored;
        let (mut mentions, mut entries) = (vec![0; terms.len()], Vec::new());
        for order in [Order::BySubject, Order::ByObject] {
            // One read is enough to tell a large side from a small one.
            for_each_key(
                &mut stored.reader(order),
                mentioning(order),
                terms,
                |reader, position, mut span| {
                    reader.read(&mut span, &mut entries);
                    mentions[position] += entries.iter().filter(|entry| entry.is_live()).count() as u64;
                },
            );
        }
        let rank = |(term, mentions): (&Id, u64)| {
            let traits = [
                (self.program.same_as() == Some(*term), rank::SAME_AS),
                (term.kind() == Kind::Iri, rank::IRI),
                (self.program.constants.ids.contains(term), rank::CONSTANT),
                (self.predicates.own.contains(term), rank::PREDICATE),
                (self.hub_objects.contains(term) || self.header.layout.is_hub_subject(*term), rank::HUB),
            ];
            traits.iter().filter(|(has, _)| *has).map(|(_, bit)| bit).sum::<u64>()
                | mentions.min(rank::HUB - 1)
        };
        terms.iter().zip(mentions).map(rank).collect()
    }
}
