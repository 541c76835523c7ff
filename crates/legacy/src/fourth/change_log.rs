use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::fourth::{Catalog, Purpose, Refusal, read_map};

pub const CHANGES_KEPT_MS: u64 = 7 * 24 * 3600 * 1000;
const BYTES_MAX: u64 = 32 << 20;
const ROWS_MAX: u64 = 2_000_000;
const LARGE_MAX: usize = 64;
const UNRECORDED_MAX: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeStep {
    pub since: u64,
    pub version: u64,
    pub at_ms: u64,
    pub rows: StepRows,
    #[serde(default)]
    pub datasets: Vec<(u64, PackedRows)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepRows {
    Small(PackedRows),
    Large,
}

impl ChangeStep {
    pub fn packed(&self) -> Option<&PackedRows> {
        if let StepRows::Small(rows) = &self.rows { Some(rows) } else { None }
    }

    pub fn of_dataset(&self, id: u64) -> Option<Arc<Self>> {
        let rows = StepRows::Small(self.datasets.iter().find(|(it, _)| *it == id)?.1.clone());
        Some(Arc::new(Self { rows, datasets: Vec::new(), ..*self }))
    }

    fn size(&self) -> (u64, u64) {
        let all = self.packed().into_iter().chain(self.datasets.iter().map(|(_, rows)| rows));
        all.fold((0, 0), |(count, bytes), rows| (count + rows.count, bytes + rows.bytes.len() as u64))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRows {
    pub count: u64,
    #[serde(with = "crate::fourth::stored::shared_bytes")]
    pub bytes: Arc<[u8]>,
    #[serde(default)]
    pub kind: RowsKind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowsKind {
    #[default]
    Any,
    Additions,
    Gone,
}

impl PackedRows {
    pub fn gone() -> Self {
        Self { kind: RowsKind::Gone, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeLog {
    head: u64,
    #[serde(deserialize_with = "read_map")]
    small: OrdMap<u64, Arc<ChangeStep>>,
    large: Vec<Arc<ChangeStep>>,
    rows: u64,
    bytes: u64,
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
    pub fn is_readable(&self, version: u64) -> bool {
        let is_held = || self.jobs.values().any(|job| job.purpose == Purpose::Read(version));
        version == 0
            || (self.main.closures.contains_key(&version)
                && (version >= self.oldest_kept() || self.is_kept_by_name(version) || is_held()))
    }

    pub fn next_step(&self) -> Option<(u64, u64)> {
        let (head, first_from) =
            (self.main.change_log.head, |from| Some(*self.main.closures.range(from..).next()?.0));
        let since = if head == 0 { 0 } else { first_from(head)? };
        Some((since, first_from(since + 1)?)).filter(|_| self.changes_kept_ms > 0)
    }

    pub fn step_from(&self, since: u64) -> Option<Arc<ChangeStep>> {
        let ChangeLog { small, large, .. } = &self.main.change_log;
        small.get(&since).or(large.iter().find(|step| step.since == since)).cloned()
    }

    pub fn is_kept_for_changes(&self, version: u64) -> bool {
        let ChangeLog { head, large, .. } = &self.main.change_log;
        let is_unrecorded =
            version == *head || (version > *head && self.latest().version - version < UNRECORDED_MAX);
        let mut kept = large.iter().rev().take(self.large_steps_max());
        (is_unrecorded && self.changes_kept_ms > 0)
            || kept.any(|it| [it.since, it.version].contains(&version))
    }

    fn large_steps_max(&self) -> usize {
        LARGE_MAX.max(self.versions_kept as usize - 1)
    }

    pub fn record_step(&mut self, step: &Arc<ChangeStep>) -> Result<(), Refusal> {
        if self.next_step() != Some((step.since, step.version)) {
            return Err(Refusal::Superseded);
        }
        let (large_max, log) = (self.large_steps_max(), &mut self.main.change_log);
        log.head = step.version;
        if step.packed().is_some() {
            log.add_small(step.clone());
        } else {
            log.large.push(step.clone());
            log.large.drain(..log.large.len().saturating_sub(large_max));
        }
        log.trim(step.at_ms, self.changes_kept_ms);
        self.drop_old_versions();
        Ok(())
    }

    pub fn record_step_to_purge(&mut self, changes_nothing: bool) {
        let (version, at_ms) = (self.latest().version, self.latest().published_ms.unwrap_or(0));
        let step =
            |rows| Arc::new(ChangeStep { since: version - 1, version, at_ms, rows, datasets: Vec::new() });
        if changes_nothing {
            self.main.change_log.add_small(step(StepRows::Small(PackedRows::default())));
        } else if self.changes_kept_ms > 0 && self.previews.values().any(|it| it.is_stand_in) {
            self.main.change_log.large.push(step(StepRows::Large));
        }
    }

    pub fn large_step_to_purge(&self) -> Option<&ChangeStep> {
        self.main
            .change_log
            .large
            .first()
            .map(Arc::as_ref)
            .filter(|step| step.version == self.last_purge.version)
    }

    pub fn keep_changes(&mut self, kept_ms: u64) {
        self.changes_kept_ms = kept_ms;
        if kept_ms == 0 {
            self.main.change_log = ChangeLog::starting_at(self.latest().version);
        }
        self.drop_old_versions();
    }

    pub fn free_old_versions(&mut self) {
        let oldest = self.oldest_kept();
        self.close_reads(|_, version| version < oldest);
        for (name, _) in self.drafts.clone().iter().filter(|(_, draft)| (1..oldest).contains(&draft.base)) {
            self.rebase(name);
        }
        self.main.change_log.head = self.main.change_log.head.max(oldest);
        self.free_large_steps(oldest);
    }

    pub fn free_read_versions(&mut self) {
        self.close_reads(|catalog, version| {
            version < catalog.oldest_kept() && !catalog.is_kept_for_changes(version)
        });
        self.drop_old_versions();
    }

    fn close_reads(&mut self, is_given_up: impl Fn(&Self, u64) -> bool) {
        let goes =
            |purpose: &Purpose| matches!(purpose, Purpose::Read(version) if is_given_up(self, *version));
        self.jobs = self.jobs.clone().into_iter().filter(|(_, job)| !goes(&job.purpose)).collect();
        self.named_until =
            self.named_until.clone().into_iter().filter(|it| !is_given_up(self, it.0)).collect();
    }

    pub fn free_large_steps(&mut self, before: u64) {
        self.main.change_log.large.retain(|step| step.since >= before);
        self.drop_old_versions();
    }
}
