//! Notices when the node has been paused, since a proxy may have sent its requests to another node meanwhile.
//!
//! A frozen machine drops packets, so the connection may still look open. See `journal/bugs/proxy-repeats-put-of-frozen-node.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{Method, Request};
use parking_lot::Mutex;
use tessera_api::{BATCH_HEADER, TURN_HEADER};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Shorter than any likely timeout of a proxy.
const PAUSE_MIN: Duration = Duration::from_secs(3);
/// How long the node may take to begin the requests that the kernel has kept for it.
const BACKLOG_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Pauses(Mutex<Looks>);

struct Looks {
    latest: Instant,
    woken: Option<Instant>,
}

impl Pauses {
    /// It has a thread of its own, so that a busy runtime is not taken for a pause.
    pub fn watch() -> Arc<Self> {
        let pauses = Arc::new(Self(Mutex::new(Looks { latest: Instant::now(), woken: None })));
        let watched = Arc::downgrade(&pauses);
        std::thread::spawn(move || {
            while watched.upgrade().map(|it| it.last_woken()).is_some() {
                std::thread::sleep(LOOK_EVERY);
            }
        });
        pauses
    }

    fn last_woken(&self) -> Option<Instant> {
        let (mut looks, now) = (self.0.lock(), Instant::now());
        if now - std::mem::replace(&mut looks.latest, now) > PAUSE_MIN {
            looks.woken = Some(now);
        }
        looks.woken
    }

    /// Whether a request that the node has `begun` then may have been sent before the end of a pause.
    pub fn may_have_held(&self, begun: Instant) -> bool {
        self.last_woken().is_some_and(|woken| begun < woken + BACKLOG_TIME)
    }
}

/// Whether a proxy repeats such a change by itself, and nothing in it tells that it has taken effect already.
pub(crate) fn may_be_doubled<B>(request: &Request<B>) -> bool {
    [Method::PUT, Method::DELETE].contains(request.method())
        && !request.uri().path().contains("/batches/")
        && ![BATCH_HEADER, TURN_HEADER].iter().any(|&name| request.headers().contains_key(name))
}
