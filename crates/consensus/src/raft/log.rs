//! openraft's log store. It is read from memory, and nothing is acknowledged before it is on disk.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::OptionFuture;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::disk::{Done, Write, Writer};
use crate::entry::{Entry, LogId, Types, Vote, bytes_of};
use crate::recovery::{InstanceId, LogEnd};
use crate::replica::Replica;
use crate::system::blocking;

const ENTRIES_PER_SNAPSHOT_MIN: usize = 1000;

#[derive(Clone)]
pub struct Log {
    pub path: PathBuf,
    contents: Arc<Mutex<Contents>>,
}

#[derive(Default)]
struct Contents {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
    snapshot: Option<Replica>,
    /// How many entries have been appended since a snapshot was last due, and their bytes.
    appended: (usize, usize),
    writer: Option<Writer>,
    /// The last entry that followers may have [committed in the leader's place](super::stand_in).
    passed_on: Option<LogId>,
    /// The end of the newest snapshot that has arrived. While it is being stored, the log may already have dropped committed entries that it covers.
    arrived: Option<LogId>,
}

impl Contents {
    fn write(&self, write: Write, done: Done) {
        match &self.writer {
            Some(writer) => writer.write(write, done),
            None => done(Err(io::Error::other("the instance has been stopped"))),
        }
    }

    /// Queues the write at once; the future only waits for it.
    fn written(&self, write: Write) -> impl Future<Output = io::Result<()>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.write(write, Box::new(|result| drop(sender.send(result))));
        async { receiver.await.map_err(io::Error::other)? }
    }

    /// Replaces the file by what is in memory.
    fn rewritten(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let covered = self.snapshot.as_ref().and_then(|snapshot| snapshot.applied);
        let later = self.entries.range(covered.next_index()..).map(|(_, entry)| entry.clone());
        self.written(Write::replace(self.snapshot.clone(), later.collect()))
    }
}

impl Log {
    pub async fn create(path: PathBuf) -> io::Result<Self> {
        let file = path.clone();
        let writer = Some(blocking(move || Writer::create(&file)).await??);
        Ok(Self { path, contents: Arc::new(Mutex::new(Contents { writer, ..Contents::default() })) })
    }

    /// Makes an empty log start after `replica`.
    pub async fn found(&self, id: InstanceId, replica: Replica) -> io::Result<()> {
        let term = replica.applied.map_or(0, |applied| applied.leader_id.term);
        self.contents.lock().vote = Some(Vote::new(term + 1, id));
        self.contents.lock().purged = replica.applied;
        self.save_snapshot(replica).await
    }

    pub fn snapshot(&self) -> Option<Replica> {
        self.contents.lock().snapshot.clone()
    }

    /// Replaces the snapshot and queues the write at once; the future only waits for that.
    pub fn save_snapshot(&self, replica: Replica) -> impl Future<Output = io::Result<()>> + use<> {
        let mut contents = self.contents.lock();
        // One that was being built must not replace a later one that was installed meanwhile.
        let is_latest = contents.snapshot.as_ref().is_none_or(|saved| saved.applied <= replica.applied);
        let written = is_latest.then(|| {
            contents.snapshot = Some(replica);
            contents.rewritten()
        });
        async { OptionFuture::from(written).await.unwrap_or(Ok(())) }
    }

    /// Whether a snapshot is due. It costs as much as the catalog is large, so the log first grows in proportion. It is then no longer due.
    pub fn take_snapshot_due(&self) -> bool {
        let mut contents = self.contents.lock();
        let ((entries, bytes), snapshot) = (contents.appended, contents.snapshot.as_ref());
        let is_long = entries >= ENTRIES_PER_SNAPSHOT_MIN && bytes >= snapshot.map_or(0, Replica::bytes) / 4;
        if is_long {
            contents.appended = (0, 0);
        }
        is_long
    }

    /// Where the log ends, including what is still on its way to the disk.
    pub fn log_end(&self) -> Option<LogEnd> {
        let contents = self.contents.lock();
        let snapshot = contents.snapshot.as_ref()?;
        let later = contents.entries.range(snapshot.applied.next_index()..).map(|(_, entry)| entry);
        let last = later.clone().next_back().map(|entry| entry.log_id).or(snapshot.applied)?;
        let instances = later.rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(instances) => Some(instances),
            _ => None,
        });
        Some(LogEnd::new(snapshot.epoch, last, instances.unwrap_or(snapshot.membership.membership())))
    }

    /// The index at which it ends, including what is still on its way to the disk.
    pub fn last_index(&self) -> u64 {
        let contents = self.contents.lock();
        let covered = contents.snapshot.as_ref().and_then(|snapshot| snapshot.applied).max(contents.purged);
        let last = contents.entries.keys().next_back().copied();
        last.max(covered.index()).max(contents.arrived.index()).unwrap_or(0)
    }

    /// Must come before a snapshot that ends there is installed.
    pub fn note_arrived(&self, end: Option<LogId>) {
        let arrived = &mut self.contents.lock().arrived;
        *arrived = end.max(*arrived);
    }

    /// The entries after an index, as far as they are kept. `None` unless the last was made by the leader that this instance
    /// follows, which shows that all of the log is that leader's.
    pub fn as_sent_by_leader(&self, after: u64) -> Option<AppendEntriesRequest<Types>> {
        let contents = self.contents.lock();
        let last = contents.entries.values().next_back()?.log_id;
        let vote = contents.vote.filter(|it| it.committed && it.leader_id.term == last.leader_id.term)?;
        let kept = contents.entries.get(&after).map(|entry| entry.log_id);
        let previous = kept.or(contents.purged.filter(|purged| purged.index >= after))?;
        let entries = Vec::from_iter(contents.entries.range(previous.index + 1..).map(|(_, it)| it.clone()));
        (previous.index + entries.len() as u64 == last.index).then_some(AppendEntriesRequest {
            vote,
            prev_log_id: Some(previous),
            entries,
            leader_commit: None,
        })
    }

    pub fn passed_on(&self) -> Option<LogId> {
        self.contents.lock().passed_on
    }

    /// Says whether that is news.
    pub fn note_passed_on(&self, last: Option<LogId>) -> bool {
        let passed_on = &mut self.contents.lock().passed_on;
        std::mem::replace(passed_on, last.max(*passed_on)) < last
    }

    /// The state after every entry, committed or not.
    pub fn replay(&self) -> Option<Replica> {
        let contents = self.contents.lock();
        let mut replica = contents.snapshot.clone()?;
        for (_, entry) in contents.entries.range(replica.applied.next_index()..) {
            replica.apply(entry);
        }
        Some(replica)
    }

    /// Waits until all that is in memory now is on disk.
    pub async fn flush(&self) -> io::Result<()> {
        let written = self.contents.lock().written(Write::Append(Vec::new()));
        written.await
    }

    /// If the file is damaged, writes it again and says how that went.
    pub async fn scrub(&self) -> Option<io::Result<()>> {
        let file = self.contents.lock().writer.as_ref()?.file.clone();
        if blocking(move || file.lock().is_intact()).await.ok()? {
            return None;
        }
        let rewritten = self.contents.lock().rewritten();
        Some(rewritten.await)
    }

    /// Says whether the file has all that is in memory.
    pub async fn close(&self) -> bool {
        let writer = self.contents.lock().writer.take();
        blocking(|| writer.is_some_and(Writer::close)).await.unwrap_or(false)
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let from = (range.start_bound().cloned(), std::ops::Bound::Unbounded);
        let contents = self.contents.lock();
        let entries = contents.entries.range(from).take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents.lock().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents.lock();
        let last = contents.entries.values().next_back().map(|entry| entry.log_id);
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: last.or(contents.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // openraft takes a saved vote to mean that every earlier write is durable too.
        self.flush().await?;
        self.contents.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        let mut contents = self.contents.lock();
        contents.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        contents.appended.0 += entries.len();
        contents.appended.1 += entries.iter().map(bytes_of).sum::<usize>();
        contents.write(Write::Append(entries), Box::new(|result| flushed.io_completed(result)));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.contents.lock().entries.split_off(&last.next_index());
        let written = self.contents.lock().written(Write::Truncate(last.next_index()));
        written.await
    }

    /// The disk dropped these entries when it stored the snapshot.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut contents = self.contents.lock();
        contents.entries = contents.entries.split_off(&(last.index + 1));
        contents.purged = Some(last);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
