//! Saves small batches that arrive together with one job, one file and one command.
//!
//! The first to arrive *leads* a group. Others join while it waits for the group before, and then for its job. The group has one try.
//! Whoever is not on record after that goes on alone, as a large batch would, and so learns why.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_catalog::{Chunk, FileId, InputCommand, NewFile, Purpose, Upload};
use tessera_consensus::{GuardCheck, HasLeft, OpenJob, for_client, guarded, these_guards, this_client};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::label_of;
use tokio::sync::{OwnedMutexGuard, mpsc, oneshot};
use tokio::time::timeout;

use crate::Uploads;
use crate::packs::Pack;

/// A group that is held up for longer, as by a node that has stopped, does not hold up the next.
const WAIT_MAX: Duration = Duration::from_millis(100);

/// The groups of one node.
#[derive(Default)]
pub(crate) struct Groups {
    /// The way into the last group, which is closed once that has set out.
    gathering: Mutex<Option<mpsc::UnboundedSender<Member>>>,
    under_way: Arc<tokio::sync::Mutex<()>>,
}

struct Member {
    id: String,
    /// Without its chunks.
    upload: Upload,
    /// Each with the number of its triples.
    chunks: Vec<(u64, Bytes)>,
    has_client_left: HasLeft,
    guard: GuardCheck,
    is_confirmed: oneshot::Sender<()>,
}

/// What came of joining a group.
pub(crate) enum Grouped {
    /// The group's command has been applied, and is in the history files. It may have passed over the batch.
    Confirmed,
    /// The command may have been applied, or may yet be.
    Failed,
    /// Nobody else came. The batch is to be saved under this job, and the next group waits until the guard is dropped.
    Alone(OpenJob, Option<OwnedMutexGuard<()>>),
}

impl Uploads {
    pub(crate) async fn save_in_group(
        &self,
        id: String,
        upload: Upload,
        chunks: Vec<(u64, Bytes)>,
    ) -> Result<Grouped, Error> {
        let (is_confirmed, confirmation) = oneshot::channel();
        if let Some(mut arrivals) = self.groups.join(Member {
            id,
            upload,
            chunks,
            has_client_left: this_client(),
            guard: these_guards(),
            is_confirmed,
        }) {
            let under_way = timeout(WAIT_MAX, self.groups.under_way.clone().lock_owned()).await.ok();
            let job = self.node.consensus.open(Purpose::Upload).await?;
            let mut members = Vec::new();
            arrivals.close();
            while arrivals.recv_many(&mut members, usize::MAX).await > 0 {}
            if members.len() == 1 {
                return Ok(Grouped::Alone(job, under_way));
            }
            match self.save_together(&job, &members).await {
                Ok(()) => members.into_iter().for_each(|member| _ = member.is_confirmed.send(())),
                Err(error) => tracing::debug!(%error, "a group of batches could not be saved"),
            }
        }
        Ok(confirmation.await.map_or(Grouped::Failed, |()| Grouped::Confirmed))
    }

    async fn save_together(&self, job: &OpenJob, members: &[Member]) -> Result<(), Error> {
        let mut pack = Pack { id: FileId { job: job.id(), number: 0 }, content: Vec::new() };
        let mut batches = Vec::new();
        for Member { id, upload, chunks, .. } in members {
            let file = pack.id;
            let packed = chunks
                .iter()
                .map(|(triples, bytes)| pack.add(Chunk { file, triples: *triples, part: None }, bytes));
            batches.push((id.clone(), Upload { packed: packed.collect(), ..upload.clone() }));
        }
        let mut file = NewFile { label: label_of(pack.id, &pack.content), holders: Vec::new() };
        self.complete_copies(&mut file, pack.content.into()).await?;
        self.read_back(vec![&mut file]).await?;
        failpoint("group-before-save");
        let clients = Vec::from_iter(members.iter().map(|member| member.has_client_left.clone()));
        let save = self.node.propose(InputCommand::SaveBatches { job: job.id(), pack: file, batches }.into());
        let guards = Vec::from_iter(members.iter().map(|member| member.guard.clone()));
        let save = guarded(Arc::new(move |now| guards.iter().try_for_each(|check| check(now))), save);
        for_client(move || clients.iter().any(|has_left| has_left()), save).await?;
        failpoint("group-after-save");
        Ok(())
    }
}

impl Groups {
    /// Adds a member to the group that is gathering. If there is none it leads a new one, and gets the arrivals.
    fn join(&self, member: Member) -> Option<mpsc::UnboundedReceiver<Member>> {
        let mut gathering = self.gathering.lock();
        let member = match &*gathering {
            Some(group) => group.send(member).err()?.0,
            None => member,
        };
        let (group, arrivals) = mpsc::unbounded_channel();
        _ = gathering.insert(group).send(member);
        Some(arrivals)
    }
}
