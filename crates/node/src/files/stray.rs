//! A faulty disk may have written sectors of what a purge erases into a file that stays. So after each purge a node reads all
//! its files, and gets rid of the damaged ones.
//!
//! Invariant: a damaged chunk goes only once a good copy is on this disk. So does a tag's segment that is only unreadable, since
//! after a purge nothing can compute that again. Any other segment need not wait.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tessera_catalog::{Catalog, Content, FileId, Label};
use tessera_disk::{self as disk, Fault};

use super::store::{DAMAGED, FILES, remove_if_present};
use super::stored::{has_content, read_label};
use super::{FileError, FileStore};
use crate::Node;

/// Which files were read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reading {
    /// This disk was checked after the last purge, and no older file has come since.
    None,
    /// Those that have come since. Their damage may be mere decay, so a copy that stays only loses its [strays](super::sectors).
    Changed,
    All,
}

/// Sets aside the damaged ones among the files that stay.
pub(super) async fn read_through(node: &Node, catalog: &Arc<Catalog>) -> Result<Reading, FileError> {
    let known = catalog.clone();
    let listed = node.files.on_disk(move |store| {
        store.watch_for_files_put_back();
        store.clear_sectors(&known)?;
        let Some(time) = store.checked_at(&known) else {
            return Ok((Reading::All, Vec::from_iter(store.list()?)));
        };
        let changed = store.changed_since(FILES, time, &known)?;
        // A reader may have found the damage first.
        let is_same = changed.is_empty() && store.changed_since(DAMAGED, time, &known)?.is_empty();
        Ok((if is_same { Reading::None } else { Reading::Changed }, changed))
    });
    let (reading, ids) = listed.await?;
    match reading {
        Reading::None => {}
        Reading::Changed => {
            tracing::info!(files = ids.len(), "reading the files that have come since the purge")
        }
        Reading::All => tracing::info!(files = ids.len(), "reading all files, as after each purge"),
    }
    for id in ids.into_iter().filter(|id| !catalog.is_purged(*id)) {
        match node.files.verify_local(id).await {
            Ok(_)
                if let Some(file) =
                    catalog.files.recorded().get(&id).filter(|it| it.content == Content::Chunk) =>
            {
                let label = file.label(id);
                _ = node.files.on_disk(move |store| Ok(store.note_sectors(label)?)).await;
            }
            Ok(_) | Err(FileError::Corrupt(_) | FileError::Missing(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(reading)
}

/// Follows [`read_through`] for the same catalog. Returns the damaged copies that must stay for now, and for which the purge waits.
pub(super) async fn erase_damaged(
    node: &Node,
    checked: &Catalog,
    reading: Reading,
) -> Result<Vec<FileId>, FileError> {
    if reading == Reading::None {
        return Ok(Vec::new());
    }
    let (catalog, mut left) = (node.consensus.local(), Vec::new());
    let known = catalog.clone();
    for (label, fault) in node.files.on_disk(move |store| Ok(store.damaged_copies(&known)?)).await? {
        let is_chunk = catalog.files.recorded()[&label.id].content == Content::Chunk;
        let is_needed = is_chunk || may_serve_a_tag(&catalog, label.id, fault);
        let mut outcome = if is_needed { replace(node, &catalog, label).await } else { Ok(()) };
        if outcome.is_ok() {
            outcome = node.files.on_disk(move |store| Ok(store.remove_damaged(label.id, is_needed)?)).await;
        }
        if outcome.is_err() && is_chunk && reading == Reading::Changed {
            outcome = node.files.on_disk(move |store| Ok(store.blank_strays(label)?)).await;
        }
        // A file from after the purge has nothing that it erased.
        let may_stay = reading == Reading::Changed && label.id.job >= checked.inputs.last_purge().next_job;
        left.extend((outcome.is_err() && !may_stay).then_some(label.id));
    }
    if left.is_empty() {
        let purge = (checked.cluster, checked.inputs.last_purge());
        node.files.on_disk(move |store| Ok(store.note_checked(purge)?)).await?;
    }
    Ok(left)
}

/// Whether a copy of a segment that has this `fault` may yet turn out to be all that a tag has left.
pub(super) fn may_serve_a_tag(catalog: &Catalog, id: FileId, fault: Fault) -> bool {
    fault == Fault::Unreadable && catalog.is_kept_for_tag(id)
}

/// Makes a good copy durable here. It asks even holders that are not up, since they may be waiting for this node in turn.
async fn replace(node: &Node, catalog: &Catalog, label: Label) -> Result<(), FileError> {
    let mut outcome = node.files.on_disk(move |store| store.verify(label)).await;
    let mut holders = catalog.files.recorded()[&label.id].holders.clone();
    holders.sort_by_key(|holder| !catalog.is_up(*holder));
    for holder in holders {
        let source = node.consensus.latest_addressee(catalog, holder);
        if outcome.is_err() && !node.network.is_own_name(source.name) {
            outcome = node.files.fetch(&source, label).await;
        }
    }
    outcome?;
    node.files.on_disk(|store| Ok(store.sync_names()?)).await
}

impl FileStore {
    /// The files on record of which a copy has been found bad. One that is as it was written has no stray sectors, and is left
    /// out: its fault was a passing one, or it is of another history.
    fn damaged_copies(&self, catalog: &Catalog) -> io::Result<Vec<(Label, Fault)>> {
        let mut ids = BTreeSet::from_iter(self.list_folder(DAMAGED)?);
        ids.extend(self.stuck.lock().iter());
        let mut damaged = Vec::new();
        for label in ids.into_iter().filter_map(|id| catalog.label(id)) {
            damaged.extend(self.fault_of_copy(label.id)?.map(|fault| (label, fault)));
        }
        Ok(damaged)
    }

    /// That of the copy which has been found bad, if it still has one.
    pub(super) fn fault_of_copy(&self, id: FileId) -> io::Result<Option<Fault>> {
        let is_stuck = self.stuck.lock().contains(&id);
        for folder in [DAMAGED].into_iter().chain(is_stuck.then_some(FILES)) {
            let is_whole = |file| read_label(id, &file)?.map_or(Ok(false), |own| has_content(&file, own));
            match disk::open(&self.path(folder, id)).and_then(is_whole) {
                Ok(true) => {}
                Ok(false) => return Ok(Some(Fault::Wrong)),
                Err(error) => match Fault::of(&error) {
                    Some(Fault::Missing) => {}
                    None | Some(Fault::Passing) => return Err(error),
                    fault => return Ok(fault),
                },
            }
        }
        Ok(None)
    }

    /// Even one that could not be set aside. If it `is_replaced`, it goes only while the good copy is still here.
    pub(super) fn remove_damaged(&self, id: FileId, is_replaced: bool) -> io::Result<()> {
        let _no_writes = self.writes.write();
        if is_replaced && !self.has(id) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let is_stuck = self.stuck.lock().contains(&id);
        for folder in [DAMAGED].into_iter().chain(is_stuck.then_some(FILES)) {
            self.make_way(folder, id)?;
            remove_if_present(&self.path(folder, id))?;
        }
        Ok(())
    }
}
