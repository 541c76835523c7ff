//! Accepts clients, and bounds what a slow, idle or numerous one can hold on to.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use socket2::TcpKeepalive;
use tessera_node::TlsFiles;
use tessera_peer::{UNAUTHENTICATED_MAX, Unauthenticated};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::Problem;
use crate::bad_head::{ClientStream, OpenAnswers};
use crate::body::{IDLE_TIME_MAX, Paced, STALL_TIME_MAX};
use crate::connection::{ClientConnection, ConnectionSlots};
use crate::pauses::{Pauses, may_be_doubled};
use crate::socket::SharedSocket;
use crate::unread::Outlet;

/// Of clients that have shown a token. Unauthenticated ones are counted apart.
const CONNECTIONS_MAX: usize = 4096;
/// In one lap of the runtime, which on a busy node is long. A client needs a few laps to be heard.
const ACCEPTED_AT_ONCE: usize = UNAUTHENTICATED_MAX / 16;
/// The longest head, and the most that a connection buffers. A URL may have 64 KiB.
const BUFFER_BYTES_MAX: usize = 96 << 10;
/// How long the requests under way may take when the node is told to stop. Those with no answer by then get a 503.
pub const GRACE_PERIOD: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(15);

/// Reads the certificate and its key.
pub fn tls_acceptor(files: &TlsFiles) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(&files.certificate)?.collect::<Result<_, _>>()?;
    let config = rustls::ServerConfig::builder_with_provider(tessera_peer::crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(&files.key)?)?;
    Ok(Arc::new(config).into())
}

/// Serves until `stop`, and returns once the requests under way have been answered.
pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, routes: Router, stop: CancellationToken) {
    let (connections, unauthenticated) = (TaskTracker::new(), Unauthenticated::default());
    let (slots, mut accepted_count) = (ConnectionSlots::new(CONNECTIONS_MAX), 0_usize);
    let pauses = Pauses::watch();
    while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
        match accepted {
            Ok((socket, from)) => {
                let outlet = Arc::<Outlet>::default();
                let (closed, crowded_out) = (outlet.closed.clone(), CancellationToken::new());
                let eviction = crowded_out.clone();
                let client = ClientConnection::new(
                    from.ip(),
                    outlet,
                    unauthenticated.enter(from.ip(), move || eviction.cancel()),
                    slots.clone(),
                );
                let served = serve_client(
                    socket,
                    tls.clone(),
                    routes.clone(),
                    client,
                    pauses.clone(),
                    stop.clone(),
                    crowded_out,
                );
                connections.spawn(closed.run_until_cancelled_owned(async move {
                    if let Err(error) = served.await {
                        tracing::debug!(%from, %error, "a client's connection broke");
                    }
                }));
                // So that a burst of clients is heard before it reaches the limit on unauthenticated connections.
                accepted_count += 1;
                if accepted_count.is_multiple_of(ACCEPTED_AT_ONCE) {
                    tokio::task::yield_now().await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

/// An extension of each request. It is cancelled when the node begins to stop.
#[derive(Clone)]
pub(crate) struct Closing(pub CancellationToken);

async fn serve_client(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    routes: Router,
    client: ClientConnection,
    pauses: Arc<Pauses>,
    stop: CancellationToken,
    crowded_out: CancellationToken,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(STALL_TIME_MAX))?;
    // A client's system may forget the connection without a word, if it could not send all that it had.
    let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
    socket2::SockRef::from(&socket).set_tcp_keepalive(&probes)?;
    let socket = SharedSocket::new(socket);
    tokio::select! {
        biased;
        ended = answer_requests(socket.clone(), tls, routes, client, pauses, stop, &crowded_out) => ended,
        () = crowded_out.cancelled() => Ok(()),
        () = socket.hang_up() => Ok(()),
    }
}

async fn answer_requests(
    socket: SharedSocket,
    tls: Option<TlsAcceptor>,
    routes: Router,
    client: ClientConnection,
    pauses: Arc<Pauses>,
    stop: CancellationToken,
    crowded_out: &CancellationToken,
) -> anyhow::Result<()> {
    let stream = match tls {
        Some(tls) => Either::Left(timeout(IDLE_TIME_MAX, tls.accept(socket.clone())).await??),
        None => Either::Right(socket.clone()),
    };
    let (routes, open_answers) = (TowerToHyperService::new(routes), OpenAnswers::default());
    let mut stream = ClientStream::new(stream, open_answers.clone(), client.outlet.clone());
    let closing = Closing(stop.clone());
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(closing.clone());
        request.extensions_mut().insert(client.clone());
        let open = open_answers.begin();
        // Unlike the other adapters, `map_err` keeps a body's length.
        let keep_open = move |error| {
            let _open = &open;
            error
        };
        let begun = may_be_doubled(&request).then(Instant::now);
        let answer = match client.shedding.refusal(&request) {
            Some(refusal) => std::future::ready(Ok(refusal)).left_future(),
            None => routes.call(request.map(|body| Paced::wrap(Body::new(body)))).right_future(),
        };
        let (socket, pauses) = (socket.clone(), pauses.clone());
        let has_left = move || socket.has_hung_up() || begun.is_some_and(|it| pauses.may_have_held(it));
        let answer = tessera_consensus::for_client(has_left, answer);
        let answer = unless_stopped(answer, closing.0.clone());
        answer.map_ok(|answer| answer.map(|body| body.map_err(keep_open)))
    });
    let mut connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIME_MAX)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(&mut stream), service);
    let Some(ended) = crowded_out.run_until_cancelled(stop.run_until_cancelled(&mut connection)).await else {
        drop(connection);
        stream.refuse(&Problem::retry("too many clients are connecting at once"));
        return Ok(());
    };
    if let Some(ended) = ended {
        // The connection must still count against its limit meanwhile.
        let _service = connection.into_parts().service;
        stop.run_until_cancelled(timeout(IDLE_TIME_MAX, stream.finish())).await;
        return Ok(ended?);
    }
    std::pin::Pin::new(&mut connection).graceful_shutdown();
    Ok(connection.await?)
}

/// A broken connection would look like a crash, which a client may blame on its request.
async fn unless_stopped<E>(
    answer: impl Future<Output = Result<Response, E>>,
    stop: CancellationToken,
) -> Result<Response, E> {
    let grace = async {
        stop.cancelled().await;
        tokio::time::sleep(GRACE_PERIOD).await;
    };
    tokio::select! {
        biased;
        answer = answer => answer,
        () = grace => Ok(Problem::retry("this node is stopping").into_response()),
    }
}

#[tokio::test]
async fn a_request_that_outlasts_a_stop_is_told_to_try_again() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (listener, stop) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), CancellationToken::new());
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let stopper = stop.clone();
    let routes = Router::new().fallback(async move || {
        stopper.cancel();
        std::future::pending::<()>().await;
    });
    tokio::spawn(serve(listener, None, routes, stop));
    client.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    timeout(20 * GRACE_PERIOD, client.read_to_string(&mut answer)).await.unwrap().unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("retry-after: 1"), "{answer}");
}

#[tokio::test]
async fn a_burst_of_clients_is_heard_within_a_few_laps_of_the_runtime() {
    use std::io::Write;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let connect = |_| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let clients = Vec::from_iter((0..100).map(connect));
    clients.iter().for_each(|mut it| it.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap());
    let (hear, heard) = tokio::sync::mpsc::unbounded_channel();
    let routes = Router::new().fallback(async move || hear.send(()).unwrap());
    tokio::spawn(serve(listener, None, routes, CancellationToken::new()));
    let mut laps = 0;
    while heard.len() < clients.len() {
        tokio::task::yield_now().await;
        laps += 1;
    }
    assert!(laps < clients.len() / 2, "{laps} laps");
}

#[tokio::test]
async fn a_client_that_is_crowded_out_before_its_request_is_told_to_try_again() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    use tokio::io::AsyncReadExt;
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, mut clients) = (listener.local_addr().unwrap(), Vec::new());
    tokio::spawn(serve(listener, None, Router::new(), CancellationToken::new()));
    while clients.len() <= UNAUTHENTICATED_MAX {
        clients.push(TcpStream::connect(address).await.unwrap());
    }
    let mut answer = String::new();
    clients[0].read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("retry-after: 1"), "{answer}");
}
