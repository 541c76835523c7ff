//! A node's part in cleaning a closure.
//!
//! All that it remembers belongs to the leader's job, and goes with that. Only the first step may find nothing there, so a node that has
//! restarted since fails the job, and never takes a term that is in use for a dead one.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tessera_catalog::{FileId, Holder, JobId, Label, NewFile, NodeId};
use tessera_consensus::addressee;
use tessera_failpoints::failpoint;
use tessera_node::files::FileError;
use tessera_node::priority::spawn_in_background;
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_rdf::Terms;
use tessera_store::{Id, Partition, Usage, guarded, with_own_scratch};

use crate::{file_error, stage};

/// A call may take as long as it needs, while its node shows signs of life.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const FORGET_EVERY: Duration = Duration::from_secs(2);

/// One partition of the closure.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Share {
    pub job: JobId,
    pub partition: usize,
    pub partitions: usize,
    pub segments: Vec<Label>,
}

/// The first step: lists the predicates of the columns of tuples.
#[derive(Serialize, Deserialize)]
pub(super) struct Columns(pub Share);

/// Notes the terms that it uses, and the rules' `constants` that it has.
#[derive(Serialize, Deserialize)]
pub(super) struct Note {
    pub share: Share,
    pub columns: Arc<BTreeSet<Id>>,
    pub constants: Terms,
}

/// Notes what the tuples that are in use name, and says whether any of that was new.
#[derive(Serialize, Deserialize)]
pub(super) struct NoteColumns(pub Share, pub Arc<BTreeSet<Id>>);

/// Adds what each of some nodes has noted of a partition's terms.
#[derive(Serialize, Deserialize)]
pub(super) struct Fetch {
    pub job: JobId,
    pub from: Vec<(NodeId, usize)>,
}

#[derive(Serialize, Deserialize)]
struct Words(JobId, usize);

/// Writes its new segment, and gives that to as many of the `keepers` as it needs. This node is the first of them.
#[derive(Serialize, Deserialize)]
pub(super) struct Write {
    pub share: Share,
    pub columns: Arc<BTreeSet<Id>>,
    pub id: FileId,
    pub keepers: Vec<Holder>,
}

macro_rules! calls {
    ($($call:ident $name:literal -> $reply:ty;)*) => {$(
        impl Call for $call {
            const NAME: &'static str = $name;
            type Reply = Result<$reply, String>;
        }
    )*};
}

calls! {
    Columns "cleaning.columns" -> BTreeSet<Id>;
    Note "cleaning.note" -> ();
    NoteColumns "cleaning.note_columns" -> bool;
    Fetch "cleaning.fetch" -> ();
    Words "cleaning.words" -> Vec<u64>;
    Write "cleaning.write" -> NewFile;
}

/// Gives up once the catalog has that node down.
pub(super) async fn call<C, T>(node: &Node, to: NodeId, request: &C) -> Result<T, Error>
where
    C: Call<Reply = Result<T, String>>,
{
    node.call_while_up(to, request, SILENCE_MAX).await
}

struct Worker {
    node: Arc<Node>,
    jobs: RwLock<HashMap<JobId, Arc<RwLock<Usage>>>>,
}

pub(super) fn start(node: &Arc<Node>) {
    let worker = Arc::new(Worker { node: node.clone(), jobs: RwLock::default() });
    node.answer(&worker, Worker::columns);
    node.answer(&worker, Worker::note);
    node.answer(&worker, Worker::note_columns);
    node.answer(&worker, Worker::fetch);
    node.answer(&worker, Worker::words);
    node.answer(&worker, Worker::write);
    node.spawn("forgetting cleanings", async move {
        loop {
            tokio::time::sleep(FORGET_EVERY).await;
            worker.jobs.write().retain(|job, _| !worker.node.consensus.local().is_closed(*job));
        }
    });
}

impl Worker {
    fn usage(&self, job: JobId) -> Result<Arc<RwLock<Usage>>, Error> {
        self.jobs.read().get(&job).cloned().ok_or_else(|| Error::unavailable("a node has forgotten its part"))
    }

    /// Does `work` on a partition, in the background.
    async fn with_partition<T: Send + 'static>(
        &self,
        share: Share,
        work: impl FnOnce(&Partition, &RwLock<Usage>) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (store, usage) = (self.node.files.store.clone(), self.usage(share.job)?);
        let open_and_work = move || {
            let segments =
                share.segments.iter().map(|it| store.open_segment(*it)).collect::<Result<_, _>>()?;
            let partition = Partition::new(share.partition, segments);
            guarded(|| with_own_scratch(|| work(&partition, &usage)))
                .map_err(|error| file_error(&store, &error))
        };
        Ok(spawn_in_background(open_and_work).await.map_err(Error::internal)??)
    }

    async fn columns(self: Arc<Self>, Columns(share): Columns) -> Result<BTreeSet<Id>, Error> {
        self.jobs.write().entry(share.job).or_insert_with(|| Arc::new(Usage::new(share.partitions).into()));
        self.with_partition(share, |partition, _| partition.columns()).await
    }

    async fn note(self: Arc<Self>, Note { share, columns, constants }: Note) -> Result<(), Error> {
        let note = move |partition: &Partition, usage: &RwLock<Usage>| {
            let constants = Vec::from_iter(partition.ids(&constants).into_iter().flatten());
            usage.write().note(&constants);
            partition.note_usage(&columns, |ids| _ = usage.write().note(ids));
        };
        self.with_partition(share, note).await
    }

    async fn note_columns(self: Arc<Self>, NoteColumns(share, columns): NoteColumns) -> Result<bool, Error> {
        self.with_partition(share, move |partition, usage| {
            partition.note_columns(&columns, &mut usage.write())
        })
        .await
    }

    async fn fetch(self: Arc<Self>, Fetch { job, from }: Fetch) -> Result<(), Error> {
        let usage = self.usage(job)?;
        for (node, partition) in from {
            let (words, usage) = (call(&self.node, node, &Words(job, partition)).await?, usage.clone());
            spawn_in_background(move || usage.write().add_words(partition, &words))
                .await
                .map_err(Error::internal)?;
        }
        Ok(())
    }

    async fn words(self: Arc<Self>, Words(job, partition): Words) -> Result<Vec<u64>, Error> {
        let usage = self.usage(job)?;
        spawn_in_background(move || usage.read().words(partition).to_vec()).await.map_err(Error::internal)
    }

    async fn write(self: Arc<Self>, Write { share, columns, id, keepers }: Write) -> Result<NewFile, Error> {
        let (node, own) = (&self.node, self.node.clone());
        let write = move |partition: &Partition, usage: &RwLock<Usage>| {
            let (config, store) = (&own.config, &own.files.store);
            let memory_bytes = own.reasoning_bytes() / (8 * config.workers as u64);
            let label =
                stage(store, id, &partition.cleaned(&usage.read(), &columns, (memory_bytes, &config.data)))?;
            store.adopt(&[label])?;
            Ok::<_, FileError>(label)
        };
        let (label, catalog) = (self.with_partition(share, write).await??, node.consensus.local());
        failpoint("purge-after-segment");
        let copy = async |to: NodeId| {
            catalog.members.nodes().get(&to).ok_or(FileError::Missing(id))?;
            node.while_up(to, node.files.copy(&addressee(&catalog, to), vec![label])).await?
        };
        let is_kept_by = |holders: &[Holder]| catalog.keeps_partition(holders.iter().map(|it| it.node));
        let (mut holders, mut failure) = (keepers[..1].to_vec(), None);
        for keeper in &keepers[1..] {
            if is_kept_by(&holders) {
                break;
            }
            match copy(keeper.node).await {
                Ok(()) => holders.push(*keeper),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| !is_kept_by(&holders)).map_or(Ok(NewFile { label, holders }), |it| Err(it.into()))
    }
}
