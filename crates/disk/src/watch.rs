//! Tells which files of some folders have been written or moved in, where the system can.

use std::os::fd::OwnedFd;
use std::path::Path;

/// The system's queue of those events.
pub struct Watch(#[cfg_attr(not(target_os = "linux"), expect(dead_code))] OwnedFd);

#[cfg(target_os = "linux")]
impl Watch {
    /// `None` if the system allows no more.
    pub fn new() -> Option<Self> {
        use rustix::fs::inotify::{CreateFlags, init};
        init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).ok().map(Self)
    }

    /// Watches this folder too, if it can.
    pub fn add(&self, folder: &Path) {
        use rustix::fs::inotify::{WatchFlags, add_watch};
        _ = add_watch(&self.0, folder, WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO);
    }

    /// The names since the last call. It does not wait.
    pub fn written(&self) -> Vec<String> {
        let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
        let (mut events, mut names) = (rustix::fs::inotify::Reader::new(&self.0, &mut buffer), Vec::new());
        while let Ok(event) = events.next() {
            names.extend(event.file_name().map(|name| name.to_string_lossy().into_owned()));
        }
        names
    }
}

#[cfg(not(target_os = "linux"))]
#[expect(missing_docs, reason = "as on Linux")]
impl Watch {
    pub fn new() -> Option<Self> {
        None
    }

    pub fn add(&self, _folder: &Path) {}

    pub fn written(&self) -> Vec<String> {
        Vec::new()
    }
}
