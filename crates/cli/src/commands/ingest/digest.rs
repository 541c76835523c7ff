//! Derives the id of a file's batch from its name, its bytes and its graph. Saved batches depend on this, so it must never change.
//!
//! Nothing can be sent before the id is known, so all cores hash the file, in parts.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use anyhow::Context;
use tessera_api::{ID_DIGITS, ID_DIGITS_OF_0_3, IMPORT_PREFIX};
use tessera_rdf::IdentityHash;
use xxhash_rust::xxh3::Xxh3;

use super::Upload;
use super::inputs::Input;
use super::spool::BUFFER_BYTES;
use crate::parallel::in_parallel;

const PART_BYTES: u64 = 16 << 20;
/// Two files can be made to share such a hash.
pub const DIGITS_OF_0_2: usize = 16;
pub struct Digests<'a> {
    upload: &'a Upload,
    /// How the ids of all files of this name begin.
    pub prefix: String,
    replace: bool,
}

impl<'a> Digests<'a> {
    pub fn new(upload @ Upload { name: path, is_import, .. }: &'a Upload, replace: bool) -> Self {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let plain = |letter: char| if letter.is_ascii_alphanumeric() || letter == '.' { letter } else { '-' };
        let name: String = name.chars().take(100).map(plain).collect();
        Self { upload, prefix: format!("{}{name}-", if *is_import { IMPORT_PREFIX } else { "" }), replace }
    }

    /// What is hashed before the bytes of a file that is sent with these `imports`.
    fn purpose(&self, imports: &[String]) -> String {
        let verb = match (self.replace, self.upload.is_of_source) {
            (true, _) => "replace",
            (_, true) => "patch",
            _ => "add to",
        };
        let graph = self.upload.graph.iter().map(|iri| format!("{verb} <{iri}>"));
        graph.chain(imports.iter().map(|iri| format!(" <{iri}>"))).collect()
    }

    /// What stands for the bytes of its files, as [`Input::hashes`] gives that for one.
    pub fn contents(&self) -> anyhow::Result<[Vec<blake3::Hash>; 2]> {
        let Upload { files, is_one_scope, .. } = self.upload;
        if let [only] = &files[..] {
            return only.hashes().cloned();
        }
        let mut all = vec![blake3::hash(if *is_one_scope { b"one scope" } else { b"own scope" })];
        for file in files {
            let parts = &file.hashes()?[0];
            all.extend([blake3::hash(&parts.len().to_le_bytes())].iter().chain(parts));
        }
        Ok([all.clone(), all])
    }

    /// It ends in the BLAKE3 hash of those of the purpose and of the `content`.
    pub fn id(&self, content: &[blake3::Hash], imports: &[String]) -> String {
        let mut whole = blake3::Hasher::new();
        whole.update(blake3::hash(self.purpose(imports).as_bytes()).as_bytes());
        for hash in content {
            whole.update(hash.as_bytes());
        }
        format!("{}{}", self.prefix, &whole.finalize().to_hex()[..ID_DIGITS])
    }

    /// Whether release 0.3 or 0.2 may have given `id` to a file of this name.
    pub fn may_be_earlier_id(&self, id: &str) -> bool {
        id.strip_prefix(&self.prefix).is_some_and(|it| [ID_DIGITS_OF_0_3, DIGITS_OF_0_2].contains(&it.len()))
    }

    /// The ids that 0.3 and 0.2 gave to a `file`, which take one core several times as long.
    pub fn earlier_ids(&self, Input { path, stamp, .. }: &Input) -> io::Result<[String; 2]> {
        let (mut of_0_3, mut of_0_2, file) = (IdentityHash::default(), Xxh3::new(), File::open(path)?);
        let mut take = |bytes: &[u8]| {
            of_0_3.update(bytes);
            of_0_2.update(bytes);
        };
        take(self.purpose(&self.upload.imports).as_bytes());
        let hashed = read(&file, 0..file.metadata()?.len(), take);
        stamp.check(&file).and(hashed)?;
        let (prefix, of_0_3, of_0_2) = (&self.prefix, of_0_3.finish(), of_0_2.digest());
        Ok([format!("{prefix}{of_0_3:0ID_DIGITS_OF_0_3$x}"), format!("{prefix}{of_0_2:0DIGITS_OF_0_2$x}")])
    }
}

impl Input {
    /// The hash of each part of the file: first without what gzip has noted of the day, and then with that, as release 0.4 took it.
    pub fn hashes(&self) -> anyhow::Result<&[Vec<blake3::Hash>; 2]> {
        if let Some(known) = self.hashes.get() {
            return Ok(known);
        }
        let hash = || {
            let file = File::open(&self.path)?;
            let whole = self.parts_from(&file, 0)?;
            let start = gzip_header_bytes(&file)?;
            anyhow::Ok([start.map_or_else(|| Ok(whole.clone()), |it| self.parts_from(&file, it))?, whole])
        };
        let hashes = hash().with_context(|| format!("cannot read {}", self.path.display()))?;
        Ok(self.hashes.get_or_init(|| hashes))
    }

    fn parts_from(&self, file: &File, start: u64) -> anyhow::Result<Vec<blake3::Hash>> {
        let bytes = file.metadata()?.len();
        let parts =
            Vec::from_iter((start..bytes).step_by(PART_BYTES as usize).map(|it| (it, OnceLock::new())));
        let hashed = in_parallel(&parts, std::thread::available_parallelism()?.get(), |(start, hash)| {
            let mut hasher = blake3::Hasher::new();
            read(file, *start..bytes.min(start + PART_BYTES), |block| _ = hasher.update(block))?;
            hash.get_or_init(|| hasher.finalize());
            Ok(())
        });
        // A change explains a failed read.
        self.stamp.check(file)?;
        hashed?;
        Ok(parts.into_iter().map(|(_, hash)| hash.into_inner().expect("no part has failed")).collect())
    }
}

/// The length of the header, if the file is in gzip's format, and that has no more than a time and a name.
fn gzip_header_bytes(file: &File) -> io::Result<Option<u64>> {
    let mut start = vec![0; file.metadata()?.len().min(4096) as usize];
    file.read_exact_at(&mut start, 0)?;
    Ok(match start.split_first_chunk::<10>() {
        Some(([0x1f, 0x8b, 8, 0, ..], _)) => Some(10),
        Some(([0x1f, 0x8b, 8, 8, ..], name)) => {
            name.iter().position(|byte| *byte == 0).map(|end| 11 + end as u64)
        }
        _ => None,
    })
}

fn read(file: &File, offsets: Range<u64>, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    for start in offsets.clone().step_by(BUFFER_BYTES) {
        let block = &mut buffer[..(offsets.end - start).min(BUFFER_BYTES as u64) as usize];
        file.read_exact_at(block, start)?;
        take(block);
    }
    Ok(())
}
