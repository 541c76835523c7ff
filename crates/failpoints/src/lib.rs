//! Lets a test make a real process fail at an exact moment. `docs/internals/testing.md` lists the names.
//!
//! Failpoints are in every build, so that the fault tests run the binary that users run. They
//! can only crash or delay a process, which the cluster must survive anyway. Planted bugs do
//! break promises, so they exist only with the cargo feature `planted-bugs`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use rustix::thread::gettid;

static FAILPOINTS: LazyLock<Vec<Failpoint>> = LazyLock::new(|| {
    let text = std::env::var("TESSERA_FAILPOINTS").unwrap_or_default();
    let entries = text.split(',').filter(|entry| !entry.is_empty());
    entries.map(|entry| Failpoint::parse(entry).unwrap_or_else(|| panic!("bad failpoint {entry}"))).collect()
});

/// Calls a function that blocks.
pub type Blocker = fn(&dyn Fn());

static BLOCKER: OnceLock<Blocker> = OnceLock::new();

/// From now on each sleep is done through `blocker`, which can first pass the thread's other work on.
pub fn sleep_through(blocker: Blocker) {
    BLOCKER.get_or_init(|| blocker);
}

/// Marks a moment at which `TESSERA_FAILPOINTS` may crash, stop or delay this process.
///
/// The variable holds `NAME=ACTION[@N]`, separated by commas. The action is `crash` (SIGKILL),
/// `stop` (SIGSTOP, until the test sends SIGCONT) or `sleep:MILLISECONDS` (this thread only).
/// With `@N` it is taken only on the Nth passing, and otherwise on each.
pub fn failpoint(name: &str) {
    for point in FAILPOINTS.iter().filter(|point| point.name == name) {
        let passing = point.passings.fetch_add(1, Ordering::Relaxed) + 1;
        if point.only_passing.is_none_or(|only| only == passing) {
            eprintln!("failpoint {name}: {:?}", point.action);
            match point.action {
                Action::Signal(signal) => {
                    // It is for the whole process either way. But under the process's id it goes to the main
                    // thread, and until that is scheduled this one runs on, past the moment.
                    kill_process(gettid(), signal).expect("a process may signal itself");
                }
                Action::Sleep(time) => match BLOCKER.get() {
                    Some(blocker) => blocker(&|| std::thread::sleep(time)),
                    None => std::thread::sleep(time),
                },
            }
        }
    }
}

/// Whether `TESSERA_FAILPOINTS` names this moment. Steps that usually overlap can then keep to the order that it describes.
pub fn is_armed(name: &str) -> bool {
    FAILPOINTS.iter().any(|point| point.name == name)
}

/// Whether `TESSERA_PLANTED_BUG` names this bug. Constantly false in a normal build.
#[inline]
pub fn planted(name: &str) -> bool {
    cfg!(feature = "planted-bugs") && std::env::var("TESSERA_PLANTED_BUG").is_ok_and(|bug| bug == name)
}

struct Failpoint {
    name: String,
    action: Action,
    only_passing: Option<u64>,
    passings: AtomicU64,
}

#[derive(Debug)]
enum Action {
    Signal(Signal),
    Sleep(Duration),
}

impl Failpoint {
    fn parse(entry: &str) -> Option<Self> {
        let (name, rest) = entry.split_once('=')?;
        let (action, only_passing) = match rest.split_once('@') {
            Some((action, passing)) => (action, Some(passing.parse().ok()?)),
            None => (rest, None),
        };
        let action = match action {
            "crash" => Action::Signal(Signal::KILL),
            "stop" => Action::Signal(Signal::STOP),
            _ => Action::Sleep(Duration::from_millis(action.strip_prefix("sleep:")?.parse().ok()?)),
        };
        Some(Self { name: name.to_owned(), action, only_passing, passings: AtomicU64::new(0) })
    }
}
