//! Puts the parts of a node together, starts them, and stops them.
//!
//! An orderly stop is only a courtesy to clients and to the other nodes. Nothing is saved on the way out, so there is
//! one way to start, and it is the one that follows a crash.

use std::time::Duration;

use anyhow::Context;
use futures::future::LocalBoxFuture;
use tessera_ingest::Uploads;
use tessera_node::{Config, Node, data_directory, files};
use tessera_peer::{Network, offset_port};
use tessera_read::Reads;
use tessera_sandbox::entry;
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio_util::sync::CancellationToken;

/// How long a node that is told to stop goes on answering. The last second is for its refusals to go out.
const GRACE_PERIOD: Duration = tessera_http::GRACE_PERIOD.saturating_add(Duration::from_secs(1));
/// For how long it goes on reasoning, so that the step under way is saved. Docker kills it after ten seconds.
const STEP_TIME_MAX: Duration = Duration::from_secs(5);

/// What is to become of the process once its node has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    /// It was told to stop.
    Exit,
    /// It must be started again with the same settings, as what it has in memory no longer holds.
    StartAfresh,
}

/// Runs a node until `stop` completes, or it has to start afresh.
///
/// Async code is compiled in the crate that polls it. Without the boxes, the caller would compile the whole node again.
pub fn run_until(config: Config, stop: LocalBoxFuture<'_, ()>) -> LocalBoxFuture<'_, anyhow::Result<Sequel>> {
    Box::pin(live(config, stop))
}

/// The whole life of `tessera sandbox`, which does for its parent whatever depends on untrusted text.
pub fn serve_as_sandbox() -> std::io::Result<()> {
    let parsers = [entry::<tessera_rdf::Parse>(), entry::<tessera_rules::CostCheck>()];
    tessera_sandbox::serve(parsers.into_iter().chain(tessera_read::sandbox_entries()).collect())
}

async fn live(config: Config, mut stop: LocalBoxFuture<'_, ()>) -> anyhow::Result<Sequel> {
    let secret = config.secret().context("cannot read the secret")?;
    let tls = config.tls.as_ref().map(tessera_http::tls_acceptor).transpose().context("cannot set up TLS")?;
    let claim = data_directory::claim(&config.data)
        .with_context(|| format!("cannot use the data directory {}", config.data.display()))?;
    let clients = listen(&config.listen).await?;
    let peers = listen(&offset_port(&config.listen, 1)?).await?;

    tessera_sandbox::start_with_this_priority()?;
    let network =
        Network::new(secret.as_ref()).with_threads_for_lanes(tessera_node::priority::bulk_runtime())?;
    let node = Node::open(config, network).await?;
    let reads = Reads::start(&node);
    let [searched, aged, beside, walked, judged] = [(); 5].map(|()| reads.versions.clone());
    let uploads = Uploads::start(
        &node,
        Box::new(move |chunks| Box::pin(searched.clone().find_graphs(chunks))),
        Box::new(move |base| Box::pin(aged.clone().find_ages(base))),
        Box::new(move |patterns| Box::pin(beside.clone().find_rows(patterns))),
        tessera_ingest::AskClosures {
            structures: Box::new(move |draft, edit| {
                let found = walked.clone().corrected_structures(draft, edit);
                Box::pin(async {
                    Ok(found.await?.into_iter().map(|it| (it.graph, it.rows, it.hook)).collect())
                })
            }),
            findings: Box::new(move |version, edits| Box::pin(judged.clone().findings(version, edits))),
        },
    );
    files::start(&node, reads.clone());
    let archiver = tessera_backup::Archiver::start(&uploads, tessera_http::past_shapes);
    let staging = uploads.clone();
    tessera_run::start(&node, std::sync::Arc::new(move || staging.is_in_release()));
    node.spawn("peers", node.network.clone().serve(peers));

    let closing = CancellationToken::new();
    let routes = tessera_http::routes(&node, uploads, archiver, reads, secret.as_ref());
    let server = tokio::spawn(tessera_http::serve(clients, tls, routes, closing.clone()));
    tracing::info!(listen = node.config.listen, machine = node.config.machine, "started");

    tokio::select! {
        biased;
        () = &mut stop => {}
        // As in a crash, the requests under way are broken off.
        () = node.consensus.until_restart_is_due() => return Ok(Sequel::StartAfresh),
        refusal = node.consensus.until_too_small() => return Err(refusal.into()),
        error = data_directory::until_lost(&node.config.data, &claim) => {
            return Err(error).context("the data directory is lost");
        }
    }
    tracing::info!("stopping");
    closing.cancel();
    let deadline = tokio::time::Instant::now() + STEP_TIME_MAX;
    let (answered, ()) = tokio::join!(tokio::time::timeout(GRACE_PERIOD, server), node.consensus.hand_over());
    if answered.is_err() {
        tracing::warn!("breaking off the requests that are still under way");
    }
    _ = tokio::time::timeout_at(deadline, tessera_run::end_of_step(&node)).await;
    node.consensus.sign_off().await;
    node.stopped.cancel();
    node.consensus.shutdown().await;
    if let Err(error) = node.consensus.fold_log().await {
        tracing::warn!(%error, "cannot fold the catalog's log, so only this release can start on it");
    }
    Ok(Sequel::Exit)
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
