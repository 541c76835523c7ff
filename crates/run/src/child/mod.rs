//! The process in which one member's workers reason, in one attempt after another.
//!
//! The dataflow cannot be cancelled and does not survive a broken link, so it gets a process that the
//! node can kill. That process knows nothing of the catalog, and the only trace that it leaves is files
//! named after its attempts. It ends as soon as its node does. Only an attempt that publishes leaves it alive.

mod dataset;
mod growth;
mod host;
mod parent;
mod segments;
mod sockets;
mod writer;

use std::sync::atomic::AtomicBool;
use std::time::Duration;
use std::{io, panic, process, thread};

use tessera_engine::{Assignment, Execution, Host, Tuning};
use tessera_node::files::FileStore;
use tessera_peer::Network;
use tessera_rules::RuleSet;

use self::host::ClusterHost;
use self::parent::Parent;
use self::segments::OpenSegments;
pub(super) use self::sockets::port_offset;
use super::calls::{Fault, fault_of_files};
use super::file_error;
use super::pipe::{AttemptSpec, Event};

/// How often a resting process looks whether its segments still have their files.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// What a process may hold for each worker while it rests. After a large run, any more is what the allocator has kept.
const RESTING_BYTES_PER_WORKER: u64 = 64 << 20;
/// After a small run it is the rules' tables, which may take one in so many parts of the memory for reasoning. The cache keeps as much of that part.
const RESTING_PART: u64 = 4;

/// The whole life of `tessera attempt`, which a node starts and talks to over its stdin.
pub fn reason_for_parent() -> io::Result<()> {
    tessera_sandbox::tie_to_parent()?;
    let (spec, parent) = Parent::connect()?;
    tessera_node::allow_huge_pages(false);
    report_panics(parent.clone());
    reason(spec, &parent).or_else(|fault| fail(&parent, fault))
}

/// The process stays until the node kills it, so that the coordinator hears of the cause before it hears of broken links.
fn fail(parent: &Parent, fault: Fault) -> ! {
    parent.tell(&Event::Failed(fault));
    loop {
        thread::park();
    }
}

/// A panic in any thread ends the attempt, which would otherwise wait for that thread for ever.
fn report_panics(parent: Parent) {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        parent.tell(&Event::Failed(Fault::Stopped(panic.payload_as_str().unwrap_or("a panic").to_owned())));
        // This is how the dataflow's transport tells of a broken link, in several threads for each peer.
        if !panic.location().is_some_and(|location| location.file().contains("timely_communication")) {
            print(panic);
        }
    }));
}

/// One attempt, as the engine takes it.
struct Attempt {
    spec: AttemptSpec,
    execution: Execution,
    host: ClusterHost,
}

impl Assignment for Attempt {
    fn execution(&self) -> &Execution {
        &self.execution
    }

    fn host(&self) -> &dyn Host {
        &self.host
    }

    fn name(&self) -> u64 {
        self.spec.attempt.0
    }

    fn is_sequel(&self) -> bool {
        self.spec.is_sequel
    }
}

/// What the attempts of one process have in common, beside the engine.
struct Resident<'a> {
    parent: &'a Parent,
    store: &'a FileStore,
    rules: RuleSet,
    segments: OpenSegments,
    /// With more than this after the present attempt, the process ends.
    resting_bytes_max: u64,
}

impl Resident<'_> {
    fn prepare(&mut self, spec: AttemptSpec) -> Result<Attempt, Fault> {
        tessera_node::allow_huge_pages(false);
        tessera_store::set_cache_room(spec.cache_bytes());
        let execution = Execution {
            rules: self.rules.clone(),
            earlier_rules: earlier_rules(&spec, &self.rules)?,
            start: spec.start.clone(),
            first_round: spec.first_round,
            workers: spec.workers,
            owners: spec.owners.clone(),
            tuning: Tuning {
                memory_bytes: Some(
                    spec.memory_bytes - spec.cache_bytes() - 2 * spec.config.memory().tables(),
                ),
                filtered_input: spec.graphs.is_some(),
                scratch: spec.config.data.clone(),
                outgrows_page_cache: spec.segment_bytes() > spec.config.memory_bytes / 4 * 5,
                lacks_room_for_rebuild: self.store.room_bytes().is_ok_and(|it| it < spec.rebuild_bytes),
                ..Tuning::default()
            },
        };
        let kept_bytes =
            if spec.is_small { u64::MAX } else { spec.workers as u64 * RESTING_BYTES_PER_WORKER };
        self.resting_bytes_max = kept_bytes.min(spec.memory_bytes / RESTING_PART);
        let start = self.segments.take_up(&spec, self.parent.wait_to_begin());
        let start = start.map_err(|error| fault_of_files(spec.member(), &error))?;
        Ok(Attempt { host: ClusterHost::new(&spec, start, self.parent, self.store), execution, spec })
    }

    /// Rests from the end of one attempt until the next.
    fn next(&mut self) -> Attempt {
        self.parent.wait_for_publication();
        tessera_store::set_cache_room(self.resting_bytes_max / RESTING_PART);
        if tessera_node::held_memory_bytes() > self.resting_bytes_max {
            process::exit(0);
        }
        self.parent.tell(&Event::Resting);
        let spec = loop {
            match self.parent.next_attempt(LOOK_EVERY) {
                Some(spec) => break spec,
                None => self.segments.close_stale(),
            }
        };
        self.prepare(spec).unwrap_or_else(|fault| fail(self.parent, fault))
    }
}

/// The earlier rules may be some that only an earlier release accepted.
fn earlier_rules(spec: &AttemptSpec, later: &RuleSet) -> Result<Option<tessera_engine::EarlierRules>, Fault> {
    let Some((files, generation)) = spec.earlier_rules.clone() else { return Ok(None) };
    let rules = RuleSet::parse(&files).ok().filter(|it| it.stores_like(later)).ok_or(Fault::NeedsRebuild)?;
    Ok(Some(tessera_engine::EarlierRules { rules, generation }))
}

fn reason(spec: AttemptSpec, parent: &Parent) -> Result<(), Fault> {
    let config = &spec.config;
    let local = |error: io::Error| Fault::Disk(spec.member(), error.to_string());
    let store = FileStore::open(&config.data, config.disk_reserve_bytes).map_err(local)?;
    tessera_store::limit_tables(config.memory().tables(), &config.data);
    let network = Network::new(config.secret().map_err(local)?.as_ref());
    let mut resident = Resident {
        parent,
        store: &store,
        rules: RuleSet::parse(&spec.rules).map_err(|error| Fault::BadRules(error.to_string()))?,
        segments: OpenSegments::new(store.clone()),
        resting_bytes_max: 0,
    };
    let (sockets, first) = thread::scope(|scope| {
        // Either may fail while the other still waits, so a failure is told at once.
        let connect = || sockets::connect(&spec, &network, parent).unwrap_or_else(|it| fail(parent, it));
        let sockets = scope.spawn(connect);
        let first = resident.prepare(spec.clone()).unwrap_or_else(|fault| fail(parent, fault));
        (sockets.join().expect("connecting does not panic"), first)
    });
    let mut first = Some(first);
    let next = || first.take().or_else(|| Some(resident.next()));
    tessera_engine::run_in_turn(spec.workers, sockets, &AtomicBool::new(false), next).map_err(|error| {
        match error {
            tessera_engine::Error::Store(error) => fault_of_files(spec.member(), &file_error(&store, &error)),
            tessera_engine::Error::NeedsRebuild => Fault::NeedsRebuild,
            tessera_engine::Error::PartitionFull(_) => Fault::PartitionFull,
            tessera_engine::Error::OverLimit(limit) => Fault::OverLimit(limit.to_string()),
            other => Fault::Stopped(other.to_string()),
        }
    })
}
