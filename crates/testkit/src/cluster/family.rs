//! What the kernel says of a node's process and of its children.

use std::fs;

/// The kernel's flag for a child that has not yet started its own program.
const PF_FORKNOEXEC: u64 = 0x40;

/// One of them.
#[derive(Debug)]
pub struct Process {
    /// Its id.
    pub id: u32,
    /// Resident, less the pages of files. 0 until it has started its program, as it shows its parent's till then.
    pub memory_bytes: u64,
    /// In hundredths of a second.
    pub cpu_ticks: u64,
    /// Whether all its threads are waiting for something.
    pub is_asleep: bool,
    /// Whether a signal has stopped them all.
    pub is_stopped: bool,
    /// Of each thread, the main one first.
    pub niceness: Vec<i32>,
}

/// The process `id`, and then its children.
pub(super) fn of(id: u32) -> Vec<Process> {
    let children = of_each_thread(id, "children").concat();
    [id].into_iter().chain(children.split_whitespace().flat_map(str::parse)).filter_map(describe).collect()
}

fn describe(id: u32) -> Option<Process> {
    let read = |name| fs::read_to_string(format!("/proc/{id}/{name}")).ok();
    // In this order, the memory is the process's own if the flags say so.
    let (stat, status) = (read("stat")?, read("status")?);
    let flags: u64 = stat.rsplit(')').next()?.split_whitespace().nth(6)?.parse().ok()?;
    let memory = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"))?;
    let times = stat.rsplit(')').next()?.split_whitespace().skip(11).take(2);
    let threads = of_each_thread(id, "stat");
    let niceness = |stat: &String| stat.rsplit(')').next()?.split_whitespace().nth(16)?.parse().ok();
    Some(Process {
        id,
        memory_bytes: if flags & PF_FORKNOEXEC == 0 { memory.trim().parse::<u64>().ok()? << 10 } else { 0 },
        cpu_ticks: times.flat_map(str::parse::<u64>).sum(),
        is_asleep: threads.iter().all(|stat| stat.contains(") S ")),
        is_stopped: threads.iter().all(|stat| stat.contains(") T ")),
        niceness: threads.iter().filter_map(niceness).collect(),
    })
}

fn of_each_thread(id: u32, file: &str) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten();
    threads.flat_map(|thread| fs::read_to_string(thread.path().join(file))).collect()
}
