//! What changed from each version to the next, which outlasts the versions.
//!
//! The leader records one *step* after another. A small step is kept as its rows. Of a large one the two closures are kept
//! instead, to be compared when somebody asks, for as long as the disks have room. None of this is needed for a right answer: where
//! a step is missing, the changes across it are gone.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    Catalog, ClosureFiles, Command, Dataset, FileId, NodeId, Purpose, Refusal, RunCommand, read_map,
};

/// How long a new cluster keeps changes: seven days.
pub(crate) const CHANGES_KEPT_MS: u64 = 7 * 24 * 3600 * 1000;
/// Beyond either of these the oldest steps go early. Every node has the catalog in memory, and a reader the rows' hashes.
const BYTES_MAX: u64 = 32 << 20;
const ROWS_MAX: u64 = 2_000_000;
/// So many large steps are kept whatever they take in the catalog, or as many as there are kept versions.
const LARGE_MIN: usize = 64;
/// More are kept while the lists of their closures' segments fit, up to one for every five minutes of a week.
const LARGE_MAX: usize = 2048;
/// Those lists may take an eighth of the smallest node's room for records, within these bounds.
const LISTS_BYTES: (u64, u64) = (8 << 20, 128 << 20);
/// Roughly the memory of a file's record.
const FILE_BYTES: usize = 160;
/// If the leader falls further behind than so many versions, its next step spans several.
const UNRECORDED_MAX: u64 = 64;

/// The changes from one version to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeStep {
    /// The version that it starts from.
    pub since: u64,
    /// The version that it leads to.
    pub version: u64,
    /// When it was recorded, in Unix time.
    pub at_ms: u64,
    /// Its rows, if it is small.
    pub rows: StepRows,
    /// If it is small, or a purge waits for it: the rows of the datasets whose closures differ, by their ids.
    #[serde(default)]
    pub datasets: Vec<(u64, PackedRows)>,
}

/// How a step is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepRows {
    /// As its rows.
    Small(PackedRows),
    /// As its two closures.
    Large,
}

impl ChangeStep {
    /// Its rows, if it is small.
    pub fn packed(&self) -> Option<&PackedRows> {
        if let StepRows::Small(rows) = &self.rows { Some(rows) } else { None }
    }

    /// A small step as the dataset with this id has it, unless that did not change.
    pub fn of_dataset(&self, id: u64) -> Option<Arc<Self>> {
        let rows = StepRows::Small(self.datasets.iter().find(|(it, _)| *it == id)?.1.clone());
        Some(Arc::new(Self { rows, datasets: Vec::new(), ..*self }))
    }

    /// Its rows and their bytes, with those of the datasets.
    fn size(&self) -> (u64, u64) {
        let all = self.packed().into_iter().chain(self.datasets.iter().map(|(_, rows)| rows));
        all.fold((0, 0), |(count, bytes), rows| (count + rows.count, bytes + rows.bytes.len() as u64))
    }
}

/// The patches of a step in both forms, compressed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRows {
    /// How many rows they have together.
    pub count: u64,
    /// Only nodes know how to read them.
    #[serde(with = "crate::stored::shared_bytes")]
    pub bytes: Arc<[u8]>,
    /// Whether a purge may keep them.
    #[serde(default)]
    pub kind: RowsKind,
}

/// What some rows do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowsKind {
    /// They may delete, and so quote what a purge must erase.
    #[default]
    Any,
    /// Every fact that held before them holds after them.
    Additions,
    /// They are not there, though others of their step are.
    Gone,
}

impl PackedRows {
    /// Stands for rows that are not there.
    pub fn gone() -> Self {
        Self { kind: RowsKind::Gone, ..Self::default() }
    }
}

/// The steps that are kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeLog {
    /// The next step starts from this version or, if that is gone, a later one.
    head: u64,
    /// By the versions that they start from.
    #[serde(deserialize_with = "read_map")]
    small: OrdMap<u64, Arc<ChangeStep>>,
    /// Oldest first.
    large: Vec<Arc<ChangeStep>>,
    /// The sums over the small ones.
    rows: u64,
    bytes: u64,
}

/// How to get the changes between two versions: add up some steps, and the difference between two closures.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ChangeRoute {
    /// All are small.
    pub steps: Vec<Arc<ChangeStep>>,
    /// The earlier version and the later, unless the steps go all the way.
    pub compared: Option<(u64, u64)>,
}

impl ChangeRoute {
    fn is_whole(&self) -> bool {
        self.steps.iter().filter_map(|step| step.packed()).all(|rows| rows.kind != RowsKind::Gone)
    }
}

impl ChangeLog {
    pub fn starting_at(head: u64) -> Self {
        Self { head, ..Self::default() }
    }

    pub fn add_small(&mut self, step: Arc<ChangeStep>) {
        let (rows, bytes) = step.size();
        (self.rows, self.bytes) = (self.rows + rows, self.bytes + bytes);
        self.small.insert(step.since, step);
    }

    /// Forgets the steps that are too old at `now_ms`, or too many.
    fn trim(&mut self, now_ms: u64, kept_ms: u64) {
        let is_old = |step: &ChangeStep| step.at_ms.saturating_add(kept_ms) <= now_ms;
        self.large.retain(|step| !is_old(step));
        while let Some((since, oldest)) = self.small.get_min().cloned()
            && (is_old(&oldest) || self.rows > ROWS_MAX || self.bytes > BYTES_MAX)
        {
            let (rows, bytes) = oldest.size();
            (self.rows, self.bytes) = (self.rows - rows, self.bytes - bytes);
            self.small.remove(&since);
        }
    }
}

impl Catalog {
    /// Whether clients may read a version. Its closure may outlast that, for the sake of its changes.
    pub fn is_readable(&self, version: u64) -> bool {
        let is_held = || self.files.jobs().values().any(|job| job.purpose == Purpose::Read(version));
        version == 0
            || (self.runs.main.closures.contains_key(&version)
                && !self.runs.broken_versions.contains(&version)
                && (version >= self.oldest_kept() || self.is_kept_by_name(version) || is_held()))
    }

    /// The size of the steps that are kept as their rows.
    pub fn kept_changes_bytes(&self) -> u64 {
        self.runs.main.change_log.bytes
    }

    /// The two versions whose step is to be recorded next.
    pub fn next_step(&self) -> Option<(u64, u64)> {
        let (head, first_from) = (self.runs.main.change_log.head, |from| self.kept_versions(from..).next());
        let since = if head == 0 { 0 } else { first_from(head)? };
        Some((since, first_from(since + 1)?)).filter(|_| self.settings.changes_kept_ms() > 0)
    }

    /// The way from version `since` to a later `version`, if their changes are still kept at `now_ms`.
    pub fn change_route(&self, since: u64, version: u64, now_ms: u64) -> Option<ChangeRoute> {
        self.route_in(None, since, version, now_ms).filter(ChangeRoute::is_whole)
    }

    pub(crate) fn step_from(&self, since: u64) -> Option<Arc<ChangeStep>> {
        let ChangeLog { small, large, .. } = &self.runs.main.change_log;
        small.get(&since).or(large.iter().find(|step| step.since == since)).cloned()
    }

    /// With the closures of a `dataset` if one is given, and with the steps of all graphs.
    fn route_in(
        &self,
        dataset: Option<&Dataset>,
        since: u64,
        version: u64,
        now_ms: u64,
    ) -> Option<ChangeRoute> {
        let definition = dataset.map(|it| &it.definition);
        let closure = |version| match self.large_step_to_purge().filter(|step| step.since == version) {
            Some(step) => self.stand_in(step.version, definition),
            None => self
                .closure_in(version, definition.map(|it| &*it.name))
                .ok()
                .filter(|it| self.closure(*it).is_some()),
        };
        if self.is_readable(since) && self.is_readable(version) {
            return Some(ChangeRoute {
                steps: Vec::new(),
                compared: Some((closure(since)?, closure(version)?)),
            });
        }
        let (ChangeLog { head, small, .. }, first) = (&self.runs.main.change_log, self.step_from(since));
        let is_recent =
            |step: Arc<ChangeStep>| now_ms < step.at_ms.saturating_add(self.settings.changes_kept_ms());
        if !first.map_or(since >= *head && self.settings.changes_kept_ms() > 0, is_recent) {
            return None;
        }
        let (mut steps, mut from, mut to) = (Vec::new(), since, version);
        while let Some(step) = small.get(&from).filter(|step| step.version <= to) {
            from = step.version;
            steps.push(step.clone());
        }
        while let Some((_, step)) = small.range(from..to).next_back().filter(|(_, step)| step.version == to) {
            to = step.since;
            steps.push(step.clone());
        }
        Some(ChangeRoute {
            steps,
            compared: if from < to { Some((closure(from)?, closure(to)?)) } else { None },
        })
    }

    /// The same for a dataset. It is empty in version 0, and has no changes from any other version that lacks it.
    pub fn change_route_of(
        &self,
        dataset: &Dataset,
        since: u64,
        version: u64,
        now_ms: u64,
    ) -> Option<ChangeRoute> {
        let closure = |version| self.closure_in(version, Some(&dataset.definition.name)).ok();
        if since == 0 {
            return Some(ChangeRoute { steps: Vec::new(), compared: Some((0, closure(version)?)) });
        }
        let route =
            self.route_in(Some(dataset), since, version, now_ms).filter(|_| dataset.since <= Some(since))?;
        let compared = route.compared.filter(|(from, to)| from != to);
        Some(ChangeRoute {
            steps: route.steps.iter().filter_map(|it| it.of_dataset(dataset.id)).collect(),
            compared,
        })
        .filter(ChangeRoute::is_whole)
    }

    /// Whether the closure of a version is kept for the sake of a step.
    pub(crate) fn is_kept_for_changes(&self, version: u64) -> bool {
        let ChangeLog { head, large, .. } = &self.runs.main.change_log;
        let is_unrecorded =
            version == *head || (version > *head && self.latest().version - version < UNRECORDED_MAX);
        let next = large.get(large.partition_point(|step| step.version < version));
        (is_unrecorded && self.settings.changes_kept_ms() > 0)
            || next.is_some_and(|it| [it.since, it.version].contains(&version))
    }

    /// Whether a small `step` is to be kept as its rows. Half of their room is for the smallest, so that a few loads do not displace a week of edits.
    pub fn has_room_for_rows_of(&self, step: &ChangeStep) -> bool {
        let (log, (rows, bytes)) = (&self.runs.main.change_log, step.size());
        let fit = |rows, bytes, times| rows <= ROWS_MAX / times && bytes <= BYTES_MAX / times;
        fit(log.rows + rows, log.bytes + bytes, 2) || fit(rows, bytes, LARGE_MAX as u64)
    }

    /// How many of the latest large steps the catalog has room for.
    fn large_steps_max(&self) -> usize {
        let (large, least) =
            (&self.runs.main.change_log.large, LARGE_MIN.max(self.settings.versions_kept() as usize - 1));
        if large.len() <= least {
            return least;
        }
        let room =
            self.members.nodes().values().filter_map(|node| node.profile.room_bytes).min().unwrap_or(0);
        let (room, mut bytes, mut counted) = ((room / 8).clamp(LISTS_BYTES.0, LISTS_BYTES.1), 0, u64::MAX);
        let fitting = large.iter().rev().take(LARGE_MAX).take_while(|step| {
            for version in [step.version, step.since] {
                if version < counted {
                    bytes += self.listing_bytes(version, counted);
                    counted = version;
                }
            }
            bytes as u64 <= room
        });
        fitting.count().max(least)
    }

    /// Roughly what the closures of `version` add to a catalog that has those of a `later` one.
    fn listing_bytes(&self, version: u64, later: u64) -> usize {
        let bytes_of = |closure: &Arc<ClosureFiles>| {
            let next = self.closures_of(later).find(|it| it.layout == closure.layout);
            let lists = closure.partitions.iter().enumerate().map(|(partition, segments)| {
                let others = next.iter().flat_map(|it| &it.partitions[partition]);
                let shared = segments.iter().zip(others).take_while(|(one, other)| one == other).count();
                size_of_val(&segments[..]) + (segments.len() - shared) * FILE_BYTES
            });
            lists.chain(closure.rules.iter().map(|file| file.text.len())).sum::<usize>()
                + closure.header.len()
        };
        let is_own = |closure: &&Arc<ClosureFiles>| !self.closures_of(later).any(|it| it == *closure);
        self.closures_of(version).filter(is_own).map(bytes_of).sum()
    }

    pub(crate) fn record_step(&mut self, step: &Arc<ChangeStep>) -> Result<(), Refusal> {
        if self.next_step() != Some((step.since, step.version)) {
            return Err(Refusal::Superseded);
        }
        let log = &mut self.runs.main.change_log;
        log.head = step.version;
        if step.packed().is_some() {
            log.add_small(step.clone());
        } else {
            log.large.push(step.clone());
            let excess = log.large.len().saturating_sub(self.large_steps_max());
            self.runs.main.change_log.large.drain(..excess);
        }
        self.runs.main.change_log.trim(step.at_ms, self.settings.changes_kept_ms());
        self.drop_old_versions();
        Ok(())
    }

    /// For a purge that has just published the latest version.
    pub(crate) fn record_step_to_purge(&mut self, changes_nothing: bool) {
        let (version, at_ms) = (self.latest().version, self.latest().published_ms.unwrap_or(0));
        let step =
            |rows| Arc::new(ChangeStep { since: version - 1, version, at_ms, rows, datasets: Vec::new() });
        if changes_nothing {
            self.runs.main.change_log.add_small(step(StepRows::Small(PackedRows::default())));
        } else if self.settings.changes_kept_ms() > 0
            && self.drafts.previews().values().any(|it| it.is_stand_in)
        {
            self.runs.main.change_log.large.push(step(StepRows::Large));
        }
    }

    /// The step to the last purge, if stand-ins are kept for it.
    pub(crate) fn large_step_to_purge(&self) -> Option<&ChangeStep> {
        self.runs
            .main
            .change_log
            .large
            .first()
            .map(Arc::as_ref)
            .filter(|step| step.version == self.inputs.last_purge().version)
    }

    /// Gives up the closures that only readers, steps and drafts keep.
    pub(crate) fn free_old_versions(&mut self) {
        let oldest = self.oldest_kept();
        self.close_reads(|_, version| version < oldest);
        for (name, _) in
            self.drafts.open().clone().iter().filter(|(_, draft)| (1..oldest).contains(&draft.base))
        {
            self.rebase(name);
        }
        self.runs.main.change_log.head = self.runs.main.change_log.head.max(oldest);
        self.free_large_steps(oldest);
    }

    /// Gives up the closures that only readers keep.
    pub(crate) fn free_read_versions(&mut self) {
        self.close_reads(|catalog, version| {
            version < catalog.oldest_kept() && !catalog.is_kept_for_changes(version)
        });
        self.drop_old_versions();
    }

    fn close_reads(&mut self, is_given_up: impl Fn(&Self, u64) -> bool) {
        let before = self.clone();
        self.files.close_all(|it| matches!(it, Purpose::Read(version) if is_given_up(&before, *version)));
        self.runs.named_until =
            self.runs.named_until.clone().into_iter().filter(|it| !is_given_up(self, it.0)).collect();
    }

    /// Whether some large step keeps the closure of an old version.
    pub(crate) fn has_old_large_steps(&self) -> bool {
        self.runs.main.change_log.large.first().is_some_and(|step| step.since < self.oldest_kept())
    }

    pub(crate) fn free_large_steps(&mut self, before: u64) {
        self.runs.main.change_log.large.retain(|step| step.since >= before);
        self.drop_old_versions();
    }

    /// What must go so that old versions take no more of a node's disk than the `room_bytes` that are left there: as few of the
    /// oldest large steps as will do, and only if none will, the versions that are being read as well.
    pub fn way_to_keep_room(&self, node: NodeId, room_bytes: u64) -> Option<Command> {
        if self.old_version_bytes(node) <= room_bytes {
            return None;
        }
        let mut trial = self.clone();
        let enough = self.runs.main.change_log.large.iter().map(|step| step.since + 1).find(|&before| {
            trial.free_large_steps(before);
            trial.old_version_bytes(node) <= room_bytes
        });
        Some(enough.map_or(RunCommand::FreeOldVersions.into(), |before| {
            RunCommand::FreeLargeSteps { before }.into()
        }))
    }

    /// Whether the versions that only readers keep take more of a node's disk than the `room_bytes` that are left there.
    pub fn are_readers_in_the_way(&self, node: NodeId, room_bytes: u64) -> bool {
        let mut trial = self.clone();
        trial.free_read_versions();
        self.old_version_bytes(node) - trial.old_version_bytes(node) > room_bytes
    }

    /// The size of the segments on a node that only readers and steps keep.
    pub fn old_version_bytes(&self, node: NodeId) -> u64 {
        let closures =
            |versions| self.runs.main.closures.range(versions).flat_map(|(it, _)| self.closures_of(*it));
        let segments = |versions| closures(versions).flat_map(|it| it.partitions.iter().flatten());
        let mut old = BTreeSet::<&FileId>::from_iter(segments(0..self.oldest_kept()));
        if !old.is_empty() {
            let tagged = self.settings.tags().values().flat_map(|version| segments(*version..version + 1));
            segments(self.oldest_kept()..u64::MAX).chain(tagged).for_each(|id| _ = old.remove(id));
        }
        let files = old.into_iter().filter_map(|id| self.files.recorded().get(id));
        files.filter(|file| file.holders.contains(&node)).map(|file| file.bytes).sum()
    }
}
