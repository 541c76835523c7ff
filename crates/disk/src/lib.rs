//! Notices a disk that hangs.
//!
//! A call to the disk cannot be given a timeout. So each thread sets a mark while it is in such a call. Another thread
//! checks the marks at intervals, and counts how often it finds the same call still going on. It counts checks and not
//! seconds, so that a process that was paused does not blame its disk.

mod direct;
mod fault;
mod hurry;
mod mapped;
mod watch;

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    num::NonZero,
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::fs::{AtFlags, CWD, OFlags, fcntl_getfl, fcntl_setfl, linkat};

pub use self::direct::{read_around_cache, write_around_cache};
pub use self::fault::{Fault, is_damage, is_passing};
pub use self::hurry::without_waiting;
pub use self::mapped::{Mapped, has_slept};
pub use self::watch::Watch;

/// How often to call [`hangs`], from one place in each process.
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A call hangs after so many looks. That is 18 seconds, which leaves two of the documented 20 for acting on it.
const LOOKS_MAX: u32 = 36;
/// Three minutes. A sync cannot be cut into pieces, and may wait for all else that is being written.
const SYNC_LOOKS_MAX: u32 = 360;
/// Reads and writes are cut to this size, so that a large one is not taken for one that hangs.
const CALL_BYTES_MAX: usize = 1 << 20;
/// On some disks Linux ignores what one piece of advice asks for beyond this.
const FETCH_BYTES_MAX: u64 = 128 << 10;

/// The [`LOOKS`] of every thread that has used the disk.
static THREADS: Mutex<Vec<Weak<AtomicU32>>> = Mutex::new(Vec::new());

thread_local! {
    /// How many more looks the present call may last, plus 1. It is 0 outside a call.
    static LOOKS: Arc<AtomicU32> = {
        let (looks, mut threads) = (Arc::default(), THREADS.lock().unwrap_or_else(PoisonError::into_inner));
        threads.retain(|thread| thread.strong_count() > 0);
        threads.push(Arc::downgrade(&looks));
        looks
    };
}

/// Looks once more, and says whether some thread of this process has been in one call for too long.
pub fn hangs() -> bool {
    let look = |looks: Arc<AtomicU32>| looks.fetch_update(Relaxed, Relaxed, |it| (it > 1).then(|| it - 1));
    let threads = THREADS.lock().unwrap_or_else(PoisonError::into_inner);
    threads.iter().filter_map(Weak::upgrade).map(look).filter(|left| *left == Err(1)).count() > 0
}

/// Makes a call that a sound disk finishes quickly, where [`hangs`] can see it.
pub fn watched<T>(call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    watched_for(LOOKS_MAX, call)
}

/// Makes a file's content durable.
pub fn sync(file: &File) -> io::Result<()> {
    watched_for(SYNC_LOOKS_MAX, || file.sync_data())
}

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    watched_for(SYNC_LOOKS_MAX, || sync_folder_unwatched(path))
}

/// The same for a folder that is not on the node's own disk.
pub fn sync_folder_unwatched(path: &Path) -> io::Result<()> {
    File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(path)?.sync_all()
}

fn watched_for<T>(looks_max: u32, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    hurry::before_waiting();
    LOOKS.with(|looks| {
        looks.store(looks_max + 1, Relaxed);
        let outcome = call();
        looks.store(0, Relaxed);
        outcome
    })
}

/// Opens a file for reading. Anything else under its name, such as a pipe, is [`io::ErrorKind::InvalidData`].
pub fn open(path: &Path) -> io::Result<File> {
    watched(|| open_unwatched(path))
}

/// The same for a file that is not on the node's own disk.
pub fn open_unwatched(path: &Path) -> io::Result<File> {
    match fs::metadata(path)?.is_file() {
        true => open_regular(File::options().read(true), path),
        false => Err(not_regular()),
    }
}

/// Opens a file for writing, and makes it if need be. A pipe or a device under its name is deleted first. This is not [`watched`].
pub fn create(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    if fs::metadata(path).is_ok_and(|found| !found.is_file() && !found.is_dir()) {
        fs::remove_file(path)?;
    }
    open_regular(options.write(true).create(true), path)
}

/// Does not wait for the other end of a pipe, even if that has taken the name just now.
fn open_regular(options: &OpenOptions, path: &Path) -> io::Result<File> {
    let file = match options.clone().custom_flags(OFlags::NONBLOCK.bits() as i32).open(path) {
        // It is a regular file, on which another process has a lease.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => options.open(path)?,
        opened => opened?,
    };
    fcntl_setfl(&file, fcntl_getfl(&file)? - OFlags::NONBLOCK)?;
    if file.metadata()?.is_file() { Ok(file) } else { Err(not_regular()) }
}

fn not_regular() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is not a regular file")
}

/// Without this a check would read the page cache, and not the disk. It is only advice, so a failure is no error.
pub fn forget_cached(file: &File) {
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Has the page cache give up some `bytes` of a file, in favour of those that will be wanted sooner.
pub fn forget_cached_part(file: &File, bytes: Range<u64>) {
    if let length @ Some(_) = NonZero::new(bytes.end - bytes.start) {
        _ = rustix::fs::fadvise(file, bytes.start, length, rustix::fs::Advice::DontNeed);
    }
}

/// From now on the system reads no more of the `file` than is asked for, or [fetched](fetch).
pub fn stop_reading_ahead(file: &File) {
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
    // Each of many small reads would otherwise look at the clock.
    #[cfg(target_os = "linux")]
    let _ = fcntl_getfl(file).and_then(|flags| fcntl_setfl(file, flags | OFlags::NOATIME));
}

/// Has the disk begin to read some `bytes` into the page cache, and does not wait for them.
pub fn fetch(file: &File, bytes: Range<u64>) {
    let advise = |offset, length| {
        _ = watched(|| {
            Ok(rustix::fs::fadvise(file, offset, NonZero::new(length), rustix::fs::Advice::WillNeed)?)
        })
    };
    // Most disks take all as one request, which is much cheaper for a virtual machine. The pieces then find nothing left to do.
    if bytes.end.saturating_sub(bytes.start) > FETCH_BYTES_MAX {
        advise(bytes.start, bytes.end - bytes.start);
    }
    for offset in bytes.clone().step_by(FETCH_BYTES_MAX as usize) {
        advise(offset, FETCH_BYTES_MAX.min(bytes.end - offset));
    }
}

/// Reads exactly `bytes` from `offset` on.
pub fn read(file: &File, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
    let mut buffer = vec![0; bytes];
    read_into(file, offset, &mut buffer).map(|()| buffer)
}

/// Fills `buffer` from `offset` on.
pub fn read_into(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    if hurry::read_at_once(file, offset, buffer) {
        return Ok(());
    }
    let mut pieces = buffer.chunks_mut(CALL_BYTES_MAX).zip((offset..).step_by(CALL_BYTES_MAX));
    pieces.try_for_each(|(piece, offset)| watched(|| file.read_exact_at(piece, offset)))
}

/// Writes all of `bytes` from `offset` on.
pub fn write(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let mut pieces = bytes.chunks(CALL_BYTES_MAX).zip((offset..).step_by(CALL_BYTES_MAX));
    pieces.try_for_each(|(piece, offset)| watched(|| file.write_all_at(piece, offset)))
}

/// Gives a name to a `file` that was made without one. Only Linux can, and not on every file system.
pub fn name(file: &File, path: &Path) -> io::Result<()> {
    let open = format!("/proc/self/fd/{}", file.as_raw_fd());
    watched(|| Ok(linkat(CWD, open, CWD, path, AtFlags::SYMLINK_FOLLOW)?))
}

/// A file whose writes are [`watched`].
pub struct Watched<W>(pub W);

impl<W: Write> Write for Watched<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        watched(|| self.0.write(&bytes[..bytes.len().min(CALL_BYTES_MAX)]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[test]
fn a_pipe_that_takes_a_name_at_any_moment_is_not_waited_for() {
    use std::sync::mpsc::{TryRecvError, channel};

    use rustix::fs::{Mode, mkfifoat};

    let folder = tempfile::tempdir().unwrap();
    let [file, pipe, next, name] = ["file", "pipe", "next", "name"].map(|name| folder.path().join(name));
    fs::write(&file, "").unwrap();
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();

    let ((done, outcome), opened, no_folder) = (channel(), name.clone(), pipe.clone());
    std::thread::spawn(move || {
        assert!(sync_folder(&no_folder).is_err());
        let mut files = (0..50_000).flat_map(|_| open(&opened));
        done.send(files.all(|file| file.metadata().unwrap().is_file()))
    });
    let deadline = std::time::Instant::now() + Duration::from_secs(120);
    for source in [file, pipe].iter().cycle() {
        match outcome.try_recv() {
            Err(TryRecvError::Empty) => {
                assert!(std::time::Instant::now() < deadline, "it waits for the pipe")
            }
            are_files => return assert_eq!(are_files, Ok(true)),
        }
        fs::hard_link(source, &next).and_then(|()| fs::rename(&next, &name)).unwrap();
    }
}
