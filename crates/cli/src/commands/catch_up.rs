//! `tessera diff --copy`: the patch from a follower's own copy to a version, for when the changes between them are gone.
//!
//! Keyed hashes of the copy's triples are matched against those of the version's export. So the deletions are quoted from the copy, and the
//! cluster keeps no trace of what a purge has erased. Beside a fixed budget, memory is one bit a triple. See journal/late-followers.md.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::Context;
use oxttl::NTriplesParser;
use tessera_rdf::{Format, IdentityHash, Piping};
use tessera_spill::{HashSorter, HashedRecord, nameless_file};

use crate::exit::bad_input;

const SORTING_BYTES: usize = 256 << 20;
/// Set in the number of a line that is the version's.
const OF_VERSION: u64 = 1 << 63;

/// The file in which a follower has its triples.
#[derive(Clone)]
pub struct OwnCopy(pub PathBuf);

/// Tells sets of triples apart, in whatever order they were added and deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Sum(u128);

impl Sum {
    /// Takes in one row of a patch.
    pub fn apply(&mut self, row: &[u8]) {
        match row {
            [b'A', b' ', line @ ..] => self.0 = self.0.wrapping_add(hash(line)),
            [b'D', b' ', line @ ..] => self.0 = self.0.wrapping_sub(hash(line)),
            _ => {}
        }
    }
}

fn hash(line: &[u8]) -> u128 {
    static KEY: LazyLock<u128> = LazyLock::new(|| fastrand::u128(..));
    IdentityHash::of(&[&KEY.to_le_bytes(), line])
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Line {
    hash: [u64; 2],
    number: u64,
}

impl HashedRecord for Line {
    fn leading_bits(&self) -> u64 {
        self.hash[0]
    }
}

/// The lines of one side, in a file without a name.
struct Spool {
    file: BufWriter<zstd::Encoder<'static, File>>,
    side: u64,
    lines: u64,
}

impl Spool {
    fn new(side: u64) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::new(nameless_file(&std::env::temp_dir())?, 1)?;
        encoder.include_checksum(true)?;
        Ok(Self { file: BufWriter::new(encoder), side, lines: 0 })
    }

    fn push(&mut self, line: &[u8], sorter: &mut HashSorter<Line>) -> io::Result<u128> {
        let hash = hash(line);
        sorter
            .extend(&[Line { hash: [(hash >> 64) as u64, hash as u64], number: self.side | self.lines }])?;
        self.lines += 1;
        self.file.write_all(line).map(|()| hash)
    }

    /// Writes the lines whose bits are set, each after `action`.
    fn write(self, chosen: &[u64], action: &[u8], take: &mut TakeRow) -> io::Result<()> {
        let mut file = self.file.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
        file.rewind()?;
        let (mut lines, mut row) = (BufReader::new(zstd::Decoder::new(file)?), action.to_vec());
        for number in 0..self.lines {
            row.truncate(action.len());
            lines.read_until(b'\n', &mut row)?;
            if chosen[(number / 64) as usize] >> (number % 64) & 1 == 1 {
                take(&row)?;
            }
        }
        // Only this checks the checksum.
        lines.fill_buf().map(drop)
    }
}

type TakeRow<'a> = dyn FnMut(&[u8]) -> io::Result<()> + 'a;

/// A copy that has been read.
pub struct ReadCopy {
    spool: Spool,
    sorter: HashSorter<Line>,
    /// That of its lines.
    pub sum: Sum,
}

impl OwnCopy {
    /// Whether it can be read more than once.
    pub fn is_file(&self) -> bool {
        self.0 != Path::new("-") && self.0.is_file()
    }

    /// That of its lines as they are now.
    pub fn sum(&self) -> anyhow::Result<Sum> {
        let mut sum = 0_u128;
        self.for_each_line(|line| {
            sum = sum.wrapping_add(hash(line));
            Ok(())
        })?;
        Ok(Sum(sum))
    }

    pub fn read(&self) -> anyhow::Result<ReadCopy> {
        let sorter = HashSorter::new(&std::env::temp_dir(), SORTING_BYTES);
        let mut read = ReadCopy { spool: Spool::new(0)?, sorter, sum: Sum::default() };
        self.for_each_line(|line| {
            read.sum.0 = read.sum.0.wrapping_add(read.spool.push(line, &mut read.sorter)?);
            Ok(())
        })?;
        Ok(read)
    }

    /// Each triple as an export writes it, however the follower has spelt it.
    fn for_each_line(&self, mut take: impl FnMut(&[u8]) -> io::Result<()>) -> anyhow::Result<()> {
        let unreadable = |error: &dyn std::fmt::Display| {
            bad_input(format!("cannot read the copy {} as N-Triples: {error}", self.0.display()))
        };
        let text = Piping::default().open(&self.0, Format::NTriples).map_err(|it| unreadable(&it))?;
        let mut line = Vec::new();
        for triple in NTriplesParser::new().for_reader(text) {
            line.clear();
            writeln!(line, "{} .", triple.map_err(|it| unreadable(&it))?)?;
            take(&line).context(NO_ROOM)?;
        }
        Ok(())
    }
}

const NO_ROOM: &str = "cannot write to the folder for temporary files, which TMPDIR names";

impl ReadCopy {
    /// Hands `take` the rows that turn the copy into `export`, the deletions first. It gets none unless the export is whole.
    pub fn patch_to(mut self, mut export: impl BufRead, take: &mut TakeRow) -> anyhow::Result<()> {
        let (mut version, mut line) = (Spool::new(OF_VERSION)?, Vec::new());
        while export.read_until(b'\n', &mut line)? > 0 {
            version.push(&line, &mut self.sorter).context(NO_ROOM)?;
            line.clear();
        }
        let mut unmatched = [&self.spool, &version].map(|it| vec![0_u64; it.lines.div_ceil(64) as usize]);
        // The copy may repeat a line. The lines of one hash come together, and the version's is the last.
        let mut first: Option<Line> = None;
        self.sorter.for_each_sorted(|lines| {
            for line in lines {
                let earlier = first.filter(|it| it.hash == line.hash);
                if earlier.is_none() || line.number >= OF_VERSION {
                    let Line { number, .. } = *first.insert(earlier.unwrap_or(*line));
                    let bits = &mut unmatched[usize::from(number >= OF_VERSION)];
                    bits[((number & !OF_VERSION) / 64) as usize] ^= 1 << (number % 64);
                }
            }
            Ok(())
        })?;
        self.spool.write(&unmatched[0], b"D ", take)?;
        Ok(version.write(&unmatched[1], b"A ", take)?)
    }
}

#[test]
fn the_patch_has_each_difference_once_however_the_copy_is_spelt() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let kept = String::from_iter((0..200).map(|it| format!("<x:s> <x:p> <x:{it}> .\n")));
    let spelt = "# mine\n<x:a>\t<x:p> \"\\u00e9\"@EN.\r\n<x:a> <x:p> \"é\"@en .\n_:b <x:p> <x:o> .\n";
    std::fs::write(&file, format!("<x:gone> <x:p> <x:o> .\n{kept}{spelt}<x:gone> <x:p> <x:o>.")).unwrap();
    let export = format!("_:b <x:p> <x:o> .\n<x:a> <x:p> \"é\"@en .\n{kept}<x:new> <x:p> <x:o> .\n");
    let (copy, mut patch) = (OwnCopy(file.path().into()), Vec::new());
    copy.read().unwrap().patch_to(export.as_bytes(), &mut |row| patch.write_all(row)).unwrap();
    assert_eq!(str::from_utf8(&patch).unwrap(), "D <x:gone> <x:p> <x:o> .\nA <x:new> <x:p> <x:o> .\n");

    std::fs::write(&file, "@prefix : <x:> .").unwrap();
    assert!(crate::exit::is_bad_input(&copy.read().err().unwrap()));
}
