//! A file system that a test can really fill.

use std::path::{Path, PathBuf};
use std::process::Command;

/// A small file system in memory, mounted for as long as this value lives.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Mounts one of `size`, such as `64m`, or gives `None` if the calling test has to be skipped.
    pub fn mount(at: &Path, size: &str) -> Option<Self> {
        std::fs::create_dir_all(at).expect("a folder to mount on");
        let mounted = Command::new("mount")
            .args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"])
            .arg(at)
            .output();
        if mounted.is_ok_and(|output| output.status.success()) {
            return Some(Self(at.to_owned()));
        }
        crate::say_skipped("this user may not mount a file system")
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        // Lazily, as a node may still have files open on it.
        let _ = Command::new("umount").arg("-l").arg(&self.0).status();
    }
}
