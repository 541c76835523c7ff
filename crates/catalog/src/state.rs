//! The state, and the one function that changes it.

use crate::{Command, Drafts, Files, Inputs, Members, Outcome, Refusal, Runs, Settings, Slot};

/// All that the cluster has agreed on. Cheap to clone.
///
/// The fields of each part are private to its module. So a command that concerns two parts calls a function of the other.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Catalog {
    /// Drawn at random when the cluster was created. Its files carry it.
    pub cluster: u32,
    /// How many commands have been accepted. Of two snapshots, the newer has the higher revision.
    pub revision: u64,
    /// The nodes.
    pub members: Members,
    /// The files and the jobs.
    pub files: Files,
    /// The batches, and their purges and restores.
    pub inputs: Inputs,
    /// The drafts.
    pub drafts: Drafts,
    /// The rules, runs and versions.
    pub runs: Runs,
    /// What operators have set.
    pub settings: Settings,
}

impl Catalog {
    /// Applies a command entirely, or refuses it and changes nothing.
    pub fn apply(&mut self, command: &Command) -> Result<Outcome, Refusal> {
        let mut next = self.clone();
        next.note_older_settings();
        next.note_older_options();
        next.note_older_drafts();
        let outcome = next.dispatch(command)?;
        if next.is_created() {
            next.advance_purges();
            next.advance_datasets(command.end_of_run_ms());
            next.advance_drafts();
        }
        next.revision += 1;
        *self = next;
        Ok(outcome)
    }

    /// Whether the cluster has been created.
    pub fn is_created(&self) -> bool {
        !self.runs.main().versions.is_empty()
    }

    /// Whether backups of the two catalogs would be alike. It costs little if one has come from the other.
    ///
    /// History cannot be computed again. Backups (`ingest/history`) and the history files for salvage (`consensus/history/file`) have all of
    /// it, `lacks` notices its loss, and `quotes` erases what it has of the data. Each part lists all its fields without a `..`, so a new one does
    /// not compile until somebody has said whether it is history. The fields of batches and versions are listed likewise where they are backed up
    /// (`ingest/backup`) and erased (`quotes`). Members and files have no history.
    pub fn has_same_history(&self, other: &Self) -> bool {
        self.inputs.has_same_history(&other.inputs)
            && self.runs.has_same_history(&other.runs)
            && self.settings.has_same_history(&other.settings)
            && self.has_same_drafts(other)
    }

    fn dispatch(&mut self, command: &Command) -> Result<Outcome, Refusal> {
        self.check_taken_now(command)?;
        match command {
            Command::Members(command) => self.apply_to_members(command),
            Command::Files(command) => self.apply_to_files(command),
            Command::Inputs(command) => self.apply_to_inputs(command),
            Command::Drafts(command) => self.apply_to_drafts(command),
            Command::Runs(command) => self.apply_to_runs(command),
            Command::Settings(command) => self.apply_to_settings(command),
            Command::Create { .. } if self.is_created() => Err(Refusal::AlreadyCreated),
            Command::Create { nodes, rules } => {
                self.settings.create();
                self.create_first_version(rules);
                self.create_members(nodes)?;
                self.cluster = nodes[0].incarnation as u32;
                Ok(Outcome::Done)
            }
            Command::Recovered { jobs_skipped } => {
                self.await_archive();
                // A history that was lost may have had the same terms.
                Slot::ALL.into_iter().for_each(|slot| self.end_attempt(slot, "the voters were restarted"));
                self.forget_spared();
                self.note_interrupted_jobs();
                self.take_up_edition();
                self.skip_jobs(*jobs_skipped).map(|()| Outcome::Done)
            }
            Command::InTurn(commands) => {
                let mut outcomes = commands.iter().map(|command| self.apply(command));
                let first = outcomes.next().unwrap_or(Ok(Outcome::Done))?;
                Ok(outcomes.map_while(Result::ok).last().unwrap_or(first))
            }
        }
    }

    /// Refuses what the cluster as a whole is in no state to take.
    fn check_taken_now(&self, command: &Command) -> Result<(), Refusal> {
        if matches!(command, Command::Create { .. } | Command::Runs(crate::RunCommand::Elected { .. })) {
            return Ok(());
        }
        if !self.is_created() {
            return Err(Refusal::NotCreated);
        }
        if command.term().is_some_and(|term| term != self.runs.term()) {
            return Err(Refusal::Superseded);
        }
        if command.needs_whole_history() {
            self.check_serving()?;
        }
        if command.needs_zones() {
            self.check_zones()?;
        }
        Ok(())
    }
}
