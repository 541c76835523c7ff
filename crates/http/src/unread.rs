//! Bounds the memory of the answers that wait for their clients, whatever their route.
//!
//! An answer counts while its connection takes no more bytes. Once those fill their share, the next long answer takes the place of
//! one whose client has stopped reading, or whose token holds more than its own. If there is none, it is refused.
//!
//! A backup asks for several long answers at once, for hours, and must not crowd itself out. So its chunks wait their turn instead.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::body::{Body as _, Frame, SizeHint};
use parking_lot::Mutex;
use tessera_node::files::FileError;
use tessera_peer::Room;
use tessera_read::Output;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::Problem;
use crate::compression::COMPRESSOR_BYTES;
use crate::connection::ClientConnection;

/// These are never refused, so long ones cannot hold them up.
const SHORT_ANSWER_BYTES: usize = 16 << 10;
/// A client whose connection has taken nothing for this long has stopped reading.
const STOPPED_AFTER: Duration = Duration::from_secs(10);

/// A chunk for a backup gives up its turn if its connection takes nothing for this long.
const TURN_KEPT_FOR: Duration = Duration::from_secs(1);
const CHUNK_PIECE_BYTES: usize = 64 << 10;

/// The sending side of one connection.
#[derive(Default)]
pub(crate) struct Outlet {
    /// Since when it has taken no bytes, if some are waiting.
    full_since: Mutex<Option<Instant>>,
    /// Closes the connection.
    pub closed: CancellationToken,
}

impl Outlet {
    /// Notes the outcome of a try at sending.
    pub fn note<T>(&self, tried: Poll<T>) -> Poll<T> {
        let mut since = self.full_since.lock();
        *since = tried.is_pending().then(|| since.unwrap_or_else(Instant::now));
        tried
    }
}

/// The long answers that have not been sent in full.
pub(crate) struct UnreadAnswers {
    bytes_max: usize,
    answers: HashMap<u64, UnreadAnswer>,
    last_number: u64,
}

struct UnreadAnswer {
    /// Its token, or else its client's address.
    holder: String,
    bytes: usize,
    outlet: Arc<Outlet>,
}

impl UnreadAnswers {
    pub fn new(bytes_max: u64) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { bytes_max: bytes_max as usize, answers: HashMap::new(), last_number: 0 }))
    }

    /// The number of `new`, unless there is no room for it.
    fn admit(&mut self, mut new: UnreadAnswer, now: Instant) -> Option<u64> {
        // One that filled the share alone would keep out all others, for as long as its client read a little.
        new.bytes = new.bytes.min(self.bytes_max / 2);
        loop {
            let waiting = self
                .answers
                .iter()
                .filter_map(|(&number, it)| Some((number, it, (*it.outlet.full_since.lock())?)));
            let (waiting, mut held) = (Vec::from_iter(waiting), HashMap::<&str, usize>::new());
            waiting.iter().for_each(|(_, it, _)| *held.entry(&it.holder).or_default() += it.bytes);
            if held.values().sum::<usize>() < self.bytes_max {
                self.last_number += 1;
                self.answers.insert(self.last_number, new);
                return Some(self.last_number);
            }
            let own = held.get(&*new.holder).unwrap_or(&0) + new.bytes;
            let yielding = waiting.iter().filter(|(_, it, since)| {
                now.saturating_duration_since(*since) >= STOPPED_AFTER || held[&*it.holder] > own + it.bytes
            });
            let &(number, ..) = yielding.min_by_key(|(_, it, since)| (Reverse(held[&*it.holder]), *since))?;
            self.answers.remove(&number)?.outlet.closed.cancel();
        }
    }
}

/// An answer's place among the [`UnreadAnswers`], which it has until its body and all bytes of that are dropped.
struct Place(Arc<Mutex<UnreadAnswers>>, u64);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.lock().answers.remove(&self.1);
    }
}

/// A body, or some of its bytes.
struct Counted<T>(T, Arc<Place>);

impl AsRef<[u8]> for Counted<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl hyper::body::Body for Counted<Body> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self(body, place) = &mut *self;
        let counted = |bytes| Bytes::from_owner(Counted(bytes, place.clone()));
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(counted))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

/// Room for the chunks on their way to a backup.
#[derive(Clone)]
pub(crate) struct ChunkRoom(pub Room);

/// Marks an answer that has room of its own.
#[derive(Clone)]
struct HasRoom;

impl ChunkRoom {
    /// Sends the chunk of so many `bytes` that `read` gives. While its client takes nothing it gives up its turn, and is then read again.
    pub async fn answer<F>(
        self,
        bytes: u64,
        read: impl Fn() -> F + Send + 'static,
    ) -> Result<Response, FileError>
    where
        F: Future<Output = Result<Bytes, FileError>> + Send,
    {
        let mut held = (self.0.take(bytes).await, read().await?);
        let (pieces, mut received) = mpsc::channel(1);
        tokio::spawn(async move {
            for start in (0..bytes as usize).step_by(CHUNK_PIECE_BYTES) {
                let place = match timeout(TURN_KEPT_FOR, pieces.reserve()).await {
                    Ok(place) => place.ok()?,
                    Err(_) => {
                        drop(held);
                        let (place, turn) = (pieces.reserve().await.ok()?, self.0.take(bytes).await);
                        held = (turn, read().await.ok()?);
                        place
                    }
                };
                let end = held.1.len().min(start + CHUNK_PIECE_BYTES);
                place.send(Ok::<_, Infallible>(Bytes::copy_from_slice(&held.1[start..end])));
            }
            Some(())
        });
        // By the length the client sees whether it has been broken off.
        let headers =
            [(CONTENT_TYPE, "application/octet-stream".to_owned()), (CONTENT_LENGTH, bytes.to_string())];
        let body = Body::from_stream(futures::stream::poll_fn(move |context| received.poll_recv(context)));
        Ok((Extension(HasRoom), headers, body).into_response())
    }
}

/// Passes a long answer on only if there is room for it to wait.
pub(crate) async fn make_room(
    State(unread): State<Arc<Mutex<UnreadAnswers>>>,
    Extension(client): Extension<ClientConnection>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let answer = next.run(request).await;
    let added_bytes = if answer.headers().contains_key(CONTENT_ENCODING) { COMPRESSOR_BYTES } else { 0 };
    let bytes = answer
        .body()
        .size_hint()
        .upper()
        .map_or(Output::STREAMED_BYTES_MAX + added_bytes, |bytes| bytes as usize);
    if bytes <= SHORT_ANSWER_BYTES || answer.extensions().get::<HasRoom>().is_some() {
        return Ok(answer);
    }
    let new = UnreadAnswer { holder: client.holder(), bytes, outlet: client.outlet.clone() };
    let number = unread.lock().admit(new, Instant::now());
    let number =
        number.ok_or_else(|| Problem::retry("too many long answers are waiting for their clients"))?;
    Ok(answer.map(|body| Body::new(Counted(body, Arc::new(Place(unread, number))))))
}

#[test]
fn a_long_answer_takes_the_place_only_of_one_that_is_unread_or_unfair() {
    // (case, whether the ten earlier ones wait, for how many seconds, the token of the new one, admitted, closed)
    for (case, waits, seconds, token, is_admitted, closed) in [
        ("they are being read", false, 60, "a", true, 0),
        ("they are read slowly", true, 1, "a", false, 0),
        ("they are not read", true, 60, "a", true, 1),
        ("another token asks", true, 1, "b", true, 1),
    ] {
        let (unread, outlets) = (UnreadAnswers::new(10), [(); 10].map(|()| Arc::<Outlet>::default()));
        let answer = |holder: &str, outlet| UnreadAnswer { holder: holder.to_owned(), bytes: 1, outlet };
        for outlet in &outlets {
            assert!(unread.lock().admit(answer("a", outlet.clone()), Instant::now()).is_some());
            _ = outlet.note(if waits { Poll::Pending } else { Poll::Ready(()) });
        }
        let now = outlets[0].full_since.lock().unwrap_or_else(Instant::now) + Duration::from_secs(seconds);
        assert_eq!(unread.lock().admit(answer(token, Arc::default()), now).is_some(), is_admitted, "{case}");
        assert_eq!(outlets.iter().filter(|it| it.closed.is_cancelled()).count(), closed, "{case}");
    }
}

#[test]
fn one_answer_does_not_keep_out_all_others() {
    let (unread, outlet) = (UnreadAnswers::new(10), Arc::<Outlet>::default());
    let answer = |bytes, outlet| UnreadAnswer { holder: "a".to_owned(), bytes, outlet };
    _ = outlet.note(Poll::<()>::Pending);
    let now = outlet.full_since.lock().unwrap();
    assert!(unread.lock().admit(answer(100, outlet.clone()), now).is_some());
    assert!(unread.lock().admit(answer(1, Arc::default()), now).is_some());
    assert!(!outlet.closed.is_cancelled());
}
