//! Nodes seal records into very small volumes, pack their chunks, and reopen them. No record may be lost or changed on the way.

use std::sync::Arc;

use super::node::Process;
use super::promises::{ensure, machines_with};
use super::world::{Broken, State, World, label};
use crate::{
    Catalog, Chunk, Command, FileId, InputCommand, JobId, NewFile, Part, Purpose, Records, Seal, Upload,
    Volume,
};

const VOLUME_RECORDS: usize = 3;

impl State {
    pub fn records_in(&self, volume: &Volume) -> Arc<Records> {
        volume.labels.first().map(|label| self.volumes[&label.id].clone()).unwrap_or_default()
    }

    /// `catalog`, with all its records in view.
    pub fn whole(&self, catalog: &Catalog) -> Catalog {
        self.with(catalog, &catalog.inputs.ledger().volumes)
    }

    pub fn with(&self, catalog: &Catalog, volumes: &[Arc<Volume>]) -> Catalog {
        let mut whole = catalog.clone();
        volumes.iter().for_each(|volume| whole.put_in_view(&self.records_in(volume)));
        whole
    }
}

impl World {
    /// The true, latest state, with all its records in view.
    pub fn whole(&self) -> Catalog {
        let state = self.state();
        state.whole(&state.catalog)
    }

    /// The command that reopens the record of a batch, if that is sealed.
    pub fn reopening(&self, id: &str) -> Option<Command> {
        let state = self.state();
        state
            .catalog
            .inputs
            .ledger()
            .volumes
            .iter()
            .filter(|_| !state.catalog.inputs.batches().contains_key(id))
            .find_map(|volume| {
                let batches = vec![state.records_in(volume).batches.iter().find(|it| it.0 == id)?.clone()];
                let records = Arc::new(Records { batches, ..Records::default() });
                Some(InputCommand::Reopen { volume: volume.labels[0].id, records, all: false }.into())
            })
    }
}

/// The chunk at `offset` in a pack.
fn packed(file: FileId, offset: u32) -> Chunk {
    Chunk { file, triples: 1, part: Some(Part { offset, ..Part::default() }) }
}

impl Process {
    /// Any node does this, as if each took itself for the leader.
    pub async fn seal(self) -> Option<()> {
        let view = self.world.view(self.me.node);
        let old = view.next_to_seal(VOLUME_RECORDS)?;
        let work = async |job| {
            let (open, mut records) =
                (view.sealable(&old), Records::clone(&self.world.state().records_in(&old)));
            records.batches.retain(|(id, _)| !view.inputs.batches().contains_key(id));
            records.overlay(&open);
            let (new, files) = self.write_volume(&old, records, job, 0).await;
            self.propose(
                InputCommand::Seal { job, seal: Seal { old, new, digest: open.digest(), files } }.into(),
            )
            .await
        };
        self.with_job(Purpose::Merge, work).await
    }

    /// Writes a pack with all the chunks of `records`, and then their volume.
    pub async fn write_volume(
        &self,
        old: &Volume,
        mut records: Records,
        job: JobId,
        number: u64,
    ) -> (Arc<Volume>, Vec<NewFile>) {
        let chunks = records.batches.iter_mut().flat_map(|(_, batch)| &mut Arc::make_mut(batch).chunks);
        for (offset, chunk) in (0..).zip(chunks) {
            *chunk = Chunk { triples: chunk.triples, ..packed(FileId { job, number }, offset) };
        }
        let id = FileId::of_volume(job, number);
        let (new, mut files) = (old.holding(&records, vec![label(id)], label), Vec::new());
        self.world.state().volumes.insert(id, Arc::new(records));
        for id in new.files() {
            files.push(self.new_chunk(id).await.file);
        }
        (Arc::new(new), files)
    }

    /// Reopens a whole volume, as if it had lost a file.
    pub async fn reopen(self) -> Option<()> {
        let view = self.world.view(self.me.node);
        let volume =
            self.world.pick(view.inputs.ledger().volumes.iter().filter(|_| self.world.has_faults()))?;
        let records = self.world.state().records_in(volume);
        self.propose(InputCommand::Reopen { volume: volume.labels.first()?.id, records, all: true }.into())
            .await
            .map(drop)
    }

    /// Saves a few batches in a group. Their ids may be those of earlier batches.
    pub async fn upload_group(self) -> Option<()> {
        let work = async |job: JobId| {
            let (view, id) = (self.world.view(self.me.node), FileId { job, number: 0 });
            let (known, mut batches) = (self.world.state().whole(&view), Vec::new());
            for offset in 0..3 {
                let batch = format!("9{:05}", view.inputs.last_sequence() + self.world.below(8) as u64);
                let upload = Upload {
                    packed: vec![packed(id, offset)],
                    new_through: view.inputs.last_sequence(),
                    ..Upload::default()
                };
                batches.extend((!known.inputs.batches().contains_key(&batch)).then_some((batch, upload)));
            }
            let pack = self.new_chunk(id).await.file;
            // Long enough for another to save one of those ids, and for that record to be sealed.
            if self.world.has_faults() && self.world.one_in(4) {
                self.world.idle(100).await;
            }
            self.propose(InputCommand::SaveBatches { job, pack, batches }.into()).await
        };
        self.world.has_clients().then_some(())?;
        self.with_job(Purpose::Upload, work).await
    }
}

/// `before` and `now` have all their records in view.
pub fn check_command(state: &State, before: &Catalog, now: &Catalog) -> Result<(), Broken> {
    if !state.has_volumes {
        return Ok(());
    }
    for (id, old) in before.inputs.batches() {
        let is_kept = now.inputs.batches().get(id).is_some_and(|new| {
            let is_given_up = is_given_up(before, old, new);
            let old =
                if is_given_up { &crate::Batch { chunks: Vec::new(), ..(**old).clone() } } else { &**old };
            (new.acknowledgement(id), new.content_hash) == (old.acknowledgement(id), old.content_hash)
                && old.withdrawn.is_none_or(|version| new.withdrawn == Some(version))
                && (new.purged.is_some(), new.purged_in()) >= (old.purged.is_some(), old.purged_in())
        });
        ensure(is_kept, "kept", || format!("{id} was {old:?}, and is {:?}", now.inputs.batches().get(id)))?;
    }
    let has_versions = before
        .runs
        .main()
        .versions
        .iter()
        .all(|(number, old)| now.runs.main().versions.get(number) == Some(old));
    ensure(has_versions, "kept", || "the record of a version is gone".into())?;
    ensure(state.catalog.batch_count() == now.inputs.batches().len() as u64, "kept", || {
        "the count is wrong".into()
    })?;
    let new = now
        .inputs
        .ledger()
        .volumes
        .iter()
        .flat_map(|volume| volume.files())
        .filter(|id| !before.files.recorded().contains_key(id));
    Vec::from_iter(new).into_iter().try_for_each(|id| {
        ensure(machines_with(state, &[id]) >= 3, "copies", || format!("{id} was recorded early"))
    })
}

/// Whether a batch that was lost has just been withdrawn, perhaps once more, which gives up its chunks.
pub fn is_given_up(before: &Catalog, old: &crate::Batch, new: &crate::Batch) -> bool {
    let is_away =
        |it: &crate::Chunk| !before.files.recorded()[&it.file].holders.iter().any(|node| before.is_up(*node));
    (old.withdrawn.is_none() || (new.is_given_up() && !old.is_given_up()))
        && new.withdrawn.is_some()
        && new.chunks.is_empty()
        && old.chunks.iter().any(is_away)
}
