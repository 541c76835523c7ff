//! Two changes of one setting, or of the shapes, that knew nothing of each other.
//!
//! Invariant: the clocks alone never make a restore replace such a change. What was lost goes back to the fork, and so before what the
//! cluster has changed since. Where the clocks say otherwise, or neither change is the cluster's, an operator decides.

use tessera_api::{Overruled, VersionVector};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::runs::changes::EXACT_IN_JSON;
use crate::settings::standing::key;
use crate::{Catalog, Event, Refusal};

/// Which of two rivals a restore keeps, if the backup's has the higher number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Winner {
    Cluster,
    Backup,
    Undecided,
}

impl Winner {
    /// Whether the backup's change replaces the cluster's.
    pub fn is_backup(
        self,
        [ours, theirs]: [&VersionVector; 2],
        what: impl FnOnce() -> String,
    ) -> Result<bool, Refusal> {
        match self {
            _ if theirs.covers(ours) => Ok(true),
            Self::Undecided => Err(Refusal::ChangedOnBothSides(what())),
            winner => Ok(winner == Self::Backup),
        }
    }
}

impl Catalog {
    /// That of a change which is made now, and knows of no other. Each recovery passes over a random number of ids, which names the era.
    pub(crate) fn vector_of(&self, number: u64) -> VersionVector {
        let start =
            self.files.skipped_jobs().last().or(self.inputs.lost.closed_jobs.last()).map_or(0, |ids| ids.end);
        let hash = xxh3_64_with_seed(&start.to_le_bytes(), self.cluster.into());
        VersionVector::of(1 + hash % (EXACT_IN_JSON - 1), number)
    }

    /// Refuses a salvage with these `changes` that has chosen between two sides, unless this catalog has chosen already.
    pub(crate) fn check_overruled(&self, overruled: &Overruled, changes: &[Event]) -> Result<(), Refusal> {
        let open = match *overruled {
            Overruled::Setting { kind, ref name, number } => {
                let its = (kind, name.clone());
                let winner = changes.iter().filter_map(Event::setting).find(|it| key(it) == its);
                let is_open = self.settings.standing().get(&its).is_none_or(|own| own.number < number);
                winner.filter(|_| is_open).map(|it| crate::settings::standing::name_of([it, it]))
            }
            Overruled::Shapes { number } => {
                (self.settings.shapes().number < number).then(|| "the shapes".to_owned())
            }
            Overruled::Rules { id } => {
                let all = || changes.iter().filter_map(Event::change_of_rules);
                let mut both = all().filter(|it| it.id == id).chain(all().max());
                both.all(|it| self.lacks(&Event::RulesChanged(it))).then(|| "the rules".to_owned())
            }
        };
        open.map_or(Ok(()), |what| Err(Refusal::TwoValues(what)))
    }
}
