//! One node's side of a comparison. It lasts as long as the channel from the comparison's leader, and leaves only chunks of the leader's job.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use tessera_difference::wire;
use tessera_node::Error;
use tessera_peer::Channel;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::messages::{Answer, BUSY_EVERY, CHANNEL, Effort, Entries, Fault, Open, Step, Summary};
use super::staged::discard;
use super::steps::{Follower, Wish};
use super::transfers::{Transfers, ended};
use crate::Uploads;

pub(super) fn serve(uploads: &Arc<Uploads>) {
    let (follower, receiver) = (uploads.clone(), uploads.clone());
    uploads.node.network.handle_channel(CHANNEL, move |channel| {
        let uploads = follower.clone();
        async move { _ = follow(uploads, channel).await }
    });
    uploads.node.network.handle(move |Entries { comparison, id, message, bytes }| {
        let (inbox, uploads) = (receiver.staged.shares.lock().get(&comparison).cloned(), receiver.clone());
        let receive = move || {
            let entries =
                wire::decode(&bytes).ok_or_else(|| io::Error::other("some hashes make no sense"))?;
            inbox.ok_or_else(ended)?.receive(&uploads, id, message, &entries)
        };
        async { spawn_blocking(receive).await.map_err(|it| it.to_string())?.map_err(|it| it.to_string()) }
    });
}

struct Leader {
    channel: Channel,
    wishes: mpsc::UnboundedReceiver<Wish>,
}

impl Leader {
    /// Says how some `work` has ended, and meanwhile that it goes on, or wants a task. Gives it up if the leader has left.
    async fn answer<T: Serialize>(
        &mut self,
        effort: &Mutex<Effort>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Option<()> {
        let (Channel { sender, receiver, .. }, mut work) = (&mut self.channel, std::pin::pin!(work));
        let outcome = loop {
            tokio::select! {
                outcome = &mut work => break outcome,
                Some(wish) = self.wishes.recv() => {
                    sender.send(&Answer::<()>::WantsTask).await.ok()?;
                    _ = wish.send(receiver.receive().await.ok()?);
                }
                () = tokio::time::sleep(BUSY_EVERY) => sender.send(&Answer::<()>::Busy).await.ok()?,
            }
        };
        let effort = std::mem::take(&mut *effort.lock());
        let answer = match outcome {
            Ok(done) => Answer::Done(done, effort),
            Err(error) if error.is_rejection() => Answer::Failed(error.to_string(), Fault::Release),
            Err(error) => {
                Answer::Failed(error.to_string(), if effort.is_cut { Fault::Link } else { Fault::Other })
            }
        };
        sender.send(&answer).await.ok()
    }
}

async fn follow(uploads: Arc<Uploads>, mut channel: Channel) -> Option<()> {
    // It must know the nodes, and that the leader is up. All do this at once, before each in turn is told to open.
    uploads.node.catalog().await.ok()?;
    let open: Open = channel.receiver.receive().await.ok()?;
    let (mut catalogs, leader) = (uploads.node.consensus.watch(), open.leader);
    let purged = catalogs.borrow().inputs.last_purge().version;
    let is_over = async {
        drop(catalogs.wait_for(|it| !it.is_up(leader) || it.inputs.last_purge().version != purged).await)
    };
    tokio::select! {
        done = take_steps(uploads.clone(), channel, open) => done,
        () = is_over => None,
    }
}

async fn take_steps(uploads: Arc<Uploads>, channel: Channel, open: Open) -> Option<()> {
    let (turn, mut opened) = (uploads.staged.with(&open.name, |it| it.turn.clone()), None);
    let ((wish, wishes), comparison, name) = (mpsc::unbounded_channel(), open.comparison, open.name.clone());
    let mut leader = Leader { channel, wishes };
    let opening = async {
        let turn = turn.lock_owned().await;
        // All leaders open their nodes in one order, so none waits for another that waits for it.
        let memory = uploads.memory_to_compare(open.rows).await;
        let (follower, summary) = open_with(uploads.clone(), open, wish)?;
        opened = Some((turn, memory, follower));
        Ok(summary)
    };
    leader.answer(&Mutex::default(), opening).await?;
    let (_turn, _memory, follower) = opened?;
    uploads.staged.shares.lock().insert(comparison, follower.transfers.inbox());
    let follower = scopeguard::guard(follower, |it| {
        it.transfers.end();
        discard((uploads.staged.shares.lock().remove(&comparison), it));
    });
    let effort = &follower.transfers.effort;
    loop {
        match leader.channel.receiver.receive().await.ok()? {
            Step::Sift(pass) => leader.answer(effort, follower.sift(pass)).await?,
            Step::Read(watch, shares) => leader.answer(effort, follower.read(watch, &shares)).await?,
            Step::Pair(will_narrow) => leader.answer(effort, follower.pair(will_narrow)).await?,
            Step::Narrow => leader.answer(effort, follower.narrow()).await?,
            Step::Pick(keeps_own) => leader.answer(effort, follower.pick(keeps_own)).await?,
            Step::Finish => leader.answer(effort, follower.finish()).await?,
            Step::WriteAll(keeps_own) => leader.answer(effort, follower.write_all(keeps_own)).await?,
            Step::DropSums => {
                uploads.staged.kept.drop_used(&follower.transfers.origin);
                leader.answer(effort, async { Ok(()) }).await?;
            }
            Step::DropRows => {
                discard(uploads.staged.with(&name, |it| it.take_rows()));
                return None;
            }
        }
    }
}

fn open_with(
    uploads: Arc<Uploads>,
    open: Open,
    wishes: mpsc::UnboundedSender<Wish>,
) -> Result<(Arc<Follower>, Summary), Error> {
    let (staged, catalog) =
        (uploads.staged.with(&open.name, |it| it.files.clone()), uploads.node.consensus.local());
    let (mut summary, mut files, mut sieve) = (Summary::default(), Vec::new(), None);
    for name in &open.files {
        let file = staged.get(name).filter(|it| it.key == open.plan.key);
        let (file, rows) = file
            .and_then(|it| Some((it, it.rows.as_ref()?)))
            .ok_or_else(|| Error::unavailable("it no longer has a file"))?;
        summary.sent.add(file.sent);
        summary.distinct.merge(&rows.distinct);
        summary.imports.extend(rows.imports.iter().cloned());
        let found = rows.sieve.as_ref().map(|it| it.found()).unwrap_or_default();
        files.push((rows.part.clone(), found.has_leads()));
        summary.found.merge(found);
        sieve = sieve.or_else(|| rows.sieve.clone());
    }
    if !open.nodes.iter().all(|node| catalog.is_up(*node)) {
        return Err(Error::unavailable("another node is down"));
    }
    summary.speed = uploads.staged.helping.lock().speed();
    summary.scopes = {
        let mut known = uploads.staged.scopes.lock();
        known.retain(|file, _| catalog.files.recorded().contains_key(file));
        known.clone()
    };
    let (transfers, (read, watch)) = (Transfers::new(uploads, &catalog, open), Default::default());
    summary.offers = transfers.uploads.staged.kept.offers(&transfers.origin);
    Ok((Follower { transfers, wishes, sieve, files: files.into(), read, watch }.into(), summary))
}
