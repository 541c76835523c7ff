//! The other design, built only far enough to be measured beside `nights`: each release is stored whole, with labels that are made
//! from its structures, and with a sorted index of its rows' hashes for the next night.
//!
//! A file's chunks are held in memory, where the real thing would have to spill them and join their labels on disk. Nodes in cycles keep
//! their delivered labels, and repeated rows are not dropped from structures. So its figures are on the low side.

#[path = "../src/hash.rs"]
#[expect(dead_code)]
mod hash;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use hash::Hasher;
use hashbrown::HashMap;
use rustix::time::{ClockId, clock_gettime};
use tessera_rdf::{Action, Chunk, ChunkBuilder, Scope, Source, Terms};
use tessera_spill::{ListWriter, Merge, SortedList, Sorter};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NONE: u32 = u32::MAX;

fn cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

#[derive(Clone, Copy, Default)]
struct Node {
    sum: u128,
    label: u128,
    links: u32,
    positions: u32,
}

/// Gives each node of a file the hash of its structure, of the number of that copy, and of its path from the centre.
fn relabel(hasher: &Hasher, chunks: &mut [Chunk], copies: &mut HashMap<u128, u32>) {
    let (mut numbers, mut nodes, mut links) = (HashMap::new(), Vec::<Node>::new(), Vec::new());
    let mut nodes_of_terms = Vec::new();
    for chunk in &*chunks {
        let mut terms = hasher.terms(&chunk.terms);
        let of_terms = Vec::from_iter(chunk.terms.iter().zip(&mut terms).map(|(text, hash)| {
            if text[0] != b'_' {
                return NONE;
            }
            let label = std::mem::take(hash);
            *numbers.entry(label as u64).or_insert_with(|| {
                nodes.push(Node { label, ..Node::default() });
                nodes.len() as u32 - 1
            })
        }));
        if !nodes.is_empty() {
            hasher.rows(&terms, 0, &chunk.triples, |[subject, _, object], hash| {
                let ends = [of_terms[subject as usize], of_terms[object as usize]];
                if !ends.contains(&NONE) {
                    for end in ends {
                        nodes[end as usize].links += 1;
                        nodes[end as usize].positions ^= links.len() as u32;
                    }
                    links.push((ends, hash));
                } else if let Some(node) = nodes.get_mut(ends[0].min(ends[1]) as usize) {
                    node.sum = node.sum.wrapping_add(hash);
                }
            });
        }
        nodes_of_terms.push(of_terms);
    }
    label(hasher, &mut nodes, &links, copies);
    for (chunk, of_terms) in chunks.iter_mut().zip(nodes_of_terms).filter(|_| !nodes.is_empty()) {
        let (mut terms, mut text) = (Terms::default(), *b"_:tsrc_000000000000000000000000");
        for (term, node) in chunk.terms.iter().zip(of_terms) {
            let Some(node) = nodes.get(node as usize) else {
                terms.push(term);
                continue;
            };
            for (at, digit) in text[7..].iter_mut().enumerate() {
                *digit = b"0123456789abcdef"[(node.label >> (4 * at)) as usize & 15];
            }
            terms.push(&text);
        }
        chunk.terms = terms;
    }
}

fn label(hasher: &Hasher, nodes: &mut [Node], links: &[([u32; 2], u128)], copies: &mut HashMap<u128, u32>) {
    let (mut rounds, mut is_folded) = (Vec::new(), vec![false; nodes.len()]);
    let mut leaves = Vec::from_iter(0..nodes.len() as u32);
    while !leaves.is_empty() {
        let (mut folds, mut hashes) = (Vec::new(), Vec::new());
        for leaf in leaves.drain(..).filter(|&leaf| nodes[leaf as usize].links == 1) {
            let Node { sum, positions, .. } = nodes[leaf as usize];
            let ([subject, object], hash) = links[positions as usize];
            let neighbour = subject ^ object ^ leaf;
            if leaf != subject || nodes[neighbour as usize].links != 1 {
                folds.push((leaf as usize, neighbour as usize, positions));
                hashes.push(sum.wrapping_add(hash).wrapping_add((leaf == subject).into()));
            }
        }
        hasher.scramble(&mut hashes);
        for (&(leaf, neighbour, position), &hash) in folds.iter().zip(&hashes) {
            (nodes[leaf].links, is_folded[leaf]) = (0, true);
            let node = &mut nodes[neighbour];
            (node.sum, node.links, node.positions) =
                (node.sum.wrapping_add(hash), node.links - 1, node.positions ^ position);
            leaves.extend((node.links == 1).then_some(neighbour as u32));
        }
        rounds.push((folds, hashes));
    }
    let number = |hash: u128, seen: &mut HashMap<u128, u32>| {
        hash.wrapping_add((*seen.entry(hash).and_modify(|count| *count += 1).or_default()).into())
    };
    for (node, _) in nodes.iter_mut().zip(is_folded).filter(|(node, is_folded)| node.links == 0 && !is_folded)
    {
        node.label = number(node.sum, copies);
    }
    for (folds, mut hashes) in rounds.into_iter().rev() {
        let mut siblings = HashMap::with_capacity(folds.len());
        for (&(_, neighbour, _), hash) in folds.iter().zip(&mut hashes) {
            *hash = number(nodes[neighbour].label.rotate_left(64) ^ *hash, &mut siblings);
        }
        hasher.scramble(&mut hashes);
        folds.iter().zip(hashes).for_each(|(&(leaf, ..), hash)| nodes[leaf].label = hash);
    }
}

/// The rows at some `places`, which are a chunk's number and 20 bits for a row's.
fn text_of(snapshot: &[Vec<u8>], mut places: Vec<u64>) -> usize {
    places.sort_unstable();
    for places in places.chunk_by(|one, other| one >> 20 == other >> 20) {
        let (chunk, mut patch) =
            (Chunk::decode(&snapshot[places[0] as usize >> 20]).unwrap(), ChunkBuilder::default());
        for place in places {
            let triple = chunk.triples[*place as usize & 0xf_ffff];
            patch.push(Action::Add, None, triple.map(|at| chunk.terms.get(at as usize)));
        }
        std::hint::black_box(patch.finish());
    }
    places.len()
}

fn main() -> io::Result<()> {
    let (hasher, folder) = (Hasher::new([7; 16]), std::env::temp_dir());
    let (mut old, mut index) = (Vec::new(), None::<Arc<SortedList<u128>>>);
    for (night, release) in std::env::args_os().skip(1).map(PathBuf::from).enumerate() {
        let paths: Vec<_> = match release.is_dir() {
            true => release.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
            false => vec![release.clone()],
        };
        let (began, mut parsing_ns, mut rows) = (cpu_ns(), 0.0, 0.0);
        let (mut new, mut sorter, mut copies) = (Vec::new(), Sorter::new(&folder, 128 << 20), HashMap::new());
        for (file, path) in paths.iter().enumerate() {
            let began = cpu_ns();
            let source = Source::of_batch(path, Scope::of_batch(&format!("{night}/{file}")))?
                .with_piece_bytes(8 << 20);
            let mut chunks: Vec<_> =
                std::iter::from_fn(|| source.next_chunk().transpose()).collect::<Result<_, _>>()?;
            parsing_ns += cpu_ns() - began;
            if chunks.iter().any(|chunk| chunk.terms.iter().any(|term| term[0] == b'_')) {
                relabel(&hasher, &mut chunks, &mut copies);
            }
            for chunk in chunks {
                let (mut entries, first) = (Vec::new(), (new.len() as u128) << 20);
                hasher.rows(&hasher.terms(&chunk.terms), 0, &chunk.triples, |_, hash| {
                    entries.push(hash >> 40 << 40 | (first + entries.len() as u128));
                });
                sorter.extend(&entries)?;
                rows += entries.len() as f64;
                new.push(chunk.encode());
            }
        }
        let (mut sorted, mut writer) = (sorter.take_sorted()?, ListWriter::new(&folder, 256 << 10));
        let (mut before, mut slice, mut at) = (Merge::new(Vec::new(), index.take()), Vec::new(), 0);
        let mut next_old = || {
            if at == slice.len() {
                (slice, at) = (before.next_slice().unwrap()?.to_vec(), 0);
            }
            at += 1;
            Some(slice[at - 1])
        };
        let (mut olds, mut came, mut went) =
            (std::iter::from_fn(&mut next_old).peekable(), Vec::new(), Vec::new());
        let place = |entry: u128| entry as u64 & ((1 << 40) - 1);
        while let Some(entries) = sorted.next_slice()? {
            writer.extend(entries)?;
            for &entry in entries {
                went.extend(std::iter::from_fn(|| olds.next_if(|old| old >> 40 < entry >> 40)).map(place));
                if olds.next_if(|old| old >> 40 == entry >> 40).is_none() {
                    came.push(place(entry));
                }
            }
        }
        went.extend(olds.map(place));
        let (came, went) = (text_of(&new, came), text_of(&old, went));
        (old, index) = (new, Some(Arc::new(writer.finish()?)));
        println!(
            "{}: {rows} rows, {came} came, {went} went; for each row {:.0} ns, of which {:.0} to unpack and parse; \
             {:.1} bytes exchanged, {:.3} stored, and 16 of index",
            release.display(),
            (cpu_ns() - began) / rows,
            parsing_ns / rows,
            (16 * (rows as usize + copies.len()) + 20 * copies.len() + 8 * (came + went)) as f64 / rows,
            old.iter().map(Vec::len).sum::<usize>() as f64 / rows,
        );
    }
    Ok(())
}
