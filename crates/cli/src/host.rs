//! What commands need to know about the machine that they run on.

use std::num::NonZero;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use rustix::process::{Pid, WaitOptions, waitpid};
use sysinfo::System;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};

/// Its host name.
pub fn name() -> String {
    System::host_name().unwrap_or_else(|| "localhost".to_owned())
}

/// How many threads can run at once.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// How many workers to start in one process: those `wanted`, or else `usual`, but never a ruinous number.
pub fn workers(wanted: Option<NonZero<usize>>, usual: usize) -> usize {
    // Each has a channel to each other one: 300 need 2 GB before any input, and 1,000 over 9 GB.
    let (wanted, most) = (wanted.map_or(usual, NonZero::get), cores().max(128));
    if wanted > most {
        eprintln!("using {most} workers, since more in one process would only cost memory");
    }
    wanted.min(most)
}

/// Three quarters of its memory, or of what a container, systemd or Slurm allows this process. The rest is for the page cache.
pub fn memory_budget_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    let own_groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = cgroup_limit_bytes(&own_groups, Path::new("/sys/fs/cgroup"));
    system.total_memory().min(limit.unwrap_or(u64::MAX)) / 4 * 3
}

/// The least limit of a process's cgroups and their ancestors. `groups` is as in `/proc/PID/cgroup`.
///
/// A group may lack the files, or a container may have its own group mounted in the place of the root. `sysinfo` finds no limit then.
fn cgroup_limit_bytes(groups: &str, mount: &Path) -> Option<u64> {
    let mut files = Vec::new();
    for (controllers, group) in groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
        let (root, names): (_, &[_]) = match controllers {
            "" => (mount.to_owned(), &["memory.max", "memory.high"]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (mount.join("memory"), &["memory.limit_in_bytes"])
            }
            _ => continue,
        };
        for folder in Path::new(group).ancestors() {
            files.extend(names.iter().map(|name| root.join(folder).join(name)));
        }
    }
    files.into_iter().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

/// Starts this process anew with an allocator that keeps little to itself if the budget is small, or else much.
///
/// Huge pages for each thread cost several hundred megabytes. To keep what was freed for a second costs some tens, and saves
/// a third of an upload's work (journal/forty-eight.md). The allocator reads its settings before `main`.
pub fn fit_allocator(budget_bytes: Option<u64>) -> io::Result<()> {
    const KEPT_MS: &str = "MIMALLOC_PURGE_DELAY";
    const HUGE_PAGES: &str = "MIMALLOC_ALLOW_THP";
    let settings: &[_] = match budget_bytes.map(|bytes| bytes >> 30) {
        _ if [KEPT_MS, HUGE_PAGES].iter().any(|name| std::env::var_os(name).is_some()) => return Ok(()),
        Some(..2) => &[(KEPT_MS, "10"), (HUGE_PAGES, "0")],
        Some(2..4) => &[(KEPT_MS, "1000"), (HUGE_PAGES, "0")],
        _ => &[(KEPT_MS, "10000")],
    };
    Err(start_anew(settings))
}

/// Runs this process's command line again in its place, with more `settings` in the environment. Returns only if that fails.
pub fn start_anew(settings: &[(&str, &str)]) -> io::Error {
    // Its file may have been replaced by an upgrade.
    let file = std::env::current_exe().ok().filter(|path| path.exists());
    match file.map_or_else(tessera_sandbox::own_executable, Ok) {
        Ok(file) => {
            Command::new(file).args(std::env::args_os().skip(1)).envs(settings.iter().copied()).exec()
        }
        Err(error) => error,
    }
}

/// Waits in the background for the children that this process had before it [started anew](start_anew), or they would stay as zombies.
/// It must not have started any of its own yet.
pub fn reap_former_children() {
    let children = std::fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
    for child in children.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)) {
        std::thread::spawn(move || waitpid(Some(child), WaitOptions::empty()).is_ok());
    }
}

/// Catches SIGINT and SIGTERM from now on, and completes at the first.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Calls `block`, and holds up no other task meanwhile, unless the runtime has just this thread.
///
/// A thread of a runtime keeps the task that it has last woken to itself. If it simply blocked, that task would wait too, whichever it is.
pub fn block_own_task(block: &dyn Fn()) {
    match Handle::try_current() {
        Ok(runtime) if runtime.metrics().num_workers() > 1 => tokio::task::block_in_place(block),
        _ => block(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_blocks_does_not_hold_up_the_one_that_it_has_just_woken() {
    let blocking = tokio::spawn(async {
        let (done, is_done) = std::sync::mpsc::channel();
        tokio::spawn(async move { done.send(()) });
        block_own_task(&|| is_done.recv_timeout(std::time::Duration::from_secs(60)).unwrap());
    });
    blocking.await.unwrap();
}

#[test]
fn the_least_limit_of_the_own_cgroup_and_its_ancestors_counts() {
    let mount = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("slice/memory.max", "4000"),
        ("slice/unit/memory.max", "2000"),
        ("slice/free/memory.max", "max"),
        ("slice/soft/memory.high", "3000"),
        ("memory/memory.limit_in_bytes", "9000"),
        ("memory/job/memory.limit_in_bytes", "1000"),
        ("memory/job/step/memory.limit_in_bytes", "9223372036854771712"),
    ] {
        let path = mount.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("{limit}\n")).unwrap();
    }
    for (groups, expected) in [
        ("0::/slice/unit\n", Some(2000)),
        ("0::/slice/free\n", Some(4000)),
        ("0::/slice/soft\n", Some(3000)),
        ("0::/slice/unit/without/a:controller\n", Some(2000)),
        ("0::/\n", None),
        ("5:cpu,cpuacct:/slice/unit\n4:memory:/job/step\n0::/\n", Some(1000)),
        ("4:memory:/docker/mounted-as-the-root\n", Some(9000)),
    ] {
        assert_eq!(cgroup_limit_bytes(groups, mount.path()), expected, "{groups}");
    }
}
