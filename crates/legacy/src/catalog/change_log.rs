use super::*;

pub const CHANGES_KEPT_MS: u64 = 7 * 24 * 3600 * 1000;
const BYTES_MAX: u64 = 32 << 20;
const ROWS_MAX: u64 = 2_000_000;
const LARGE_MAX: usize = 64;
const UNRECORDED_MAX: u64 = 64;
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeStep {
    pub since: u64,
    pub version: u64,
    pub at_ms: u64,
    pub rows: StepRows,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepRows {
    #[serde(rename(serialize = "Large"))]
    LargeAmongFew,
    Small(PackedRows),
    Large,
}

impl ChangeStep {
    pub fn packed(&self) -> Option<&PackedRows> {
        if let StepRows::Small(rows) = &self.rows { Some(rows) } else { None }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRows {
    pub count: u64,
    pub bytes: Arc<[u8]>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeLog {
    head: u64,
    small: OrdMap<u64, Arc<ChangeStep>>,
    large: Vec<Arc<ChangeStep>>,
    rows: u64,
    bytes: u64,
}

impl ChangeLog {
    pub fn starting_at(head: u64) -> Self {
        Self { head, ..Self::default() }
    }

    fn trim(&mut self, now_ms: u64, kept_ms: u64) {
        let is_old = |step: &ChangeStep| step.at_ms.saturating_add(kept_ms) <= now_ms;
        self.large.retain(|step| !is_old(step));
        while let Some((since, oldest)) = self.small.get_min().cloned()
            && (is_old(&oldest) || self.rows > ROWS_MAX || self.bytes > BYTES_MAX)
        {
            let rows = oldest.packed().expect("a small step has rows");
            (self.rows, self.bytes) = (self.rows - rows.count, self.bytes - rows.bytes.len() as u64);
            self.small.remove(&since);
        }
    }
}

impl Catalog {
    pub fn next_step(&self) -> Option<(u64, u64)> {
        let (head, first_from) = (self.change_log.head, |from| Some(*self.closures.range(from..).next()?.0));
        let since = if head == 0 { 0 } else { first_from(head)? };
        Some((since, first_from(since + 1)?)).filter(|_| self.changes_kept_ms > 0)
    }

    pub fn is_kept_for_changes(&self, version: u64) -> bool {
        let ChangeLog { head, large, .. } = &self.change_log;
        let is_unrecorded =
            version == *head || (version > *head && self.latest().version - version < UNRECORDED_MAX);
        let mut kept =
            large.iter().rev().zip(0..).filter(|(step, later)| *later < self.large_steps_max(step));
        (is_unrecorded && self.changes_kept_ms > 0)
            || kept.any(|(it, _)| [it.since, it.version].contains(&version))
    }

    fn large_steps_max(&self, step: &ChangeStep) -> usize {
        let between_versions = self.versions_kept as usize - 1;
        if step.rows == StepRows::Large { between_versions.max(LARGE_MAX) } else { between_versions }
    }

    pub fn record_step(&mut self, step: &Arc<ChangeStep>) -> Result<(), Refused> {
        if self.next_step() != Some((step.since, step.version)) {
            return Err(Refused);
        }
        let (large_max, log) = (self.large_steps_max(step), &mut self.change_log);
        log.head = step.version;
        if let Some(rows) = step.packed() {
            (log.rows, log.bytes) = (log.rows + rows.count, log.bytes + rows.bytes.len() as u64);
            log.small.insert(step.since, step.clone());
        } else {
            log.large.push(step.clone());
            log.large.drain(..log.large.len().saturating_sub(large_max));
        }
        log.trim(step.at_ms, self.changes_kept_ms);
        self.drop_old_versions();
        Ok(())
    }

    pub fn keep_changes(&mut self, kept_ms: u64) {
        self.changes_kept_ms = kept_ms;
        if kept_ms == 0 {
            self.change_log = ChangeLog::starting_at(self.latest().version);
        }
        self.drop_old_versions();
    }

    pub fn free_old_versions(&mut self) {
        let oldest = self.oldest_kept();
        self.close_reads(|_, version| version < oldest);
        self.change_log.head = self.change_log.head.max(oldest);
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
    }

    pub fn free_large_steps(&mut self, before: u64) {
        self.change_log.large.retain(|step| step.since >= before);
        self.drop_old_versions();
    }
}
