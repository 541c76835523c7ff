//! `ingest --source`: a publisher's own patches, each of which makes the source's next release.
//!
//! One that has been saved changes nothing while it is the head, or a later file of the command is. Otherwise it needs `--again`,
//! unless it would change no row.

use tessera_api::Part;
use tessera_client::Target;

use super::ids::number_of;
use super::send::status_of;
use super::{Ingest, Upload};
use crate::exit::bad_input;

impl Ingest {
    pub(super) fn save_patch_of_source(&self, upload: &Upload) -> anyhow::Result<()> {
        let saved = self.saved_batches(upload)?;
        let delivery = self.delivery(Part::Own, None);
        let send_if = |id: &str, in_force_but_for| {
            let target = Target { delivery: Some(&delivery), in_force_but_for, ..self.target(upload, id) };
            self.report(upload, &self.send(upload, target, None)?)
        };
        let send = |id: &str| send_if(id, None);
        let Some(last) = saved.last().filter(|_| !self.args.again) else {
            return send(&self.next_id(upload, &saved)?);
        };
        let (id, head) =
            (&last.batch.batch, self.head_of(upload)?.map(|it| it.batch.batch).unwrap_or_default());
        let mut has_head = false;
        for own in &self.uploads[upload.position..] {
            has_head |= number_of(&head, self.first_id(own)?).is_some();
        }
        if !has_head || last.withdrawn.is_some() {
            if upload.id.is_none() && !head.is_empty() {
                let outcome = send_if(&self.next_id(upload, &saved)?, Some(&[]));
                if status_of(&outcome) != Some(412) {
                    return outcome;
                }
            }
            let advice = if upload.id.is_some() { "give a new --id" } else { "pass --again" };
            return Err(bad_input(format!(
                "{} was saved as batch {id}, which has since been replaced, dropped or withdrawn. To apply it anew, {advice}",
                upload.title()
            )));
        }
        // Only the cluster can tell whether an id of the user's is that of the same rows.
        if upload.id.is_some() { send(id) } else { self.report(upload, &self.pass_over(upload, id)?) }
    }
}
