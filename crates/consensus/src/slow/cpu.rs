//! Measures how much CPU this node could have, if it wanted all.
//!
//! A node's own threads wait for each other too, and an idle one waits for nothing. So waiting shows neither that a node is short,
//! nor that it has recovered. The kernel's accounts do: its limits, and what other programs use of its cores.
//! They do not show whether those programs would give way. So a node that has been relieved because of them tries that now and then.
//!
//! What the host steals does not count. It comes in bursts, and vanishes once the node is idle. See journal/epochs.md.

use std::collections::BTreeSet;
use std::fs::{read_dir, read_to_string};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::Consensus;
use crate::system::{blocking, boot_id};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Finding out whose the time was takes a call for each thread. It does not matter while so much is idle.
const IDLE_ENOUGH: f32 = 0.75;
/// A trial outlasts the head start that the scheduler gives to a thread which has slept.
const TRIAL_TIME: Duration = Duration::from_millis(50);
const TRIAL_EVERY: Duration = Duration::from_secs(2);
/// Programs give way if the node gets this share of its cores in a trial.
const GIVEN_WAY_MIN: f32 = 0.7;

/// In percent of a core for each worker, up to 100.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuShare {
    /// What its affinity and its control groups allow.
    pub allowed: u8,
    /// What other programs have lately left.
    pub left: u8,
    /// The same for all nodes that have the same cores.
    pub cores: u64,
}

/// What the node's cores have done since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    /// In interrupts, at a low priority, or stolen.
    minor: u64,
}

impl Ticks {
    /// From the text of `/proc/stat`.
    fn parse(text: &str, cores: &BTreeSet<usize>) -> Self {
        let mut sum = Self::default();
        for (core, counts) in text.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
            if core.parse().is_ok_and(|core| cores.contains(&core))
                && let [_, nice, _, idle, waiting, hard, soft, stolen, ..] = numbers(counts)[..]
            {
                (sum.idle, sum.minor) = (sum.idle + idle + waiting, sum.minor + nice + hard + soft + stolen);
            }
        }
        sum
    }
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0)).collect()
}

/// The ticks that this process and its children have used.
fn own_ticks() -> u64 {
    let ticks = |process: &str| {
        let text = read_to_string(format!("/proc/{process}/stat")).ok()?;
        Some(numbers(text.rsplit_once(')')?.1).get(11..15)?.iter().sum::<u64>())
    };
    let threads = read_dir("/proc/self/task").into_iter().flatten().flatten();
    let children = String::from_iter(threads.flat_map(|it| read_to_string(it.path().join("children"))));
    children.split_whitespace().chain(["self"]).filter_map(ticks).sum()
}

/// The folders of the control groups that may limit this process's CPU, given the text of `/proc/self/cgroup`.
fn control_groups(memberships: &str, root: &Path) -> Vec<PathBuf> {
    let groups = memberships.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let limits = controllers.is_empty() || controllers.split(',').any(|it| it == "cpu");
        limits.then(|| Path::new(path).ancestors().map(move |it| root.join(controllers).join(it)))
    });
    groups
        .flatten()
        .filter(|it| it.join("cpu.max").exists() || it.join("cpu.cfs_quota_us").exists())
        .collect()
}

/// How many cores a control group allows, if it has a limit.
fn quota(group: &Path) -> Option<f32> {
    let read = |name| read_to_string(group.join(name)).ok();
    let text = read("cpu.max").or_else(|| {
        Some(read("cpu.cfs_quota_us").filter(|it| !it.starts_with('-'))? + &read("cpu.cfs_period_us")?)
    })?;
    let [quota, period] = numbers(&text)[..] else { return None };
    (quota > 0).then(|| quota as f32 / period as f32)
}

/// What is remembered from one look to the next.
struct Meter {
    workers: f32,
    /// The cores' ticks at the last look, and the node's if they were needed.
    last: (Instant, Ticks, Option<u64>),
    /// The counts come in whole ticks, so the better of two looks counts.
    left_before: f32,
    /// Whether other programs take much.
    is_crowded_out: bool,
    /// When it last tried to have more, and whether they gave way.
    trial: Option<(Instant, bool)>,
}

/// The share of so many cores that this process gets just now, if it keeps them all busy.
fn try_cores(threads: usize) -> f32 {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (began, before) = (Instant::now(), used());
    let spin = || while began.elapsed() < TRIAL_TIME {};
    thread::scope(|scope| (0..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, spin))));
    used().saturating_sub(before).div_duration_f32(began.elapsed()) / threads as f32
}

impl Meter {
    fn new(workers: f32, now: Instant, ticks: Ticks) -> Self {
        Self { workers, last: (now, ticks, None), left_before: 1.0, is_crowded_out: false, trial: None }
    }

    /// The share of a core for each worker that has been left of so many `cores`.
    fn left(&mut self, now: Instant, cores: usize, ticks: Ticks, own_ticks: impl Fn() -> u64) -> f32 {
        let (then, before, own_before) = self.last;
        let a_core = (now - then).as_secs_f32() * clock_ticks_per_second() as f32;
        let more = |count: fn(Ticks) -> u64| count(ticks).saturating_sub(count(before)) as f32 / a_core;
        let (idle, workers) = (more(|it| it.idle), self.workers.min(cores as f32));
        let own = (idle < IDLE_ENOUGH * workers).then(own_ticks);
        let used = own.zip(own_before).map(|(own, before)| own.saturating_sub(before) as f32 / a_core);
        let free = used.map_or(workers, |used| idle + more(|it| it.minor) + used);

        (self.last, self.is_crowded_out) = ((now, ticks, own), free < IDLE_ENOUGH * workers);
        self.trial.take_if(|(at, _)| now - *at >= 2 * TRIAL_EVERY);
        let gives_way = self.trial.is_some_and(|(_, gave_way)| gave_way);
        let left = if gives_way { 1.0 } else { (free / workers).min(1.0) };
        left.max(std::mem::replace(&mut self.left_before, left))
    }

    fn note_trial(&mut self, now: Instant, share: f32) {
        self.trial = Some((now, share >= GIVEN_WAY_MIN));
    }

    /// Once they have given way it goes on trying, or it would be relieved again.
    fn is_trial_due(&self, is_relieved: bool, now: Instant) -> bool {
        let gave_way = self.trial.is_some_and(|(_, gave_way)| gave_way);
        self.is_crowded_out
            && (is_relieved || gave_way)
            && self.trial.is_none_or(|(at, _)| now - at >= TRIAL_EVERY)
    }
}

impl Consensus {
    pub(crate) async fn measure_cpu(self) {
        let memberships = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let groups = control_groups(&memberships, Path::new("/sys/fs/cgroup"));
        let (workers, mut meter) = (self.0.profile.workers as f32, None);
        while let Ok(affinity) = sched_getaffinity(Some(rustix::process::getpid()))
            && let Ok(text) = read_to_string("/proc/stat")
        {
            let cores = BTreeSet::from_iter((0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)));
            let (now, ticks) = (Instant::now(), Ticks::parse(&text, &cores));
            let name = xxh3_64(format!("{:?}{cores:?}", boot_id()).as_bytes());
            let left = match &mut meter {
                Some((known, meter)) if *known == name => {
                    Meter::left(meter, now, cores.len(), ticks, own_ticks)
                }
                other => other.insert((name, Meter::new(workers, now, ticks))).1.left_before,
            };
            let allowed =
                groups.iter().filter_map(|it| quota(it)).fold(cores.len() as f32, f32::min) / workers;
            let [allowed, left] = [allowed, left].map(|share| (100.0 * share.min(1.0)) as u8);
            self.0.fitness.lock().cpu = Some(CpuShare { allowed, left, cores: name });
            sleep(self.paced(LOOK_EVERY)).await;
            if let Some((_, meter)) =
                meter.as_mut().filter(|(_, it)| it.is_trial_due(self.is_relieved(), now))
            {
                let threads = cores.len().min(workers as usize);
                let share = blocking(move || try_cores(threads)).await.unwrap_or(0.0);
                meter.note_trial(now, share);
            }
        }
    }
}

#[test]
fn only_what_others_take_counts_against_a_node() {
    // (case, each second's share of a core that is idle, the node's own, of other programs, theirs at a low priority, stolen; what is left)
    let cases = [
        ("idle", [100, 0, 0, 0, 0], 100),
        ("busy with its own work", [0, 100, 0, 0, 0], 100),
        ("two other programs", [0, 33, 67, 0, 0], 33),
        ("a backup at a low priority", [0, 10, 0, 90, 0], 100),
        ("a crowded host", [0, 30, 0, 0, 70], 100),
    ];
    for (case, percents, expected) in cases {
        let [idle, own, other, nice, stolen] = percents.map(|it| it * clock_ticks_per_second() / 100);
        let (start, mut left) = (Instant::now(), 0.0);
        let mut meter = Meter::new(1.0, start, Ticks::default());
        for n in 1..8 {
            let counts =
                [own + other, nice, 0, idle, 0, 0, 0, stolen].map(|it| (n * it).to_string()).join(" ");
            let ticks =
                Ticks::parse(&format!("cpu  {counts}\ncpu0 1 1 1 1 1 1 1 1\ncpu1 {counts}\n"), &[1].into());
            left = meter.left(start + Duration::from_secs(n), 1, ticks, || n * own);
        }
        assert_eq!((100.0 * left).round() as u64, expected, "{case}");
    }
}

#[test]
fn programs_that_give_way_do_not_count() {
    for (tried, expected) in [(0.3, 10), (0.85, 100)] {
        let (start, second) = (Instant::now(), clock_ticks_per_second());
        let (mut meter, mut trials, mut left) = (Meter::new(1.0, start, Ticks::default()), 0, 1.0);
        for n in 1..=20 {
            let now = start + Duration::from_secs(n);
            left = meter.left(now, 1, Ticks::default(), || n * second / 10);
            if meter.is_trial_due(left < 0.6, now) {
                meter.note_trial(now, tried);
                trials += 1;
            }
        }
        assert_eq!(((100.0 * left).round() as u64, trials), (expected, 9));
    }
}

#[test]
fn the_limits_of_both_kinds_of_control_groups_are_found() {
    let root = tempfile::tempdir().unwrap();
    let files = [
        ("pods/cpu.max", "150000 100000\n"),
        ("pods/one/cpu.max", "max 100000\n"),
        ("cpu,cpuacct/cpu.cfs_quota_us", "-1\n"),
        ("cpu,cpuacct/two/cpu.cfs_quota_us", "2500\n"),
        ("cpu,cpuacct/two/cpu.cfs_period_us", "10000\n"),
    ];
    for (path, text) in files.map(|(name, text)| (root.path().join(name), text)) {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    for (memberships, expected) in [("0::/pods/one\n", 1.5), ("3:cpuset:/\n2:cpu,cpuacct:/two\n", 0.25)] {
        let groups = control_groups(memberships, root.path());
        assert_eq!(Vec::from_iter(groups.iter().filter_map(|it| quota(it))), [expected]);
    }
}
