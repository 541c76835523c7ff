//! Keeps the rows that a query's tasks leave for later ones, in one file on each node.
//!
//! The file has no name, so it is gone once it is closed or the node has died. It is never synced, and its reader checks it.
//! Rows go to the disk of the node that made them. If that cannot take them, they go to another.

use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessera_catalog::NodeId;
use tessera_consensus::addressee;
use tessera_failpoints::{failpoint, is_armed};
use tessera_node::Node;
use tessera_peer::{Addressee, Lane};
use tessera_query::{Error, SpillExtent};

use super::leases::{Leases, QueryInfo, SpillFile};
use crate::scatter::scatter;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);

/// Why a node has not taken some rows.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum SpillError {
    /// The query alone has used up what queries may have of the disk.
    OverShare,
    /// This may pass.
    Unable(String),
}

impl<E: std::error::Error> From<E> for SpillError {
    fn from(error: E) -> Self {
        Self::Unable(error.to_string())
    }
}

/// Adds `bytes` to the query's file on this node.
pub(super) fn write(leases: &Leases, query: u64, bytes: &[u8]) -> Result<SpillExtent, SpillError> {
    let node = &leases.node;
    let holder = node.consensus.holder().ok_or(Error::Cancelled)?;
    let spill = {
        let mut leases = leases.by_query.lock();
        let lease = leases.get_mut(&query).ok_or(Error::Cancelled)?;
        lease.spill.clone().ok_or(lease.version)
    };
    let spill = match spill {
        Ok(spill) => spill,
        Err(version) => {
            let new = create(leases, version)?;
            let mut leases = leases.by_query.lock();
            leases.get_mut(&query).ok_or(Error::Cancelled)?.spill.get_or_insert(new).clone()
        }
    };
    // After the file is known to be open, so that a purge either waits for it or is seen here.
    if node.consensus.local().closure(spill.version).is_none() {
        return Err(SpillError::Unable(format!(
            "version {} was dropped while it was being read",
            spill.version
        )));
    }
    if is_armed("query-over-its-share-of-the-disk") {
        return Err(SpillError::OverShare);
    }
    let (length, own) = (bytes.len() as u64, spill.bytes.load(Relaxed));
    let others = leases.spilled_bytes().saturating_sub(own);
    Disk { room: node.files.store.room_bytes()?, own, others }.check(length)?;
    let start = spill.bytes.fetch_add(length, Relaxed);
    spill.file.write_all_at(bytes, start)?;
    Ok(SpillExtent { node: holder.node.0, file: spill.number, bytes: start..start + length })
}

/// As one query sees it, in bytes.
struct Disk {
    /// What is free beyond the reserve.
    room: u64,
    /// What this query has spilled, and what the others have.
    own: u64,
    others: u64,
}

impl Disk {
    /// Batches and runs are left at least as much as queries take.
    fn check(&self, length: u64) -> Result<(), SpillError> {
        let needed = self.own + 2 * length;
        if self.room >= self.others + needed {
            Ok(())
        } else if self.own > 0 && self.room > 0 && self.room + self.others < needed {
            Err(SpillError::OverShare)
        } else {
            Err(SpillError::Unable("its disk is too full".to_owned()))
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Keep {
    query: QueryInfo,
    bytes: Bytes,
}

impl tessera_peer::Call for Keep {
    const NAME: &'static str = "read.spill";
    type Reply = Result<SpillExtent, SpillError>;

    fn lane(&self) -> Lane {
        Lane::Bulk
    }
}

async fn keep(leases: Arc<Leases>, Keep { query, bytes }: Keep) -> Result<SpillExtent, SpillError> {
    leases.begin(query);
    tokio::task::spawn_blocking(move || write(&leases, query.id, &bytes)).await?
}

/// Has the first of `others` that can do so keep what this node has `refused`. The query is to blame only if all say so.
pub(super) async fn write_elsewhere(
    node: &Node,
    mut refused: (NodeId, SpillError),
    others: Vec<(NodeId, Addressee)>,
    query: QueryInfo,
    bytes: Bytes,
) -> Result<SpillExtent, Error> {
    let call = Keep { query, bytes };
    for (other, to) in others {
        match node.network.call(&to, &call, CALL_TIME_MAX).await.unwrap_or_else(|it| Err(it.into())) {
            Ok(extent) => return Ok(extent),
            Err(refusal) if refused.1 == SpillError::OverShare => refused = (other, refusal),
            Err(_) => {}
        }
    }
    Err(match refused {
        (_, SpillError::OverShare) => Error::OverLimit(
            "the query needs more than its memory and its share of the disks: make it more selective"
                .to_owned(),
        ),
        (refuser, SpillError::Unable(why)) => Error::Unavailable(format!(
            "no node can keep the query's rows; for {}, {why}",
            node.consensus.local().name(refuser)
        )),
    })
}

fn create(leases: &Leases, version: u64) -> std::io::Result<Arc<SpillFile>> {
    let file = tessera_spill::nameless_file(&leases.node.config.data)?;
    let spill = Arc::new(SpillFile { number: fastrand::u64(..), version, file, bytes: 0.into() });
    let mut files = leases.files.lock();
    files.retain(|_, file| file.strong_count() > 0);
    files.insert(spill.number, Arc::downgrade(&spill));
    Ok(spill)
}

#[derive(Serialize, Deserialize)]
struct Fetch(Vec<SpillExtent>);

impl tessera_peer::Call for Fetch {
    const NAME: &'static str = "read.spilled";
    type Reply = Result<Vec<ByteBuf>, String>;

    fn lane(&self) -> Lane {
        Lane::Bulk
    }
}

pub(super) fn start(leases: &Arc<Leases>) {
    let (node, holder, keeper) = (&leases.node, leases.clone(), leases.clone());
    node.network.handle(move |rows| keep(keeper.clone(), rows));
    node.network.handle(move |fetch| read(holder.clone(), fetch));
}

async fn read(leases: Arc<Leases>, Fetch(extents): Fetch) -> Result<Vec<ByteBuf>, String> {
    let read = move |extent: SpillExtent| {
        let spill = leases.files.lock().get(&extent.file).and_then(Weak::upgrade);
        let spill = spill.filter(|it| extent.bytes.end <= it.bytes.load(Relaxed)).ok_or("they are gone")?;
        let mut bytes = vec![0; extent.bytes.end.saturating_sub(extent.bytes.start) as usize];
        spill.file.read_exact_at(&mut bytes, extent.bytes.start).map_err(|error| error.to_string())?;
        Ok(bytes.into())
    };
    let read_all = move || {
        failpoint("query-before-reading-spilled");
        extents.into_iter().map(read).collect()
    };
    tokio::task::spawn_blocking(read_all).await.map_err(|error| error.to_string())?
}

/// The bytes of each of `extents`, with one call to each node. There is no other copy to turn to.
pub(super) async fn fetch(leases: &Arc<Leases>, extents: Vec<SpillExtent>) -> Result<Vec<ByteBuf>, Error> {
    let (node, catalog) = (&leases.node, &leases.node.consensus.local());
    let call = |holder, extents| async move {
        let fetch = Fetch(extents);
        let reply = match catalog.holder(NodeId(holder)).map(|it| addressee(catalog, it.node)) {
            None => Err("it has left".to_owned()),
            Some(to) if node.network.is_own_name(to.name) => read(leases.clone(), fetch).await,
            Some(to) => {
                let reply = node.network.call(&to, &fetch, CALL_TIME_MAX).await;
                reply.unwrap_or_else(|error| Err(error.to_string()))
            }
        };
        let name = || catalog.name(NodeId(holder));
        reply.map_err(|why| Error::Unavailable(format!("cannot read the query's rows on {}: {why}", name())))
    };
    scatter(extents.into_iter().map(|extent| (extent.node, extent)), call).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_blamed_only_for_room_that_it_has_taken_itself() {
        let full = || Err(SpillError::Unable("its disk is too full".to_owned()));
        let cases = [
            (Disk { room: 100, own: 50, others: 30 }, Ok(())),
            (Disk { room: 100, own: 81, others: 0 }, Err(SpillError::OverShare)),
            (Disk { room: 100, own: 91, others: 10 }, Err(SpillError::OverShare)),
            (Disk { room: 100, own: 50, others: 31 }, full()),
            (Disk { room: 5, own: 0, others: 0 }, full()),
            (Disk { room: 0, own: 50, others: 0 }, full()),
        ];
        cases.into_iter().for_each(|(disk, expected)| assert_eq!(disk.check(10), expected));
    }
}
