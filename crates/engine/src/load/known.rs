//! Loads [deletions whose terms are to leave no trace](crate::Host::next_deletions).
//!
//! Once the changeset's other chunks are numbered, their terms are only looked up. No graph can hold a triple with a term that has no id.

use serde::{Deserialize, Serialize};
use tessera_rdf::{Chunk, Terms, packing::PackedTerms};
use tessera_store::{Id, TermList};

use super::{
    ids::Numbered,
    numbering::{NumberedChunk, look_up},
};
use crate::{
    dataflow::{Exchange, Payload},
    execution::Error,
    state::Store,
};

const UNKNOWN: Numbered = (Id::MAX, Id::MAX);

#[derive(Clone, Serialize, Deserialize)]
struct Known(Vec<Numbered>, Chunk);

impl Payload for Known {
    fn bytes(&self) -> usize {
        size_of_val(&*self.0) + size_of_val(&*self.1.triples) + size_of_val(&*self.1.operations)
    }
}

/// The rows of the `input` whose terms all have ids. Takes two exchanges for each chunk that a worker gets, and one more.
pub(super) fn known_rows<I: Fn() -> Result<Option<Chunk>, Error>>(
    input: I,
    store: &mut Store,
    exchange: &mut Exchange,
) -> Result<impl Iterator<Item = NumberedChunk> + use<I>, Error> {
    let (layout, mut kept) = (store.layout.clone(), Vec::new());
    loop {
        let mut chunk = input()?.unwrap_or_default();
        let questions = chunk.terms.iter().map(|term| (layout.partition_of(term), Box::<[u8]>::from(term)));
        let answer = |index, texts: Vec<Box<[u8]>>| {
            let place =
                store.partitions.iter().position(|it| it.stored.index == index).expect("it is this worker's");
            let (distinct, positions) =
                TermList::from(&PackedTerms::new(texts.iter().map(|text| &**text), false)).into_distinct();
            let known = look_up(place, &distinct, store);
            let ids = Vec::from_iter(positions.iter().map(|at| known[*at as usize]));
            let found = Vec::from_iter(ids.iter().flatten().copied());
            let mut representatives = store.partitions[place].stored.representatives(&found).into_iter();
            let mut numbered = |id| (id, representatives.next().expect("one for each known term"));
            Vec::from_iter(ids.into_iter().map(|id| id.map_or(UNKNOWN, &mut numbered)))
        };
        let Some(ids) = exchange.ask(questions, answer) else { break };
        chunk.retain(|_, triple| triple.iter().all(|at| ids[*at as usize] != UNKNOWN));
        chunk.terms = Terms::default();
        kept.extend((!chunk.triples.is_empty()).then(|| exchange.keep(Known(ids, chunk))));
    }
    Ok(kept.into_iter().map(|it| it.open()).map(|Known(ids, chunk)| NumberedChunk { ids, chunk }))
}
