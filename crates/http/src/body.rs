//! Bounds how long a request's body may keep a node waiting, and how long that of a query may be.

use std::io;
use std::io::Read;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::http::{Extensions, HeaderMap, StatusCode, Version};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, SizeHint};
use tessera_ingest::{Turn, Uploads};
use tessera_node::Node;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_util::io::{StreamReader, SyncIoBridge};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::gathering::{Parts, gathered};
use crate::{Caller, Problem, Role};

/// For the TLS handshake, for a request's head, and between requests.
pub(crate) const IDLE_TIME_MAX: Duration = Duration::from_secs(30);
/// For a client that stops sending its request's body, or stops reading the answer.
pub(crate) const STALL_TIME_MAX: Duration = Duration::from_secs(120);
/// Waiting for a body uses up its allowance, and each byte earns this much back. So one that
/// only drips, at under 1,000 bytes a second, cannot hold a connection or an upload's turn for long.
const TIME_PER_BYTE: Duration = Duration::from_millis(1);

/// The longest query, as a form that escapes every byte.
pub(crate) const QUERY_BYTES_MAX: u64 = 3 * tessera_query::sparql::QUERY_BYTES_MAX as u64 + 1024;
/// The longest body of an update. Clients such as RDF4J send a whole transaction as one.
pub(crate) const UPDATE_BYTES_MAX: u64 = 4 * QUERY_BYTES_MAX;

/// A body that fails if it is too slow. Time in which the node does not ask for more is not counted.
pub(crate) struct Paced {
    body: Body,
    allowance: Duration,
    waiting: Option<Pin<Box<Sleep>>>,
}

impl Paced {
    pub fn wrap(body: Body) -> Body {
        Body::new(Self { body, allowance: STALL_TIME_MAX, waiting: None })
    }
}

impl hyper::body::Body for Paced {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, allowance, waiting } = &mut *self;
        let Poll::Ready(frame) = Pin::new(body).poll_frame(context) else {
            ready!(waiting.get_or_insert_with(|| Box::pin(sleep(*allowance))).as_mut().poll(context));
            let late = io::Error::new(io::ErrorKind::TimedOut, "the request's body comes too slowly");
            return Poll::Ready(Some(Err(axum::Error::new(late))));
        };
        if let Some(wait) = waiting.take() {
            *allowance = wait.deadline().saturating_duration_since(Instant::now());
        }
        let bytes = frame.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        *allowance = (*allowance + TIME_PER_BYTE * bytes as u32).min(STALL_TIME_MAX);
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// After an early answer the rest is read, for a while. Closing on a client that is still sending
/// would reset the connection and lose it the answer.
impl Drop for Paced {
    fn drop(&mut self) {
        if !self.body.is_end_stream() {
            let mut rest = std::mem::take(&mut self.body);
            tokio::spawn(timeout(
                IDLE_TIME_MAX,
                async move { while let Some(Ok(_)) = rest.frame().await {} },
            ));
        }
    }
}

/// A client of HTTP/1.0 may end its body by closing, and that body would be taken for an empty one.
pub(crate) fn check_length(version: Version, headers: &HeaderMap) -> Result<(), Problem> {
    if version < Version::HTTP_11 && !headers.contains_key(CONTENT_LENGTH) {
        return Err(Problem::new(
            StatusCode::LENGTH_REQUIRED,
            "an upload in HTTP/1.0 needs a Content-Length",
        ));
    }
    Ok(())
}

/// How long a body at `/sparql`, or one with shapes, may be. Only a writer who says its length may have so much room that others have to wait.
pub(crate) fn bytes_max(extensions: &Extensions, body: &Body) -> u64 {
    let may_write = extensions.get::<Arc<Caller>>().is_some_and(|caller| caller.role >= Role::Write);
    let length = body.size_hint().exact().filter(|length| may_write && *length <= UPDATE_BYTES_MAX);
    length.unwrap_or(0).max(QUERY_BYTES_MAX)
}

#[tokio::test(start_paused = true)]
async fn a_body_may_pause_but_neither_stall_nor_drip() {
    use futures::StreamExt;
    // (bytes in each of 100 parts, seconds before each, whether it arrives)
    for (bytes, seconds, arrives) in
        [(200_000, 110, true), (200_000, 130, false), (1, 1, true), (1, 5, false)]
    {
        let parts = futures::stream::iter(0..100).then(move |_| async move {
            sleep(Duration::from_secs(seconds)).await;
            Ok::<_, io::Error>(vec![0; bytes])
        });
        let whole = Paced::wrap(Body::from_stream(parts)).collect().await;
        assert_eq!(whole.is_ok(), arrives, "{bytes} bytes every {seconds} s");
    }
}

/// A request's body, for a thread that may block.
pub(crate) fn reader(node: &Arc<Node>, body: Body) -> impl Read + Send + use<> {
    blocking(parts(node, body))
}

/// The same for an upload, once it has its turn.
pub(crate) async fn in_turn(
    uploads: &Uploads,
    sender: &str,
    body: Body,
) -> Result<(Turn, impl Read + Send + use<>), Problem> {
    let mut parts = parts(&uploads.node, body);
    let (turn, start) = uploads.admit(sender, &mut parts).await?;
    Ok((turn, start.chain(blocking(parts))))
}

fn parts(node: &Arc<Node>, body: Body) -> Parts {
    let node = node.clone();
    let bytes =
        body.into_data_stream().inspect_ok(move |bytes| node.counters.received_bytes.add(bytes.len() as u64));
    bytes.map_err(io::Error::other).fuse().boxed()
}

fn blocking(parts: Parts) -> impl Read + Send {
    SyncIoBridge::new(StreamReader::new(gathered(parts)))
}

/// A body that fails once the guard is dropped, so that no thread goes on waiting for it.
pub(crate) fn while_wanted(body: Body) -> (Body, DropGuard) {
    let unwanted = CancellationToken::new();
    let guard = unwanted.clone().drop_guard();
    let parts =
        futures::stream::try_unfold((body.into_data_stream(), unwanted), async |(mut parts, unwanted)| {
            let part = unwanted.run_until_cancelled(parts.try_next()).await;
            let part = part.ok_or_else(|| axum::Error::new("the request has been answered"))??;
            Ok::<_, axum::Error>(part.map(|part| (part, (parts, unwanted))))
        });
    (Body::from_stream(parts), guard)
}
