//! Cuts a head into parts that share no blank node, by the labels alone. So whatever rewrites its chunks has no record to keep.
//!
//! A label begins with the *scope* of the file that brought it. Chunks with a scope in common are in one part. That would be right
//! for any function of the label, and this one makes a part about as large as a file.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use tessera_rdf::PackedChunk;
use tessera_rdf::packing::{Frame, Record};
use xxhash_rust::xxh3::xxh3_64;

use crate::bits::Bits;
use crate::select::unpack_some;
use crate::structures::join;

const OF_BATCH: &[u8] = b"_:tsrb";
const BATCH_BYTES: usize = OF_BATCH.len() + 24;
const FILE_DIGITS_MAX: usize = 5;

/// How much of a label is its scope, if its `start` tells. The files of one upload have `_f` and their number after the batch's hash.
fn scope_bytes(start: &[u8]) -> Option<usize> {
    if start.get(..OF_BATCH.len())? != OF_BATCH {
        return Some(0);
    }
    let rest = start.get(BATCH_BYTES..)?;
    let Some(rest) = rest.strip_prefix(b"_f") else {
        return (!b"_f".starts_with(rest)).then_some(BATCH_BYTES);
    };
    let digits = rest.iter().take(FILE_DIGITS_MAX).take_while(|it| it.is_ascii_digit()).count();
    Some(BATCH_BYTES + if rest.get(digits)?.is_ascii_alphanumeric() { 0 } else { 2 + digits })
}

/// A hash of each scope that a `chunk` has a blank node of. `None` if its terms make no sense.
pub fn scopes(PackedChunk { terms, .. }: &PackedChunk) -> Option<BTreeSet<u64>> {
    let (mut heads, mut position, mut is_used, mut doubtful) =
        (&terms.heads[..], 0, Bits::default(), Bits::default());
    let starts = Vec::from_iter(terms.frames.iter().map(|it| Frame::read(it).start));
    let may_be_blank = |start: &[u8]| start.first().is_none_or(|it| *it == b'_');
    if !starts.iter().any(|it| may_be_blank(it)) {
        return Some(BTreeSet::new());
    }
    let is_open = Vec::from_iter(starts.iter().map(|it| may_be_blank(it) && scope_bytes(it).is_none()));
    while !heads.is_empty() {
        let frame = Record::read(&mut heads)?.frame as usize;
        _ = if *is_open.get(frame)? { doubtful.insert(position) } else { is_used.insert(frame) };
        position += 1;
    }
    let (whole, mut last) = (unpack_some(terms, &doubtful)?, None);
    let labels =
        is_used.iter().map(|frame| starts[frame]).chain(whole.iter()).filter(|it| it.starts_with(b"_"));
    let of_short = |label: &[u8]| if label.len() < BATCH_BYTES { 0 } else { BATCH_BYTES };
    let scopes = labels.map(|label| &label[..scope_bytes(label).unwrap_or_else(|| of_short(label))]);
    Some(scopes.filter(|it| last.replace(*it) != Some(*it)).map(xxh3_64).collect())
}

/// Groups some chunks, given their [`scopes`]. Each is known by its position.
pub fn parts<'a>(chunks: impl ExactSizeIterator<Item = &'a BTreeSet<u64>>) -> Vec<Vec<usize>> {
    let (mut parents, mut firsts) = (Vec::from_iter(0..chunks.len() as u32), HashMap::new());
    for (chunk, scopes) in (0..).zip(chunks) {
        scopes.iter().for_each(|scope| join(&mut parents, [chunk, *firsts.entry(scope).or_insert(chunk)]));
    }
    let mut parts = BTreeMap::<u32, Vec<usize>>::new();
    for chunk in 0..parents.len() {
        parents[chunk] = parents[parents[chunk] as usize];
        parts.entry(parents[chunk]).or_default().push(chunk);
    }
    parts.into_values().collect()
}

#[test]
fn a_label_has_one_scope_however_it_is_packed_and_each_file_has_its_own() {
    use tessera_rdf::{Action, ChunkBuilder};
    let of = |labels: &[String], compress| {
        let mut chunk = ChunkBuilder::default();
        labels.iter().for_each(|it| chunk.push(Action::Add, None, [it.as_bytes(), b"<e:p>", b"\"_\""]));
        scopes(&chunk.finish().pack(compress)).unwrap()
    };
    let (one, other) = ("_:tsrb0123456789abcdef01234567", "_:tsrb0123456789abcdef01234568");
    let files = [
        vec![
            format!("{one}_b"),
            format!("{one}-"),
            format!("{one}_f"),
            format!("{one}_f1a"),
            format!("{one}_f1234567_"),
        ],
        vec![format!("{one}_f1_b"), format!("{one}_f1-")],
        vec![format!("{one}_f12_")],
        vec![format!("{other}_f1_b")],
        vec!["_:tsrg".to_owned(), "_:".to_owned(), "_:tsrb".to_owned()],
    ];
    let mut all = BTreeSet::new();
    for starts in &files {
        let labels = Vec::from_iter(starts.iter().flat_map(|it| (0..300).map(move |n| format!("{it}{n}"))));
        let found = of(&labels, true);
        assert!(
            found.len() == 1 && found == of(&labels, false) && found == of(&labels[..1], true),
            "{starts:?}"
        );
        all.extend(found);
    }
    assert_eq!((all.len(), of(&["<e:s>".into()], false).len()), (files.len(), 0));
    let chunks = [vec![1], vec![2], vec![], vec![3, 2], vec![3, 1], vec![4]].map(BTreeSet::from_iter);
    assert_eq!(parts(chunks.iter()), [vec![0, 1, 3, 4], vec![2], vec![5]]);
}
