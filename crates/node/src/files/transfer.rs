//! Moves files between nodes, in parts of bounded size.
//!
//! What lands is checked against the label of the file that was asked for, so neither the network nor
//! a corrupt or foreign source can make a bad copy look good. A source that sent a bad copy checks its own.
//!
//! Large parts have some room together until they have been sent. While that is taken, parts are small, so no transfer waits for another.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::{FileId, Label};
use tessera_peer::{Addressee, Call, Lane, PeerError, Room};
use tokio::sync::OwnedSemaphorePermit;

use super::stored::{PART_BYTES_MAX, Part, label_of};
use super::{FileError, FileStore, Files};

/// For one part. Generous: callers that have somewhere else to go stop waiting sooner.
const CALL_TIME_MAX: Duration = Duration::from_secs(30);
/// The last part has the whole file checked and synced, beside the files of up to eight other senders.
const INSTALLED_BYTES_PER_SECOND_MIN: u64 = 1_000_000;
/// A write that waits its turn on a node that gives signs of life may take so many times as long.
const QUEUED_FACTOR_MAX: u32 = 10;
/// For reading a whole file of many gigabytes.
const VERIFY_TIME_MAX: Duration = Duration::from_secs(300);
/// The parts that need no room. A node writes to few others at once, but all may read from it.
const SMALL_WRITE_BYTES: u64 = 1 << 20;
const SMALL_READ_BYTES: u64 = 128 << 10;
/// An update or a thin round waits for such a write, which with its labels still shares a connection.
const PROMPT_WRITE_BYTES: usize = 48 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Write {
    parts: Vec<Part>,
    /// The size of the files of clients' batches that these parts begin. Only the sender is sure to know of their jobs.
    upload_bytes: u64,
}

impl Write {
    fn carry_out(self, store: &FileStore) -> Result<(), FileError> {
        if self.upload_bytes > 0 {
            store.admit_upload(self.upload_bytes)?;
        }
        store.write(&self.parts)
    }
}

impl Call for Write {
    const NAME: &'static str = "files.write";
    type Reply = Result<(), FileError>;

    fn lane(&self) -> Lane {
        let bytes: usize = self.parts.iter().map(|part| part.bytes.len()).sum();
        if bytes > PROMPT_WRITE_BYTES { Lane::Bulk } else { Lane::Ordinary }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Read {
    pub id: FileId,
    pub offset: u64,
    pub transfer: u64,
}

impl Call for Read {
    const NAME: &'static str = "files.read";
    const HAS_BULK_REPLY: bool = true;
    type Reply = Result<Part, FileError>;

    fn lane(&self) -> Lane {
        Lane::Bulk
    }
}

#[derive(Serialize, Deserialize)]
struct Verify(FileId);

impl Call for Verify {
    const NAME: &'static str = "files.verify";
    type Reply = Result<u64, FileError>;
}

impl Files {
    /// Answers other nodes' requests for this node's files.
    pub(super) fn serve(&self, copies_bytes: u64) {
        self.network.set_quota::<Write>(copies_bytes, self.store.root.clone());
        let files = self.clone();
        self.network.handle(move |write: Write| {
            files.on_disk(move |store| {
                // Without the catalog a node cannot name the cluster in a file. Nor would its copy count.
                store.cluster().ok_or_else(|| FileError::Peer("the node is starting".into()))?;
                write.carry_out(store)
            })
        });
        let files = self.clone();
        self.network.handle_with_room(move |Read { id, offset, transfer }| {
            let sending = files.sending.clone();
            let read = files.on_disk(move |store| {
                let mut room = None;
                let part = store.read_part(id, offset, transfer, |left_bytes| {
                    let bytes_max;
                    (bytes_max, room) = room_for_part(&sending, left_bytes, SMALL_READ_BYTES);
                    bytes_max
                })?;
                Ok((part, room))
            });
            async { read.await.map_or_else(|error| (Err(error), None), |(part, room)| (Ok(part), room)) }
        });
        let files = self.clone();
        self.network.handle(move |Verify(id)| files.verify_local(id));
    }

    /// Makes a new file durable on `node`, which may be this one.
    pub async fn put(&self, node: &Addressee, label: Label, content: Bytes) -> Result<(), FileError> {
        let whole = Part::whole(label, content);
        let mut offset = 0;
        loop {
            let (bytes_max, _room) = room_for_part(&self.sending, label.bytes - offset, SMALL_WRITE_BYTES);
            let end = label.bytes.min(offset + bytes_max);
            let bytes = whole.bytes.slice(offset as usize..end as usize);
            self.write(node, vec![Part { offset, bytes, ..whole }]).await?;
            if end == label.bytes {
                return Ok(());
            }
            offset = end;
        }
    }

    /// Makes local or staged files durable on `node`. Small ones share a call, and so a wait for its disk.
    pub async fn copy(&self, node: &Addressee, labels: Vec<Label>) -> Result<(), FileError> {
        self.copy_with_pauses(node, labels, || std::future::ready(())).await
    }

    /// The same, but each call first waits for a `pause`. The receiver gives up a file that stands still for two minutes.
    pub async fn copy_with_pauses<Pause: Future<Output = ()>>(
        &self,
        node: &Addressee,
        labels: Vec<Label>,
        pause: impl Fn() -> Pause,
    ) -> Result<(), FileError> {
        let transfer = fastrand::u64(..);
        let mut left: Vec<_> = labels.iter().map(|&label| (label, 0)).collect();
        while !left.is_empty() {
            pause().await;
            let left_bytes = left.iter().map(|(label, offset)| label.bytes - offset).sum();
            let (bytes_max, _room) = room_for_part(&self.sending, left_bytes, SMALL_WRITE_BYTES);
            let parts;
            (parts, left) = self.on_disk(move |store| next_call(store, left, transfer, bytes_max)).await?;
            let written = self.write(node, parts).await;
            if let Err(FileError::Corrupt(id)) = written
                && let Some(&label) = labels.iter().find(|label| label.id == id)
            {
                self.on_disk(move |store| store.verify_own(label)).await?;
            }
            written.map_err(FileError::blaming_the_disk)?;
        }
        Ok(())
    }

    /// The checked content of the copy at `source`, which is not kept.
    pub(super) async fn get(&self, source: &Addressee, label: Label) -> Result<Bytes, FileError> {
        self.blaming(source, self.get_from(source, label)).await
    }

    /// Has `node` check its whole copy, and returns the size.
    pub async fn verify(&self, node: &Addressee, id: FileId) -> Result<u64, FileError> {
        self.network.call(node, &Verify(id), VERIFY_TIME_MAX).await?
    }

    /// Makes a durable local copy of the one at `source`.
    pub(super) async fn fetch(&self, source: &Addressee, label: Label) -> Result<(), FileError> {
        let (mut offset, transfer) = (0, fastrand::u64(..));
        let fetch = async {
            loop {
                let part = self.part_from(source, label, offset, transfer).await?;
                let is_last = part.is_last();
                offset = part.end();
                self.on_disk(move |store| store.write(&[part])).await?;
                if is_last {
                    return Ok(());
                }
            }
        };
        self.blaming(source, fetch).await
    }

    async fn get_from(&self, source: &Addressee, label: Label) -> Result<Bytes, FileError> {
        let mut content = Vec::new();
        loop {
            let part = self.part_from(source, label, content.len() as u64, 0).await?;
            content.extend_from_slice(&part.bytes);
            if part.is_last() {
                let intact = label_of(label.id, &content) == label;
                return intact.then(|| content.into()).ok_or(FileError::Corrupt(label.id));
            }
        }
    }

    async fn part_from(
        &self,
        source: &Addressee,
        label: Label,
        offset: u64,
        transfer: u64,
    ) -> Result<Part, FileError> {
        let part =
            self.network.call(source, &Read { id: label.id, offset, transfer }, CALL_TIME_MAX).await??;
        if part.label == label { Ok(part) } else { Err(FileError::Corrupt(label.id)) }
    }

    /// Runs a transfer from `source`, and has the source check its copy if what arrives is bad.
    async fn blaming<T>(
        &self,
        source: &Addressee,
        transfer: impl Future<Output = Result<T, FileError>>,
    ) -> Result<T, FileError> {
        let outcome = transfer.await;
        if let Err(FileError::Corrupt(id)) = outcome {
            // The verdict is the source's own business.
            let _ = self.verify(source, id).await;
        }
        outcome
    }

    async fn write(&self, node: &Addressee, parts: Vec<Part>) -> Result<(), FileError> {
        let installed_bytes: u64 = parts.iter().filter(|it| it.is_last()).map(|it| it.label.bytes).sum();
        let begun = parts.iter().filter(|it| it.offset == 0 && self.store.is_of_upload(it.label.id));
        let write = Write { upload_bytes: begun.map(|it| it.label.bytes).sum(), parts };
        if self.network.is_own_name(node.name) {
            return self.on_disk(move |store| write.carry_out(store)).await;
        }
        let limit = CALL_TIME_MAX + Duration::from_secs(installed_bytes / INSTALLED_BYTES_PER_SECOND_MIN);
        let written = self.network.call_patiently(node, &write, CALL_TIME_MAX);
        tokio::time::timeout(QUEUED_FACTOR_MAX * limit, written).await.unwrap_or(Err(PeerError::TimedOut))?
    }
}

/// How many of the `left_bytes` to send in one call, and the room for them if they are more than `small_bytes`.
fn room_for_part(sending: &Room, left_bytes: u64, small_bytes: u64) -> (u64, Option<OwnedSemaphorePermit>) {
    let wanted = left_bytes.min(PART_BYTES_MAX);
    let room = (wanted > small_bytes).then(|| sending.try_take(wanted)).flatten();
    (if room.is_some() { wanted } else { small_bytes }, room)
}

/// Files that are still to be sent, each with the offset that it has reached.
type Unsent = Vec<(Label, u64)>;

/// Reads the parts for one call. Only a part that fills the call can be followed by more of its file.
fn next_call(
    store: &FileStore,
    mut left: Unsent,
    transfer: u64,
    bytes_max: u64,
) -> Result<(Vec<Part>, Unsent), FileError> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    while bytes < bytes_max
        && let Some((label, offset)) = left.pop()
    {
        let part = store.read_own_part(label, offset, transfer, bytes_max - bytes)?;
        if !part.is_last() {
            left.push((label, part.end()));
        }
        bytes += part.bytes.len() as u64;
        parts.push(part);
    }
    Ok((parts, left))
}
