//! Keeps a cluster that was started from copies of another's disks out of that one's archive.
//!
//! By its disks such a copy is the original after a full stop. So each new group of voters claims the archive in a file there, and
//! does without it on either sign of an original: the last claim came from quite other addresses, or its group is alive and objects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tessera_catalog::{ArchiveClaim, ArchiveNote, ArchiveState};
use tessera_node::Node;
use tokio::time::{sleep, timeout};

use super::leader::Leader;
use super::{Archiver, blocking, mark_of};
use crate::Archive;
use crate::store::if_sound;

const FILE: &str = "writer.json";
const LOOK_EVERY: Duration = Duration::from_millis(1500);
const TIME_TO_LEAVE: Duration = Duration::from_secs(3);
const PAUSE_TO_LEAVE_MAX: Duration = Duration::from_secs(20);
const TIME_TO_OBJECT: Duration = Duration::from_secs(5);

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Claim {
    group: u64,
    /// Those of its members and seeds.
    addresses: BTreeSet<String>,
    /// The group whose claim this one has overwritten while it held the archive.
    objects_to: Option<u64>,
    /// Its cluster has gone on without this archive.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_left: bool,
}

impl Claim {
    pub fn of(node: &Node) -> Self {
        let mut addresses = own_addresses(node);
        addresses
            .extend(node.consensus.local().members.nodes().values().map(|it| it.profile.address.clone()));
        Self { group: node.consensus.group(), addresses, objects_to: None, has_left: false }
    }
}

/// The catalog of a copy may still have the addresses of the original's members.
fn own_addresses(node: &Node) -> BTreeSet<String> {
    node.config.seeds.iter().chain([&node.config.advertise]).cloned().collect()
}

impl Archive {
    /// One that is damaged counts as none.
    fn claim(&self) -> anyhow::Result<Option<Claim>> {
        let Some(bytes) = if_sound(self.read(FILE, None))? else { return Ok(None) };
        let read = serde_json::from_slice::<(Claim, String)>(&bytes).ok();
        Ok(read.filter(|(claim, sum)| checksum(claim) == *sum).map(|(claim, _)| claim))
    }

    /// Whether its cluster has said that it goes on without this archive, which then tells nothing of what came later.
    pub fn is_left(&self) -> anyhow::Result<bool> {
        Ok(self.claim()?.is_some_and(|it| it.has_left))
    }

    fn set_claim(&self, claim: &Claim) -> anyhow::Result<()> {
        self.put(FILE, serde_json::to_vec(&(claim, checksum(claim)))?.into())
    }

    /// An operator has named this place, so addresses no longer count. A group that is alive still objects.
    pub(super) fn renew_claim(&self, own: &Claim) -> anyhow::Result<()> {
        self.claim()?.filter(|last| last.group != own.group).map_or(Ok(()), |_| self.set_claim(own))
    }
}

fn checksum(claim: &Claim) -> String {
    crate::store::checksum(&serde_json::to_vec(claim).expect("it is plain data"))
}

impl Archiver {
    /// Says in the archive that the cluster is leaving it. A place that fails or hangs must not prevent that.
    pub(super) async fn leave(&self, archive: &ArchiveState) {
        let claim = Claim { has_left: true, ..Claim::of(&self.node) };
        let (is_held, own) = (archive.claim == ArchiveClaim::Held, own_addresses(&self.node));
        // For some seconds after a restart the archive is not held yet. A copy must leave its original's alone.
        let write = move |it: &Archive| match is_held
            || it.claim()?.is_none_or(|it| !it.addresses.is_disjoint(&own))
        {
            true => it.set_claim(&claim),
            false => Ok(()),
        };
        let say = async { self.open(&archive.place).await?.with(write).await };
        if archive.claim != ArchiveClaim::Refused && !matches!(timeout(TIME_TO_LEAVE, say).await, Ok(Ok(())))
        {
            tracing::warn!(
                archive.place,
                "cannot note in the archive that it ends here, and will keep trying"
            );
        }
    }

    /// The leader says so in each former archive that could not be told at the time, as soon as that can be written.
    pub(super) async fn keep_leaving(self: Arc<Self>) {
        let (consensus, mut next_tries) = (&self.node.consensus, BTreeMap::new());
        loop {
            sleep(LOOK_EVERY).await;
            let (catalog, is_leader) = (consensus.local(), consensus.leadership().borrow().is_some());
            let former = catalog.settings.former_archives();
            next_tries.retain(|place, _| former.contains(place));
            for place in former.iter().filter(|_| is_leader) {
                let next = next_tries.entry(place.clone()).or_insert(Some((Instant::now(), LOOK_EVERY)));
                let Some((_, pause)) = next.filter(|(due, _)| *due <= Instant::now()) else { continue };
                let (place, cluster, own) = (place.clone(), catalog.cluster, Claim::of(&self.node));
                let (addresses, current) = (own_addresses(&self.node), catalog.settings.archive().clone());
                let told = blocking(move || {
                    let archive = Archive::open_unattended(&place, false)?;
                    let mark = archive.mark()?.context("it is not mounted")?;
                    if let Some(now) = current.filter(|it| it.mark.as_ref() == Some(&mark)) {
                        let is_behind =
                            !archive.backups()?.contains(now.backup.as_ref().context("no backup yet")?);
                        ensure!(is_behind, "it may be the present archive, under another name");
                    }
                    let is_own = mark.starts_with(&mark_of(cluster));
                    // A copy must leave its original's alone.
                    let last = archive.claim()?.unwrap_or(own);
                    let is_due = is_own && !last.has_left && !last.addresses.is_disjoint(&addresses);
                    if is_due { archive.set_claim(&Claim { has_left: true, ..last }) } else { Ok(()) }
                });
                *next =
                    told.await.is_err().then(|| (Instant::now() + pause, PAUSE_TO_LEAVE_MAX.min(2 * pause)));
            }
        }
    }
}

impl Leader {
    pub(super) fn claim(&self) -> ArchiveClaim {
        self.archiver
            .node
            .consensus
            .local()
            .settings
            .archive()
            .as_ref()
            .map(|it| it.claim)
            .unwrap_or_default()
    }

    pub(super) async fn keep_objecting(&self) {
        loop {
            if self.claim() == ArchiveClaim::Held
                && let Ok(archive) = self.archiver.open(&self.place).await
            {
                _ = self.hold(&archive).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Fails if only an operator can tell whether the archive's history is this cluster's, or that of its original.
    pub(super) async fn check_not_a_copy(&self, archive: &Arc<Archive>) -> anyhow::Result<()> {
        match self.claim() {
            ArchiveClaim::Held => Ok(()),
            _ => self.check_addresses(archive.with(Archive::claim).await?.as_ref()),
        }
    }

    fn check_addresses(&self, last: Option<&Claim>) -> anyhow::Result<()> {
        let (node, place) = (&self.archiver.node, &self.place);
        let group = node.consensus.group();
        let of_0_4 = node.consensus.local().settings.archive().clone().filter(|it| it.mark.is_none());
        let earlier = match last {
            Some(last) => (last.group != group).then_some(&last.addresses),
            None => of_0_4.as_ref().map(|it| &it.first_addresses),
        };
        if let Some(other) =
            earlier.filter(|it| it.is_disjoint(&own_addresses(node))).and_then(|it| it.first())
        {
            bail!(
                "{place} was last written from other addresses, such as {other}. If this cluster has moved from there, \
                         repeat `tessera admin archive {place}`. If it is a copy, name another place, or --off",
            );
        }
        Ok(())
    }

    /// Fails unless this group may change the archive.
    pub(super) async fn hold(&self, archive: &Arc<Archive>) -> anyhow::Result<()> {
        let (node, place) = (&self.archiver.node, &self.place);
        let last = archive.with(Archive::claim).await?;
        let own = Claim::of(node);
        let (group, state) = (own.group, self.claim());
        if state == ArchiveClaim::Held
            && last.as_ref().is_some_and(|it| (it.group, &it.addresses) == (group, &own.addresses))
        {
            return Ok(());
        }
        // After the reading, so that a group never objects to its own successor, nor claims the empty folder below a mount.
        self.archiver.open(place).await?;
        self.catalog().await?;
        ensure!(node.consensus.group() == group, "the voters have changed");
        let is_held = match state {
            ArchiveClaim::Refused => false,
            _ if last.as_ref().is_some_and(|it| it.objects_to == Some(group)) => false,
            ArchiveClaim::Held => {
                let objects_to =
                    last.and_then(|it| if it.group == group { it.objects_to } else { Some(it.group) });
                archive.with(move |it| it.set_claim(&Claim { objects_to, ..own })).await?;
                true
            }
            ArchiveClaim::Due => {
                self.check_addresses(last.as_ref())?;
                archive.with(move |it| it.set_claim(&own)).await?;
                if last.is_some() {
                    sleep(TIME_TO_OBJECT).await;
                }
                archive.with(Archive::claim).await?.is_none_or(|now| now.group == group)
            }
        };
        self.note(ArchiveNote::Claim(if is_held { ArchiveClaim::Held } else { ArchiveClaim::Refused }))
            .await?;
        ensure!(
            is_held,
            "another cluster, on copies of the same disks, writes to {place}. Name another place, or --off. \
             Or stop that cluster, and repeat `tessera admin archive {place}`"
        );
        Ok(())
    }
}
