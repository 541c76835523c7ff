//! Whole structures in memory, and what each is without its labels. Records have these hashes, so they must never change.

use std::collections::BTreeMap;
use std::io;

use hashbrown::HashMap;
use tessera_rdf::{Action, Chunk, ChunkBuilder, IdentityHash};

use crate::hashed::is_blank;
use crate::shapes::shapes;
use crate::structures::join;
use crate::{Age, Entry, Hasher, cycles};

/// Its shapes only rule structures out, so its key need be no secret.
pub(crate) fn lasting_hasher() -> Hasher {
    Hasher::new([0; 16])
}

/// A graph, unless it is the unnamed one, and a triple.
pub(crate) type Quad<'a> = (Option<&'a [u8]>, [&'a [u8]; 3]);

pub(crate) fn quads(chunk: &Chunk) -> impl Iterator<Item = Quad<'_>> {
    let text = |at: u32| chunk.terms.get(at as usize);
    chunk
        .changes()
        .flat_map(move |(_, graph, rows)| rows.iter().map(move |it| (chunk.graph(graph), it.map(text))))
}

pub(crate) fn chunk_of<'a>(quads: impl Iterator<Item = Quad<'a>>) -> Chunk {
    let mut chunk = ChunkBuilder::default();
    quads.for_each(|(graph, triple)| chunk.push(Action::Add, graph, triple));
    chunk.finish()
}

pub(crate) fn labels(chunk: &Chunk) -> impl Iterator<Item = &[u8]> {
    chunk.terms.iter().filter(|it| is_blank(it))
}

/// For each structure in some `chunks`, a chunk that adds its rows as often as they have them.
pub fn structures(chunks: &[Chunk]) -> Vec<Chunk> {
    let (mut numbers, mut parents, mut rows) = (HashMap::new(), Vec::new(), Vec::new());
    for quad @ (_, [subject, _, object]) in chunks.iter().flat_map(quads) {
        let mut nodes = [subject, object].into_iter().filter(|it| is_blank(it)).map(|label| {
            *numbers.entry(label).or_insert_with(|| {
                parents.push(parents.len() as u32);
                parents.len() as u32 - 1
            })
        });
        let (Some(first), second) = (nodes.next(), nodes.next()) else { continue };
        join(&mut parents, [first, second.unwrap_or(first)]);
        rows.push((first as usize, quad));
    }
    (0..parents.len()).for_each(|node| parents[node] = parents[parents[node] as usize]);
    rows.sort_by_key(|it| parents[it.0]);
    let each = rows.chunk_by(|one, other| parents[one.0] == parents[other.0]);
    each.map(|rows| chunk_of(rows.iter().map(|it| it.1))).collect()
}

/// For each row with a blank node, the hash of one such label, and that of the row without its labels.
pub(crate) fn unlabelled(chunk: &Chunk) -> io::Result<impl Iterator<Item = [u64; 2]>> {
    let (rows, own) =
        (lasting_hasher().hash_parsed(chunk, Age::NEW)?.blank.rows, Vec::from_iter(labels(chunk)));
    Ok(rows.into_iter().map(move |it| [crate::search::label_hash(own[it.first_node()]), it.rest[0]]))
}

pub(crate) struct Form<'a> {
    /// As a [`Search`](crate::Search) finds it.
    pub shape: u64,
    /// Of all rows, with ranks for labels. It cannot be inverted.
    pub hash: u128,
    /// By their ranks.
    pub labels: Vec<&'a [u8]>,
    /// Its distinct rows, in an order that does not depend on the labels.
    pub rows: Vec<Quad<'a>>,
}

impl<'a> Form<'a> {
    /// Of one of the [`structures`].
    pub fn of(structure: &'a Chunk) -> io::Result<Self> {
        let hasher = lasting_hasher();
        let (mut rows, own) =
            (hasher.hash_parsed(structure, Age::NEW)?.blank.rows, Vec::from_iter(labels(structure)));
        rows.sort_unstable();
        rows.dedup();
        let (links, leaves): (Vec<_>, Vec<_>) = rows.iter().copied().partition(|it| it.is_link());
        let mut colours = vec![0; own.len()];
        leaves.iter().for_each(|it| colours[it.first_node()] ^= it.rest[0]);
        let ranks = HashMap::<_, _>::from_iter(own.iter().copied().zip(cycles::ranks(&links, colours)));
        let ranked =
            |term: &[u8]| ranks.get(term).map_or_else(|| term.to_vec(), |it| format!("_:{it}").into());
        let line = |(graph, triple): Quad| {
            [&triple.map(ranked).join(&b' '), graph.unwrap_or_default(), b"\n"].concat()
        };
        let (lines, ordered): (Vec<_>, _) =
            BTreeMap::from_iter(quads(structure).map(|it| (line(it), it))).into_iter().unzip();
        let shape =
            bytemuck::cast(shapes(&hasher, &mut rows, &vec![0; own.len()], own.iter().map(|_| 0))[0].hash);
        let mut labels = own;
        labels.sort_by_key(|it| ranks[it]);
        Ok(Self {
            shape: Entry::of_structure(shape, false, 0).key,
            hash: IdentityHash::of(&[&lines.concat()]),
            labels,
            rows: ordered,
        })
    }
}

#[test]
fn a_form_is_that_of_earlier_releases_whatever_the_labels() {
    for [a, b, c] in [["_:a", "_:b", "_:c"], ["_:z", "_:y", "_:x"]] {
        let mut rows =
            [["<e:s>", "<e:p>", a], [a, "<e:p>", b], [a, "<e:p>", c], [b, "<e:q>", c], [c, "<e:p>", "\"7\""]];
        rows.sort_unstable();
        let chunk = chunk_of(rows.iter().map(|it| (Some(&b"<e:g>"[..]), it.map(str::as_bytes))));
        let Form { shape, hash, labels, .. } = Form::of(&chunk).unwrap();
        assert_eq!(
            (shape, hash, labels),
            (
                6211780282482280519,
                282560488524685084447533312113101860578,
                [b, c, a].map(str::as_bytes).into()
            )
        );
    }
}
