//! Finds the new cliques, and elects a representative for each: the member that would cost most to replace. That cost is
//! the term's *rank*, and only its owner knows it.
//!
//! A *link* is a new `sameAs` triple. There are three ways to get from links to cliques:
//!
//! 1. If the links are few, every worker gets them all, and works out every replacement.
//! 2. If they are many, nearly all cliques are pairs or stars. The owner of a star's centre elects its representative.
//! 3. The links that are then left are treated as in 1 if they are few, or else by a distributed search for
//!    [`components`].

use std::cmp::Reverse;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_store::{Id, Order, Span};

use super::replacements::by_owner;
use crate::{
    algorithms::{for_each_key, sort_by_bits},
    dataflow::{Channel, Exchange, Item, Outbox},
    operators::{Known, Link, Links, components, union_find},
    plan::Constants,
    state::{Cardinalities, Store},
};

/// A term, and the one that replaces it.
const REPLACEMENTS: Channel<Vec<(Id, Id)>> = Channel::new("replacements");

/// Bits of a rank, from the most telling down. Below them is the number of the term's aliases.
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
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ballot {
    root: Id,
    member: Id,
    rank: u64,
}

impl Item for Ballot {}

impl Ballot {
    fn order(&self) -> u128 {
        by_owner(self.root) << Id::BITS | u128::from(self.member.bits())
    }
}

fn cliques(ballots: &[Ballot]) -> impl Iterator<Item = &[Ballot]> {
    ballots.chunk_by(|a, b| a.root == b.root)
}

/// The ballot with the highest rank. A tie goes to the older term, which is likely to have more triples.
fn best(clique: &[Ballot]) -> Ballot {
    *clique.iter().max_by_key(|ballot| (ballot.rank, Reverse(ballot.member))).expect("a clique has members")
}

/// Each ballot that loses, with the member that wins.
fn losers(clique: &[Ballot], winner: Id) -> impl Iterator<Item = (Ballot, Id)> {
    clique.iter().filter(move |ballot| ballot.member != winner).map(move |&loser| (loser, winner))
}

fn outcomes(clique: &[Ballot]) -> impl Iterator<Item = (Ballot, Id)> {
    losers(clique, best(clique).member)
}

pub(super) struct Election<'a, 'e> {
    pub store: &'a Store<'a>,
    pub cardinalities: &'a Cardinalities,
    pub constants: &'a Constants,
    pub exchange: &'a mut Exchange<'e>,
    pub work: &'a mut u64,
}

impl Election<'_, '_> {
    /// Returns all the replacements, given all the links. Takes one exchange.
    pub fn among_few(&mut self, links: Vec<Link<Id>>) -> Vec<(Id, Id)> {
        *self.work += links.len() as u64;
        let mut members = union_find(links);
        members.retain(|(member, _)| self.store.partition(member.partition()).is_some());
        let own = self.ballots(members);
        let mut ballots = self.exchange.all_gather(own);
        sort_by_bits(&mut ballots, Ballot::order);
        *self.work += ballots.len() as u64;
        cliques(&ballots).flat_map(outcomes).map(|(loser, winner)| (loser.member, winner)).collect()
    }

    /// Returns at least the replacements of this worker's terms, and of those that are widely known.
    pub fn among_many(&mut self, around: Vec<Link<Id>>) -> Vec<(Id, Id)> {
        let (mut replacements, others) = self.in_stars(around);
        if !others.is_empty() {
            match others.into_known(self.exchange) {
                Known::All(links) => replacements.extend(self.among_few(links)),
                around => replacements.extend(self.in_components(around)),
            }
        }
        replacements
    }

    /// A leaf has one neighbour, and votes there. A term that hears from all its neighbours is the centre of a
    /// star. Takes two exchanges, and also returns the links of the other components.
    fn in_stars(&mut self, around: Vec<Link<Id>>) -> (Vec<(Id, Id)>, Links<Id>) {
        *self.work += around.len() as u64;
        let by_term = || around.chunk_by(|a, b| a.0 == b.0);
        let own = self.ballots(by_term().map(|links| (links[0].0, links[0].0)).collect());
        let leaves = by_term().zip(&own).filter(|(links, _)| links.len() == 1);
        let leaves = leaves.map(|(links, &ballot)| Ballot { root: links[0].1, ..ballot }).collect();
        let ballots = self.cast(leaves, own);

        let (mut stars, mut others) = (Vec::new(), Vec::new());
        for (links, heard) in by_term().zip(cliques(&ballots)) {
            let is_centre = heard.len() > links.len();
            let is_leaf = |term: &Id| heard.binary_search_by_key(term, |ballot| ballot.member).is_ok();
            match links {
                // In a pair, each term is a centre. The lesser one holds the election.
                [(leaf, neighbour)] => stars.extend((is_centre && leaf < neighbour).then_some(heard)),
                _ if is_centre => stars.push(heard),
                _ => others.extend(links.iter().filter(|(a, b)| a < b || is_leaf(b))),
            }
        }
        let declared = self.declare(stars.into_iter().flat_map(outcomes));
        let (others, replacements) = Links::exchange(others.into(), declared, self.exchange);
        (replacements.into_items(), others)
    }

    /// Each worker enters only its best member of a clique, so that nobody has to hold a giant one.
    fn in_components(&mut self, around: Known<Id>) -> Vec<(Id, Id)> {
        let members = components::roots(around, self.exchange, self.work);
        let mut own = self.ballots(members);
        sort_by_bits(&mut own, Ballot::order);
        let entered = self.cast(cliques(&own).map(best).collect(), Vec::new());
        let told = cliques(&entered).flat_map(|clique| {
            let winner = best(clique).member;
            clique.iter().map(move |ballot| (ballot.member.partition(), (ballot.root, winner)))
        });
        let winners: HashMap<Id, Id> = self.exchange.shuffle(told).into_iter().collect();
        let declared =
            self.declare(cliques(&own).flat_map(|clique| losers(clique, winners[&clique[0].root])));
        self.exchange.complete(declared).into_items()
    }

    /// Ranks this worker's `members`, which come with their roots. Sorted by member within each partition.
    fn ballots(&mut self, mut members: Vec<Link<Id>>) -> Vec<Ballot> {
        *self.work += members.len() as u64;
        sort_by_bits(&mut members, |&(member, _)| by_owner(member));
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
        let arrived =
            self.exchange.shuffle(ballots.into_iter().map(|ballot| (ballot.root.partition(), ballot)));
        *self.work += arrived.len() as u64;
        here.extend(arrived);
        sort_by_bits(&mut here, Ballot::order);
        here
    }

    /// Tells those concerned who replaces each loser.
    fn declare(&mut self, outcomes: impl Iterator<Item = (Ballot, Id)>) -> Outbox<(Id, Id)> {
        let mut outbox = Outbox::new(REPLACEMENTS, self.exchange);
        for (loser, winner) in outcomes {
            if loser.rank & rank::WIDELY_KNOWN == 0 {
                outbox.push(self.exchange, loser.member.partition(), (loser.member, winner));
            } else {
                outbox.push_to_everyone(self.exchange, (loser.member, winner));
            }
        }
        outbox
    }

    /// How dear it would be to replace each of `terms`, which are sorted and from one of this worker's partitions.
    fn ranks(&self, terms: &[Id]) -> Vec<u64> {
        let stored = self.store.partition(terms[0].partition()).expect("members come to their owners");
        // The larger clique stays, so a triple is rewritten only when its clique at least doubles.
        let (mut aliases, mut reader) = (vec![0; terms.len()], stored.stored_reader(Order::ByObject));
        for_each_key(&mut reader, Span::predicate(Id::ALIAS_OF), terms, |reader, position, span| {
            aliases[position] = reader.count(span);
        });
        let rank = |(&term, aliases): (&Id, u64)| {
            let is_hub =
                [Order::BySubject, Order::ByObject].iter().any(|&order| self.store.is_spread(order, term));
            let traits = [
                (self.constants.same_as() == Some(term), rank::SAME_AS),
                (term.kind() == Kind::Iri, rank::IRI),
                (self.constants.contains(term), rank::CONSTANT),
                (self.cardinalities.is_in_a_predicate(term), rank::PREDICATE),
                (is_hub, rank::HUB),
            ];
            traits.iter().filter(|(has, _)| *has).map(|(_, bit)| bit).sum::<u64>()
                | aliases.min(rank::HUB - 1)
        };
        terms.iter().zip(aliases).map(rank).collect()
    }
}
