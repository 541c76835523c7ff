//! The process in which one member's workers reason during one attempt.
//!
//! The dataflow cannot be cancelled and does not survive a broken link, so it gets a process that the
//! node can kill. That process knows nothing of the catalog, and the only trace that it leaves is files
//! named after its attempt. It ends as soon as its node does.

mod growth;
mod host;
mod parent;
mod sockets;
mod writer;

use std::{io, panic, thread};

use tessera_engine::{Execution, Tuning};
use tessera_node::files::FileStore;
use tessera_peer::Network;
use tessera_rules::RuleSet;

use self::host::ClusterHost;
use self::parent::Parent;
pub(super) use self::sockets::port_offset;
use super::calls::{Fault, fault_of_files};
use super::file_error;
use super::pipe::{AttemptSpec, Event};

/// The whole life of `tessera attempt`, which a node starts and talks to over stdin and stdout.
pub fn reason_for_parent() -> io::Result<()> {
    tessera_sandbox::tie_to_parent()?;
    let (spec, parent) = Parent::connect()?;
    tessera_node::allow_huge_pages(false);
    report_panics(parent.clone());
    if let Err(fault) = reason(&spec, &parent) {
        parent.tell(&Event::Failed(fault));
    }
    // Segments may still be on their way to the disk. The node knows when the attempt is over.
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

fn reason(spec: &AttemptSpec, parent: &Parent) -> Result<(), Fault> {
    let config = &spec.config;
    let local = |error: io::Error| Fault::Disk(spec.member(), error.to_string());
    let store = FileStore::open(&config.data, config.disk_reserve_bytes).map_err(local)?;
    let table_bytes = config.memory().tables();
    tessera_store::limit_tables(table_bytes, &config.data);
    let network = Network::new(config.secret().map_err(local)?.as_ref());
    let execution = Execution {
        rules: RuleSet::parse(&spec.rules).map_err(|error| Fault::BadRules(error.to_string()))?,
        start: spec.start.clone(),
        first_round: spec.first_round,
        workers: spec.workers,
        owners: spec.owners.clone(),
        tuning: Tuning {
            memory_bytes: Some(spec.memory_bytes - spec.cache_bytes() - 2 * table_bytes),
            scratch: config.data.clone(),
            ..Tuning::default()
        },
    };
    let (sockets, host) = thread::scope(|scope| {
        // Either may fail while the other still waits, so a failure is told at once.
        let told = |fault: &Fault| parent.tell(&Event::Failed(fault.clone()));
        let network = &network;
        let sockets = scope.spawn(move || sockets::connect(spec, network, parent).inspect_err(told));
        let host = ClusterHost::new(spec, parent, &store).inspect_err(told);
        (sockets.join().expect("connecting does not panic"), host)
    });
    let (sockets, host) = (sockets?, host?);

    parent.tell(&Event::Reached(spec.first_round));
    tessera_engine::run(&execution, &host, sockets).map_err(|error| match error {
        tessera_engine::Error::Store(error) => fault_of_files(spec.member(), &file_error(&store, &error)),
        tessera_engine::Error::NeedsRebuild => Fault::NeedsRebuild,
        tessera_engine::Error::OverLimit(limit) => Fault::OverLimit(limit.to_string()),
        other => Fault::Stopped(other.to_string()),
    })
}
