//! A file that cannot be read may be sound. It costs time, and never a tag.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{TESSERA, lines};

const COUNT: &str = "SELECT (COUNT(?o) AS ?n) { ?s ?p ?o FILTER(STRLEN(?o) > 0) }";

/// While it lasts, the node's reads of the files that it has now fail, wherever it moves them.
struct FailingReads(Child);

impl FailingReads {
    fn start(strace: &Path, cluster: &Cluster, files: &[PathBuf]) -> Self {
        let (pid, mut command) = (cluster.pid(0).to_string(), Command::new(strace));
        for file in files {
            command
                .arg("-P")
                .arg(file)
                .arg("-P")
                .arg(cluster.data(0).join("damaged").join(file.file_name().unwrap()));
        }
        command.args([
            "-f",
            "-o",
            "/dev/null",
            "-p",
            &pid,
            "-e",
            "trace=pread64,preadv2",
            "-e",
            "inject=pread64,preadv2:error=EIO",
        ]);
        let tracer = Self(command.stderr(Stdio::null()).spawn().unwrap());
        wait_until("every thread is traced", || {
            let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
            threads.all(|it| {
                !fs::read_to_string(it.unwrap().path().join("status"))
                    .unwrap_or_default()
                    .contains("TracerPid:\t0")
            })
        });
        tracer
    }
}

impl Drop for FailingReads {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// One node, whose tag `paper` has triples that no batch has any more.
fn with_tag() -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1s".into()));
    cluster.start_all();
    cluster.init();
    retried(|| cluster.put_batch(0, "january", lines(0..3000)));
    for command in [&["run"][..], &["tag", "paper"], &["withdraw", "january"]] {
        cluster.tessera(command);
    }
    cluster
}

fn segments(cluster: &Cluster) -> Vec<PathBuf> {
    let is_segment =
        |path: &PathBuf| fs::read(path).is_ok_and(|it| !it.starts_with(&tessera_rdf::Chunk::MAGIC[..]));
    cluster.files(0).into_iter().filter(is_segment).collect()
}

fn is_whole(cluster: &Cluster) -> bool {
    let output =
        cluster.command(&["query", "--version", "paper", "--patience", "0", COUNT]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().contains("3000")
}

#[test]
fn a_tag_that_has_outlived_a_purge_outlives_a_read_fault() {
    let Some(strace) = tessera_testkit::program("strace") else { return };
    let cluster = with_tag();
    cluster.tessera(&["admin", "purge", "--keep-tags"]);
    let fault = FailingReads::start(&strace, &cluster, &segments(&cluster));
    wait_until("the tag is unreadable", || {
        !is_whole(&cluster) && cluster.log(0).contains("a file is corrupt")
    });
    // The node answers this only once it has looked at the files that it has moved.
    cluster.get(0, "/readyz");
    drop(fault);
    wait_until("the tag reads again", || is_whole(&cluster));
}

#[test]
fn a_purge_fails_sooner_than_drop_a_tag_that_it_cannot_read() {
    let Some(strace) = tessera_testkit::program("strace") else { return };
    let mut cluster = with_tag();
    let of_tag = segments(&cluster);
    cluster.tessera(&["run", "--rebuild"]);
    let restart = |cluster: &mut Cluster, settings: &[(&str, &str)]| {
        cluster.kill(0);
        cluster.start_node(0, settings);
        cluster.wait_ready();
    };
    // So that the purge is the first to read them.
    restart(&mut cluster, &[("TESSERA_SCRUB_EVERY", "1h")]);
    let fault = FailingReads::start(&strace, &cluster, &of_tag);
    let purge = cluster.command(&["admin", "purge", "--keep-tags"]).output().unwrap();
    assert!(String::from_utf8_lossy(&purge.stderr).contains("cannot keep these tags"), "{purge:?}");
    drop(fault);
    restart(&mut cluster, &[]);
    wait_until("the tag reads again", || is_whole(&cluster));
    cluster.tessera(&["admin", "purge", "--keep-tags"]);
    assert!(is_whole(&cluster));
}

#[test]
fn a_node_starts_from_the_copy_of_an_unreadable_identity_but_makes_no_new_one() {
    let mut cluster = with_tag();
    let spoil = |path: PathBuf| fs::remove_file(&path).and_then(|()| symlink(&path, &path)).unwrap();
    cluster.kill(0);
    spoil(cluster.data(0).join("catalog/identity"));
    cluster.start_node(0, &[]);
    wait_until("the tag reads", || is_whole(&cluster));
    cluster.kill(0);
    ["catalog/identity", "catalog/identity.copy"]
        .map(|name| cluster.data(0).join(name))
        .into_iter()
        .for_each(spoil);
    cluster.start_node(0, &[]);
    assert!(
        !cluster.wait_for_exit(0).success() && cluster.log(0).contains("identity.copy"),
        "{}",
        cluster.log(0)
    );
}
