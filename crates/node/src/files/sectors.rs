//! A chunk has one checksum, so nobody could tell which sectors of a damaged copy are strays. Yet that copy may be the last. So for each
//! chunk from before the last purge, the folder `sectors` has a hash of each sector. With it the strays are blanked, and the rest stays.
//!
//! Invariant: only a copy that somebody has written to is blanked. Decay brings back nothing that was erased, and may be a passing fault.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;

use tessera_catalog::{Catalog, FileId, Label};
use tessera_disk as disk;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::FileStore;
use super::store::{DAMAGED, FILES, remove_if_present};
use super::stored::{Labelling, TRAILER_BYTES};

pub(super) const SECTORS: &str = "sectors";
const SECTOR_BYTES: usize = 512;
const AT_ONCE_BYTES: usize = 512 * SECTOR_BYTES;
/// A note has its own checksum, the chunk's, the copy's stamp, and then the hashes.
const HEAD_BYTES: usize = 24;

struct Note {
    whole: u64,
    /// Of the copy, when it last had no strays.
    stamp: u64,
    hashes: Vec<u8>,
}

/// Any write changes it, and a program that copies a file cannot keep it.
fn stamp(file: &File) -> io::Result<u64> {
    let found = disk::watched(|| file.metadata())?;
    let parts = [found.ino().cast_signed(), found.ctime(), found.ctime_nsec()];
    Ok(xxh3_64(parts.map(i64::to_le_bytes).as_flattened()))
}

fn hash(sector: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(sector, sector.len() as u64) as u32).to_le_bytes()
}

fn for_each_piece(
    file: &File,
    bytes: u64,
    mut take: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    (0..bytes)
        .step_by(AT_ONCE_BYTES)
        .try_for_each(|at| take(at, &disk::read(file, at, AT_ONCE_BYTES.min((bytes - at) as usize))?))
}

impl FileStore {
    /// Takes the hashes of a chunk, if its copy is sound.
    pub(super) fn note_sectors(&self, label: Label) -> io::Result<()> {
        let file = disk::open(&self.path(FILES, label.id))?;
        let mut note = Note { whole: label.checksums.whole, stamp: stamp(&file)?, hashes: Vec::new() };
        let mut content = Labelling::new(label.id, io::sink());
        for_each_piece(&file, label.bytes + TRAILER_BYTES, |at, piece| {
            note.hashes.extend(piece.chunks(SECTOR_BYTES).flat_map(hash));
            content.write_all(&piece[..piece.len().min(label.bytes.saturating_sub(at) as usize)])
        })?;
        if content.label() == label { self.write_note(label.id, &note) } else { Ok(()) }
    }

    /// Moves a copy to `damaged/`, which would otherwise look like a write.
    pub(super) fn set_aside(&self, id: FileId) -> io::Result<()> {
        let untouched = self.read_note(id).and_then(|note| {
            let file = disk::open(&self.path(FILES, id)).ok()?;
            (stamp(&file).ok()? == note.stamp).then_some((note, file))
        });
        let _no_blanking = self.blanking.lock();
        fs::rename(self.path(FILES, id), self.path(DAMAGED, id))?;
        if let Some((note, file)) = untouched {
            _ = stamp(&file).and_then(|stamp| self.write_note(id, &Note { stamp, ..note }));
        }
        Ok(())
    }

    /// Fills with zeros the sectors of a damaged copy that are not the chunk's. Fails if there is no telling which those are.
    pub(super) fn blank_strays(&self, label: Label) -> io::Result<()> {
        let _blanking = self.blanking.lock();
        let note = self.read_note(label.id).filter(|note| note.whole == label.checksums.whole);
        let note = note.filter(|_| !self.stuck.lock().contains(&label.id)).ok_or(io::ErrorKind::NotFound)?;
        let path = self.path(DAMAGED, label.id);
        let file = disk::open(&path)?;
        if stamp(&file)? == note.stamp || self.is_foreign(DAMAGED, label.id)? {
            return Ok(());
        }
        disk::forget_cached(&file);
        let file = disk::watched(|| File::options().read(true).write(true).open(&path))?;
        let bytes = disk::watched(|| file.metadata())?.len();
        if bytes > label.bytes + TRAILER_BYTES {
            disk::watched(|| file.set_len(label.bytes + TRAILER_BYTES))?;
        }
        let (mut hashes, mut blanked) = (note.hashes.chunks(4), 0);
        for_each_piece(&file, bytes.min(label.bytes + TRAILER_BYTES), |at, piece| {
            for (at, sector) in (at..).step_by(SECTOR_BYTES).zip(piece.chunks(SECTOR_BYTES)) {
                if hashes.next() != Some(&hash(sector)) {
                    blanked += 1;
                    disk::write(&file, at, &[0; SECTOR_BYTES][..sector.len()])?;
                }
            }
            Ok(())
        })?;
        disk::sync(&file)?;
        tracing::warn!(file = %label.id, blanked, "blanked the sectors that may have held what was purged");
        _ = stamp(&file).and_then(|stamp| self.write_note(label.id, &Note { stamp, ..note }));
        Ok(())
    }

    /// Deletes the hashes of the chunks that are no longer on record, since they could confirm a guess at what was erased.
    pub(super) fn clear_sectors(&self, catalog: &Catalog) -> io::Result<()> {
        let mut old = self.noted_sectors()?.into_iter().filter(|id| catalog.label(*id).is_none());
        old.try_for_each(|id| remove_if_present(&self.path(SECTORS, id)))
    }

    pub(super) fn noted_sectors(&self) -> io::Result<std::collections::HashSet<FileId>> {
        if self.folder(SECTORS).is_dir() { self.list_folder(SECTORS) } else { Ok(Default::default()) }
    }

    fn read_note(&self, id: FileId) -> Option<Note> {
        let (mut file, mut bytes) = (disk::open(&self.path(SECTORS, id)).ok()?, Vec::new());
        disk::watched(|| file.read_to_end(&mut bytes)).ok()?;
        let (head, hashes) = bytes.split_first_chunk::<HEAD_BYTES>()?;
        let word = |at: usize| u64::from_le_bytes(head.as_chunks().0[at]);
        (word(0) == xxh3_64(&bytes[8..])).then(|| Note {
            whole: word(1),
            stamp: word(2),
            hashes: hashes.into(),
        })
    }

    /// It is not synced: one that is torn counts as none.
    fn write_note(&self, id: FileId, note: &Note) -> io::Result<()> {
        let rest = [&note.whole.to_le_bytes()[..], &note.stamp.to_le_bytes(), &note.hashes].concat();
        let path = self.path(SECTORS, id);
        let written = disk::watched(|| {
            fs::create_dir_all(self.folder(SECTORS))?;
            let mut file = disk::create(File::options().truncate(true), &path)?;
            file.write_all(&[&xxh3_64(&rest).to_le_bytes()[..], &rest].concat())
        });
        written.inspect_err(|_| _ = remove_if_present(&path))
    }
}

#[test]
fn only_the_strays_of_a_copy_that_was_written_to_are_blanked() {
    let directory = tempfile::tempdir().unwrap();
    let store = FileStore::open(directory.path(), Some(0)).unwrap();
    let id = FileId { job: tessera_catalog::JobId(1), number: 0 };
    let label = store.stage(id, 2000, |out| out.write_all(&[b'k'; 2000])).unwrap();
    store.adopt(&[label]).unwrap();
    let (good, aside) = (fs::read(store.path(FILES, id)).unwrap(), store.path(DAMAGED, id));
    assert!(store.blank_strays(label).is_err());
    store.note_sectors(label).unwrap();

    // As if the disk read it wrongly for a while.
    let note = store.read_note(id).unwrap();
    store.write_note(id, &Note { hashes: vec![0; note.hashes.len()], ..note }).unwrap();
    store.discard_corrupt(id);
    store.blank_strays(label).unwrap();
    assert_eq!(fs::read(&aside).unwrap(), good);

    store.recover_damaged(|_| Some(label)).unwrap();
    store.note_sectors(label).unwrap();
    let other = directory.path().join("other");
    fs::write(&other, [&good[..600], b"stray", &good[605..], b"stray"].concat()).unwrap();
    fs::rename(other, &aside).unwrap();
    store.blank_strays(label).unwrap();
    assert_eq!(fs::read(&aside).unwrap(), [&good[..512], &[0; 512], &good[1024..]].concat());
}
