//! Tells the suspects that are retired from those that are spared.
//!
//! A stored triple with a clique among its terms stands for many. It is never spared for good, since it may have been the
//! reason for that clique in other terms: with an inverse-functional `p`, `a p v` and `b p v` are stored as one. Only the terms'
//! owners can tell, so the spared triples are kept until they have been asked.

use std::{collections::BTreeMap, mem};

use tessera_failpoints::planted;
use tessera_store::{Entry, Flags, Id, Order, Partition, Reader, SortedRun, Span};

use super::{
    support::Supported,
    suspect::{CERTAIN, LOST},
    terms,
};
use crate::{
    candidates::{CandidateOutbox, Candidates},
    exchange::{Exchange, Votes},
    execution::Execution,
    plan::Program,
    store::{Store, pack_briefly},
};

pub(super) struct Sorter {
    /// Predicates.
    never_spared: Vec<Id>,
    pub supported: Supported,
    /// By partition: those that may yet turn out to have a clique among their terms.
    spared: BTreeMap<usize, Vec<SortedRun>>,
    pub retired: u64,
}

impl Sorter {
    pub fn new(program: &Program) -> Self {
        // A component of a closed predicate goes as a whole, so that those that stay have all their pairs.
        let never_spared = program.closed().iter().copied().chain(program.constants.same_as()).collect();
        Self { never_spared, supported: Supported::new(), spared: BTreeMap::new(), retired: 0 }
    }

    pub fn may_spare(&self, predicate: Id) -> bool {
        !self.never_spared.contains(&predicate)
    }

    /// How to [`Decide`](crate::insert::Decide) on suspects.
    pub fn decide(&mut self, suspects: &mut Vec<Entry>, stored: &Partition, execution: &Execution) -> u64 {
        let mut supported = Reader::new(self.supported.get(&stored.index).into_iter().flatten());
        let (mut found, mut spared) = (stored.find(suspects).into_iter(), Vec::new());
        suspects.retain_mut(|suspect| {
            let (flags, predicate) = (suspect.flags(), suspect.predicate());
            let known = found.next().flatten().map(|known| suspect.bare().with(known));
            let Some(known) = known.filter(|known| known.is_live() || flags.has(LOST)) else {
                return false;
            };
            if planted("deleted-fact-survives") && !known.flags().has(Flags::DIRECT) {
                return false;
            }
            if (known.flags().has(Flags::ASSERTED) || supported.get(known).is_some())
                && !flags.has(CERTAIN)
                && !self.never_spared.contains(&predicate)
            {
                spared.push(known.bare());
                return false;
            }
            self.retired += u64::from(known.is_live() && predicate.is_resource());
            let entry = if flags.has(LOST) { known.without(Flags::ASSERTED) } else { known };
            *suspect = if known.is_live() {
                entry.with(Flags::RETIRED | Flags::AMENDS)
            } else {
                entry.without(Flags::AMENDS)
            };
            true
        });
        self.spared.entry(stored.index).or_default().push(pack_briefly(&spared, execution));
        0
    }

    /// Those of the triples spared since the last call that had a clique among their terms in generation `from`, if any did.
    pub fn spared_in_cliques(
        &mut self,
        same_as: Id,
        from: u64,
        store: &Store,
        exchange: &mut Exchange,
    ) -> Option<Candidates> {
        let (spared, past) = (mem::take(&mut self.spared), store.view(from, store.generation));
        let of = |stored: &Partition| spared.get(&stored.index).into_iter().flatten();
        let record = |term| Entry::new(Id::ALIAS_OF, term, term);
        let representatives = terms::ask(of, &past, exchange, |stored, mut terms| {
            let mut reader = stored.reader(Order::BySubject);
            terms.retain(|&term| reader.get(Entry::new(same_as, term, term)).is_some_and(Entry::is_live));
            terms.into_iter().map(record).collect()
        })?;

        let (mut suspects, mut votes) = (CandidateOutbox::new(&store.layout, exchange), Votes::default());
        for (stored, representatives) in store.stored().zip(representatives) {
            let mut readers = [(); 3].map(|()| representatives.reader(Order::BySubject));
            Reader::new(of(stored)).for_each(Span::ALL, |triple| {
                let mut terms = terms::of(triple).into_iter().zip(&mut readers);
                if terms.any(|(term, reader)| reader.get(record(term)).is_some()) {
                    votes.changed += 1;
                    suspects.push(exchange, triple.with(CERTAIN));
                }
            });
        }
        suspects.flush(exchange);
        let (inbox, votes) = exchange.barrier(votes);
        (votes.changed > 0).then(|| Candidates::from_inbox(inbox, store))
    }
}
