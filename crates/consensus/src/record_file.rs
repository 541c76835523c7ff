//! An append-only file of checksummed records, whose owner also has them in memory.
//!
//! Records are COBS-encoded and lie between zero bytes, so damage to one does not hide those after it.
//! The writer keeps a hash of all that it wrote, by which a scrub sees any change to the file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::Serialize;
use tessera_disk as disk;
use xxhash_rust::xxh3::Xxh3;

use crate::checked;

/// The extension of a file that is still being written, and is of no use after a crash.
pub const DRAFT: &str = "draft";
const READ_BYTES: usize = 256 << 10;

pub struct RecordFile {
    path: PathBuf,
    file: File,
    bytes: u64,
    hash: Xxh3,
}

impl RecordFile {
    /// Durably replaces whatever is at `path`, all at once.
    pub fn create<T: Serialize>(path: &Path, records: &[T]) -> io::Result<Self> {
        let draft = path.with_extension(DRAFT);
        let file = disk::watched(|| disk::create(File::options().read(true).truncate(true), &draft))?;
        let mut created = Self { path: path.to_owned(), file, bytes: 0, hash: Xxh3::new() };
        created.append(records).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        if path.file_stem().is_some_and(|name| name == "history") {
            tessera_failpoints::failpoint("history-before-rename");
        }
        tessera_failpoints::failpoint("catalog-before-rename");
        disk::watched(|| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        disk::sync_folder(path.parent().expect("the file is in a directory"))?;
        Ok(created)
    }

    /// Returns once the records are durable. After a failure the file must be created anew.
    pub fn append<T: Serialize>(&mut self, records: &[T]) -> io::Result<()> {
        let mut bytes = vec![0];
        for record in records {
            let (plain, start) = (checked::encode(record), bytes.len());
            bytes.resize(start + cobs::max_encoding_length(plain.len()), 0);
            let length = cobs::encode(&plain, &mut bytes[start..]);
            bytes.truncate(start + length);
            bytes.push(0);
        }
        disk::Watched(&self.file).write_all(&bytes)?;
        self.bytes += bytes.len() as u64;
        self.hash.update(&bytes);
        disk::sync(&self.file)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The length and the hash of all that was written.
    pub fn written(&self) -> (u64, u64) {
        (self.bytes, self.hash.digest())
    }

    /// Whether the disk still has exactly what was written, under the same name.
    pub fn is_intact(&self) -> bool {
        let check = || {
            let (named, open) = (disk::watched(|| fs::metadata(&self.path))?, self.file.metadata()?);
            let (mut hash, mut buffer) = (Xxh3::new(), vec![0; READ_BYTES]);
            disk::forget_cached(&self.file);
            for offset in (0..self.bytes).step_by(READ_BYTES) {
                let part = &mut buffer[..READ_BYTES.min((self.bytes - offset) as usize)];
                disk::watched(|| self.file.read_exact_at(part, offset))?;
                hash.update(part);
            }
            io::Result::Ok(
                (named.ino(), named.len()) == (open.ino(), self.bytes) && hash.digest() == self.hash.digest(),
            )
        };
        check().unwrap_or_else(|error| disk::is_passing(&error))
    }
}

/// A file's content as the disk has it.
pub fn read_uncached(path: &Path) -> io::Result<Vec<u8>> {
    let file = disk::open(path)?;
    disk::forget_cached(&file);
    disk::read(&file, 0, file.metadata()?.len() as usize)
}

/// The records in order, with `None` in the place of damaged ones. `decode` is given each as a [`checked`] value.
pub fn read<T>(path: &Path, decode: impl Fn(&[u8]) -> io::Result<T>) -> io::Result<Vec<Option<T>>> {
    let decode = |frame: &[u8]| match cobs::decode_vec(frame).map(|bytes| decode(&bytes)) {
        Ok(Err(error)) if error.kind() == io::ErrorKind::Unsupported => Err(error),
        decoded => Ok(decoded.ok().and_then(Result::ok)),
    };
    read_uncached(path)?.split(|byte| *byte == 0).filter(|frame| !frame.is_empty()).map(decode).collect()
}

#[test]
fn every_flipped_bit_is_noticed_and_costs_at_most_two_records() {
    let directory = tempfile::tempdir().unwrap();
    let (path, records) = (directory.path().join("file"), [0_u64, 1 << 40, 7, 0, 9]);
    let mut file = RecordFile::create(&path, &records[..3]).unwrap();
    file.append(&records[3..]).unwrap();
    let read = || read(&path, |bytes| checked::decode::<u64>(bytes, |_| None)).unwrap();
    assert!(file.is_intact());
    assert_eq!(read(), records.map(Some));

    let sound = fs::read(&path).unwrap();
    for bit in 0..8 * sound.len() {
        file.file.write_all_at(&sound, 0).unwrap();
        file.file.write_all_at(&[sound[bit / 8] ^ (1 << (bit % 8))], bit as u64 / 8).unwrap();
        assert!(!file.is_intact());
        let left = Vec::from_iter(read().into_iter().flatten());
        assert!(left.len() >= 3 && left.iter().all(|record| records.contains(record)), "{bit}: {left:?}");
    }
}

/// No purge would find it there.
#[test]
fn a_file_that_cannot_get_its_name_is_not_left_under_another() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    fs::create_dir(&path).unwrap();
    assert!(RecordFile::create(&path, &["Ann"]).is_err());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}
