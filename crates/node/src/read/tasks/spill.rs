//! Keeps the rows that a query's tasks leave for later ones, in one file on each node.
//!
//! The file has no name, so it is gone once it is closed or the node has died. It is never synced, and its reader checks it.
//! Rows go to the disk of the node that made them. If that cannot take them, they go to another.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    os::unix::fs::FileExt,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessera_catalog::{Catalog, NodeId};
use tessera_failpoints::{failpoint, is_armed};
use tessera_query::{Error, sparql::Extent};

use super::Terms;
use crate::Node;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);

pub(super) struct SpillFile {
    /// Random, so that an extent of a file that is gone is never read from another.
    number: u64,
    version: u64,
    file: File,
    bytes: AtomicU64,
}

/// Those that are open, by number.
#[derive(Default)]
pub(in crate::read) struct SpillFiles(Mutex<HashMap<u64, Weak<SpillFile>>>);

impl SpillFiles {
    fn open(&self) -> Vec<Arc<SpillFile>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }
}

impl Node {
    /// How much of the disk queries have.
    pub(crate) fn spilled_bytes(&self) -> u64 {
        self.reads.spill_files.open().iter().map(|file| file.bytes.load(Relaxed)).sum()
    }

    /// Whether the disk still holds rows of a version that `catalog` has dropped.
    pub(crate) fn has_spilled_from_dropped(&self, catalog: &Catalog) -> bool {
        self.reads.spill_files.open().iter().any(|file| catalog.closure(file.version).is_none())
    }
}

/// Why a node has not taken some rows.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Refusal {
    /// The query alone has used up what queries may have of the disk.
    OverShare,
    /// This may pass.
    Unable(String),
}

impl<E: std::error::Error> From<E> for Refusal {
    fn from(error: E) -> Self {
        Self::Unable(error.to_string())
    }
}

/// Adds `bytes` to the query's file on this node.
pub(super) fn write(node: &Node, query: u64, bytes: &[u8]) -> Result<Extent, Refusal> {
    let holder = node.consensus.holder().ok_or(Error::Cancelled)?;
    let spill = {
        let mut leases = node.reads.leases.0.lock();
        let lease = leases.get_mut(&query).ok_or(Error::Cancelled)?;
        lease.spill.clone().ok_or(lease.version)
    };
    let spill = match spill {
        Ok(spill) => spill,
        Err(version) => {
            let new = create(node, version)?;
            let mut leases = node.reads.leases.0.lock();
            leases.get_mut(&query).ok_or(Error::Cancelled)?.spill.get_or_insert(new).clone()
        }
    };
    // After the file is known to be open, so that a purge either waits for it or is seen here.
    if node.consensus.local().closure(spill.version).is_none() {
        return Err(Refusal::Unable(format!(
            "version {} was dropped while it was being read",
            spill.version
        )));
    }
    if is_armed("query-over-its-share-of-the-disk") {
        return Err(Refusal::OverShare);
    }
    let (length, own) = (bytes.len() as u64, spill.bytes.load(Relaxed));
    let others = node.spilled_bytes().saturating_sub(own);
    Disk { room: node.files.store.room_bytes()?, own, others }.check(length)?;
    let start = spill.bytes.fetch_add(length, Relaxed);
    spill.file.write_all_at(bytes, start)?;
    Ok(Extent { node: holder.node.0, file: spill.number, bytes: start..start + length })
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
    fn check(&self, length: u64) -> Result<(), Refusal> {
        let needed = self.own + 2 * length;
        if self.room >= self.others + needed {
            Ok(())
        } else if self.own > 0 && self.room > 0 && self.room + self.others < needed {
            Err(Refusal::OverShare)
        } else {
            Err(Refusal::Unable("its disk is too full".to_owned()))
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Keep {
    terms: Terms,
    bytes: Bytes,
}

impl tessera_peer::Call for Keep {
    const NAME: &'static str = "read.spill";
    type Reply = Result<Extent, Refusal>;
}

async fn keep(node: Arc<Node>, Keep { terms, bytes }: Keep) -> Result<Extent, Refusal> {
    node.reads.leases.begin(terms);
    tokio::task::spawn_blocking(move || write(&node, terms.query, &bytes)).await?
}

/// Has the first of `others` that can do so keep what this node has `refused`. The query is to blame only if all say so.
pub(super) async fn write_elsewhere(
    node: &Node,
    mut refused: (NodeId, Refusal),
    others: Vec<(NodeId, String)>,
    terms: Terms,
    bytes: Bytes,
) -> Result<Extent, Error> {
    let call = Keep { terms, bytes };
    for (other, address) in others {
        match node.network.call(&address, &call, CALL_TIME_MAX).await.unwrap_or_else(|it| Err(it.into())) {
            Ok(extent) => return Ok(extent),
            Err(refusal) if refused.1 == Refusal::OverShare => refused = (other, refusal),
            Err(_) => {}
        }
    }
    Err(match refused {
        (_, Refusal::OverShare) => Error::OverLimit(
            "the query needs more than its memory and its share of the disks: make it more selective"
                .to_owned(),
        ),
        (refuser, Refusal::Unable(why)) => Error::Unavailable(format!(
            "no node can keep the query's rows; for {}, {why}",
            node.consensus.local().name(refuser)
        )),
    })
}

fn create(node: &Node, version: u64) -> std::io::Result<Arc<SpillFile>> {
    let file = tempfile::tempfile_in(&node.config.data)?;
    let spill = Arc::new(SpillFile { number: fastrand::u64(..), version, file, bytes: 0.into() });
    let mut files = node.reads.spill_files.0.lock();
    files.retain(|_, file| file.strong_count() > 0);
    files.insert(spill.number, Arc::downgrade(&spill));
    Ok(spill)
}

#[derive(Default, Serialize, Deserialize)]
struct Fetch(Vec<Extent>);

impl tessera_peer::Call for Fetch {
    const NAME: &'static str = "read.spilled";
    type Reply = Result<Vec<ByteBuf>, String>;
}

pub(super) fn start(node: &Arc<Node>) {
    let (holder, keeper) = (node.clone(), node.clone());
    node.network.handle(move |rows| keep(keeper.clone(), rows));
    node.network.handle(move |fetch| read(holder.clone(), fetch));
}

async fn read(node: Arc<Node>, Fetch(extents): Fetch) -> Result<Vec<ByteBuf>, String> {
    let read = move |extent: Extent| {
        let spill = node.reads.spill_files.0.lock().get(&extent.file).and_then(Weak::upgrade);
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
pub(super) async fn fetch(node: &Arc<Node>, extents: Vec<Extent>) -> Result<Vec<ByteBuf>, Error> {
    let (holders, catalog) = (Vec::from_iter(extents.iter().map(|it| it.node)), node.consensus.local());
    let mut calls = BTreeMap::<_, Fetch>::new();
    extents.into_iter().for_each(|extent| calls.entry(extent.node).or_default().0.push(extent));
    let call = async |(holder, fetch): (_, Fetch)| {
        let reply = match catalog.nodes.get(&NodeId(holder)).map(|it| &it.profile.address) {
            None => Err("it has left".to_owned()),
            Some(address) if *address == node.config.advertise => read(node.clone(), fetch).await,
            Some(address) => {
                let reply = node.network.call(address, &fetch, CALL_TIME_MAX).await;
                reply.unwrap_or_else(|error| Err(error.to_string()))
            }
        };
        let name = || catalog.name(NodeId(holder));
        let lost = |why| Error::Unavailable(format!("cannot read the query's rows on {}: {why}", name()));
        Ok::<_, Error>((holder, reply.map_err(lost)?.into_iter()))
    };
    let mut replies = BTreeMap::from_iter(try_join_all(calls.into_iter().map(call)).await?);
    let next = |holder| replies.get_mut(holder).and_then(Iterator::next).expect("a reply for each extent");
    Ok(holders.iter().map(next).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_blamed_only_for_room_that_it_has_taken_itself() {
        let full = || Err(Refusal::Unable("its disk is too full".to_owned()));
        let cases = [
            (Disk { room: 100, own: 50, others: 30 }, Ok(())),
            (Disk { room: 100, own: 81, others: 0 }, Err(Refusal::OverShare)),
            (Disk { room: 100, own: 91, others: 10 }, Err(Refusal::OverShare)),
            (Disk { room: 100, own: 50, others: 31 }, full()),
            (Disk { room: 5, own: 0, others: 0 }, full()),
            (Disk { room: 0, own: 50, others: 0 }, full()),
        ];
        cases.into_iter().for_each(|(disk, expected)| assert_eq!(disk.check(10), expected));
    }
}
