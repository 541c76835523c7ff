//! What reading some whole parts of a head yields. It depends on nothing but those chunks, their ages and the key, so it may be kept from
//! night to night. It has no text.
//!
//! Later releases delete some of its structures, and their chunks join its parts. Those are not added to it. They are shaped like
//! additions, and count only if every structure among them has the shape and the *name* of exactly one that it has. Otherwise all is read anew.

use std::io;
use std::path::Path;
use std::sync::Arc;

use hashbrown::HashMap;
use parking_lot::Mutex;
use tessera_rdf::{Action, PackedChunk};
use tessera_spill::{Extent, Scratch};

use crate::bits::Bits;
use crate::part::KeptShape;
use crate::select::{Opened, lacking};
use crate::shapes::NO_NODE;
use crate::{Age, Hasher, Labels, Part, SealedPart, Share};

/// The memory that it takes to look for one deleted structure.
const GONE_BYTES: usize = 128;

/// Of some chunks of a head that share no blank node with any earlier ones.
pub struct Sums {
    pub(crate) part: Arc<SealedPart>,
    /// Its subjects' sums count positive, as they did when it was staged.
    pub(crate) is_of_release: bool,
    /// The ages of its chunks, if any of those deletes.
    ages: Option<Vec<Age>>,
    /// The roots of the structures with the labels that were last asked for, and a hash of those labels.
    held: Mutex<Option<(u128, Vec<u32>)>>,
    deleted: Mutex<Option<Deleted>>,
}

/// Tells a chunk from any other, wherever it lies: its checksum and its number of rows.
pub type Mark = (u64, u64);

/// What some later chunks have deleted.
struct Deleted {
    by: Vec<Mark>,
    rows: u64,
    file: Scratch,
    gone: Extent,
}

impl Deleted {
    /// If its chunks are the first of the `later` ones: how many they are, and what they have done.
    fn before(&self, later: &[Mark]) -> Option<(usize, Since)> {
        let mut since = Since { rows: self.rows, ..Since::default() };
        (later.starts_with(&self.by) && self.file.read_onto(self.gone, &mut since.gone.0).is_ok())
            .then_some((self.by.len(), since))
    }
}

/// What has become of the structures of some [`Sums`] since they were made.
#[derive(Default)]
pub struct Since {
    /// The roots of those that were deleted, and how many rows did that.
    pub(crate) gone: Bits,
    pub(crate) rows: u64,
    /// The roots of those that pair with no other.
    pub(crate) held: Bits,
}

impl Sums {
    /// For a `part` of a release whose chunks are stored just as they are. It lies in `folder`.
    pub fn of_release(part: &SealedPart, folder: &Path) -> io::Result<Self> {
        Ok(Self {
            part: part.without_text(folder)?.into(),
            is_of_release: true,
            ages: None,
            held: None.into(),
            deleted: None.into(),
        })
    }

    /// The ages that its chunks must still have, unless those do not matter.
    pub fn ages(&self) -> Option<&[Age]> {
        self.ages.as_deref()
    }

    /// How much of the disk it takes.
    pub fn bytes(&self) -> u64 {
        self.part.file.bytes()
    }

    /// Fails if it is damaged.
    pub fn check(&self) -> io::Result<()> {
        self.part.check()
    }

    /// Notes that a structure with one of the `held` labels goes, whatever the release has. It asks for its `stored` chunks, by their
    /// numbers, only if those labels are others than the last time.
    pub fn hold(
        &self,
        since: &mut Since,
        held: &Labels,
        stored: impl Fn(usize) -> io::Result<PackedChunk>,
    ) -> io::Result<()> {
        if held.count() == 0 {
            return Ok(());
        }
        let hash = held.hash();
        let known = self.held.lock().take().filter(|it| it.0 == hash);
        let roots = known.map_or_else(|| self.roots_of(held, stored), |it| Ok(it.1))?;
        roots.iter().for_each(|root| _ = since.held.insert(*root as usize));
        *self.held.lock() = Some((hash, roots));
        Ok(())
    }

    fn roots_of(
        &self,
        labels: &Labels,
        stored: impl Fn(usize) -> io::Result<PackedChunk>,
    ) -> io::Result<Vec<u32>> {
        let mut roots = Vec::new();
        for number in 0..self.part.chunks.len() {
            let (nodes, mut found, mut position) = (self.part.nodes(number)?, Bits::default(), 0);
            if nodes.is_empty() {
                continue;
            }
            let is_read = stored(number)?.terms.for_each_text(|_, term| {
                _ = labels.has(term) && found.insert(position);
                position += 1;
            });
            is_read.ok_or_else(lacking)?;
            roots.extend(nodes.iter().filter(|it| found.has(it.0) && it.1 != NO_NODE).map(|it| it.1));
        }
        Ok(roots)
    }
}

impl Share {
    /// Reads the `stored` chunks of some whole [parts](crate::parts) of the head. What they clear is ignored. A few may be asked for `again`,
    /// by their numbers.
    pub fn sum(
        &self,
        stored: impl Iterator<Item = io::Result<(PackedChunk, Age)>>,
        again: impl Fn(usize) -> io::Result<PackedChunk>,
    ) -> io::Result<Sums> {
        let (mut part, mut ages, mut deletes) =
            (Part::new(&self.folder, self.memory_bytes), Vec::new(), false);
        for chunk in stored {
            let (chunk, age) = chunk?;
            deletes |= chunk.operations.iter().any(|it| it.action != Action::Add && it.triples > 0);
            push_stored(&self.hasher, &mut part, chunk, age)?;
            ages.push(age);
        }
        let part = part.seal_with(&self.hasher, |_, number| Opened::new(again(number)?))?;
        Ok(Sums {
            part: part.into(),
            is_of_release: false,
            ages: deletes.then_some(ages),
            held: None.into(),
            deleted: None.into(),
        })
    }

    /// For the `later` chunks of the parts of some `sums`, each known by a mark, and `read` by its number. `None` unless all they do is to delete
    /// whole structures of those. The ones that it has seen the last time are not shaped again.
    pub fn since(
        &self,
        sums: &Sums,
        later: &[Mark],
        read: impl Fn(usize) -> io::Result<PackedChunk>,
    ) -> io::Result<Option<Since>> {
        let (seen, mut since) =
            sums.deleted.lock().as_ref().and_then(|it| it.before(later)).unwrap_or_default();
        (0..seen).try_for_each(|number| read(number).map(drop))?;
        let as_additions = |mut chunk: PackedChunk| {
            chunk.operations.iter_mut().for_each(|it| it.action = Action::Add);
            chunk
        };
        let mut part = Part::new(&self.folder, self.memory_bytes);
        for number in seen..later.len() {
            let chunk = read(number)?;
            let deletes =
                !chunk.operations.is_empty() && chunk.operations.iter().all(|it| it.action == Action::Delete);
            let age = Age { batch: 1, is_exact: true };
            if !deletes || push_stored(&self.hasher, &mut part, as_additions(chunk), age)? {
                return Ok(None);
            }
        }
        let part =
            part.seal_with(&self.hasher, |_, number| Opened::new(as_additions(read(seen + number)?)))?;
        let mut found = HashMap::<KeptShape, u32>::new();
        for number in 0..part.shapes.len() {
            for (shape, ..) in part.shapes(number)?.iter() {
                if found.insert(shape, 0).is_some() || found.len() * GONE_BYTES > self.memory_bytes {
                    return Ok(None);
                }
            }
        }
        for number in (0..sums.part.shapes.len()).filter(|_| part.rows() > 0) {
            for (shape, root, _) in sums.part.shapes(number)?.iter() {
                if let Some(count) = found.get_mut(&shape) {
                    *count += 1;
                    since.gone.insert(root as usize);
                }
            }
        }
        if found.values().any(|it| *it != 1) {
            return Ok(None);
        }
        since.rows += part.rows();
        if seen < later.len() {
            let mut file = Scratch::new(&self.folder);
            let gone = file.append(&since.gone.0)?;
            *sums.deleted.lock() = Some(Deleted { by: later.to_vec(), rows: since.rows, file, gone });
        }
        Ok(Some(since))
    }
}

/// Says whether it has rows without blank nodes.
fn push_stored(hasher: &Hasher, part: &mut Part, chunk: PackedChunk, age: Age) -> io::Result<bool> {
    let mut hashed = hasher.hash_stored(&Opened::new(chunk)?, age)?;
    hashed.blank.settle(hasher);
    part.push(&hashed).map(|()| hashed.has_plain_rows)
}
