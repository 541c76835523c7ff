//! Moves files between nodes, in parts of bounded size.
//!
//! What lands is checked against the label of the file that was asked for, so neither the network nor
//! a corrupt or foreign source can make a bad copy look good. A source that sent a bad copy checks its own.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::{FileId, Label};
use tessera_peer::{Addressee, Call};

use super::stored::{PART_BYTES_MAX, Part, label_of};
use super::{FileError, FileStore, Files};

/// For one part. Generous: callers that have somewhere else to go stop waiting sooner.
const CALL_TIME_MAX: Duration = Duration::from_secs(30);
/// For reading a whole file of many gigabytes.
const VERIFY_TIME_MAX: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
pub(super) struct Write(Vec<Part>);

impl Call for Write {
    const NAME: &'static str = "files.write";
    type Reply = Result<(), FileError>;
}

#[derive(Serialize, Deserialize)]
struct Read {
    id: FileId,
    offset: u64,
    transfer: u64,
}

impl Call for Read {
    const NAME: &'static str = "files.read";
    type Reply = Result<Part, FileError>;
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
        self.network.set_quota::<Write>(copies_bytes);
        self.answer(|store, Write(parts)| {
            // Without the catalog a node cannot name the cluster in a file. Nor would its copy count.
            store.cluster().ok_or_else(|| FileError::Peer("the node is starting".into()))?;
            store.write(&parts)
        });
        self.answer(|store, Read { id, offset, transfer }| store.read_part(id, offset, transfer));
        let files = self.clone();
        self.network.handle(move |Verify(id)| files.verify_local(id));
    }

    /// Makes a new file durable on `node`, which may be this one.
    pub async fn put(&self, node: &Addressee, label: Label, content: Bytes) -> Result<(), FileError> {
        let whole = Part::whole(label, content);
        for offset in (0..whole.label.bytes.max(1)).step_by(PART_BYTES_MAX as usize) {
            let end = whole.label.bytes.min(offset + PART_BYTES_MAX);
            let bytes = whole.bytes.slice(offset as usize..end as usize);
            self.write(node, vec![Part { offset, bytes, ..whole }]).await?;
        }
        Ok(())
    }

    /// Makes local or staged files durable on `node`. Small ones share a call, and so a wait for its disk.
    pub async fn copy(&self, node: &Addressee, labels: Vec<Label>) -> Result<(), FileError> {
        let transfer = fastrand::u64(..);
        let mut left: Vec<_> = labels.iter().map(|&label| (label, 0)).collect();
        while !left.is_empty() {
            let parts;
            (parts, left) = self.on_disk(move |store| next_call(store, left, transfer)).await?;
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
        if self.network.is_own_name(node.name) {
            return self.on_disk(move |store| store.write(&parts)).await;
        }
        self.network.call(node, &Write(parts), CALL_TIME_MAX).await?
    }

    fn answer<C, T>(&self, work: fn(&FileStore, C) -> Result<T, FileError>)
    where
        C: Call<Reply = Result<T, FileError>>,
        T: Send + 'static,
    {
        let files = self.clone();
        self.network.handle(move |call: C| files.on_disk(move |store| work(store, call)));
    }
}

/// Files that are still to be sent, each with the offset that it has reached.
type Unsent = Vec<(Label, u64)>;

/// Reads the parts for one call. Only a part that fills the call can be followed by more of its file.
fn next_call(store: &FileStore, mut left: Unsent, transfer: u64) -> Result<(Vec<Part>, Unsent), FileError> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    while bytes < PART_BYTES_MAX
        && let Some((label, offset)) = left.pop()
    {
        let part = store.read_own_part(label, offset, transfer)?;
        if !part.is_last() {
            left.push((label, part.end()));
        }
        bytes += part.bytes.len() as u64;
        parts.push(part);
    }
    Ok((parts, left))
}
