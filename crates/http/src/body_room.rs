//! Bounds the memory that the bodies of long queries and updates take. Uploads have their own, and only administrators send other bodies.
//!
//! One token cannot take all of it, and the updates that may have to wait for a run cannot take all that one token may.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use hyper::body::Body as _;
use parking_lot::Mutex;
use tessera_peer::Room;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::Problem;
use crate::body::{IDLE_TIME_MAX, QUERY_BYTES_MAX, UPDATE_BYTES_MAX, bytes_max};
use crate::connection::ClientConnection;

/// These never wait for room, so long ones cannot hold them up.
const SHORT_QUERY_BYTES: u64 = 16 << 10;
/// How long an update that has been read may wait to be among the lasting ones.
const LASTING_WAIT_MAX: Duration = Duration::from_secs(2);

/// A node's room for bodies.
pub(crate) struct BodyRoom {
    all: Room,
    lasting: Room,
    /// Of those who have room, or wait for it.
    by_holder: Mutex<HashMap<String, Room>>,
    holder_bytes: u64,
}

/// The room of one request.
pub(crate) struct TakenRoom {
    room: Arc<BodyRoom>,
    bytes: u64,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
}

impl BodyRoom {
    pub fn new(bytes: u64) -> Arc<Self> {
        let lasting_bytes = (bytes / 4).max(UPDATE_BYTES_MAX);
        let holder_bytes = (bytes / 2).max(lasting_bytes + QUERY_BYTES_MAX);
        let all = Room::new(bytes.max(holder_bytes + QUERY_BYTES_MAX));
        Arc::new(Self { all, lasting: Room::new(lasting_bytes), by_holder: Mutex::default(), holder_bytes })
    }

    fn share_of(&self, holder: String) -> Room {
        let mut shares = self.by_holder.lock();
        shares.retain(|_, share| share.is_in_use());
        shares.entry(holder).or_insert_with(|| Room::new(self.holder_bytes)).clone()
    }
}

impl TakenRoom {
    async fn take(&self, from: &Room, deadline: Instant, others: &str) -> Result<(), Problem> {
        let permit = timeout_at(deadline, from.take(self.bytes)).await;
        let permit =
            permit.map_err(|_| Problem::retry(format!("this node is busy with other long {others}")))?;
        self.permits.lock().push(permit);
        Ok(())
    }

    /// For an update that needs its text for as long as a run takes.
    pub async fn make_lasting(head: &Parts) -> Result<(), Problem> {
        let Some(taken) = head.extensions.get::<Arc<Self>>() else { return Ok(()) };
        taken.take(&taken.room.lasting, Instant::now() + LASTING_WAIT_MAX, "updates").await
    }

    /// For a request that has dropped its text before it is answered.
    pub fn give_back(head: &Parts) {
        head.extensions.get::<Arc<Self>>().inspect(|taken| taken.permits.lock().clear());
    }
}

/// Leaves a long query unread until there is room for it.
pub(crate) async fn make_room(
    State(room): State<Arc<BodyRoom>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let bytes = request.body().size_hint().upper().unwrap_or(u64::MAX);
    let bytes = bytes.min(bytes_max(request.extensions(), request.body()));
    if !["/sparql", "/validation"].contains(&request.uri().path()) || bytes <= SHORT_QUERY_BYTES {
        return Ok(next.run(request).await);
    }
    let client = request.extensions().get::<ClientConnection>().expect("the server has put it there");
    let (shares, deadline) =
        ([room.share_of(client.holder()), room.all.clone()], Instant::now() + IDLE_TIME_MAX);
    let taken = Arc::new(TakenRoom { room, bytes, permits: Mutex::default() });
    for share in shares {
        taken.take(&share, deadline, "queries").await?;
    }
    request.extensions_mut().insert(taken.clone());
    Ok(next.run(request).await)
}
