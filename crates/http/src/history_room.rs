//! Bounds the memory that the histories of restores take, from their first byte until the catalog has them.
//!
//! They have the share for reasoning, which is free when a cluster can take a restore. The length of a text says little about what it
//! takes once it is parsed, so it is weighed by its parts before the parser sees them. Its records then go to every member,
//! so each that is running must have that share for them.

use std::io::{self, BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::try_join_all;
use tessera_api as api;
use tessera_catalog::NodeId;
use tessera_node::{Node, RoomForHistories};

use crate::Problem;

/// What parsing takes for each byte, and for each string, object or array.
const PER_BYTE: u64 = 2;
const PER_STRING: u64 = 64;
const PER_CONTAINER: u64 = 192;
/// An error may quote a string, escaped twice.
const PER_BYTE_OF_LONGEST_STRING: u64 = 24;

const FITS_ANY_NODE: u64 = 16 << 20;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// The bytes that all histories hold.
#[derive(Clone, Default)]
pub(crate) struct HistoryRooms(Arc<AtomicU64>);

/// What one history holds, until this is dropped.
pub(crate) struct HistoryRoom {
    all: HistoryRooms,
    node: Arc<Node>,
    bytes: u64,
}

impl HistoryRoom {
    pub fn new(all: HistoryRooms, node: Arc<Node>) -> Self {
        Self { all, node, bytes: 0 }
    }

    pub fn grow_to(&mut self, bytes: u64) -> Result<(), Problem> {
        let (shares, more) = (self.node.config.memory(), bytes.saturating_sub(self.bytes));
        if bytes > shares.histories() {
            return Err(Problem::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "this history needs nodes with more --memory",
            ));
        }
        let is_reasoning = self.node.consensus.local().is_reasoning();
        let room = if is_reasoning { shares.uploads } else { shares.histories() };
        let taken =
            self.all.0.fetch_update(Relaxed, Relaxed, |held| Some(held + more).filter(|it| *it <= room));
        taken.map_err(|_| Problem::retry("a run or another restore has the memory for this history"))?;
        self.bytes += more;
        Ok(())
    }

    /// Refuses records of so many bytes unless the other members have room for them too.
    pub async fn check_members(&self, bytes: u64) -> Result<(), Problem> {
        let (node, catalog) = (&self.node, self.node.consensus.local());
        let check = async |member: NodeId| {
            let (name, to) = (catalog.name(member), node.consensus.latest_addressee(&catalog, member));
            match node.network.call(&to, &RoomForHistories, ANSWER_TIME_MAX).await {
                Ok(room) if room < bytes => Err(Problem::new(
                    StatusCode::PAYLOAD_TOO_LARGE,
                    format!("this history needs more --memory on {name}"),
                )),
                Err(error) if node.consensus.local().is_up(member) => {
                    Err(Problem::retry(format!("{name} does not say how much memory it has: {error}")))
                }
                _ => Ok(()),
            }
        };
        let members = catalog.members.nodes().keys().filter(|_| bytes > FITS_ANY_NODE);
        try_join_all(members.copied().map(check)).await.map(drop)
    }

    /// Parses a request, on a thread that may block.
    pub fn read(&mut self, body: impl Read) -> Result<api::Restore, Problem> {
        let mut weighed = Weighed { body, room: self, weight: Weight::default(), refusal: None };
        let read = serde_json::from_reader(BufReader::new(&mut weighed));
        read.map_err(|error| match weighed.refusal {
            Some(refusal) => refusal,
            None if error.is_io() => Problem::retry(format!("the request broke off: {error}")),
            None => Problem::bad_request(error),
        })
    }
}

impl Drop for HistoryRoom {
    fn drop(&mut self) {
        self.all.0.fetch_sub(self.bytes, Relaxed);
    }
}

/// A body that fails once there is no room to parse it.
struct Weighed<'a, R> {
    body: R,
    room: &'a mut HistoryRoom,
    weight: Weight,
    refusal: Option<Problem>,
}

impl<R: Read> Read for Weighed<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.body.read(buffer)?;
        buffer[..count].iter().for_each(|byte| self.weight.add(*byte));
        let Weight { parts, longest_string, .. } = self.weight;
        if let Err(refusal) = self.room.grow_to(parts + PER_BYTE_OF_LONGEST_STRING * longest_string) {
            self.refusal = Some(refusal);
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(count)
    }
}

/// Of the start of a JSON text.
#[derive(Default)]
struct Weight {
    parts: u64,
    longest_string: u64,
    /// The length of the string in which it ends.
    string: Option<u64>,
    is_escaped: bool,
}

impl Weight {
    fn add(&mut self, byte: u8) {
        self.parts += PER_BYTE;
        match (self.string, byte) {
            (None, b'"') => (self.string, self.parts) = (Some(0), self.parts + PER_STRING),
            (None, b'[' | b'{') => self.parts += PER_CONTAINER,
            (None, _) => {}
            (Some(_), b'"') if !self.is_escaped => self.string = None,
            (Some(length), _) => {
                self.is_escaped = byte == b'\\' && !self.is_escaped;
                self.string = Some(length + 1);
                self.longest_string = self.longest_string.max(length + 1);
            }
        }
    }
}
