//! Lets a thread that must not hang do work that mostly needs no disk.

use std::{cell::Cell, fs::File, panic};

thread_local!(static IS_HURRIED: Cell<bool> = const { Cell::new(false) });

struct WouldWait;

/// What `work` gives if it only reads, and only what the page cache holds. At any other [call](crate::watched) to the disk it is
/// unwound, so it must leave nothing half done then.
pub fn without_waiting<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_hurried = IS_HURRIED.replace(true);
    let outcome = panic::catch_unwind(panic::AssertUnwindSafe(work));
    IS_HURRIED.set(was_hurried);
    match outcome {
        Err(cause) if !cause.is::<WouldWait>() => panic::resume_unwind(cause),
        outcome => outcome.ok(),
    }
}

/// Returns only if this thread may wait.
pub(crate) fn before_waiting() {
    if IS_HURRIED.get() && !std::thread::panicking() {
        panic::resume_unwind(Box::new(WouldWait));
    }
}

/// Whether this thread must not wait, and has filled `buffer` without.
#[cfg(target_os = "linux")]
pub(crate) fn read_at_once(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    use rustix::io::{Errno, ReadWriteFlags, pread, preadv2};
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    let whole = Ok(buffer.len());
    IS_HURRIED.get()
        && match preadv2(file, &mut [std::io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Err(Errno::OPNOTSUPP) if rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == TMPFS) => {
                pread(file, buffer, offset) == whole
            }
            read => read == whole,
        }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_at_once(_: &File, _: u64, _: &mut [u8]) -> bool {
    false
}

#[test]
fn work_ends_before_a_call_that_may_wait() {
    let file = tempfile::tempfile().unwrap();
    assert_eq!(without_waiting(|| 7), Some(7));
    assert!(without_waiting(|| crate::write(&file, 0, b"text")).is_none());
    assert!(without_waiting(|| crate::read(&file, 0, 4)).is_none());
    crate::write(&file, 0, b"text").unwrap();
    assert_eq!(crate::read(&file, 1, 3).unwrap(), b"ext");
}
