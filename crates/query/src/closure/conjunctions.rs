//! Matches many conjunctions at once, for proofs. Owners join as they do for a query, and all share each round trip.

use std::{collections::BTreeMap, sync::Arc};

use hashbrown::{HashMap, HashSet};
use tessera_store::{Entry, Id};

use crate::{
    Closure, Reply, Request, View,
    error::Result,
    request::expect_reply,
    request::search::{Binding, PageRequest, PartialMatch, Slot},
};

/// Patterns over the stored triples, to be joined in the order given.
pub struct Conjunction {
    /// At least one.
    pub patterns: Vec<[Slot; 3]>,
    /// The values to start from, each after a number that its matches keep.
    pub seeds: Vec<(usize, Vec<Option<Id>>)>,
}

/// What some conjunctions have matched.
#[derive(Default)]
pub struct Solutions {
    /// Each after the number of its seed.
    pub found: Vec<(usize, Vec<Option<Id>>)>,
    /// The seeds for which a higher limit might find more.
    pub cut_short: HashSet<usize>,
}

impl Closure {
    /// Some matches of each of `conjunctions`. A binding gets one page of about `limit` matches, and a seed keeps four times
    /// as many bindings at each pattern.
    pub fn solve(&self, conjunctions: Vec<Conjunction>, limit: usize) -> Result<Solutions> {
        let (mut searches, mut waiting) = (Vec::new(), BTreeMap::<(usize, usize), Vec<Binding>>::new());
        for Conjunction { patterns, seeds } in conjunctions {
            let bindings = seeds.into_iter().map(|(seed, ids)| Binding { ids, seed, count: 1 });
            waiting.insert((searches.len(), 0), bindings.collect());
            searches.push(Arc::new(self.search_for(View::Stored, patterns)?));
        }
        let (mut solutions, mut counts, mut pages) = (Solutions::default(), HashMap::new(), Vec::new());
        while !waiting.is_empty() || !pages.is_empty() {
            for ((number, depth), bindings) in std::mem::take(&mut waiting) {
                let distributed = self.distribute(searches[number].patterns[depth], bindings).into_iter();
                pages.extend(
                    distributed.map(|(partition, cursor)| (number, depth, partition, cursor.bindings)),
                );
            }
            let request = |(number, depth, partition, bindings): &(usize, usize, usize, Arc<[Binding]>)| {
                let (search, from, found_max) =
                    (searches[*number].clone(), Entry::default(), limit * bindings.len());
                let page = PageRequest {
                    search,
                    depth: *depth,
                    bindings: bindings.clone(),
                    from,
                    found_max,
                    texts_max: 0,
                };
                (*partition, Request::Search(page))
            };
            let replies = self.ask(pages.iter().map(request).collect())?;
            for ((number, depth, partition, bindings), reply) in
                std::mem::take(&mut pages).into_iter().zip(replies)
            {
                let page = expect_reply!(reply, Reply::Search(page) => page);
                let is_cut = page.from != Entry::default();
                solutions.cut_short.extend(is_cut.then(|| bindings[page.done].seed));
                let rest = &bindings[page.done + usize::from(is_cut)..];
                pages.extend((!rest.is_empty()).then(|| (number, depth, partition, rest.into())));
                for PartialMatch { depth, binding } in page.found {
                    let count = counts.entry((binding.seed, depth)).or_insert(0);
                    *count += 1;
                    if *count > 4 * limit {
                        solutions.cut_short.insert(binding.seed);
                    } else if depth == searches[number].patterns.len() {
                        solutions.found.push((binding.seed, binding.ids));
                    } else {
                        waiting.entry((number, depth)).or_default().push(binding);
                    }
                }
            }
        }
        Ok(solutions)
    }
}
