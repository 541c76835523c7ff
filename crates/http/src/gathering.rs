//! Hands the parts of a body to a thread in groups.
//!
//! A connection gives one small part at a time, and waits until that is taken. Waking a thread for each costs more than parsing it.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

/// Each part may keep a whole buffer of its connection, and a body has two groups at a time.
const PARTS_MAX: usize = 12;
/// How long a part waits for others.
const WAIT_TIME_MAX: Duration = Duration::from_millis(5);

pub(crate) type Parts = BoxStream<'static, io::Result<Bytes>>;

/// The same parts, up to the first error. Once the first is asked for, a task reads one group ahead.
pub(crate) fn gathered(parts: Parts) -> Parts {
    let begin = |parts| AbortOnDropHandle::new(tokio::spawn(next_group(parts)));
    let first = async move { begin(parts).await }.boxed();
    let groups = stream::unfold(Some(first), move |task| async move {
        let (group, rest) = task?.await.unwrap_or_else(|error| (vec![Err(io::Error::other(error))], None));
        Some((stream::iter(group), rest.map(|rest| begin(rest).boxed())))
    });
    groups.flatten().fuse().boxed()
}

/// Also gives the rest, unless the body has ended or failed.
async fn next_group(mut parts: Parts) -> (Vec<io::Result<Bytes>>, Option<Parts>) {
    let mut group = Vec::from_iter(parts.next().await);
    let deadline = Instant::now() + WAIT_TIME_MAX;
    while group.last().is_some_and(Result::is_ok) {
        if group.len() == PARTS_MAX {
            return (group, Some(parts));
        }
        match timeout_at(deadline, parts.next()).await {
            Ok(Some(part)) => group.push(part),
            Ok(None) => break,
            Err(_) => return (group, Some(parts)),
        }
    }
    (group, None)
}

#[tokio::test]
async fn parts_come_in_order_and_neither_a_pause_nor_an_error_holds_any_back() {
    let parts = |count: u8| stream::iter((0..count).map(|number| Ok(Bytes::from(vec![number]))));
    for count in 0..40 {
        let numbers = |parts: Parts| parts.map(|part| part.ok().map(|it| it[0])).collect::<Vec<_>>();
        let expected = Vec::from_iter((0..count).map(Some));
        assert_eq!(numbers(gathered(parts(count).boxed())).await, expected);
        let paused = gathered(parts(count).chain(stream::pending()).boxed());
        assert_eq!(numbers(paused.take(count.into()).boxed()).await, expected);
        let broken = parts(count).chain(stream::iter([Err(io::Error::other("cut off"))])).chain(parts(3));
        assert_eq!(numbers(gathered(broken.boxed())).await, [expected, vec![None]].concat());
    }
}
