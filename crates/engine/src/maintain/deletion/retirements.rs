//! What a round is going to retire.

use tessera_store::{Entry, Flags, Span};

use crate::{
    dataflow::Channel,
    execution::Error,
    maintain::{Context, Triples},
    operators::Links,
    state::Store,
};

/// Triples that must be retired even if they have another reason. They go to the partitions that decide on them.
pub(super) const UNSPARED: Channel<Vec<Entry>> = Channel::new("triples to retire");
/// The same for triples that are no longer asserted, as they were written.
pub(super) const LOST: Channel<Vec<Entry>> = Channel::new("lost triples");

/// Stored entries, less [`Flags::ASSERTED`] if they have lost it. They lie at the partitions that decide on them.
pub(crate) struct Retirements {
    pub(super) all: Triples,
    /// Those of them that may follow from what stays, by any rule.
    pub(super) doubtful: Triples,
}

impl Retirements {
    pub(super) fn none(store: &Store) -> Self {
        Self { all: Triples::none(store), doubtful: Triples::none(store) }
    }

    /// Adds doubtful ones.
    pub(super) fn add(&mut self, stored: impl IntoIterator<Item = Triples>) {
        for stored in stored {
            self.doubtful.extend([stored.share()]);
            self.all.extend([stored]);
        }
    }

    /// Adds them to the delta, unless they are more than the allowance is enough for. Returns the doubtful ones.
    /// What runs `meanwhile` gets them all, and its first exchange carries them.
    pub(super) fn file(
        self,
        worker: &mut Context,
        meanwhile: impl FnOnce(&Triples, &mut Context),
    ) -> Result<Triples, Error> {
        let is_exhausted = !worker.allowance.spend_on_retiring(self.all.own_len());
        let mut retired = 0;
        let mut retire = |entry: Entry| {
            retired += u64::from(entry.is_live() && entry.predicate().is_resource());
            // A lost triple is retired already if another stands for it, in the terms that represent its cliques.
            if entry.is_live() {
                entry.with(Flags::RETIRED | Flags::AMENDS)
            } else {
                entry.without(Flags::AMENDS)
            }
        };
        let mut unread = Vec::from_iter(self.all.readers().map(|reader| (reader, Span::ALL)));
        let mut sent = worker.filing().amend_some(&mut unread, &mut retire, is_exhausted);
        meanwhile(&self.all, worker);
        loop {
            let outcome = worker.filing().file(sent, &mut Links::default());
            if outcome.is_exhausted {
                return Err(Error::NeedsRebuild);
            } else if !outcome.is_pending {
                break;
            }
            sent = worker.filing().amend_some(&mut unread, &mut retire, false);
        }
        worker.statistics.retired += retired;
        Ok(self.doubtful)
    }
}
