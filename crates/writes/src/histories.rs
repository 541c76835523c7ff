//! Random batches for the tests, and what they assert by plain sets.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder};

pub type Quad = (Option<Vec<u8>>, [Vec<u8>; 3]);

pub fn asserted(batches: &[(Band, Chunk)]) -> BTreeSet<Quad> {
    let (mut supplied, mut edits) = (BTreeSet::<Quad>::new(), BTreeMap::<Quad, bool>::new());
    let held = |supplied: &BTreeSet<Quad>, edits: &BTreeMap<Quad, bool>| {
        BTreeSet::from_iter(
            supplied.iter().chain(edits.keys()).filter(|it| edits.get(*it) != Some(&false)).cloned(),
        )
    };
    for (band, chunk) in batches {
        for (action, graph, triples) in chunk.changes() {
            let graph = chunk.graph(graph).map(<[u8]>::to_vec);
            let text = |position: u32| chunk.terms.get(position as usize).to_vec();
            let quads = BTreeSet::from_iter(triples.iter().map(|it| (graph.clone(), it.map(text))));
            let reaches = |quad: &Quad| match action {
                Action::Add | Action::Delete => quads.contains(quad),
                Action::DeleteEverywhere => quads.contains(&(None, quad.1.clone())),
                Action::Clear | Action::End => quad.0 == graph,
            };
            edits.retain(|quad, _| (*band != Band::Reset && action != Action::End) || !reaches(quad));
            match (band, action) {
                (Band::Edit, Action::Add | Action::Delete) => {
                    edits.extend(quads.into_iter().map(|it| (it, action == Action::Add)));
                }
                (Band::Edit, Action::Clear | Action::DeleteEverywhere) => {
                    edits.extend(held(&supplied, &edits).into_iter().filter(reaches).map(|it| (it, false)))
                }
                (_, Action::Add) => supplied.extend(quads),
                _ => supplied.retain(|quad| !reaches(quad)),
            }
        }
    }
    held(&supplied, &edits)
}

pub fn random_chunk(random: &mut Rng, rows_max: usize, actions: &[Action]) -> Chunk {
    let mut chunk = ChunkBuilder::default();
    fill(&mut chunk, random, rows_max, actions, &[None, Some(b"<e:g>")]);
    chunk.finish()
}

pub fn random_batch(random: &mut Rng) -> (Band, Chunk) {
    use Action::*;
    let band = [Band::Edit, Band::Edit, Band::Release, Band::Release, Band::Reset][random.usize(..5)];
    let (mut chunk, graph) = (ChunkBuilder::default(), [None, Some(&b"<e:g>"[..])][random.usize(..2)]);
    match band {
        Band::Edit => {
            let actions = [Add, Add, Add, Delete, Delete, DeleteEverywhere, Clear, End];
            fill(&mut chunk, random, 4, &actions, &[None, Some(b"<e:g>")]);
        }
        Band::Release if random.bool() => fill(&mut chunk, random, 4, &[Add, Delete], &[graph]),
        _ => {
            chunk.clear(graph);
            fill(&mut chunk, random, 6, &[Add], &[graph]);
        }
    }
    let mut chunk = chunk.finish();
    // Some chunks list a term that none of their rows has.
    if random.bool() {
        chunk.terms.push(b"<e:unused>");
    }
    (band, chunk)
}

fn fill(
    chunk: &mut ChunkBuilder,
    random: &mut Rng,
    rows_max: usize,
    actions: &[Action],
    graphs: &[Option<&[u8]>],
) {
    for _ in 0..random.usize(..=rows_max) {
        let (action, graph) = (actions[random.usize(..actions.len())], graphs[random.usize(..graphs.len())]);
        let object = [&b"<e:a>"[..], b"_:tsrb", b"<e:g>"][random.usize(..3)];
        match action {
            Action::Clear | Action::End => chunk.empty(action, graph),
            Action::DeleteEverywhere => chunk.push(action, None, [b"<e:s>", b"<e:p>", object]),
            _ => chunk.push(action, graph, [b"<e:s>", b"<e:p>", object]),
        }
    }
}
