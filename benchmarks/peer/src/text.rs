//! N-Triples to ids. It trusts its input: one space between terms, no comments, no check of IRIs.
use hashbrown::HashTable;
use std::hash::BuildHasher;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Mutex;

pub type Triple = (u32, u32, u32);
const SHARDS: usize = 256;

#[derive(Default)]
struct Shard {
    table: HashTable<(u32, u32)>,
    ends: Vec<u32>,
    bytes: Vec<u8>,
}
impl Shard {
    fn text(&self, n: u32) -> &[u8] {
        let start = if n == 0 { 0 } else { self.ends[n as usize - 1] };
        &self.bytes[start as usize..self.ends[n as usize] as usize]
    }
}
pub struct Dictionary(Vec<Mutex<Shard>>);

fn hash(text: &[u8]) -> u64 {
    foldhash::quality::FixedState::with_seed(1).hash_one(text)
}
pub fn is_literal(id: u32) -> bool {
    id & 1 == 1
}

fn split(line: &[u8]) -> [&[u8]; 3] {
    let line = line.strip_prefix(b"D ").unwrap_or(line);
    let a = memchr::memchr(b' ', line).unwrap();
    let b = a + 1 + memchr::memchr(b' ', &line[a + 1..]).unwrap();
    [&line[..a], &line[a + 1..b], &line[b + 1..line.len() - 2]]
}

impl Dictionary {
    pub fn new() -> Self {
        Self((0..SHARDS).map(|_| Mutex::default()).collect())
    }
    pub fn id(&self, text: &[u8]) -> u32 {
        self.hashed_id(text, hash(text))
    }
    fn hashed_id(&self, text: &[u8], h: u64) -> u32 {
        let (which, short) = ((h >> 56) as usize, h as u32);
        let wide = |short: u32| (short as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let shard = &mut *self.0[which].lock().unwrap();
        let n = match shard.table.find(wide(short), |e| e.0 == short && shard.text(e.1) == text) {
            Some(entry) => entry.1,
            None => {
                let n = shard.ends.len() as u32;
                shard.bytes.extend_from_slice(text);
                shard.ends.push(shard.bytes.len() as u32);
                shard.table.insert_unique(wide(short), (short, n), |e| wide(e.0));
                n
            }
        };
        n << 9 | (which as u32) << 1 | (text[0] == b'"') as u32
    }

    /// The lines that start in part `part` of `parts` of a file.
    pub fn read(&self, path: &Path, part: usize, parts: usize) -> Vec<Triple> {
        let mut file = std::fs::File::open(path).unwrap();
        let size = file.metadata().unwrap().len() as usize;
        let (mut at, end) = ((size * part / parts).saturating_sub(1), size * (part + 1) / parts);
        file.seek(SeekFrom::Start(at as u64)).unwrap();
        let (mut buffer, mut held, mut skip) = (vec![0; 1 << 20], 0, part > 0);
        let mut recent = vec![(0u64, 0u32, Vec::<u8>::new()); 4096];
        let mut triples = Vec::new();
        loop {
            let got = file.read(&mut buffer[held..]).unwrap();
            held += got;
            let mut start = 0;
            for stop in memchr::memchr_iter(b'\n', &buffer[..held]) {
                if at + start >= end {
                    return triples;
                }
                if !std::mem::take(&mut skip) {
                    let [s, p, o] = split(&buffer[start..stop]).map(|text| {
                        let h = hash(text);
                        let slot = &mut recent[(h >> 32) as usize % 4096];
                        if slot.0 != h || slot.2 != text {
                            (slot.0, slot.1) = (h, self.hashed_id(text, h));
                            slot.2.clear();
                            slot.2.extend_from_slice(text);
                        }
                        slot.1
                    });
                    triples.push((s, p, o));
                }
                start = stop + 1;
            }
            if got == 0 {
                return triples;
            }
            buffer.copy_within(start..held, 0);
            (held, at) = (held - start, at + start);
        }
    }
}
