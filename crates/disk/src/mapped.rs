//! Copies from the page cache without a call to the system.
//!
//! No reference into a mapping is ever made, so a file that changes underneath can spoil a copy, and nothing else. The caller checks
//! the copy against a checksum, and if that fails, [reads](crate::read_into) the file in the plain way, which has the last word.
//!
//! A page that the disk cannot give, or that the file has lost, raises `SIGBUS`. If that happens during a copy, the handler puts
//! zeros in place of the whole mapping, and the copy goes on. A page that the disk holds up is [watched](crate::watched) like any read.

#![expect(unsafe_code, reason = "see journal/mapped-files.md")]

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    fs::File,
    mem,
    ops::Range,
    os::fd::AsRawFd,
    ptr,
    sync::{
        OnceLock,
        atomic::{
            AtomicPtr,
            Ordering::{Relaxed, SeqCst},
            compiler_fence,
        },
    },
};

use libc::{MAP_ANONYMOUS, MAP_FAILED, MAP_FIXED, MAP_PRIVATE, MAP_SHARED, PROT_READ};

const PAGE_BYTES_MAX: usize = 64 << 10;

thread_local!(static COPIED_FROM: AtomicPtr<Mapped> = const { AtomicPtr::new(ptr::null_mut()) });

/// What was done on `SIGBUS` before.
static EARLIER_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

/// The first bytes of a file, which may turn into zeros at any time.
#[derive(Debug)]
pub struct Mapped {
    /// Its provenance is exposed.
    address: usize,
    bytes: usize,
}

impl Mapped {
    /// Maps so many `bytes` of a `file`, unless the system declines.
    pub fn new(file: &File, bytes: u64) -> Option<Self> {
        EARLIER_ACTION.get_or_init(handle_bus_errors);
        let bytes = bytes.try_into().ok()?;
        // SAFETY: The system chooses a place that nothing else has.
        let start = unsafe { libc::mmap(ptr::null_mut(), bytes, PROT_READ, MAP_SHARED, file.as_raw_fd(), 0) };
        let mapped = (start != MAP_FAILED).then(|| Self { address: start.expose_provenance(), bytes })?;
        mapped.advise(0..bytes, libc::MADV_RANDOM);
        Some(mapped)
    }

    /// Whether this process has mapped any file.
    pub fn has_been_used() -> bool {
        EARLIER_ACTION.get().is_some()
    }

    /// Where the byte at `offset` is, for a prefetch.
    #[inline]
    pub fn place(&self, offset: u64) -> *const u8 {
        ptr::with_exposed_provenance(self.address.wrapping_add(offset as usize))
    }

    /// Fills `buffer` from `offset` on, but perhaps wrongly. Beyond the mapping it is left as it is.
    #[inline]
    pub fn copy(&self, offset: u64, buffer: &mut [u8]) {
        if offset.checked_add(buffer.len() as u64).is_none_or(|end| end > self.bytes as u64) {
            return;
        }
        _ = crate::watched(|| {
            COPIED_FROM.with(|it| it.store(ptr::from_ref(self).cast_mut(), Relaxed));
            compiler_fence(SeqCst);
            // SAFETY: The bytes lie in the mapping, and any value is valid for them. If they cannot be read, the handler replaces them.
            unsafe { ptr::copy_nonoverlapping(self.place(offset), buffer.as_mut_ptr(), buffer.len()) };
            compiler_fence(SeqCst);
            COPIED_FROM.with(|it| it.store(ptr::null_mut(), Relaxed));
            Ok(())
        });
    }

    /// Lets go of the pages of some `bytes` until they are copied again. The page cache does not [give up](crate::forget_cached_part)
    /// a page that is mapped.
    pub fn let_go(&self, bytes: Range<u64>) {
        let within = |offset: u64| offset.min(self.bytes as u64) as usize;
        let start = within(bytes.start) - within(bytes.start) % PAGE_BYTES_MAX;
        self.advise(start..within(bytes.end), libc::MADV_DONTNEED);
    }

    /// Lets go of the file for good. Returns whether that has worked.
    pub fn turn_to_zeros(&self) -> bool {
        // SAFETY: The place is this mapping's own, nothing refers into it, and it stays readable.
        unsafe {
            libc::mmap(self.start(), self.bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)
                != MAP_FAILED
        }
    }

    fn advise(&self, bytes: Range<usize>, advice: c_int) {
        // SAFETY: The bytes lie in the mapping, and no advice changes what a mapping that cannot be written holds.
        _ = unsafe { libc::madvise(self.start().wrapping_byte_add(bytes.start), bytes.len(), advice) };
    }

    fn start(&self) -> *mut c_void {
        ptr::with_exposed_provenance_mut(self.address)
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        // SAFETY: No copy is going on, since each borrows the mapping.
        _ = unsafe { libc::munmap(self.start(), self.bytes) };
    }
}

/// Whether this thread may have slept since it last asked. If not, a read that was slow has only waited for its turn on a core.
pub fn has_slept() -> bool {
    thread_local!(static SLEEPS: Cell<libc::c_long> = const { Cell::new(0) });
    // SAFETY: Zeros are a valid record, which the call fills in.
    #[cfg(target_os = "linux")]
    let sleeps = unsafe {
        let mut usage = mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nvcsw
    };
    #[cfg(not(target_os = "linux"))]
    let sleeps = 0;
    SLEEPS.replace(sleeps) != sleeps || sleeps == 0
}

/// Installs the handler, and returns the action that it replaces.
fn handle_bus_errors() -> libc::sigaction {
    // SAFETY: Zeros are a valid action, and the handler has the signature that `SA_SIGINFO` asks for.
    unsafe {
        let [mut action, mut earlier] = [mem::zeroed::<libc::sigaction>(); 2];
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        assert_eq!(libc::sigaction(libc::SIGBUS, &action, &mut earlier), 0, "the signal can be handled");
        earlier
    }
}

/// The instruction that raised the signal is tried again afterwards. So any other fault then meets the earlier action.
extern "C" fn on_bus_error(_: c_int, details: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: The system passes valid details, and the pointer is set only while its mapping is borrowed by this thread. All calls
    // here go straight to the system, and take no lock.
    unsafe {
        let (address, mapped) =
            ((*details).si_addr().addr(), COPIED_FROM.with(|it| it.load(Relaxed)).as_ref());
        if !mapped.is_some_and(|it| address.wrapping_sub(it.address) < it.bytes && it.turn_to_zeros()) {
            libc::sigaction(libc::SIGBUS, EARLIER_ACTION.get().unwrap_or(&mem::zeroed()), ptr::null_mut());
        }
    }
}

#[test]
fn a_file_that_is_cut_short_reads_as_zeros_in_every_thread() {
    let (file, content) = (tempfile::tempfile().unwrap(), vec![7; 1 << 20]);
    for _ in 0..3 {
        crate::write(&file, 0, &content).unwrap();
        let mapped = Mapped::new(&file, content.len() as u64).unwrap();
        let copy = |offset| {
            let mut buffer = [1; 100];
            mapped.copy(offset, &mut buffer);
            buffer
        };
        mapped.let_go(5000..u64::MAX);
        assert_eq!(
            [copy(0), copy(900_000), copy((1 << 20) - 99), copy(u64::MAX)].map(|it| it[99]),
            [7, 7, 1, 1]
        );
        file.set_len(4096).unwrap();
        std::thread::scope(|scope| {
            (0..4).for_each(|_| _ = scope.spawn(|| assert_eq!(copy(900_000), [0; 100])))
        });
    }
}
