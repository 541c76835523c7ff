//! What each process does by itself: join, repair, collect, take uploads, merge and read.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessera_api::{BatchKind, Source};

use super::world::{World, give_way, label};
use super::{planted, promises};
use crate::{
    Command, DraftCommand, FileCommand, FileId, Holder, InputCommand, JobId, MemberCommand, NewChunk,
    NewFile, NodeId, Outcome, Purpose, Slot, Upload, policy,
};

#[derive(Clone)]
pub struct Process {
    pub world: World,
    pub me: Holder,
    watch: Rc<RefCell<policy::Watch>>,
}

pub fn start(world: &World, node: NodeId) {
    world.computer(node).is_running = true;
    world.catch_up(node);
    let me = Holder { node, incarnation: world.computer(node).profile.incarnation };
    let process = Process { world: world.clone(), me, watch: Rc::new(policy::Watch::new(node).into()) };
    process.repeat(4, Process::report_in);
    process.repeat(6, Process::collect);
    process.repeat(2, Process::repair);
    process.repeat(150, Process::upload);
    process.repeat(60, Process::merge);
    process.repeat(200, Process::read);
    if world.state().has_volumes {
        process.repeat(10, Process::seal);
        process.repeat(600, Process::reopen);
        process.repeat(150, Process::upload_group);
    }
    if world.state().has_releases {
        process.repeat(100, Process::release);
        process.repeat(30, Process::fold);
        process.repeat(20, Process::collect_releases);
    }
    if world.state().has_drafts {
        process.repeat(40, Process::curate);
    }
    if world.state().has_purges {
        process.repeat(20, Process::rewrite);
        process.repeat(6, Process::erase);
    }
}

impl Process {
    fn repeat<F: Future + 'static>(&self, pause: usize, activity: fn(Self) -> F) {
        let process = self.clone();
        self.world.spawn(Some(self.me), async move {
            loop {
                process.world.idle(pause).await;
                activity(process.clone()).await;
            }
        });
    }

    pub async fn propose(&self, command: Command) -> Option<Outcome> {
        let outcome = self.world.propose(command).await?;
        self.world.catch_up(self.me.node);
        Some(outcome)
    }

    /// Does some work under a job, and closes it if the work did not.
    pub async fn with_job(
        &self,
        purpose: Purpose,
        work: impl AsyncFnOnce(JobId) -> Option<Outcome>,
    ) -> Option<()> {
        // The real node sweeps up the jobs that it never heard of; here opening cannot time out.
        let Outcome::Job(job) =
            self.world.apply(FileCommand::Open { owner: self.me, purpose }.into()).ok()?
        else {
            unreachable!()
        };
        self.world.catch_up(self.me.node);
        give_way().await;
        if work(job).await.is_none() && !planted("unclosed-job") {
            self.propose(FileCommand::Close { job }.into()).await;
        }
        Some(())
    }

    async fn report_in(self) {
        let (Self { world, me, .. }, view) = (&self, self.world.view(self.me.node));
        let has = |id: &FileId| world.computer(me.node).files.contains(id);
        if view.holder(me.node) != Some(*me) {
            let profile = world.computer(me.node).profile.clone();
            self.propose(MemberCommand::Join { profile }.into()).await;
        } else if !view.is_up(me.node) {
            let recorded = view.files_on(me.node).map(|(id, _)| id);
            let missing = recorded.filter(|id| !has(id) && !planted("unchecked-disk")).collect();
            self.propose(MemberCommand::Ready { holder: *me, missing }.into()).await;
        }
    }

    async fn collect(self) {
        let (view, node) = (self.world.view(self.me.node), self.me.node);
        let is_unknown =
            |id: &FileId| planted("collect-while-open") && !view.files.recorded().contains_key(id);
        self.world.computer(node).files.retain(|id| !view.is_garbage(*id, node) && !is_unknown(id));
        promises::check_disks(&mut self.world.state());
    }

    async fn repair(self) {
        let (Self { world, me, .. }, view) = (&self, self.world.view(self.me.node));
        let repair = self.watch.borrow_mut().look(&view);
        assert_eq!(
            repair,
            policy::Watch::new(me.node).look(&view),
            "a look at what has changed misses nothing"
        );
        assert!(view.files_on(me.node).map(|(id, _)| id).eq(self.watch.borrow().held().iter().copied()));
        let policy::Repair { mut fetch, release, stand_in } = repair;
        // As if the first in line were always late.
        fetch.extend(stand_in.iter().filter(|(_, place)| *place == 1).map(|(id, _)| *id));
        for (slot, attempt) in Slot::ALL.into_iter().filter_map(|slot| Some((slot, view.attempt(slot)?))) {
            let (closure, long) = (view.checkpointed(slot), Duration::MAX);
            for (partition, segments) in (0..).zip(&closure.partitions) {
                let finished = attempt.is_finished(closure).then_some(long);
                if policy::is_due_to_fetch(&view, slot, (partition, me.node), long, finished) {
                    fetch.extend(segments);
                }
            }
        }
        if !release.is_empty() {
            let files =
                release.into_iter().map(|id| (id, view.members.nodes().keys().copied().collect())).collect();
            self.propose(FileCommand::Release { node: me.node, files }.into()).await;
        }
        if planted("fetch-without-job") {
            fetch.retain(|id| world.can_read(*id) && world.put(me.node, *id));
            world.idle(10).await;
        }
        if !fetch.is_empty() {
            let work = async |job| {
                let mut files = fetch.clone();
                files.retain(|id| {
                    planted("fetch-without-job") || (world.can_read(*id) && world.put(me.node, *id))
                });
                self.propose(FileCommand::Fetched { job, files }.into()).await
            };
            self.with_job(Purpose::Fetch(fetch.clone()), work).await;
        }
    }

    /// Copies a new file to those of the nodes that take it.
    pub async fn spread(&self, id: FileId, nodes: &[NodeId]) -> NewFile {
        let mut holders = Vec::new();
        for node in nodes {
            let holder = self.world.view(self.me.node).holder(*node);
            give_way().await;
            let is_skipped = planted("early-acknowledgement") && !holders.is_empty();
            holders.extend(holder.filter(|_| is_skipped || self.world.put(*node, id)));
        }
        NewFile { label: label(id), holders }
    }

    pub async fn new_chunk(&self, id: FileId) -> NewChunk {
        let view = self.world.view(self.me.node);
        let mut nodes = policy::chunk_holders(&view, id, &[], &view.usable_nodes());
        nodes.truncate(view.settings.copies().batch);
        NewChunk { file: self.spread(id, &nodes).await, triples: 1 }
    }

    async fn upload(self) {
        let work = async |job: JobId| {
            let chunks = vec![self.new_chunk(FileId { job, number: 0 }).await];
            // Now and then a client repeats an id, with the same content or not.
            let batch = format!("{:04}", job.0 - self.world.one_in(8) as u64 * (job.0 % 16));
            // Facts are known by their batch's id, so a draft's ids must not clash with others and be renamed.
            let draft = super::drafts::choose(&self.world);
            let batch = format!("{}{batch}", draft.as_ref().map_or("", |it| &it.name));
            let content_hash = [self.world.one_in(4).into(); 32];
            let kind = if job.0.is_multiple_of(7) { BatchKind::Patch } else { BatchKind::Add };
            let view = self.world.computer(self.me.node).view.clone();
            if !view.inputs.batches().contains_key(&batch)
                && self.world.state().whole(&view).inputs.batches().contains_key(&batch)
            {
                return None;
            }
            let upload = Upload {
                new_through: view.inputs.last_sequence(),
                content_hash,
                chunks,
                source: Source { kind, traces: super::datasets::traces(&batch), ..Source::default() },
                ..Upload::default()
            }
            .into();
            match draft {
                Some(draft) => {
                    self.propose(
                        DraftCommand::SaveInDraft { job, draft, batch, upload, request: None }.into(),
                    )
                    .await
                }
                None => self.propose(InputCommand::SaveBatch { job, batch, upload }.into()).await,
            }
        };
        if self.world.has_clients() {
            self.with_job(Purpose::Write, work).await;
        }
    }

    async fn merge(self) -> Option<()> {
        let (world, view) = (&self.world, self.world.view(self.me.node));
        let closures = view.latest_closures().filter(|_| world.has_clients());
        let partitions = closures.flat_map(|it| it.partitions.iter().zip(view.homes_at_hand(it)));
        let (segments, homes) = &world.pick(partitions.filter(|(segments, _)| segments.len() > 1))?;
        let replaced = segments[world.below(segments.len() - 1)..][..2].to_vec();
        let work = async |job| {
            let id = FileId { job, number: 0 };
            if world.computer(self.me.node).view.is_purged(replaced[0]) {
                return None;
            }
            let facts = replaced.iter().flat_map(|id| world.state().contents[id].clone()).collect();
            world.state().contents.insert(id, facts);
            let merged = self.spread(id, homes).await;
            self.propose(FileCommand::Merge { job, merges: vec![(replaced.clone(), merged)] }.into()).await
        };
        self.with_job(Purpose::Merge, work).await
    }

    async fn read(self) -> Option<()> {
        let world = &self.world;
        let version =
            *world.view(self.me.node).runs.main().closures.keys().next().filter(|_| world.has_clients())?;
        let work = async |job| {
            world.state().being_read.push((job, version));
            world.idle(100).await;
            world.state().being_read.retain(|(reader, _)| *reader != job);
            None
        };
        self.with_job(if planted("unpinned-reader") { Purpose::Write } else { Purpose::Read(version) }, work)
            .await
    }
}
