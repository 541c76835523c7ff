//! Finds what some suites need from outside the repository: `../shared`, and a Python with the oracle's packages.
//!
//! Both are optional, so a fresh clone passes its tests. A suite that goes without says so, and with
//! `TESSERA_REQUIRE_SHARED=1` it fails instead, so that continuous integration cannot skip it unnoticed.

pub mod bucket;
pub mod cluster;
pub mod collisions;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

/// The path of `relative` within `../shared`, or `None` if the calling test has to be skipped.
///
/// ```
/// let Some(ontology) = tessera_testkit::shared("data/lubm/univ-bench.nt") else { return };
/// assert!(ontology.is_file());
/// ```
pub fn shared(relative: &str) -> Option<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared").join(relative);
    path.canonicalize().ok().or_else(|| skip(&format!("../shared/{relative} is missing")))
}

/// The Python named by `TESSERA_PYTHON`, or `None` if the calling test has to be skipped.
pub fn python() -> Option<PathBuf> {
    let python = std::env::var_os("TESSERA_PYTHON").map(PathBuf::from);
    python.or_else(|| skip("TESSERA_PYTHON names no Python with the packages that .ci/run installs"))
}

/// The folder of Apache Jena's jars named by `TESSERA_JENA`, or `None` if the calling test has to be skipped.
pub fn jena() -> Option<PathBuf> {
    let jars = std::env::var_os("TESSERA_JENA").map(PathBuf::from);
    jars.or_else(|| skip("TESSERA_JENA names no folder with the jars that .ci/run fetches"))
}

/// The folder named by `TESSERA_OIDC_PROVIDER`, in which npm has installed `oidc-provider`, or `None` if the calling test has to be skipped.
pub fn oidc_provider() -> Option<PathBuf> {
    let packages = std::env::var_os("TESSERA_OIDC_PROVIDER").map(PathBuf::from);
    packages.or_else(|| skip("TESSERA_OIDC_PROVIDER names no folder with the provider that .ci/run installs"))
}

/// The Chromium on the `PATH`, or `None` if the calling test has to be skipped.
pub fn chromium() -> Option<PathBuf> {
    program("chromium")
}

/// The same for any program.
pub fn program(name: &str) -> Option<PathBuf> {
    let folders = std::env::var_os("PATH").unwrap_or_default();
    let found = std::env::split_paths(&folders).map(|folder| folder.join(name)).find(|path| path.is_file());
    found.or_else(|| skip(&format!("there is no {name} on the PATH")))
}

/// The same for the library that gives a process a false clock.
pub fn faketime() -> Option<PathBuf> {
    let folders = std::fs::read_dir("/usr/lib").into_iter().flatten().flatten();
    let found = folders.map(|it| it.path().join("faketime/libfaketimeMT.so.1")).find(|it| it.exists());
    found.or_else(|| skip("libfaketime is not installed"))
}

/// A W3C suite, unpacked into a folder that lasts as long as this value.
pub struct Suite {
    folder: PathBuf,
    _parent: TempDir,
}

impl Suite {
    /// Unpacks the suite `name`, such as `rdf-turtle`, or gives `None` if the calling test has to be skipped.
    pub fn unpack(name: &str) -> Option<Self> {
        Self::unpack_from("w3c", name)
    }

    /// The same for a suite in another `folder` of the shared data.
    pub fn unpack_from(folder: &str, name: &str) -> Option<Self> {
        let archive =
            File::open(shared(&format!("data/{folder}/{name}.tar.gz"))?).expect("a readable archive");
        let parent = TempDir::new().expect("a temporary folder");
        let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(archive));
        archive.unpack(&parent).expect("a whole archive");
        Some(Self { folder: parent.path().join(name), _parent: parent })
    }

    /// The folder with the suite's manifest.
    pub fn path(&self) -> &Path {
        &self.folder
    }
}

fn skip<T>(reason: &str) -> Option<T> {
    let required = std::env::var_os("TESSERA_REQUIRE_SHARED").is_some_and(|value| value == "1");
    assert!(!required, "TESSERA_REQUIRE_SHARED=1, but {reason}");
    say_skipped(reason)
}

fn say_skipped<T>(reason: &str) -> Option<T> {
    let thread = std::thread::current();
    // Not `eprintln!`, which the test harness hides when a test passes.
    let _ = writeln!(std::io::stderr(), "SKIPPED {}: {reason}", thread.name().unwrap_or("a test"));
    None
}
