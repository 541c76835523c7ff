//! What workers send each other. A payload is moved as it is within a process, and encoded to leave it.

use std::{
    any::Any,
    cell::RefCell,
    marker::PhantomData,
    sync::{Arc, Mutex},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tessera_store::{Blocks, Entry, Id};

use super::flow::locked;
use crate::algorithms::consolidate;

/// A worker, by its number among those of all processes, or `None` for all of them.
pub(super) type Recipient = Option<usize>;

/// Less than this is not worth compressing.
const COMPRESSED_BYTES_MIN: usize = 512;

thread_local! {
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(-1).expect("a valid level"));
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// A channel's id has so many bits. Those above number the [rider](super::Rider) that a message belongs to.
pub(super) const CHANNEL_BITS: u32 = 29;

/// Names one kind of message, and fixes the type of its payload. Each step declares those that it uses.
pub(crate) struct Channel<T> {
    pub(super) id: u32,
    payload: PhantomData<fn(T)>,
}

impl<T> Channel<T> {
    pub const fn new(name: &str) -> Self {
        Self {
            id: xxhash_rust::const_xxh32::xxh32(name.as_bytes(), 0) % (1 << CHANNEL_BITS),
            payload: PhantomData,
        }
    }
}

impl<T> Clone for Channel<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Channel<T> {}

/// Whom a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Address {
    Partition(usize),
    Everyone,
}

/// What a message holds.
pub(crate) trait Payload: Clone + Serialize + DeserializeOwned + Send + 'static {
    /// How much memory it takes.
    fn bytes(&self) -> usize;

    /// How many items it holds, if its receiver wants to know that before opening it.
    fn items(&self) -> usize {
        0
    }

    /// Makes it small, for a wire or a file.
    fn encode(&mut self) -> Vec<u8> {
        encode(self)
    }

    fn decode(bytes: &[u8]) -> Self {
        decode(bytes)
    }
}

/// An element of a payload that is a list.
pub(crate) trait Item: Clone + Serialize + DeserializeOwned + Send + 'static {
    /// How much memory it points to.
    fn heap_bytes(&self) -> usize {
        0
    }

    fn encode(items: &mut Vec<Self>) -> Vec<u8> {
        encode(items)
    }

    fn decode(bytes: &[u8]) -> Vec<Self> {
        decode(bytes)
    }
}

impl<T: Item> Payload for Vec<T> {
    fn bytes(&self) -> usize {
        size_of_val(self.as_slice()) + self.iter().map(T::heap_bytes).sum::<usize>()
    }

    fn items(&self) -> usize {
        self.len()
    }

    fn encode(&mut self) -> Vec<u8> {
        T::encode(self)
    }

    fn decode(bytes: &[u8]) -> Self {
        T::decode(bytes)
    }
}

/// A list of entries is a set: encoding sorts it and drops repeats.
impl Item for Entry {
    fn encode(entries: &mut Vec<Self>) -> Vec<u8> {
        consolidate(entries);
        Entry::pack(entries)
    }

    fn decode(bytes: &[u8]) -> Vec<Self> {
        Entry::unpack(bytes).expect("entries as they were encoded")
    }
}

impl Item for u8 {
    fn encode(bytes: &mut Vec<Self>) -> Vec<u8> {
        compress(bytes)
    }

    fn decode(bytes: &[u8]) -> Vec<Self> {
        decompress(bytes)
    }
}

impl Item for u64 {}

impl Item for Id {}

impl Item for Box<[u8]> {
    fn heap_bytes(&self) -> usize {
        self.len()
    }
}

impl<A: Item, B: Item> Item for (A, B) {
    fn heap_bytes(&self) -> usize {
        self.0.heap_bytes() + self.1.heap_bytes()
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    compress(&postcard::to_stdvec(value).expect("a payload is plain data"))
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(&decompress(bytes)).expect("a payload as it was encoded")
}

/// The last eight bytes give the length before compression, or 0 if there was none.
fn compress(bytes: &[u8]) -> Vec<u8> {
    if bytes.len() < COMPRESSED_BYTES_MIN {
        return [bytes, &[0; 8]].concat();
    }
    let mut packed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("room to compress");
    packed.extend((bytes.len() as u64).to_le_bytes());
    packed
}

fn decompress(packed: &[u8]) -> Vec<u8> {
    let (packed, length) = packed.split_last_chunk().expect("bytes as they were encoded");
    let (length, mut bytes) = (u64::from_le_bytes(*length) as usize, Vec::new());
    if length == 0 {
        return packed.to_vec();
    }
    bytes.try_reserve_exact(length).expect("a size as it was encoded");
    let unpacked = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(packed, &mut bytes));
    assert_eq!(unpacked.ok(), Some(length), "bytes as they were encoded");
    bytes
}

/// A payload whose type only its channel knows.
pub(super) trait AnyPayload: Any + Send {
    fn encode(&mut self) -> Vec<u8>;
    fn copy(&self) -> MessageBody;
}

impl<T: Payload> AnyPayload for T {
    fn encode(&mut self) -> Vec<u8> {
        Payload::encode(self)
    }

    fn copy(&self) -> MessageBody {
        MessageBody::plain(self.clone())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum MessageBody {
    Encoded(#[serde(with = "serde_bytes")] Vec<u8>),
    /// With its size. It never leaves the process.
    #[serde(skip)]
    Plain(Box<dyn AnyPayload>, usize),
    /// Encoded, and in a file until its worker takes it.
    #[serde(skip)]
    Parked {
        file: Arc<Mutex<Blocks>>,
        block: usize,
        bytes: usize,
    },
}

impl Clone for MessageBody {
    fn clone(&self) -> Self {
        match self {
            Self::Encoded(bytes) => Self::Encoded(bytes.clone()),
            Self::Plain(payload, _) => payload.copy(),
            Self::Parked { file, block, bytes } => {
                Self::Parked { file: file.clone(), block: *block, bytes: *bytes }
            }
        }
    }
}

impl MessageBody {
    pub fn plain(payload: impl Payload) -> Self {
        let bytes = payload.bytes();
        Self::Plain(Box::new(payload), bytes)
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Encoded(bytes) => bytes.len(),
            Self::Plain(_, bytes) | Self::Parked { bytes, .. } => *bytes,
        }
    }

    pub fn into_encoded(self) -> Vec<u8> {
        match self {
            Self::Encoded(bytes) => bytes,
            Self::Plain(mut payload, _) => payload.encode(),
            Self::Parked { file, block, .. } => locked(&file).get(block).into_owned(),
        }
    }

    pub fn open<T: Payload>(self) -> T {
        match self {
            Self::Encoded(_) | Self::Parked { .. } => T::decode(&self.into_encoded()),
            Self::Plain(payload, _) => {
                *(payload as Box<dyn Any>).downcast().expect("a channel carries one type of payload")
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Message {
    pub channel: u32,
    pub address: Address,
    pub items: usize,
    pub body: MessageBody,
}
