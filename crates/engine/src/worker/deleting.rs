//! The rounds that retire triples. [`Deletion`] says why they are enough.

use tessera_store::SortedRun;

use super::{INSERT, JOIN, LOAD, UPKEEP, Worker};
use crate::{
    execution::Error,
    load::number,
    maintain::{Deletion, Retirements},
    operators::Candidates,
};

impl Worker<'_> {
    /// Takes back the `lost` triples of each partition, and the rules that are being removed.
    pub(super) fn delete(
        &mut self,
        lost: &[SortedRun],
        on_all_workers: u64,
        gained: Option<Candidates>,
    ) -> Result<Candidates, Error> {
        let columns = self.pending.as_ref().map_or(Vec::new(), |it| it.change.lost_columns.clone());
        let mut deletion = self.lend(LOAD, |it| Deletion::begin(it.store.generation, on_all_workers, it));
        let first = self.lend(LOAD, |it| deletion.start(&columns, lost, it))?;
        self.retract(deletion, Some(first), gained)
    }

    /// Goes on with the deletion from the closure of generation `from`, in which the checkpoint was taken.
    pub(super) fn resume_deletion(&mut self, from: u64) -> Result<Candidates, Error> {
        let mut deletion = self.lend(LOAD, |it| Deletion::begin(from, 0, it));
        let next = self.lend(JOIN, |it| deletion.resume(it))?;
        self.retract(deletion, next, None)
    }

    /// Rounds that retire triples, until all that is left is true. Returns the candidates that make it complete again, with
    /// the changeset's additions. Those are read from its quads, unless the candidates that it `gained` are at hand.
    fn retract(
        &mut self,
        mut deletion: Deletion,
        mut next: Option<Retirements>,
        gained: Option<Candidates>,
    ) -> Result<Candidates, Error> {
        loop {
            self.begin_delta();
            let retired = self.lend(INSERT, |it| deletion.retire(next, it))?;
            if retired.is_empty() {
                break;
            }
            self.end_round(true)?;
            next = self.lend(JOIN, |it| deletion.consequences(&retired, it))?;
        }
        self.lend(UPKEEP, |it| deletion.return_tables(it));
        self.timed(UPKEEP, Self::forget_retired)?;
        self.lend(JOIN, |it| deletion.rederive(gained, it))
    }

    /// Ends the first half of a deletion. The rules' tables lose the schema that was retired, and their constants leave the
    /// cliques that were dissolved.
    fn forget_retired(&mut self) -> Result<(), Error> {
        (self.store.deleted_from, self.sent) = (self.store.deleting_from.take(), Default::default());
        self.store.merge_retirements();
        let Self { program, store, exchange, statistics, .. } = self;
        // A deletion makes no term an alias.
        if program.constants.any_is_alias() || self.pending.is_some() {
            drop(number(&mut program.constants, || Ok(None), store, exchange, &mut statistics.work)?);
        }
        self.program.forget_removed();
        self.update_program();
        self.keep_closed(self.program.closed().to_vec());
        Ok(())
    }
}
