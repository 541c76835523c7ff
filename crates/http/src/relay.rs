//! Passes a request of a release on to another node, which answers it as if the client had sent it there.
//!
//! So that node checks the token and all else itself. Wherever there are tokens, the link between nodes is encrypted. A request is passed on
//! only once, ends when its client leaves, and gets a 503 if the other node fails.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{FromRequestParts, OriginalUri, Request};
use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, HOST, ORIGIN, TRANSFER_ENCODING};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use tessera_catalog::NodeId;
use tessera_consensus::addressee;
use tessera_node::Node;
use tessera_peer::{Channel, PeerError, Receiver, Sender, Unauthenticated};
use tokio::time::{sleep, timeout};

use crate::Problem;
use crate::connection::{ClientConnection, ConnectionSlots};

const CHANNEL: &str = "http.relay";
/// The other node says that it is busy this often, and has failed once it has been silent for that long.
const BUSY_EVERY: Duration = Duration::from_secs(2);
const SILENCE_MAX: Duration = Duration::from_secs(30);
const ANSWER_BYTES_MAX: usize = 1 << 20;
/// They are about the client's own connection, and the node that it has reached.
static NOT_PASSED_ON: [HeaderName; 7] = [
    CONNECTION,
    CONTENT_LENGTH,
    EXPECT,
    HOST,
    ORIGIN,
    TRANSFER_ENCODING,
    HeaderName::from_static("sec-fetch-site"),
];

type Headers = Vec<(String, Vec<u8>)>;

/// The head of a `PUT`. Each part of its body follows, and then `None`.
#[derive(Serialize, Deserialize)]
struct Head {
    uri: String,
    headers: Headers,
    from: IpAddr,
}

/// It follows any number of `None`, which say that the node is busy.
#[derive(Serialize, Deserialize)]
struct Answer {
    status: u16,
    headers: Headers,
    body: Bytes,
}

/// An extension of a request that has been passed on.
#[derive(Clone)]
struct Relayed;

/// A request that may be passed on, unless it has been.
pub(crate) struct Relay(Option<Head>);

impl<S: Sync> FromRequestParts<S> for Relay {
    type Rejection = std::convert::Infallible;

    fn from_request_parts(head: &mut Parts, _: &S) -> impl Future<Output = Result<Self, Self::Rejection>> {
        let both = head.extensions.get::<OriginalUri>().zip(head.extensions.get::<ClientConnection>());
        let own = both.filter(|_| head.extensions.get::<Relayed>().is_none()).map(|(uri, client)| Head {
            uri: uri.to_string(),
            headers: listed(&head.headers),
            from: client.address(),
        });
        std::future::ready(Ok(Self(own)))
    }
}

fn listed(headers: &HeaderMap) -> Headers {
    let passed = headers.iter().filter(|it| !NOT_PASSED_ON.contains(it.0));
    passed.map(|(name, value)| (name.to_string(), value.as_bytes().to_vec())).collect()
}

fn mapped(headers: Headers) -> HeaderMap {
    let header = |(name, value): (String, Vec<u8>)| {
        Some((HeaderName::try_from(name).ok()?, HeaderValue::try_from(value).ok()?))
    };
    headers.into_iter().filter_map(header).collect()
}

impl Relay {
    pub fn can_go(&self) -> bool {
        self.0.is_some()
    }

    /// What the `other` node answers to the request with this `body`.
    pub async fn pass_on(&self, node: &Node, other: NodeId, body: Body) -> Result<Response, Problem> {
        let catalog = node.consensus.local();
        if !catalog.is_up(other) {
            return Err(Problem::retry("the node that was to help is not up"));
        }
        let failed = |why: PeerError| {
            node.note_failure(other);
            Problem::retry(format!("{} has failed to help: {why}", catalog.name(other)))
        };
        let exchange = async {
            let Channel { mut sender, receiver } =
                node.network.open(&addressee(&catalog, other), CHANNEL).await.map_err(failed)?;
            sender.send(self.0.as_ref().expect("it can go")).await.map_err(failed)?;
            tokio::select! {
                answer = answer_from(node, receiver) => answer.map_err(failed),
                Err(error) = send_body(node, &mut sender, body) => Err(tessera_rdf::Error::from(error).into()),
            }
        };
        let Answer { status, headers, body } = node.while_up(other, exchange).await??;
        Ok((StatusCode::from_u16(status).map_err(Problem::internal)?, mapped(headers), body).into_response())
    }
}

/// Fails only if the `body` does. The other node may well answer before it has all.
async fn send_body(node: &Node, sender: &mut Sender, body: Body) -> io::Result<()> {
    let mut parts = body.into_data_stream();
    while let Some(part) = parts.next().await {
        let mut part = part.map_err(io::Error::other)?;
        while !part.is_empty() {
            let bytes = node.network.throttle.turn(part.len()).await;
            if sender.send(&Some(part.split_to(bytes))).await.is_err() {
                return Ok(());
            }
        }
    }
    _ = sender.send(&None::<Bytes>).await;
    Ok(())
}

async fn answer_from(node: &Node, mut receiver: Receiver) -> Result<Answer, PeerError> {
    loop {
        let next = timeout(node.network.stretched(SILENCE_MAX), receiver.receive()).await;
        if let Some(answer) = next.map_err(|_| PeerError::TimedOut)?? {
            return Ok(answer);
        }
    }
}

/// Has the `routes` answer what other nodes pass on.
pub(crate) fn serve(node: &Arc<Node>, routes: Router) {
    node.network.handle_channel(CHANNEL, move |channel| {
        let routes = routes.clone();
        async move { _ = answer(routes, channel).await }
    });
}

async fn answer(routes: Router, Channel { mut sender, mut receiver }: Channel) -> Option<()> {
    let Head { uri, headers, from } = receiver.receive().await.ok()?;
    let (mut parts, body) = futures::channel::mpsc::channel::<Option<Bytes>>(4);
    // Only a body that was sent to its end is seen to end.
    let body = body.chain(futures::stream::pending()).scan((), |(), part| async { part.map(io::Result::Ok) });
    let mut request = Request::put(uri).body(Body::from_stream(body.fuse())).ok()?;
    // The first node has counted the client's connection.
    let pending = Unauthenticated::default().enter(from, || ());
    *request.headers_mut() = mapped(headers);
    request.extensions_mut().insert(ClientConnection::new(
        from,
        Arc::default(),
        pending,
        ConnectionSlots::new(1),
    ));
    request.extensions_mut().insert(Relayed);
    let mut until_left = std::pin::pin!(async {
        while let Ok(part) = receiver.receive().await {
            _ = parts.send(part).await;
        }
    });
    let mut work = std::pin::pin!(async {
        let (head, body) = TowerToHyperService::new(routes).call(request).await.ok()?.into_parts();
        let body = axum::body::to_bytes(body, ANSWER_BYTES_MAX).await.ok()?;
        Some(Answer { status: head.status.as_u16(), headers: listed(&head.headers), body })
    });
    let answer = loop {
        tokio::select! {
            biased;
            () = &mut until_left => return None,
            answer = &mut work => break answer?,
            () = sleep(BUSY_EVERY) => sender.send(&None::<Answer>).await.ok()?,
        }
    };
    sender.send(&Some(answer)).await.ok()?;
    // Closing on a node that is still sending would reset the connection, and lose it the answer.
    timeout(SILENCE_MAX, until_left).await.ok()
}
