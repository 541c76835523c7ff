//! Parcels that have arrived and wait to be worked on: in memory up to a budget, and in a file beyond it.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    rc::{Rc, Weak},
};

use tessera_store::{Entry, Error};
use xxhash_rust::xxh3::xxh3_64;

use super::{Address, Body, Channel, Parcel, parcel::Packing};
use crate::sort::{UNFOLDED_ENTRIES_MAX, consolidate};

const PACKED_ENTRY_BYTES: usize = 4;

/// A nameless file that goes when the last parcel in it has been opened.
#[derive(Debug)]
struct Overflow {
    file: File,
    directory: PathBuf,
    bytes: Cell<u64>,
}

/// Decides where a worker keeps each parcel.
#[derive(Debug)]
pub(super) struct Storeroom<'a> {
    directory: &'a Path,
    memory_bytes_max: usize,
    memory_bytes: Rc<Cell<usize>>,
    overflow: Weak<Overflow>,
}

fn raise(directory: &Path, source: io::Error) -> ! {
    Error::Io { path: directory.to_owned(), source }.raise()
}

impl<'a> Storeroom<'a> {
    pub fn new(directory: &'a Path, memory_bytes_max: usize) -> Self {
        Self { directory, memory_bytes_max, memory_bytes: Rc::default(), overflow: Weak::new() }
    }

    fn keep(&mut self, mut body: Body) -> Place {
        let bytes = body.bytes();
        if self.memory_bytes.get() + bytes <= self.memory_bytes_max {
            self.memory_bytes.update(|held| held + bytes);
            return Place::Memory { body, _room: Room { bytes, memory_bytes: self.memory_bytes.clone() } };
        }
        let overflow = self.overflow.upgrade().unwrap_or_else(|| {
            let file =
                tempfile::tempfile_in(self.directory).unwrap_or_else(|error| raise(self.directory, error));
            Rc::new(Overflow { file, directory: self.directory.to_owned(), bytes: Cell::new(0) })
        });
        self.overflow = Rc::downgrade(&overflow);
        let (packing, packed) = body.pack();
        let offset = overflow.bytes.replace(overflow.bytes.get() + packed.len() as u64);
        overflow.file.write_all_at(packed, offset).unwrap_or_else(|error| raise(self.directory, error));
        Place::File { overflow, offset, bytes: packed.len(), checksum: xxh3_64(packed), packing }
    }
}

/// A share of the memory budget, given back when dropped.
#[derive(Debug)]
struct Room {
    bytes: usize,
    memory_bytes: Rc<Cell<usize>>,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.memory_bytes.update(|held| held - self.bytes);
    }
}

#[derive(Debug)]
enum Place {
    Memory { body: Body, _room: Room },
    File { overflow: Rc<Overflow>, offset: u64, bytes: usize, checksum: u64, packing: Packing },
}

/// A parcel that has not been opened yet.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub from: usize,
    pub tag: u64,
    place: Place,
}

impl Delivery {
    /// How many entries `deliveries` hold, roughly, if they hold entries.
    pub fn entries(deliveries: &[Self]) -> usize {
        let entries = |delivery: &Self| match &delivery.place {
            Place::Memory { body: Body::Entries(entries), .. } => entries.len(),
            Place::Memory { body, .. } => body.bytes() / PACKED_ENTRY_BYTES,
            Place::File { bytes, .. } => bytes / PACKED_ENTRY_BYTES,
        };
        deliveries.iter().map(entries).sum()
    }

    pub fn open(self) -> Body {
        match self.place {
            Place::Memory { body, .. } => body,
            Place::File { overflow, offset, bytes, checksum, packing } => {
                let mut packed = vec![0; bytes];
                let Overflow { file, directory, .. } = &*overflow;
                file.read_exact_at(&mut packed, offset).unwrap_or_else(|error| raise(directory, error));
                if xxh3_64(&packed) != checksum {
                    raise(directory, io::Error::other("a scratch file fails its checksum"));
                }
                Body::Packed(packing, packed)
            }
        }
    }
}

/// What one worker was sent.
#[derive(Debug, Default)]
pub(crate) struct Inbox(BTreeMap<(Channel, Address), Vec<Delivery>>);

impl Inbox {
    pub(super) fn insert(&mut self, from: usize, parcel: Parcel, storeroom: &mut Storeroom) {
        let delivery = Delivery { from, tag: parcel.tag, place: storeroom.keep(parcel.body) };
        self.0.entry((parcel.channel, parcel.address)).or_default().push(delivery);
    }

    /// Adds what a later exchange brought.
    pub fn append(&mut self, later: Self) {
        later.0.into_iter().for_each(|(key, deliveries)| self.0.entry(key).or_default().extend(deliveries));
    }

    /// Takes out parcels by sender, and each sender's in the order in which they were sent.
    pub fn take(&mut self, channel: Channel, address: Address) -> Vec<Delivery> {
        let mut deliveries = self.0.remove(&(channel, address)).unwrap_or_default();
        deliveries.sort_by_key(|delivery| delivery.from);
        deliveries
    }

    /// Takes out entries: sorted, and one for each triple, with the flags of all its copies.
    pub fn take_entries(&mut self, channel: Channel, address: Address) -> Vec<Entry> {
        let deliveries = self.take(channel, address);
        let expected = Delivery::entries(&deliveries).min(UNFOLDED_ENTRIES_MAX);
        let (mut entries, mut folded) = (Vec::with_capacity(expected), 0);
        for delivery in deliveries {
            delivery.open().append_entries_to(&mut entries);
            if entries.len() > UNFOLDED_ENTRIES_MAX.max(2 * folded) {
                consolidate(&mut entries);
                folded = entries.len();
            }
        }
        consolidate(&mut entries);
        entries
    }

    /// Takes out the entries for all addresses, in no particular order.
    pub fn take_all_entries(&mut self, channel: Channel) -> Vec<Entry> {
        let addresses: Vec<_> = self.0.keys().filter(|key| key.0 == channel).map(|key| key.1).collect();
        addresses.into_iter().flat_map(|address| self.take_entries(channel, address)).collect()
    }
}
