//! What the leader does for the archive. What is due is read off the catalog and the place, so a new leader simply starts again.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::FutureExt;
use parking_lot::Mutex;
use tessera_catalog::{ArchiveNote, Catalog, Command, Refusal};
use tessera_failpoints::failpoint;
use tessera_node::now_ms;
use tokio::time::sleep;

use super::writer::{Known, Writer};
use super::{Archiver, compare, refill, without_keys};
use crate::{Archive, Place};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The least time between two backups.
const PAUSE: Duration = Duration::from_secs(5);
/// The place is looked at this often even if nothing has changed.
const PAUSE_MAX: Duration = Duration::from_secs(60);
const TIDY_EVERY: Duration = Duration::from_secs(3600);
/// An hour's, if the cluster never rests.
const BACKUPS_KEPT: usize = 720;
/// After a restart, clients wait so long for an archive that cannot be read. It is then compared whenever it can.
const COMPARISON_TIME_MAX: Duration = Duration::from_secs(15);
const EVENTS_PER_REPORT: usize = 4096;

pub(super) async fn whenever_leading(archiver: Arc<Archiver>) {
    let consensus = &archiver.node.consensus;
    let duty =
        || Some(((*consensus.leadership().borrow())?, consensus.local().archive.as_ref()?.place.clone()));
    loop {
        if let Some((term, place)) = duty() {
            let leader = Leader { archiver: archiver.clone(), term, place, archived: Mutex::default() };
            let watch = async {
                let began = Instant::now();
                while duty().is_some_and(|now| now.0 == term && now.1 == leader.place) {
                    _ = leader.watch(began).await;
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                () = watch => {}
                () = leader.work().boxed() => {}
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// One term's work on one place.
struct Leader {
    archiver: Arc<Archiver>,
    term: u64,
    place: String,
    /// The catalog that the last backup was made from.
    archived: Mutex<Option<Arc<Catalog>>>,
}

#[derive(Default)]
struct Memory {
    /// The last backup in the place, if this leader has written or compared it.
    last: Option<String>,
    /// Whether that one is damaged, so that `known` tells of an earlier one.
    is_last_damaged: bool,
    known: Known,
    tidied_at: Option<Instant>,
}

impl Leader {
    /// Never touches the place, so the lag is noted even if that hangs.
    async fn watch(&self, began: Instant) -> anyhow::Result<()> {
        let Some(state) = self.archiver.node.consensus.local().archive.clone() else { return Ok(()) };
        if state.is_awaited && began.elapsed() > COMPARISON_TIME_MAX {
            tracing::error!(
                place = self.place,
                "going on before the archive could be compared with the catalog"
            );
            self.note(ArchiveNote::GoOn).await?;
        }
        if state.behind_since_ms.is_none() && self.is_behind() {
            self.note(ArchiveNote::Behind { since_ms: now_ms(), error: None }).await?;
        }
        Ok(())
    }

    fn is_behind(&self) -> bool {
        self.archived
            .lock()
            .as_ref()
            .is_none_or(|it| !it.has_same_history(&self.archiver.node.consensus.local()))
    }

    /// Commits nothing if that would change nothing, so an idle cluster stays idle.
    async fn note(&self, note: ArchiveNote) -> anyhow::Result<()> {
        let node = &self.archiver.node;
        if node.consensus.local().archive.as_ref().is_some_and(|state| state.after(&note) != **state) {
            node.propose(Command::NoteArchive { place: self.place.clone(), term: self.term, note }).await?;
        }
        Ok(())
    }

    async fn work(&self) {
        let (consensus, mut memory) = (&self.archiver.node.consensus, Memory::default());
        loop {
            if let Err(error) = self.catch_up(&mut memory).await {
                let error = without_keys(&error);
                tracing::warn!(error, "the archive is behind");
                _ = self.note(ArchiveNote::Behind { since_ms: now_ms(), error: Some(error) }).await;
            }
            let ended = Instant::now();
            let pause = |catalog: Arc<Catalog>| match &catalog.archive {
                Some(state) if state.is_awaited => LOOK_EVERY,
                Some(state)
                    if state.behind_since_ms.is_some() || state.erased < catalog.last_purge.version =>
                {
                    PAUSE
                }
                _ if catalog.has_lost_a_chunk() => PAUSE,
                _ => PAUSE_MAX,
            };
            while let wanted = pause(consensus.local())
                && ended.elapsed() < wanted
            {
                sleep(wanted.min(PAUSE)).await;
            }
        }
    }

    /// The latest catalog, if this is still its leader.
    async fn catalog(&self) -> anyhow::Result<Arc<Catalog>> {
        let catalog = self.archiver.node.consensus.read().await?;
        let is_its_place = catalog.archive.as_ref().is_some_and(|state| state.place == self.place);
        ensure!(catalog.term == self.term && is_its_place, Refusal::Superseded);
        Ok(catalog)
    }

    async fn catch_up(&self, memory: &mut Memory) -> anyhow::Result<()> {
        let archive = &self.archiver.open(&self.place).await?;
        self.compare(archive, memory).await?;
        self.note(ArchiveNote::GoOn).await?;

        let (catalog, mut refilled) = (self.catalog().await?, Ok(()));
        catalog.check_serving()?;
        if catalog.has_lost_a_chunk() {
            refilled =
                refill::refill_lost(&self.archiver.uploads, &catalog, archive, &memory.known.index).await;
        }
        let state = catalog.archive.clone().unwrap_or_default();
        drop(catalog);
        // A batch that stays lost is the reason why the backup fails, if it does.
        if let Err(error) = self.add_backup(archive, memory).await {
            return refilled.and(Err(error));
        }
        if state.erased < memory.known.index.purge.version
            || memory.tidied_at.is_none_or(|at| at.elapsed() > TIDY_EVERY)
        {
            self.tidy(archive, memory).await?;
            let version = memory.known.index.purge.version;
            self.note(ArchiveNote::Erased { version, late_writes: state.late_writes }).await?;
        }
        refilled
    }

    /// Raises the alarm if the last backup is another leader's, and has something that the catalog lacks.
    async fn compare(&self, archive: &Arc<Archive>, memory: &mut Memory) -> anyhow::Result<()> {
        let names = archive.with(Archive::backups).await?;
        let last = names.last().cloned();
        if last == memory.last {
            return Ok(());
        }
        let (sound, index) = archive.with(move |it| it.last_sound_index(&names)).await?.unzip();
        // In this order, so that the backup is never newer than the catalog.
        let (index, catalog, node) = (index.unwrap_or_default(), self.catalog().await?, &self.archiver.node);
        for events in compare::lacking(node, &catalog, archive, &index).await?.chunks(EVENTS_PER_REPORT) {
            let (address, events) = (self.place.clone(), events.to_vec());
            node.propose(Command::ReportLost { address, events, at_ms: now_ms() }).await?;
        }
        let known = Known::read(archive, index, HashSet::new()).await?;
        *memory = Memory { is_last_damaged: sound != last, last, known, tidied_at: None };
        Ok(())
    }

    async fn add_backup(&self, archive: &Arc<Archive>, memory: &mut Memory) -> anyhow::Result<()> {
        let (read_at_ms, catalog) = (now_ms(), self.catalog().await?);
        catalog.check_serving()?;
        ensure!(!catalog.is_restoring(), Refusal::Restoring);
        let (archiver, place) = (&self.archiver, &self.place);
        let writer = Writer { archiver, place, archive, catalog: &catalog, known: &mut memory.known };
        let index = writer.write_pages().boxed().await?;
        if index != memory.known.index || memory.is_last_damaged {
            self.catalog().await?;
            let (order, version) =
                (Place::after(memory.last.as_deref(), catalog.revision)?, catalog.latest().version);
            let added = archive.with(move |archive| {
                failpoint("archive-before-manifest");
                Ok((archive.add_index(order, version, &index)?, index))
            });
            let (name, index) = added.await?;
            (memory.last, memory.is_last_damaged) = (Some(name), false);
            memory.known.go_on_from(index);
        } else {
            memory.known.go_on_from(index);
        }
        let (backup, version) = (memory.last.clone(), catalog.latest().version);
        *self.archived.lock() = Some(catalog);
        self.note(ArchiveNote::Written {
            backup,
            version,
            behind_since_ms: self.is_behind().then_some(read_at_ms),
        })
        .await
    }

    /// Writes again what the last backup has lost. Then deletes the old backups, and all from before the last purge.
    async fn tidy(&self, archive: &Arc<Archive>, memory: &mut Memory) -> anyhow::Result<()> {
        let index = memory.known.index.clone();
        let (unsound, index) = archive.with(move |it| Ok((it.unsound_files(&index)?, index))).await?;
        if !unsound.is_empty() {
            tracing::warn!(
                files = unsound.len(),
                "files of the archive are missing or damaged; writing them again"
            );
            memory.known = Known::read(archive, index, unsound).await?;
            self.add_backup(archive, memory).await?;
        }
        let (purge, last) = (memory.known.index.purge, memory.last.clone());
        let garbage =
            archive.with(move |it| it.garbage_of_archive(last.as_deref(), BACKUPS_KEPT, purge)).await?;
        // What was listed while this node led cannot be the unfinished work of a later leader.
        self.catalog().await?;
        let deleted = archive.with(move |archive| {
            failpoint("archive-before-pruning");
            archive.delete_garbage(&garbage)
        });
        deleted.await?;
        memory.tidied_at = Some(Instant::now());
        Ok(())
    }
}
