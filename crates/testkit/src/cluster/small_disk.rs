//! A file system of a test's own, which it can really fill, freeze or break.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// A small file system, mounted for as long as this value lives.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Mounts one in memory of `size`, such as `64m`, or gives `None` if the calling test has to be skipped.
    pub fn mount(at: &Path, size: &str) -> Option<Self> {
        Self::mount_by(
            Command::new("mount").args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"]),
            at,
        )
    }

    /// The same with ext4, in a file beside `at`. Only this kind can be frozen or made read-only.
    pub fn mount_ext4(at: &Path, size: &str) -> Option<Self> {
        let image = at.with_extension("ext4");
        // If this fails, so does the mount.
        _ = Command::new("mkfs.ext4").arg(&image).arg(size).output();
        Self::mount_by(Command::new("mount").args(["-o", "loop,errors=remount-ro"]).arg(image), at)
    }

    fn mount_by(mount: &mut Command, at: &Path) -> Option<Self> {
        std::fs::create_dir_all(at).expect("a folder to mount on");
        if mount.arg(at).output().is_ok_and(|output| output.status.success()) {
            return Some(Self(at.to_owned()));
        }
        crate::say_skipped("this user may not mount a file system")
    }

    /// Makes it read-only, as the kernel does after an error.
    pub fn make_read_only(&self) {
        let remounted = Command::new("mount").args(["-o", "remount,abort"]).arg(&self.0).status();
        assert!(remounted.is_ok_and(|status| status.success()));
    }

    /// Holds up every write, until the result is dropped or the test's process ends in any way.
    pub fn freeze(&self) -> Frozen {
        let script = r#"fsfreeze --freeze "$0" || exit; trap '' HUP INT PIPE TERM; echo; read _; fsfreeze --unfreeze "$0""#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).arg(&self.0).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut frozen = Frozen(shell.spawn().expect("a shell"));
        let said = BufReader::new(frozen.0.stdout.take().expect("it is piped")).lines().next();
        assert!(said.is_some(), "cannot freeze {}", self.0.display());
        frozen
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        // Lazily, as a node may still have files open on it.
        let _ = Command::new("umount").arg("-l").arg(&self.0).status();
    }
}

/// The process that thaws a [`SmallDisk`] once its input is closed.
pub struct Frozen(Child);

impl Drop for Frozen {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}
