//! Starts a node, and stops it.
//!
//! An orderly stop is only a courtesy to clients. Nothing is saved on the way out, so there is
//! one way to start, and it is the one that follows a crash.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::LocalBoxFuture;
use tessera_consensus::Consensus;
use tessera_peer::{Network, offset_port};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio_util::sync::CancellationToken;

use crate::counters::Counters;
use crate::files::{self, FileStore, Files};
use crate::{Config, Node, data_directory, http, ingest, read, run};

/// How long the requests under way may take to finish when the node is told to stop.
const GRACE_PERIOD: Duration = Duration::from_secs(3);

/// Runs a node until `stop` completes.
///
/// Async code is compiled in the crate that polls it. Without the boxes, the caller would compile the whole node again.
pub fn run_until(config: Config, stop: LocalBoxFuture<'_, ()>) -> LocalBoxFuture<'_, anyhow::Result<()>> {
    Box::pin(live(config, stop))
}

async fn live(config: Config, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let secret = config.secret().context("cannot read the secret")?;
    let tls = config.tls.as_ref().map(http::tls_acceptor).transpose().context("cannot set up TLS")?;
    let claim = data_directory::claim(&config.data)
        .with_context(|| format!("cannot use the data directory {}", config.data.display()))?;
    let clients = listen(&config.listen).await?;
    let peers = listen(&offset_port(&config.listen, 1)?).await?;

    let node = assemble(config, Network::new(secret.as_ref())).await?;
    files::start(&node);
    read::start(&node);
    run::start(&node);
    let routes = http::routes().merge(read::routes()).layer(axum::Extension(ingest::Uploads::start(&node)));
    node.spawn("peers", node.network.clone().serve(peers));

    let closing = CancellationToken::new();
    let routes = http::guarded(routes, &node, secret.as_ref());
    let server = tokio::spawn(http::serve(clients, tls, routes, closing.clone()));
    tracing::info!(listen = node.config.listen, machine = node.config.machine, "started");

    tokio::select! {
        () = stop => {}
        error = data_directory::until_lost(&node.config.data, &claim) => {
            return Err(error).context("the data directory is lost");
        }
    }
    tracing::info!("stopping");
    closing.cancel();
    if tokio::time::timeout(GRACE_PERIOD, server).await.is_err() {
        tracing::warn!("breaking off the requests that are still under way");
    }
    node.stopped.cancel();
    node.consensus.shutdown().await;
    Ok(())
}

async fn assemble(config: Config, network: Network) -> anyhow::Result<Arc<Node>> {
    config.link_bytes_per_second.inspect(|&speed| network.throttle.set_link(speed));
    let store = FileStore::open(&config.data, config.disk_reserve_bytes)?;
    store.clear_incoming(Duration::ZERO)?;
    store.restore_from_bundles()?;
    let (disk, listed) = (store.clone(), store.clone());
    let membership = tessera_consensus::Config {
        dir: config.data.join(data_directory::CATALOG),
        history: config.data.join(data_directory::HISTORY),
        address: config.advertise.clone(),
        seeds: config.seeds.clone(),
        machine: config.machine.clone(),
        workers: config.workers.try_into()?,
        gone_after: config.gone_after,
        wait_for_voters: config.wait_for_voters,
        holds: Arc::new(move |label| disk.holds(label)),
        unknown_chunks: Arc::new(move |catalog| listed.unknown_chunks(catalog)),
    };
    let consensus = Consensus::start(membership, network.clone()).await?;
    let (address, copies_bytes) = (config.advertise.clone(), config.memory().copies());
    let files = Files::new(store, network.clone(), consensus.watch(), address, copies_bytes);
    let (counters, stopped) = (Counters::default(), CancellationToken::new());
    let reads = read::Reads::new(&config);
    Ok(Arc::new(Node { config, reads, network, consensus, files, counters, stopped }))
}

async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    let bind = async {
        let resolved = lookup_host(address).await?.next().context("the name has no address")?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        // Every node of a large cluster may dial at the same moment.
        anyhow::Ok(socket.listen(4096)?)
    };
    bind.await.with_context(|| format!("cannot listen on {address}"))
}
