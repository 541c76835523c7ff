//! What can happen to the files.

use serde::{Deserialize, Serialize};

use crate::{Catalog, FileId, Holder, JobId, NewFile, NodeId, Outcome, Purpose, Refusal};

/// A request to change the [`Files`](crate::Files). [`Command`](crate::Command) says what holds for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum FileCommand {
    /// Yields [`Outcome::Job`].
    Open { owner: Holder, purpose: Purpose },
    /// Gives up a job, if it is still open.
    Close { job: JobId },
    /// The owner of a [`Purpose::Fetch`] has fsynced these of its files. Closes the job.
    Fetched { job: JobId, files: Vec<FileId> },
    /// A node found these of its copies missing or corrupt.
    Lost { holder: Holder, files: Vec<FileId> },
    /// Gives up copies that are not needed. Any that turn out to be needed are passed over. Each file comes with the other holders
    /// that have just read theirs, and only those count.
    Release { node: NodeId, files: Vec<(FileId, Vec<NodeId>)> },
    /// Replaces each list of consecutive segments by its merge, in every version that has it. Closes the job.
    Merge { job: JobId, merges: Vec<(Vec<FileId>, NewFile)> },
}

impl Catalog {
    pub(crate) fn apply_to_files(&mut self, command: &FileCommand) -> Result<Outcome, Refusal> {
        use FileCommand as C;
        match command {
            C::Open { owner, purpose } => return self.open(*owner, purpose).map(Outcome::Job),
            C::Close { job } => self.close(*job),
            C::Fetched { job, files } => self.fetched(*job, files)?,
            C::Lost { holder, files } => self.lost(*holder, files)?,
            C::Release { node, files } => self.release(*node, files),
            C::Merge { job, merges } => {
                self.finish(*job)?;
                merges.iter().try_for_each(|(replaced, merged)| self.merge(*job, replaced, merged))?
            }
        }
        Ok(Outcome::Done)
    }
}
