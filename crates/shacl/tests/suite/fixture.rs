//! Builds versions, and validates them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tessera_engine::{StoredClosure, Tuning};
use tessera_query::{Closure, Error, Reply, Request, Shards, View, answer};
use tessera_rdf::{Action, ChunkBuilder};
use tessera_rules::{RuleFile, RuleSet};
use tessera_shacl::{Shapes, ShapesError, Threads, ValidationResult};
use tessera_store::Id;

pub const PREFIXES: &str = "@prefix : <http://e/> . @prefix sh: <http://www.w3.org/ns/shacl#> . \
    @prefix xsd: <http://www.w3.org/2001/XMLSchema#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> . \
    @prefix rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> . @prefix owl: <http://www.w3.org/2002/07/owl#> .\n";

pub fn shapes(turtle: &str) -> Result<Shapes, ShapesError> {
    Shapes::parse(&[PREFIXES, turtle].concat())
}

/// Versions that extend each other, from an empty version 0 on.
#[derive(Clone)]
pub struct Versions {
    all: Vec<StoredClosure>,
    rules: RuleSet,
    hub_entries_min: usize,
    /// The entries and terms that their partitions have looked at.
    pub work: Arc<AtomicUsize>,
}

impl Shards for Versions {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let (latest, mut replies) = (&self.all[self.all.len() - 1], Vec::new());
        for (index, request) in requests {
            let other = request.compared().map(|(version, _)| &self.all[version as usize].partitions[index]);
            replies.push(answer(
                &latest.header.layout,
                &latest.partitions[index],
                other,
                &Default::default(),
                &request,
            )?);
        }
        self.work.fetch_add(replies.iter().map(Reply::work).sum(), Relaxed);
        Ok(replies)
    }
}

impl Versions {
    pub fn new(rules: &str, hub_entries_min: usize) -> Self {
        let rules = RuleSet::parse(&RuleFile::resolve(rules).unwrap()).unwrap();
        Self { all: vec![StoredClosure::empty(3)], rules, hub_entries_min, work: Arc::default() }
    }

    /// The next version, which has lost and gained some Turtle. Blank nodes keep their labels.
    pub fn change(&mut self, deleted: &str, added: &str) -> Closure {
        let mut chunk = ChunkBuilder::default();
        for (action, turtle) in [(Action::Delete, deleted), (Action::Add, added)] {
            for triple in
                oxttl::TurtleParser::new().for_slice(&[PREFIXES, turtle].concat()).map(Result::unwrap)
            {
                let terms =
                    [triple.subject.to_string(), triple.predicate.to_string(), triple.object.to_string()];
                chunk.push(action, None, terms.each_ref().map(String::as_bytes));
            }
        }
        let (input, hub_entries_min) = (Mutex::new(Some(chunk.finish())), self.hub_entries_min);
        let tuning = Tuning {
            hub_entries_min,
            hub_subject_entries_min: hub_entries_min,
            deletion_work_max: f64::INFINITY,
            ..Tuning::default()
        };
        let last = self.all[self.all.len() - 1].clone();
        let next =
            last.extend(&self.rules, 1, tuning, || Ok(input.lock().unwrap().take()), |_, _, _| {}).unwrap();
        self.all.push(next.clone());
        Closure::new(next.header.layout, Arc::new(self.clone()))
    }
}

pub fn version(turtle: &str) -> Closure {
    Versions::new("owl-horst", 8).change("", turtle)
}

pub fn threads<'a>(shapes: &'a Shapes, closure: &'a Closure, view: View) -> Threads<'a> {
    Threads { shapes, closure, view, threads: 1, memory_bytes: 1 << 30 }
}

/// The sorted results of some `watched` nodes, or of everything.
pub fn results(threads: &Threads, watched: Option<&[Id]>) -> Vec<ValidationResult> {
    let (validation, mut all) = (threads.validation(), Vec::new());
    let watched = watched.map_or_else(|| validation.failing().unwrap(), <[Id]>::to_vec);
    let mut take = |results| {
        all.extend(results);
        Ok(())
    };
    validation.results(&watched, &mut take).unwrap();
    all.sort();
    all
}
