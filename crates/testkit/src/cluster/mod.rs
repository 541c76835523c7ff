//! A cluster of real node processes on loopback, each counting as a machine of its own.
//!
//! The processes end with the [`Cluster`], or with the test's process if that is killed. When a test
//! fails, the end of each node's log is printed; with `TESSERA_KEEP=1` the directory is kept too.

mod family;
mod http;
mod ports;
mod small_disk;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub use self::family::Process;
pub use self::http::{Answer, request, retried, wait_until};
use self::ports::Ports;
pub use self::small_disk::{Frozen, SmallDisk};

/// Small nodes that tidy up promptly.
const SETTINGS: [(&str, &str); 7] = [
    ("TESSERA_WORKERS", "2"),
    ("TESSERA_MEMORY", "1GiB"),
    ("TESSERA_GONE_AFTER", "5s"),
    ("TESSERA_COLLECT_AFTER", "1s"),
    ("TESSERA_KEEP_NAMED", "0s"),
    ("TESSERA_PURGE_GRACE", "5s"),
    ("TESSERA_SCRUB_EVERY", "1s"),
];

/// Nodes are numbered from 0, in the order of their ports. The catalog's numbers may differ.
pub struct Cluster {
    binary: PathBuf,
    directory: TempDir,
    ports: Ports,
    seeds: usize,
    processes: Vec<Option<Child>>,
    /// The environment of every process started from now on, such as `TESSERA_WORKERS`.
    pub environment: Vec<(String, String)>,
    /// Whether each node is started in [a folder of its own](Self::working_folder).
    pub has_own_working_folders: bool,
}

/// What a command has written to a pipe, without the last line that says that it is whole.
pub fn unframed(output: &[u8]) -> &[u8] {
    output.strip_suffix(b"# end\n").unwrap_or(output)
}

impl Cluster {
    /// A cluster that is created and ready. `binary` is `env!("CARGO_BIN_EXE_tessera")`.
    pub fn start(binary: impl AsRef<Path>, nodes: usize) -> Self {
        let mut cluster = Self::stopped(binary, nodes);
        cluster.start_all();
        cluster.init();
        cluster
    }

    /// A cluster of which nothing runs yet. `TESSERA_TEST_BINARY` may name another build to run in the place of `binary`.
    pub fn stopped(binary: impl AsRef<Path>, nodes: usize) -> Self {
        Self {
            binary: std::env::var_os("TESSERA_TEST_BINARY")
                .map_or_else(|| binary.as_ref().into(), PathBuf::from),
            directory: TempDir::with_prefix("tessera-").expect("a temporary folder"),
            ports: Ports::reserve(),
            seeds: nodes,
            has_own_working_folders: false,
            processes: (0..nodes).map(|_| None).collect(),
            environment: SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
        }
    }

    /// Creates the cluster with the default rules, and waits until its nodes are ready.
    pub fn init(&self) {
        let body = format!(r#"{{"nodes": {}}}"#, self.seeds);
        let answer = retried(|| self.send(0, "POST", "/admin/init", "application/json", &body));
        assert_eq!(answer.status, 200, "{answer:?}");
        self.wait_ready();
    }

    /// Starts every node that is not running.
    pub fn start_all(&mut self) {
        for node in 0..self.processes.len() {
            if self.processes[node].is_none() {
                self.start_node(node, &[]);
            }
        }
    }

    /// Starts a node with more in its environment, such as failpoints. The next number adds a node.
    pub fn start_node(&mut self, node: usize, environment: &[(&str, &str)]) {
        self.processes.resize_with(self.processes.len().max(node + 1), || None);
        assert!(self.processes[node].is_none(), "node {node} is running");
        let seeds: Vec<_> = (0..self.seeds).map(|seed| self.address(seed)).collect();
        let log = File::options().append(true).create(true).open(self.log_path(node)).expect("a log file");
        let mut command = self.command(&["node", "--stop-with-stdin", "--seeds", &seeds.join(",")]);
        command.args(["--listen", &self.address(node), "--machine", &format!("machine-{node}")]);
        command.arg("--data").arg(self.data(node)).envs(environment.iter().copied());
        if self.has_own_working_folders {
            fs::create_dir_all(self.working_folder(node)).expect("a folder can be made");
            command.current_dir(self.working_folder(node));
        }
        self.processes[node] = Some(command.stdin(Stdio::piped()).stderr(log).spawn().expect("the binary"));
    }

    /// Gives each node the address of the one that is `places` after it. None may be running.
    pub fn shift_addresses(&mut self, places: usize) {
        assert!(self.running().is_empty());
        self.ports.shift += places;
    }

    /// Waits until every running node is ready.
    pub fn wait_ready(&self) {
        for node in self.running() {
            assert_eq!(retried(|| self.get(node, "/readyz")).status, 200);
        }
    }

    /// Checks that every running node waits for this voter alone and answers 503, and then overrides them as an operator would.
    pub fn go_on_without(&self, voter: usize) {
        let missing = format!("more of the voters ({})", self.address(voter));
        for node in self.running() {
            wait_until(&missing, || {
                let answer = self.get(node, "/readyz");
                assert_ne!(answer.status, 200, "the cluster goes on without a voter");
                answer.text.contains(&missing)
            });
        }
        assert_eq!(self.get(self.running()[0], "/versions/latest").status, 503);
        self.tessera(&["admin", "recover", "--accept-data-loss"]);
    }

    /// Restarts all nodes, and copies the disks of these meanwhile.
    pub fn copy_disks(&mut self, nodes: &[usize]) {
        self.running().into_iter().for_each(|node| self.kill(node));
        for disk in nodes.iter().map(|node| self.data(*node)) {
            let copied = Command::new("cp").arg("-a").args([&disk, &disk.with_extension("old")]).status();
            assert!(copied.expect("cp runs").success());
        }
        self.start_all();
    }

    /// Kills all nodes, and starts these from [those copies](Self::copy_disks).
    pub fn start_on_copied_disks(&mut self, nodes: &[usize]) {
        self.running().into_iter().for_each(|node| self.kill(node));
        for &node in nodes {
            let disk = self.data(node);
            std::fs::remove_dir_all(&disk).expect("the disk can be removed");
            std::fs::rename(disk.with_extension("old"), disk).expect("the disk was copied");
            self.start_node(node, &[]);
        }
    }

    /// Names so many nodes as the seeds of those that are started from now on.
    pub fn set_seeds(&mut self, seeds: usize) {
        self.seeds = seeds;
    }

    /// Sends a signal, such as `STOP` or `CONT`, to a node's own process.
    pub fn signal(&self, node: usize, signal: Signal) {
        let process = self.processes[node].as_ref().expect("a running node");
        kill_process(Pid::from_child(process), signal).expect("our own child");
    }

    /// The id of a node's own process.
    pub fn pid(&self, node: usize) -> u32 {
        self.processes[node].as_ref().expect("a running node").id()
    }

    /// The most memory that a node's own process has had.
    pub fn peak_memory_bytes(&self, node: usize) -> u64 {
        let process = self.processes[node].as_ref().expect("a running node");
        let status = fs::read_to_string(format!("/proc/{}/status", process.id())).expect("our own child");
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        peak.and_then(|kibibytes| kibibytes.trim().parse::<u64>().ok()).expect("a peak") << 10
    }

    /// The chunks and segments that a node's own process has open.
    pub fn open_files(&self, node: usize) -> Vec<PathBuf> {
        let process = self.processes[node].as_ref().expect("a running node");
        let descriptors = fs::read_dir(format!("/proc/{}/fd", process.id())).expect("our own child");
        let paths = descriptors.flatten().filter_map(|it| fs::read_link(it.path()).ok());
        paths.filter(|path| path.starts_with(self.data(node).join("files"))).collect()
    }

    /// Those of them that have been deleted.
    pub fn deleted_but_open(&self, node: usize) -> Vec<PathBuf> {
        self.open_files(node).into_iter().filter(|path| !path.exists()).collect()
    }

    /// A node's own process, and then its children.
    pub fn family(&self, node: usize) -> Vec<Process> {
        family::of(self.processes[node].as_ref().expect("a running node").id())
    }

    /// Kills a node as a crash would.
    pub fn kill(&mut self, node: usize) {
        self.signal(node, Signal::KILL);
        self.wait_for_exit(node);
    }

    /// Waits until a node's process has ended, as after a signal or at a failpoint.
    pub fn wait_for_exit(&mut self, node: usize) -> ExitStatus {
        let process = self.processes[node].as_mut().expect("a running node");
        wait_until("the node has exited", || process.try_wait().expect("our own child").is_some());
        self.processes[node].take().and_then(|mut process| process.wait().ok()).expect("it has exited")
    }

    /// The nodes that have been started, and not been seen to end.
    pub fn running(&self) -> Vec<usize> {
        (0..self.processes.len()).filter(|node| self.processes[*node].is_some()).collect()
    }

    /// The node that leads the catalog.
    pub fn leader(&self) -> usize {
        let leads = |node: &usize| self.get(*node, "/metrics").text.contains("\ntessera_leader 1");
        let mut leader = None;
        wait_until("a node leads", || {
            leader = self.running().into_iter().find(leads);
            leader.is_some()
        });
        leader.expect("one was found")
    }

    /// A node's `HOST:PORT`.
    pub fn address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.of_node(node))
    }

    /// A node's URL, with `path` appended.
    pub fn url(&self, node: usize, path: &str) -> String {
        format!("http://{}{path}", self.address(node))
    }

    /// A folder for the test's own files, which holds the nodes' too.
    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// What `/proc/self/cwd` is to a node, so that one path can lead each node to another place.
    pub fn working_folder(&self, node: usize) -> PathBuf {
        self.directory().join(format!("machine-{node}"))
    }

    /// A node's data directory.
    pub fn data(&self, node: usize) -> PathBuf {
        self.directory().join(format!("node-{node}"))
    }

    /// The chunks and segments on a node's disk.
    pub fn files(&self, node: usize) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.data(node).join("files")).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).collect()
    }

    /// All that a node has logged.
    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.log_path(node)).unwrap_or_default()
    }

    /// A `tessera` command that knows the URLs of all nodes.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let urls: Vec<_> = (0..self.processes.len()).map(|node| self.url(node, "")).collect();
        let mut command = Command::new(&self.binary);
        command.args(arguments).env("TESSERA_URL", urls.join(",")).envs(self.environment.iter().cloned());
        command
    }

    /// Runs a `tessera` command that must succeed, and returns its stdout, [`unframed`].
    pub fn tessera(&self, arguments: &[&str]) -> String {
        let output = self.command(arguments).output().expect("the binary");
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(unframed(&output.stdout).into()).expect("text")
    }

    /// One request to a node.
    pub fn send(
        &self,
        node: usize,
        method: &str,
        path: &str,
        content_type: &str,
        body: impl AsRef<[u8]>,
    ) -> Answer {
        request(method, &self.url(node, path), &[("content-type", content_type)], body.as_ref())
    }

    /// One `GET`.
    pub fn get(&self, node: usize, path: &str) -> Answer {
        request("GET", &self.url(node, path), &[], &[])
    }

    /// One upload of N-Triples.
    pub fn put_batch(&self, node: usize, id: &str, text: impl AsRef<[u8]>) -> Answer {
        self.send(node, "PUT", &format!("/batches/{id}"), "application/n-triples", text)
    }

    /// The cluster's status, once the node gives it.
    pub fn status(&self, node: usize) -> Value {
        retried(|| self.get(node, "/status")).json()
    }

    fn log_path(&self, node: usize) -> PathBuf {
        self.directory().join(format!("node-{node}.log"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            for node in 0..self.processes.len() {
                let log = self.log(node);
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- node {node}\n{}", lines[lines.len().saturating_sub(25)..].join("\n"));
            }
            if std::env::var_os("TESSERA_KEEP").is_some() {
                self.directory.disable_cleanup(true);
                eprintln!("kept {}", self.directory().display());
            }
        }
    }
}
