//! `tessera up`: a whole cluster on this machine, each node a process of its own.
//!
//! A node that dies is left dead, so that one can watch the others carry on. Each holds the reading end
//! of a pipe from this process and stops when that closes, so none outlives it, however it ends.

use std::net::TcpListener;
use std::num::NonZero;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tessera_api::Init;
use tessera_client::{Client, Settings};

use crate::exit::bad_input;
use crate::host;

const NODES_BY_DEFAULT: usize = 3;
const PORTS_PER_NODE: usize = 10;
/// After this long, a node that was told to stop is killed.
const STOP_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes [default: as many as DIR has, or 3]
    #[arg(long, value_name = "N")]
    pub nodes: Option<NonZero<usize>>,
    /// Node i keeps its data in DIR/node-i
    #[arg(long, value_name = "DIR", default_value = "tessera-data")]
    pub data: PathBuf,
    /// Node i serves clients on port P + 10i
    #[arg(long, value_name = "P", default_value_t = 7400)]
    pub port: u16,
    /// Reasoning threads for each node [default: an equal share of the cores]
    #[arg(long, value_name = "N")]
    pub workers: Option<NonZero<usize>>,
    /// For a new cluster: rdfs, equality, owl-horst (the default), owl-rl, owl-rl-restrictions, consistency, datatypes, owl-el, none or
    /// an .n3 or .srl file; may be repeated
    #[arg(long, value_name = "R")]
    pub rules: Vec<String>,
    /// Let SERVICE in a query reach these endpoints and those below them
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub allow_service: Vec<tessera_node::AllowedService>,
    /// Load a generated graph, publish it, add a night, publish again, and ask for an inferred fact
    #[arg(long, conflicts_with = "rules")]
    pub demo: bool,
}

enum Event<T> {
    Signalled,
    Prepared(anyhow::Result<ControlFlow<T>>),
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let demo = args.demo;
    let stay_up = move |addresses: &[String]| {
        if demo {
            super::demo::show(addresses)?;
        }
        Ok(ControlFlow::<()>::Continue(()))
    };
    serve(&args, stay_up).map(drop)
}

/// Runs a cluster, and gives `work` its addresses once it is ready. It stops at a signal, with `None`,
/// or when `work` fails or breaks with a value.
pub fn serve<T: Send + 'static>(
    args: &Args,
    work: impl FnOnce(&[String]) -> anyhow::Result<ControlFlow<T>> + Send + 'static,
) -> anyhow::Result<Option<T>> {
    let existing = nodes_in(&args.data);
    let count = args.nodes.map_or(if existing > 0 { existing } else { NODES_BY_DEFAULT }, NonZero::get);
    if count < existing {
        return Err(bad_input(format!("{} holds a cluster of {existing} nodes", args.data.display())));
    }
    let addresses = addresses(args.port, count)?;
    let rules = if args.rules.is_empty() { Vec::new() } else { super::init::rule_sets(&args.rules)? };
    let init = Init { nodes: count, rules, ..Init::default() };

    let (events, next_event) = mpsc::channel();
    forward_signal(events.clone())?;
    let mut nodes = Nodes(Vec::new());
    for node in 0..count {
        nodes.0.push((node, start_node(args, &addresses, node)?));
    }
    std::thread::spawn(move || {
        let _ = events.send(Event::Prepared(prepare(&addresses, &init).and_then(|()| work(&addresses))));
    });
    nodes.supervise(&next_event)
}

fn directory(data: &Path, node: usize) -> PathBuf {
    data.join(format!("node-{node}"))
}

/// Goes by the highest number, as a node below it may have lost its disk.
fn nodes_in(data: &Path) -> usize {
    let entries = std::fs::read_dir(data).into_iter().flatten().flatten();
    let numbers =
        entries.filter_map(|it| it.file_name().to_str()?.strip_prefix("node-")?.parse::<u16>().ok());
    numbers.max().map_or(0, |last| usize::from(last) + 1)
}

/// The first port from `lowest` on at which a cluster of `count` nodes would fit.
pub fn free_port(lowest: u16, count: usize) -> anyhow::Result<u16> {
    let mut ports = (lowest..u16::MAX).step_by(PORTS_PER_NODE);
    ports.find(|&port| addresses(port, count).is_ok()).context("there are not enough free ports")
}

/// Checked beforehand, lest we take somebody else's cluster on these ports for ours.
fn addresses(port: u16, count: usize) -> anyhow::Result<Vec<String>> {
    if port == 0 || usize::from(port) + PORTS_PER_NODE * count > 1 << 16 {
        return Err(bad_input(format!("there are not {} ports from {port} on", PORTS_PER_NODE * count)));
    }
    let free = |node| {
        let address = format!("127.0.0.1:{}", usize::from(port) + PORTS_PER_NODE * node);
        TcpListener::bind(&address).with_context(|| format!("cannot use {address}; try another --port"))?;
        Ok(address)
    };
    (0..count).map(free).collect()
}

fn forward_signal<T: Send + 'static>(events: Sender<Event<T>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let signal = runtime.block_on(async { host::stop_signal() })?;
    std::thread::spawn(move || {
        runtime.block_on(signal);
        events.send(Event::Signalled)
    });
    Ok(())
}

fn start_node(args: &Args, addresses: &[String], node: usize) -> anyhow::Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["node", "--listen", &addresses[node], "--seeds", &addresses.join(",")]);
    command.args(["--machine", &format!("node-{node}"), "--data"]).arg(directory(&args.data, node));
    command.args(args.workers.map(|workers| format!("--workers={workers}")));
    command.args(args.allow_service.iter().map(|url| format!("--allow-service={url}")));
    // Not an argument, so that a dead node can be started again by copying its command line.
    command.env("TESSERA_STOP_WITH_STDIN", "true");
    let shares = [
        ("TESSERA_WORKERS", (host::cores() / addresses.len()).max(1).to_string()),
        ("TESSERA_MEMORY", (host::memory_budget_bytes() / addresses.len() as u64).to_string()),
        ("TESSERA_LOG", "error,tessera=warn,openraft=off".to_owned()),
    ];
    command.envs(shares.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
    // The cluster is on loopback and open, whatever this shell has set up for another.
    for name in
        ["TESSERA_CONFIG", "TESSERA_ADVERTISE", "TESSERA_SECRET_FILE", "TESSERA_TLS_CERT", "TESSERA_TLS_KEY"]
    {
        command.env_remove(name);
    }
    Ok(command.stdin(Stdio::piped()).spawn()?)
}

/// Creates the cluster unless it exists, and waits until every node serves.
fn prepare(addresses: &[String], init: &Init) -> anyhow::Result<()> {
    match Client::new(Settings::new(&addresses[..1]))?.init(init) {
        // Without --rules, whichever the cluster has will do.
        Err(error) if error.status() == Some(409) && init.rules.is_empty() => {}
        created => drop(created?),
    }
    let mut version = 0;
    for address in addresses {
        version = Client::new(Settings::new([address]))?.status()?.version;
    }
    eprintln!("ready: {} nodes at version {version}, on http://{}", addresses.len(), addresses[0]);
    Ok(())
}

/// The nodes that are still running, each with its number. Dropping them stops them.
struct Nodes(Vec<(usize, Child)>);

impl Nodes {
    fn supervise<T>(mut self, next_event: &Receiver<Event<T>>) -> anyhow::Result<Option<T>> {
        let mut is_prepared = false;
        loop {
            // A Ctrl-C reaches the nodes too. Looking before waiting keeps that from counting as their failure.
            let ended = self.take_ended();
            match next_event.recv_timeout(Duration::from_millis(100)) {
                Ok(Event::Signalled) => return Ok(None),
                Ok(Event::Prepared(outcome)) => match outcome? {
                    ControlFlow::Continue(()) => is_prepared = true,
                    ControlFlow::Break(value) => return Ok(Some(value)),
                },
                Err(_) => {}
            }
            if let Some(ended) = ended {
                if !is_prepared || self.0.is_empty() {
                    bail!(ended);
                }
                eprintln!("{ended}; the others carry on");
            }
        }
    }

    fn take_ended(&mut self) -> Option<String> {
        let ended = |(at, (_, child)): (usize, &mut (usize, Child))| Some((at, child.try_wait().ok()??));
        let (at, status) = self.0.iter_mut().enumerate().find_map(ended)?;
        Some(format!("node {} has ended ({status})", self.0.remove(at).0))
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, child)| drop(child.stdin.take()));
        let told = Instant::now();
        while !self.0.is_empty() && told.elapsed() < STOP_TIME_MAX {
            if self.take_ended().is_none() {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        for (_, child) in &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
