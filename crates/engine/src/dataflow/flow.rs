//! Bounds the memory of messages on their way, however many processes send to one.
//!
//! Waves bound what each worker sends, but not what one is sent. So each queue on the way has a limit of its own:
//!
//! | queue | when it is full |
//! |---|---|
//! | from the router to a worker, which may be busy for minutes | the router parks messages in a file |
//! | from the sockets to the router | the sockets are not read |
//! | from the router to the sockets | workers begin no new wave, and nothing is taken in that would have to be passed on |
//!
//! Nothing waits in a circle: the last hop is read whatever else is full. See journal/memory-of-links.md.

use std::{
    path::PathBuf,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use tessera_store::Blocks;

use super::{
    grid::Hop,
    message::{MessageBody, Recipient},
    transport::Packet,
};
use crate::execution::Execution;

/// What the sockets of one hop may read between two looks of the router.
const UNREAD_BYTES_MAX: usize = 8 << 20;
/// A file goes when its last message has been taken, and takes no more once it has this size.
const FILE_BYTES: u64 = 64 << 20;

/// One for each process.
#[derive(Default)]
pub(crate) struct Flow {
    /// For the queue to the workers, and for that to the sockets.
    bytes_max: AtomicUsize,
    scratch: Mutex<PathBuf>,
    /// The encoded messages that workers have yet to take, but for those that are parked.
    backlog_bytes: AtomicUsize,
    hops: [Arc<Sluice>; 3],
}

/// Counts what passes the sockets of one hop.
#[derive(Default)]
pub(crate) struct Sluice {
    /// Since the router last looked. `None` while no router looks, and then there is no limit.
    unread_bytes: Mutex<Option<usize>>,
    opened: Condvar,
    unsent_bytes: AtomicUsize,
}

/// The router's part. Once it is dropped, nothing is held up.
pub(super) struct Keeper<'a> {
    flow: &'a Flow,
    file: std::sync::Weak<Mutex<Blocks>>,
}

/// What these locks guard is sound even after a panic.
pub(super) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn take_off(count: &AtomicUsize, bytes: usize) {
    _ = count.fetch_update(Relaxed, Relaxed, |before| Some(before.saturating_sub(bytes)));
}

impl Flow {
    /// It has no limits until it is [given an execution](Self::serve).
    pub fn new() -> Self {
        Self { bytes_max: usize::MAX.into(), ..Self::default() }
    }

    /// Sets the limits to what the waves allow if all workers are sent alike. So only skew reaches them.
    pub fn serve(&self, execution: &Execution) {
        let budget = execution.budget();
        locked(&self.scratch).clone_from(&execution.tuning.scratch);
        self.bytes_max
            .store(execution.workers * budget.wave_bytes * (budget.waves_ahead as usize + 1), Relaxed);
    }

    pub fn sluice(&self, hop: Hop) -> &Arc<Sluice> {
        &self.hops[hop as usize]
    }

    pub(super) fn keeper(&self) -> Keeper<'_> {
        Keeper { flow: self, file: std::sync::Weak::new() }
    }

    /// Whether workers should wait before they send more.
    pub(super) fn is_congested(&self) -> bool {
        self.hops.iter().map(|it| it.unsent_bytes.load(Relaxed)).sum::<usize>() > self.bytes_max.load(Relaxed)
    }

    /// A worker has taken a message that the router handed it. Returns it as it was before.
    pub(super) fn take(&self, body: MessageBody) -> MessageBody {
        match body {
            MessageBody::Encoded(ref bytes) => take_off(&self.backlog_bytes, bytes.len()),
            MessageBody::Parked { .. } => return MessageBody::Encoded(body.into_encoded()),
            MessageBody::Plain(..) => {}
        }
        body
    }
}

impl Keeper<'_> {
    /// The router is about to take all that has come over a hop.
    pub fn look(&self, hop: Hop) {
        let onward_bytes = self.flow.sluice(Hop::Column).unsent_bytes.load(Relaxed);
        if hop == Hop::Column || onward_bytes <= self.flow.bytes_max.load(Relaxed) {
            self.flow.sluice(hop).open(Some(0));
        }
    }

    /// Counts a packet that is about to go to the workers, and parks what is too much. `copies` says how many get a message.
    pub fn hand_over(&mut self, packet: &mut Packet, copies: impl Fn(Recipient) -> usize) {
        let Flow { bytes_max, scratch, backlog_bytes, .. } = self.flow;
        for envelope in &mut packet.envelopes {
            for message in &mut envelope.messages {
                let MessageBody::Encoded(bytes) = &message.body else { continue };
                let all_bytes = bytes.len() * copies(envelope.to);
                if backlog_bytes.load(Relaxed) + all_bytes <= bytes_max.load(Relaxed) {
                    backlog_bytes.fetch_add(all_bytes, Relaxed);
                    continue;
                }
                let file = self.file.upgrade().filter(|file| locked(file).bytes() < FILE_BYTES);
                let file = file.unwrap_or_else(|| Arc::new(Blocks::new(Some(&locked(scratch))).into()));
                self.file = Arc::downgrade(&file);
                let block = locked(&file).len();
                locked(&file).push(bytes);
                message.body = MessageBody::Parked { file, block, bytes: bytes.len() };
            }
        }
    }
}

impl Drop for Keeper<'_> {
    fn drop(&mut self) {
        self.flow.hops.iter().for_each(|sluice| sluice.open(None));
    }
}

impl Sluice {
    fn open(&self, unread_bytes: Option<usize>) {
        if std::mem::replace(&mut *locked(&self.unread_bytes), unread_bytes) > Some(UNREAD_BYTES_MAX) {
            self.opened.notify_all();
        }
    }

    /// Returns when a socket may be read.
    pub(super) fn await_room(&self) {
        drop(self.opened.wait_while(locked(&self.unread_bytes), |bytes| *bytes > Some(UNREAD_BYTES_MAX)));
    }

    pub(super) fn note_read(&self, bytes: usize) {
        locked(&self.unread_bytes).iter_mut().for_each(|unread| *unread += bytes);
    }

    /// Must come before those bytes can be written.
    pub(super) fn note_queued(&self, bytes: usize) {
        self.unsent_bytes.fetch_add(bytes, Relaxed);
    }

    /// Timely's own messages are counted only here, so the count errs low.
    pub(super) fn note_written(&self, bytes: usize) {
        take_off(&self.unsent_bytes, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataflow::{
        message::{Address, Message},
        transport::Envelope,
    };

    fn flow(bytes_max: usize) -> Flow {
        Flow { bytes_max: bytes_max.into(), scratch: std::env::temp_dir().into(), ..Flow::default() }
    }

    #[test]
    fn what_many_send_to_a_busy_worker_waits_in_a_file() {
        let flow = flow(10_000);
        let mut keeper = flow.keeper();
        for _exchange in 0..2 {
            let envelope = |from: usize| {
                let body = MessageBody::Encoded(vec![from as u8; 1_000]);
                let message = Message { channel: 0, address: Address::Partition(0), items: 0, body };
                Envelope { from, to: Some(0), exchange: 0, messages: vec![message] }
            };
            let mut packet = Packet { envelopes: (0..200).map(envelope).collect(), ..Packet::default() };
            keeper.hand_over(&mut packet, |_| 1);
            let bodies =
                Vec::from_iter(packet.envelopes.into_iter().flat_map(|it| it.messages).map(|it| it.body));
            assert_eq!(bodies.iter().filter(|it| matches!(it, MessageBody::Encoded(_))).count(), 10);
            for (from, body) in bodies.into_iter().enumerate() {
                assert!(
                    matches!(flow.take(body), MessageBody::Encoded(bytes) if bytes == [from as u8; 1_000])
                );
            }
            assert!(keeper.file.upgrade().is_none());
        }
    }

    #[test]
    fn full_sockets_hold_up_the_workers_and_the_first_hop_but_never_the_last() {
        let flow = flow(10_000);
        let keeper = flow.keeper();
        let is_shut = |hop| *locked(&flow.sluice(hop).unread_bytes) > Some(UNREAD_BYTES_MAX);
        let flood_and_look = || {
            [Hop::Row, Hop::Column].map(|hop| {
                flow.sluice(hop).note_read(UNREAD_BYTES_MAX + 1);
                keeper.look(hop);
                is_shut(hop)
            })
        };
        assert_eq!((flood_and_look(), flow.is_congested()), ([false, false], false));
        flow.sluice(Hop::Column).note_queued(10_001);
        assert_eq!((flood_and_look(), flow.is_congested()), ([true, false], true));
        std::thread::scope(|scope| {
            scope.spawn(|| flow.sluice(Hop::Row).await_room());
            flow.sluice(Hop::Column).note_written(10_100);
            keeper.look(Hop::Row);
        });
        assert!(!flow.is_congested());
    }
}
