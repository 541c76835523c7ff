//! Takes in an upload that has no turn yet. Meanwhile it costs a socket and a nameless file, and no thread or parser.
//!
//! All spools together have at most half of the disk's room, and one sender's a third. A purge ends them, since one may be the retry of what it erases.

use std::io::{self, Read, Write};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use tempfile::{SpooledTempFile, spooled_tempfile_in};
use tessera_node::Error;

use crate::Uploads;
use crate::scratch::Scratch;
use crate::turns::{BySender, Turn, in_time};

const MEMORY_BYTES_MAX: usize = 16 << 10;

/// The bytes in spools.
pub(crate) struct Spooled {
    all: Arc<AtomicU64>,
    by_sender: BySender<AtomicU64>,
}

impl Spooled {
    pub fn new() -> Self {
        Self { all: Arc::default(), by_sender: BySender::new() }
    }
}

/// The start of an upload, or all of it.
pub struct Spool {
    file: Scratch<SpooledTempFile>,
    /// Of all senders, and of its own.
    counts: [Arc<AtomicU64>; 2],
}

impl Spool {
    /// Says whether it may take more, on a disk with so much room.
    fn append(&mut self, part: &[u8], room_bytes: u64) -> io::Result<bool> {
        self.file.write_all(part)?;
        let [all, own] = self.counts.each_ref().map(|count| count.fetch_add(part.len() as u64, Relaxed));
        Ok(!self.file.get_ref().is_rolled() || all.max(2 * own) < room_bytes)
    }
}

impl Read for Spool {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read(buffer)?;
        // The rest of the upload may take hours.
        if bytes == 0 && !buffer.is_empty() {
            *self = Self { file: Scratch::new(SpooledTempFile::new(0)), counts: self.counts.clone() };
        }
        Ok(bytes)
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.counts.iter().for_each(|count| _ = count.fetch_sub(self.file.written_bytes(), Relaxed));
    }
}

impl Uploads {
    /// A turn for an upload, and what had to be taken of its `parts` before there was one.
    pub async fn admit(
        &self,
        sender: &str,
        parts: &mut (impl Stream<Item = io::Result<Bytes>> + Unpin),
    ) -> Result<(Turn, Spool), Error> {
        let counts = [self.spooled.all.clone(), self.spooled.by_sender.get(sender, 0.into())];
        let mut spool = Spool {
            file: Scratch::new(spooled_tempfile_in(MEMORY_BYTES_MAX, &self.node.config.data)),
            counts,
        };
        let receive = async {
            let (mut streaming, mut has_room) = (pin!(self.turns.streaming()), true);
            let turn = loop {
                if !has_room {
                    break in_time(streaming).await?;
                }
                let part = tokio::select! {
                    biased;
                    turn = &mut streaming => break turn,
                    part = parts.try_next() => part.map_err(tessera_rdf::Error::from)?,
                };
                let Some(part) = part else {
                    // It keeps its place in that queue.
                    tokio::select! {
                        turn = streaming => break turn,
                        turn = self.turns.take(sender) => break turn?,
                    }
                };
                let appended = self
                    .node
                    .files
                    .on_disk(move |store| Ok((spool.append(&part, store.room_bytes()?)?, spool)));
                (has_room, spool) = appended.await?;
            };
            spool.file.begin_reading().map_err(Error::unavailable)?;
            Ok((turn, spool))
        };
        let (mut catalogs, purged) =
            (self.node.consensus.watch(), self.node.consensus.local().inputs.last_purge().version);
        let until_purge =
            async { drop(catalogs.wait_for(|now| now.inputs.last_purge().version != purged).await) };
        tokio::select! {
            biased;
            admitted = receive => admitted,
            () = until_purge => Err(Error::unavailable("there was a purge while the upload waited for its turn")),
        }
    }
}

#[test]
fn spools_leave_room_on_the_disk_and_to_other_senders() {
    const DISK_BYTES: u64 = 600;
    let spooled = Spooled::new();
    let fill = |sender| {
        let counts = [spooled.all.clone(), spooled.by_sender.get(sender, 0.into())];
        let mut spool = Spool { file: Scratch::new(SpooledTempFile::new(0)), counts };
        while spool.append(&[7], DISK_BYTES - spooled.all.load(Relaxed)).unwrap() {}
        spool
    };
    let [mut first, rest @ ..] = ["a", "a", "b", "c"].map(fill);
    assert_eq!((first.file.written_bytes(), rest.map(|spool| spool.file.written_bytes())), (201, [1, 99, 1]));
    first.file.begin_reading().unwrap();
    assert_eq!((io::copy(&mut first, &mut io::sink()).unwrap(), spooled.all.load(Relaxed)), (201, 0));
}
