//! What the leader does for the archive. What is due is read off the catalog and the place, so a new leader simply starts again.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::FutureExt;
use parking_lot::Mutex;
use tessera_api::SettingKind;
use tessera_catalog::{
    ArchiveClaim, ArchiveNote, Catalog, Content, Event, InputCommand, Purpose, Refusal, SettingCommand,
};
use tessera_failpoints::failpoint;
use tessera_node::now_ms;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::writer::{Known, Writer};
use super::{Archiver, compare, refill, without_keys};
use crate::{Archive, Place};

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The least time between two backups, unless a client waits for one.
pub(super) const PAUSE: Duration = Duration::from_secs(5);
/// The place is looked at this often even if nothing has changed.
const PAUSE_MAX: Duration = Duration::from_secs(60);
const EVENTS_PER_REPORT: usize = 4096;

pub(super) async fn whenever_leading(archiver: Arc<Archiver>) {
    let consensus = &archiver.node.consensus;
    let duty = || {
        Some((
            (*consensus.leadership().borrow())?,
            consensus.local().settings.archive().as_ref()?.place.clone(),
        ))
    };
    loop {
        if let Some((term, place)) = duty() {
            let (archived, is_wanted, has_backup_failed, untidy, memory) = Default::default();
            let leader = Arc::new(Leader {
                archiver: archiver.clone(),
                term,
                place,
                archived,
                is_wanted,
                has_backup_failed,
                untidy,
                memory,
            });
            *archiver.leader.lock() = Arc::downgrade(&leader);
            let watch = async {
                while duty().is_some_and(|now| now.0 == term && now.1 == leader.place) {
                    _ = leader.watch().await;
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                () = watch => {}
                () = leader.work().boxed() => {}
                () = leader.keep_objecting().boxed() => {}
                () = leader.keep_tidying().boxed() => {}
                () = leader.keep_scrubbing().boxed() => {}
            }
            *archiver.leader.lock() = Weak::new();
        }
        sleep(LOOK_EVERY).await;
    }
}

/// One term's work on one place.
pub(super) struct Leader {
    pub archiver: Arc<Archiver>,
    term: u64,
    pub place: String,
    /// The catalog that the last backup was made from.
    pub archived: watch::Sender<Option<Arc<Catalog>>>,
    /// Is notified when a client waits for a backup.
    pub is_wanted: Notify,
    pub has_backup_failed: AtomicBool,
    /// Why the last tidying failed, if it did.
    pub untidy: Mutex<Option<String>>,
    /// Whoever changes the place holds it.
    pub memory: tokio::sync::Mutex<Memory>,
}

#[derive(Default)]
pub(super) struct Memory {
    /// The last backup in the place, if this leader has written or compared it.
    pub last: Option<String>,
    /// Whether that one is damaged, so that another is due even if nothing has changed.
    pub is_last_damaged: bool,
    pub known: Known,
    pub tidied_at: Option<Instant>,
    /// The backups that have followed a lasting one too soon to be worth keeping.
    pub passing: HashSet<String>,
    lasting_at: Option<Instant>,
}

impl Leader {
    /// Never touches the place, so the lag is noted even if that hangs.
    async fn watch(&self) -> anyhow::Result<()> {
        let Some(state) = self.archiver.node.consensus.local().settings.archive().clone() else {
            return Ok(());
        };
        if state.behind_since_ms.is_none() && self.is_behind() {
            self.note(ArchiveNote::Behind { since_ms: now_ms(), error: None }).await?;
        }
        Ok(())
    }

    pub fn is_behind(&self) -> bool {
        let archived = self.archived.borrow().clone();
        archived.is_none_or(|it| !it.has_same_history(&self.archiver.node.consensus.local()))
    }

    /// Commits nothing if that would change nothing, so an idle cluster stays idle.
    pub async fn note(&self, note: ArchiveNote) -> anyhow::Result<()> {
        let node = &self.archiver.node;
        if node
            .consensus
            .local()
            .settings
            .archive()
            .as_ref()
            .is_some_and(|state| state.after(&note) != **state)
        {
            node.propose(
                SettingCommand::NoteArchive { place: self.place.clone(), term: self.term, note }.into(),
            )
            .await?;
        }
        Ok(())
    }

    pub async fn note_failure(&self, error: &anyhow::Error) {
        let error = without_keys(error);
        tracing::warn!(error, "the archive is behind");
        _ = self.note(ArchiveNote::Behind { since_ms: now_ms(), error: Some(error) }).await;
    }

    /// Whether the last try at a backup has succeeded.
    pub fn is_writing(&self) -> bool {
        self.archived.borrow().is_some() && !self.has_backup_failed.load(Relaxed)
    }

    async fn work(&self) {
        let consensus = &self.archiver.node.consensus;
        loop {
            let outcome = self.catch_up(&mut *self.memory.lock().await).await;
            self.has_backup_failed.store(outcome.is_err(), Relaxed);
            if let Err(error) = outcome.flatten() {
                self.note_failure(&error).await;
            }
            let ended = Instant::now();
            let pause = |catalog: Arc<Catalog>| match catalog.settings.archive() {
                Some(state) if state.is_awaited => LOOK_EVERY,
                Some(state)
                    if state.behind_since_ms.is_some()
                        || state.erased < catalog.inputs.last_purge().version =>
                {
                    PAUSE
                }
                Some(state) if state.claim != ArchiveClaim::Held => PAUSE,
                _ if catalog.has_lost_a_chunk() => PAUSE,
                _ => PAUSE_MAX,
            };
            while let wanted = pause(consensus.local())
                && ended.elapsed() < wanted
            {
                let is_wanted = timeout(wanted.min(PAUSE), self.is_wanted.notified()).await.is_ok();
                if is_wanted && !self.hurry().await {
                    sleep(LOOK_EVERY).await;
                    break;
                }
            }
        }
    }

    /// Adds a backup for clients that wait, without looking the place over first. Returns false if [that](Self::catch_up) is needed.
    async fn hurry(&self) -> bool {
        if !self.is_writing() || self.claim() != ArchiveClaim::Held {
            return false;
        }
        let (mut memory, opened) = (self.memory.lock().await, self.archiver.opened.lock().clone());
        let Some((_, archive)) = opened.filter(|(place, _)| *place == self.place) else { return false };
        let has_failed = self.is_behind() && self.add_backup(&archive, &mut memory).await.is_err();
        self.has_backup_failed.store(has_failed, Relaxed);
        !has_failed
    }

    /// The latest catalog, if this is still its leader.
    pub async fn catalog(&self) -> anyhow::Result<Arc<Catalog>> {
        let catalog = self.archiver.node.consensus.read().await?;
        let is_its_place = catalog.settings.archive().as_ref().is_some_and(|state| state.place == self.place);
        ensure!(catalog.runs.term() == self.term && is_its_place, Refusal::Superseded);
        Ok(catalog)
    }

    /// Adds a backup if one is due. The inner error says what else is amiss.
    async fn catch_up(&self, memory: &mut Memory) -> anyhow::Result<anyhow::Result<()>> {
        let (opened, consensus) = (self.archiver.open(&self.place).await, &self.archiver.node.consensus);
        let state = consensus.local().settings.archive().clone().unwrap_or_default();
        if opened.is_err() && state.is_awaited && self.archiver.is_seen_by_a_voter(&self.place).await {
            consensus.pass_on_the_lead(self.term);
        }
        let archive = &opened?;
        if state.is_awaited {
            // Clients need not wait for the claim.
            if self.claim() != ArchiveClaim::Refused {
                self.check_not_older(archive, state.backup.as_deref()).await?;
                self.compare(archive, memory).await?;
            }
            self.note(ArchiveNote::GoOn).await?;
        }
        self.hold(archive).await?;
        self.compare(archive, memory).await?;
        if state.mark.is_none()
            && let Some(mark) = archive.with(Archive::mark).await?
        {
            self.note(ArchiveNote::Marked(mark)).await?;
        }

        let (catalog, mut refilled) = (self.catalog().await?, Ok(()));
        catalog.check_serving()?;
        if catalog.has_lost_a_chunk() {
            let index = &memory.known.index;
            refilled = refill::refill_volumes(&self.archiver.node, &catalog, archive, index).await;
            refilled =
                refilled.and(refill::refill_lost(&self.archiver.uploads, &catalog, archive, index).await);
        }
        drop(catalog);
        // A batch that stays lost is the reason why the backup fails, if it does.
        if let Err(error) = self.add_backup(archive, memory).await {
            return refilled.and(Err(error));
        }
        Ok(refilled.and(self.untidy.lock().clone().map_or(Ok(()), |why| Err(anyhow::anyhow!(why)))))
    }

    /// A place that lacks the backup which the catalog has `noted` may lack later ones too, as while it is being copied back.
    async fn check_not_older(&self, archive: &Arc<Archive>, noted: Option<&str>) -> anyhow::Result<()> {
        let Some(noted) = noted else { return Ok(()) };
        let (last, has_pages) =
            archive.with(|it| Ok((it.backups()?.pop(), !it.list("pages")?.is_empty()))).await?;
        ensure!(
            has_pages && last.and_then(|name| Place::of(&name)) >= Place::of(noted),
            "backup {noted} is missing there. Put it back, or go on with what is there by `tessera admin archive {}`",
            self.place
        );
        Ok(())
    }

    /// Raises the alarm if the last backup is another leader's, and has something that the catalog lacks.
    pub async fn compare(&self, archive: &Arc<Archive>, memory: &mut Memory) -> anyhow::Result<()> {
        let names = archive.with(Archive::backups).await?;
        let last = names.last().cloned();
        if last == memory.last {
            return Ok(());
        }
        let (sound, index) = archive.with(move |it| it.last_sound_index(&names)).await?.unzip();
        // In this order, so that the backup is never newer than the catalog.
        let (index, catalog, node) = (index.unwrap_or_default(), self.catalog().await?, &self.archiver.node);
        // The comparison may need them. If it does not, a failure is reported later.
        _ = refill::refill_volumes(node, &catalog, archive, &index).await;
        let (lacking, are_pages_sound) = compare::lacking(node, &catalog, archive, &index).await?;
        // A catalog that has noted a backup has all of it.
        let is_unknown =
            catalog.settings.archive().as_ref().is_some_and(|it| it.is_awaited && it.backup != last);
        ensure!(
            !is_unknown || !lacking.is_empty() || (sound == last && are_pages_sound),
            "backup {} is damaged, and may have changes that the cluster lacks; to do without it, delete its manifest",
            last.unwrap_or_default()
        );
        if let Some(first) = lacking.first() {
            let rights = lacking.iter().filter_map(Event::setting);
            let rights = rights.filter(|it| matches!(it.kind, SettingKind::Revoked | SettingKind::Grant));
            self.note(ArchiveNote::LackedRights(rights.cloned().collect())).await?;
            self.check_not_a_copy(archive).await.with_context(|| format!("the cluster lacks {first}"))?;
        }
        for events in lacking.chunks(EVENTS_PER_REPORT) {
            let (address, events) = (self.place.clone(), events.to_vec());
            node.propose(InputCommand::ReportLost { address, events, at_ms: now_ms() }.into()).await?;
        }
        let known = Known::read(archive, index, HashSet::new()).await?;
        *memory = Memory { is_last_damaged: sound != last, last, known, ..Memory::default() };
        Ok(())
    }

    pub async fn add_backup(&self, archive: &Arc<Archive>, memory: &mut Memory) -> anyhow::Result<()> {
        // To hold the chunks takes two commits, which most backups are too short to need.
        let mut hold = None;
        let (read_at_ms, catalog, index) = loop {
            let (read_at_ms, catalog) = (now_ms(), self.catalog().await?);
            catalog.check_serving()?;
            ensure!(!catalog.is_restoring(), Refusal::Restoring);
            let (archiver, place) = (&self.archiver, &self.place);
            // What has seemed to be missing may have been sought in the empty folder below a mount.
            archiver.open(place).await?;
            let writer = Writer { archiver, place, archive, catalog: &catalog, known: &mut memory.known };
            match writer.write_pages().boxed().await {
                Err(_) if hold.is_none() && has_dropped_chunks(&catalog, &*self.catalog().await?) => {
                    hold = Some(archiver.node.consensus.open(Purpose::Backup).await?);
                }
                index => break (read_at_ms, catalog, index?),
            }
        };
        if index != memory.known.index || memory.is_last_damaged {
            self.catalog().await?;
            let (order, version) =
                (Place::after(memory.last.as_deref(), catalog.revision)?, catalog.latest().version);
            let added = archive.with(move |archive| {
                failpoint("archive-before-manifest");
                Ok((archive.add_index(order, version, &index)?, index))
            });
            let (name, index) = added.await?;
            if memory.lasting_at.is_some_and(|at| at.elapsed() < PAUSE) {
                memory.passing.insert(name.clone());
            } else {
                memory.lasting_at = Some(Instant::now());
            }
            (memory.last, memory.is_last_damaged) = (Some(name), false);
            memory.known.go_on_from(index);
        } else {
            memory.known.go_on_from(index);
        }
        let (backup, version) = (memory.last.clone(), catalog.latest().version);
        self.archived.send_replace(Some(catalog));
        self.note(ArchiveNote::Written {
            backup,
            version,
            behind_since_ms: self.is_behind().then_some(read_at_ms),
        })
        .await
    }
}

fn has_dropped_chunks(before: &Catalog, now: &Catalog) -> bool {
    let mut chunks = before.files.recorded().iter().filter(|(_, file)| file.content == Content::Chunk);
    chunks.any(|(id, _)| !now.files.recorded().contains_key(id))
}
