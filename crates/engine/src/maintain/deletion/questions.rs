//! Triples that a chain may pass along, and the pairs that it would need. Many triples need the same pair, so each is asked about once.

use hashbrown::HashMap;
use tessera_store::{Entry, Flags, Reader, SortedRunWriter, Span};

use crate::{
    maintain::{Context, Triples},
    state::Store,
};

/// As many as fit the memory.
#[derive(Default)]
pub(super) struct Questions {
    /// Each with the place of its partition, and its birth or 0. Those of a partition are in order.
    triples: Vec<(usize, Entry, u32)>,
    pairs: HashMap<Entry, u32>,
    /// A triple's position, the number of a pair, and the flags that its answer needs.
    ways: Vec<(u32, u32, Flags)>,
}

/// The facts that are yet to be asked about, by the places of their partitions.
pub(super) struct Unasked<'t>(Vec<(usize, (Reader<'t>, Span))>);

impl<'t> Unasked<'t> {
    pub fn all(triples: &'t Triples) -> Self {
        Self(triples.readers().map(|it| (it, Span::FACTS)).enumerate().collect())
    }

    pub fn are_any_left(&self) -> bool {
        !self.0.is_empty()
    }

    /// The questions that `add` makes of the next facts. It gets the place of a partition, and some of one predicate, in order.
    pub fn take(
        &mut self,
        worker: &mut Context,
        mut add: impl FnMut(&mut Questions, usize, &[Entry], &Store),
    ) -> Questions {
        let (mut questions, mut entries) = (Questions::default(), Vec::new());
        while let Some((place, (reader, span))) = self.0.last_mut()
            && questions.ways.len() <= worker.exchange.budget.links / 4
        {
            if !reader.read(span, &mut entries) {
                self.0.pop();
                continue;
            }
            for same in entries.chunk_by(|a, b| a.predicate() == b.predicate()) {
                add(&mut questions, *place, same, worker.store);
            }
        }
        let work = (questions.triples.len() + questions.ways.len()) as u64;
        worker.statistics.work += work;
        worker.allowance.spend(work);
        questions
    }
}

impl Questions {
    /// Adds a `triple` that holds if one of the `ways` does: a pair, and the flags that its answer needs.
    pub fn add(
        &mut self,
        (place, triple, birth): (usize, Entry, u32),
        ways: impl Iterator<Item = (Entry, Flags)>,
    ) {
        let (position, before) = (self.triples.len() as u32, self.ways.len());
        for (pair, needed) in ways {
            let number = self.pairs.len() as u32;
            self.ways.push((position, *self.pairs.entry(pair).or_insert(number), needed));
        }
        if self.ways.len() > before {
            self.triples.push((place, triple, birth));
        }
    }

    pub fn triples(&self) -> u64 {
        self.triples.len() as u64
    }

    pub fn pairs(&self) -> impl Iterator<Item = Entry> {
        self.pairs.keys().copied()
    }

    /// Adds to those that are `found` the triples for which one of the `answers` will do. Those are the pairs that hold.
    pub fn settle(self, answers: impl IntoIterator<Item = Entry>, found: &mut Triples, store: &Store) {
        let mut flags = vec![None; self.pairs.len()];
        answers.into_iter().for_each(|it| flags[self.pairs[&it.bare()] as usize] = Some(it.flags()));
        let holds =
            |&(_, pair, needed): &(u32, u32, Flags)| flags[pair as usize].is_some_and(|it| it.has(needed));
        let mut ways = self.ways.chunk_by(|a, b| a.0 == b.0);
        for triples in self.triples.chunk_by(|a, b| a.0 == b.0) {
            let mut writer = SortedRunWriter::new(None);
            for (&(_, triple, birth), _) in triples.iter().zip(&mut ways).filter(|it| it.1.iter().any(holds))
            {
                writer.push_born(triple, birth);
            }
            found.push(triples[0].0, writer.finish(), store);
        }
    }
}
