//! Merges the cliques that new `sameAs` triples link, and rewrites the store to match.
//!
//! This runs while no candidate is in flight and before the next join, so rules only ever see
//! representatives, and what they derive needs no rewriting. The map from members to representatives is
//! itself triples, with the predicate [`Id::ALIAS_OF`], which makes it partitioned, checkpointed and rewritten
//! like any others.

mod components;
mod rewrite;

use hashbrown::{HashMap, HashSet};
use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Order, Span};

use crate::{
    absorb::Link,
    leapfrog::for_each_key,
    mesh::{Channel, Inbox, Outbox, Votes},
    worker::Worker,
};

/// Each term that stops being a representative, and the one that replaces it.
type Replacements = HashMap<Id, Id>;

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

impl Worker<'_> {
    /// Returns the candidates that retire and replace the triples concerned. `total` counts all workers' links.
    pub fn merge_cliques(&mut self, links: Vec<Link>, total: u64) -> Inbox {
        let replacements = self.elect(links, total);
        for constant in &mut self.program.constants.ids {
            *constant = replacements.get(constant).copied().unwrap_or(*constant);
        }
        self.mirror.forget(replacements.keys().copied());
        self.rewrite(&replacements)
    }

    /// Finds the new cliques, and for each the member that is dearest to move.
    /// Returns the replacements of this worker's terms, and of those that are widely known.
    fn elect(&mut self, links: Vec<Link>, total: u64) -> Replacements {
        self.announce_predicates();
        let mut search = components::Search::new(&mut self.mesh, self.job);
        let members = search.roots(links, total);
        self.figures.work += search.pairs_received;
        let mut inbox = search.into_inbox();
        let predicates =
            inbox.take_all_entries(Channel::Predicates).iter().map(|entry| entry.key()).collect();
        let ballots = self.cast_ballots(members, &predicates);
        self.count_ballots(&ballots)
    }

    /// Only the partitions that use a predicate know that it is one, and its owner needs to.
    fn announce_predicates(&mut self) {
        let mut outbox = Outbox::new(Channel::Predicates, &self.mesh);
        let used = self
            .partitions
            .iter()
            .flat_map(|owned| owned.stored.reader(Order::BySubject).predicates(Span::FACTS));
        for predicate in used.collect::<HashSet<Id>>() {
            outbox.push(&mut self.mesh, Entry::new(Id::MIN, predicate, Id::MIN));
        }
        outbox.flush(&mut self.mesh);
    }

    /// Sends each member's rank to the owner of its clique's root, and returns the ballots that came here.
    /// A ballot is the entry `(root, rank, member)`, so a clique's sort together, with the winner last.
    fn cast_ballots(&mut self, mut members: Vec<Link>, predicates: &HashSet<Id>) -> Vec<Entry> {
        let mut outbox = Outbox::new(Channel::Links, &self.mesh);
        members.sort_unstable_by_key(|&(member, _)| (member.partition(), member));
        for members in members.chunk_by(|a, b| a.0.partition() == b.0.partition()) {
            let terms: Vec<Id> = members.iter().map(|&(member, _)| member).collect();
            for (&(member, root), rank) in members.iter().zip(self.ranks(&terms, predicates)) {
                outbox.push_to(
                    &mut self.mesh,
                    root.partition(),
                    Entry::new(root, Id::from_bits(rank), member),
                );
            }
        }
        outbox.flush(&mut self.mesh);
        let ballots = self.mesh.meet(Votes::default()).0.take_all_entries(Channel::Links);
        self.figures.work += (members.len() + ballots.len()) as u64;
        ballots
    }

    /// Tells those concerned who replaces each loser, and returns what this worker was told.
    fn count_ballots(&mut self, ballots: &[Entry]) -> Replacements {
        let mut outbox = Outbox::new(Channel::Links, &self.mesh);
        for clique in ballots.chunk_by(|a, b| a.predicate() == b.predicate()) {
            let (winner, losers) = clique.split_last().expect("a clique has members");
            for loser in losers {
                let replacement = Entry::new(Id::MIN, loser.value(), winner.value());
                if loser.key().bits() & rank::WIDELY_KNOWN == 0 {
                    outbox.push(&mut self.mesh, replacement);
                } else {
                    outbox.push_to_everyone(&mut self.mesh, replacement);
                }
            }
            self.figures.merged += losers.len() as u64;
        }
        outbox.flush(&mut self.mesh);
        let replacements = self.mesh.meet(Votes::default()).0.take_all_entries(Channel::Links);
        replacements.iter().map(|entry| (entry.key(), entry.value())).collect()
    }

    /// How dear it would be to replace each of `terms`, which are sorted and from one of this worker's partitions.
    fn ranks(&self, terms: &[Id], predicates: &HashSet<Id>) -> Vec<u64> {
        let owned = self.partitions.iter().find(|owned| owned.stored.index == terms[0].partition());
        let stored = &owned.expect("members come to their owners").stored;
        let (mut mentions, mut entries) = (vec![0; terms.len()], Vec::new());
        for order in [Order::BySubject, Order::ByObject] {
            // One read is enough to tell a large side from a small one.
            for_each_key(&mut stored.reader(order), terms, |reader, position, mut span| {
                reader.read(&mut span, &mut entries);
                mentions[position] += entries.iter().filter(|entry| entry.is_live()).count() as u64;
            });
        }
        let rank = |(term, mentions): (&Id, u64)| {
            let traits = [
                (self.program.same_as() == Some(*term), rank::SAME_AS),
                (term.kind() == Kind::Iri, rank::IRI),
                (self.program.constants.ids.contains(term), rank::CONSTANT),
                (predicates.contains(term), rank::PREDICATE),
                (self.hub_objects.contains(term) || self.header.layout.is_hub_subject(*term), rank::HUB),
            ];
            traits.iter().filter(|(has, _)| *has).map(|(_, bit)| bit).sum::<u64>()
                | mentions.min(rank::HUB - 1)
        };
        terms.iter().zip(mentions).map(rank).collect()
    }
}
