//! Bounds how long a request's body may keep a node waiting.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, SizeHint};
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::server::{IDLE_TIME_MAX, STALL_TIME_MAX};

/// Waiting for a body uses up its allowance, and each byte earns this much back. So one that
/// only drips, at under 1,000 bytes a second, cannot hold a connection or an upload's turn for long.
const TIME_PER_BYTE: Duration = Duration::from_millis(1);

/// A body that fails if it is too slow. Time in which the node does not ask for more is not counted.
pub(super) struct Paced {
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
