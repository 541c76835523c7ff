//! A note of where the history file ends, by which one copy is known to be whole although the other is lost.
//! Nothing in a copy can show that, since one that is old or was cut short looks just as sound.
//!
//! The note follows the records, so at any moment some copy reaches it. If none does, both are old, however alike.
//! It is synced only when the copies are written anew. Without it, two copies that differ are in doubt.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde_bytes::{ByteArray, Bytes};
use tessera_disk as disk;
use xxhash_rust::xxh3::xxh3_64;

use crate::checked;
use crate::record_file::{RecordFile, read_uncached};

/// The length of the file and its hash. Its encoding has a fixed size, so that it can be written in place.
type Note = [[u8; 8]; 2];

/// No copy reaches this, so it says that they may lack records.
const IN_DOUBT: Note = [[0; 8]; 2];

#[derive(Default)]
pub struct End(PathBuf);

impl End {
    pub fn beside(history: &Path) -> Self {
        Self(history.with_extension("end"))
    }

    /// Whether there is a note, and it tells of more than any of these copies has. The node may be running.
    pub fn is_past(&self, copies: &[PathBuf]) -> bool {
        let note = self.read();
        note.is_some() && !copies.iter().any(|copy| self.is_reached_by(copy)) && self.read() == note
    }

    /// Whether this copy has all that the file had when the note was written.
    pub fn is_reached_by(&self, copy: &Path) -> bool {
        let Some([bytes, hash]) = self.read().map(|note| note.map(u64::from_le_bytes)) else { return false };
        read_uncached(copy).is_ok_and(|content| content.get(..bytes as usize).map(xxh3_64) == Some(hash))
    }

    pub fn note(&self, copy: &RecordFile) {
        self.note_and(copy, |_| Ok(()));
    }

    /// For a copy that was written anew, before the other is. Neither would then reach the earlier note.
    pub fn note_durably(&self, copy: &RecordFile) {
        self.note_and(copy, disk::sync);
    }

    fn note_and(&self, copy: &RecordFile, then: impl Fn(&File) -> io::Result<()>) {
        let (bytes, hash) = copy.written();
        if self.write([bytes, hash].map(u64::to_le_bytes)).and_then(|file| then(&file)).is_err() {
            // An earlier note would vouch for a copy that is behind.
            _ = disk::watched(|| fs::remove_file(&self.0));
        }
    }

    pub fn note_doubt(&self) -> io::Result<()> {
        disk::sync(&self.write(IN_DOUBT)?)
    }

    fn read(&self) -> Option<Note> {
        let bytes = read_uncached(&self.0).ok()?;
        let note: ByteArray<16> = checked::decode(&bytes, tessera_legacy::history_end).ok()?;
        note.as_chunks().0.try_into().ok()
    }

    fn write(&self, note: Note) -> io::Result<File> {
        let bytes = checked::encode(&Bytes::new(note.as_flattened()));
        disk::watched(|| {
            let file = disk::create(&mut File::options(), &self.0)?;
            file.write_all_at(&bytes, 0)?;
            file.set_len(bytes.len() as u64)?;
            Ok(file)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tessera_catalog::Batch;

    use super::*;
    use crate::history::HistoryFile;
    use crate::replica::Replica;

    #[test]
    fn a_node_is_in_doubt_unless_a_copy_is_whole_and_stays_so_until_it_has_compared() {
        // What becomes of the two copies and the note.
        let cases = [
            (["gone", "kept", "kept"], false),
            (["kept", "gone", "kept"], false),
            (["old", "kept", "kept"], false),
            (["kept", "kept", "gone"], false),
            (["old", "old", "old"], false),
            (["old", "old", "kept"], true),
            (["gone", "old", "kept"], true),
            (["gone", "kept", "gone"], true),
            (["gone", "gone", "kept"], true),
            (["gone", "kept", "torn"], true),
            (["torn", "kept", "old"], false),
            (["gone", "torn", "old"], true),
            (["torn", "torn", "old"], true),
        ];
        for (fates, is_in_doubt) in cases {
            let folder = tempfile::tempdir().unwrap();
            let paths = ["history", "copy", "history.end"].map(|name| folder.path().join(name));
            let load = || HistoryFile::load([paths[0].clone(), paths[1].clone()], Some(0)).unwrap();
            let (mut file, mut replica, mut old) = (load(), Replica::default(), Default::default());
            for id in ["first", "second"] {
                old = paths.each_ref().map(|path| fs::read(path).unwrap_or_default());
                Arc::make_mut(&mut replica.catalog)
                    .inputs
                    .stage_batches()
                    .insert(id.into(), Arc::<Batch>::default());
                file.record(&replica).unwrap();
            }
            for ((path, old), fate) in paths.iter().zip(old).zip(fates) {
                match fate {
                    "gone" => fs::remove_file(path).unwrap(),
                    "old" => fs::write(path, old).unwrap(),
                    "torn" => {
                        let whole = fs::read(path).unwrap();
                        fs::write(path, &whole[..whole.len() - 5]).unwrap();
                    }
                    _ => {}
                }
            }
            for _ in ["a start", "another, after the scrub has written both copies"] {
                file = load();
                assert_eq!(file.jobs_if_in_doubt().is_some(), is_in_doubt, "{fates:?}");
                file.scrub();
            }
            file.compare(&replica, Vec::new());
            file.scrub();
            file.record(&replica).unwrap();
            assert_eq!(load().jobs_if_in_doubt(), None, "{fates:?}");
        }
    }
}
