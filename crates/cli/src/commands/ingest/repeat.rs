//! A plain file or a patch, which may have been saved before.
//!
//! A repeat changes nothing. It succeeds if its rows are in force, and is otherwise refused unless the user says `--again`.

use tessera_api::ListedBatch;
use tessera_client::{Saved, Target};

use super::ids::number_of;
use super::send::status_of;
use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    pub(super) fn save(&self, upload: &Upload) -> anyhow::Result<()> {
        let saved = self.saved_batches(upload)?;
        let anew = || self.send(upload, self.target(upload, &self.next_id(upload, &saved)?), saved.last());
        let Some(last) = saved.last() else { return self.report(upload, &anew()?) };
        let (id, is_again) =
            (&*last.batch.batch, self.args.again || self.args.again_for.contains(&upload.name));
        let (followers, is_intact) = self.followers(upload, last)?;
        let repeat =
            Target { in_force_but_for: (!is_intact).then_some(&followers), ..self.target(upload, id) };
        let outcome = match () {
            () if is_intact && upload.id.is_none() && !self.may_read_otherwise(upload)? => {
                self.pass_over(upload, id)
            }
            () if is_again && !is_intact => anew(),
            () => self.send_either_way(upload, repeat).map(|(saved, _)| saved),
        };
        let advice = if upload.id.is_some() { "give a new --id" } else { "pass --again" };
        let saved: Saved = match (status_of(&outcome), &upload.id) {
            (Some(409), None) if is_again => anew()?,
            (Some(409), None) => return Err(read_otherwise(upload, id)),
            (Some(412), _) => {
                let what = if last.withdrawn.is_some() {
                    "that has been withdrawn"
                } else {
                    "later changes have undone some of it"
                };
                return Err(bad_input(format!(
                    "{} was saved as batch {id}, and {what}. To apply it anew, {advice}. Otherwise leave it out, \
                     or make it the release of a source with --replace",
                    upload.title()
                )));
            }
            _ => outcome?,
        };
        self.report(upload, &saved)
    }

    /// The batches of the command's later files that may have undone some of its `last` one, as they are meant to.
    /// Also whether it is certain that nothing else has.
    fn followers(&self, upload: &Upload, last: &ListedBatch) -> anyhow::Result<(Vec<String>, bool)> {
        let undoing = self.client.undone_by(&last.batch.batch, usize::MAX)?;
        let mut followers = Vec::new();
        for later in self.uploads[upload.position + 1..].iter().filter(|_| !undoing.is_empty()) {
            let (first, ids) = (self.first_id(later)?, undoing.iter().map(|it| &it.batch.batch));
            followers.extend(ids.filter(|id| number_of(id, first).is_some()).cloned());
        }
        let is_whole =
            last.withdrawn.is_none() && last.purged.is_none_or(|it| it.triples_left == it.triples_sent);
        // A token that is confined to datasets is not told of all batches that might undo it.
        let is_intact = is_whole && followers.len() == undoing.len() && self.client.own_datasets()?.is_none();
        Ok((followers, is_intact))
    }
}

/// For a file that has the bytes of the batch `id`, and not its rows.
pub(super) fn read_otherwise(upload: &Upload, id: &str) -> anyhow::Error {
    bad_input(format!(
        "{} has the name and hash of batch {id}, but other triples as it is read now. To apply those, give a new --id, \
         or pass --again, which with --replace ends all corrections of the graph",
        upload.title()
    ))
}
