//! Builds closures and asks them questions.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tessera_engine::Tuning;
use tessera_query::{
    Closure, Error, LocalShards, Reply, Request, Shards, View,
    sparql::{Limits, Query, ResultKind},
};
use tessera_rdf::{Chunk, Format, parse_document};
use tessera_rules::{RuleFile, RuleSet};
use tessera_store::{Partition, Segment};

pub const PREFIXES: &str = "PREFIX : <http://e/> PREFIX owl: <http://www.w3.org/2002/07/owl#> \
    PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";

pub fn equality() -> RuleSet {
    RuleSet::parse(&RuleFile::resolve_all(&["equality".to_owned()]).unwrap()).unwrap()
}

pub fn chunk(turtle: &str) -> Chunk {
    parse_document(format!("{PREFIXES}{turtle}"), Format::TriG).unwrap()
}

/// Partitions that send everything through the wire format, and count it.
pub struct Metered {
    local: LocalShards,
    pub round_trips: AtomicUsize,
    pub requests: AtomicUsize,
    pub reply_bytes: AtomicUsize,
    /// The entries and terms that the partitions have looked at.
    pub work: AtomicUsize,
}

impl Shards for Metered {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        self.requests.fetch_add(requests.len(), Relaxed);
        let requests = postcard::from_bytes(&postcard::to_stdvec(&requests).unwrap()).unwrap();
        let replies = self.local.ask(requests)?;
        self.work.fetch_add(replies.iter().map(Reply::work).sum(), Relaxed);
        let replies = postcard::to_stdvec(&replies).unwrap();
        self.round_trips.fetch_add(1, Relaxed);
        self.reply_bytes.fetch_add(replies.len(), Relaxed);
        Ok(postcard::from_bytes(&replies).unwrap())
    }
}

/// Partitions whose estimates are random, so that the planner takes every kind of plan even for a tiny graph.
/// With one seed, a request always gets the same reply.
struct Misleading(Arc<Metered>, u64);

impl Shards for Misleading {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let seed =
            |request| xxhash_rust::xxh3::xxh3_64_with_seed(&postcard::to_stdvec(request).unwrap(), self.1);
        let (seeds, mut replies) = (Vec::from_iter(requests.iter().map(seed)), self.0.ask(requests)?);
        for (reply, mut random) in replies.iter_mut().zip(seeds.into_iter().map(fastrand::Rng::with_seed)) {
            let [triples, subjects, objects] = [(); 3].map(|()| 10_f64.powi(random.i32(0..8)));
            let figures =
                postcard::to_stdvec(&[triples, subjects.min(triples), objects.min(triples)]).unwrap();
            match reply {
                Reply::Estimate(estimate) => *estimate = postcard::from_bytes(&figures).unwrap(),
                Reply::CountLiterals(count) => *count = triples.sqrt() as u64,
                _ => {}
            }
        }
        Ok(replies)
    }
}

impl Metered {
    /// The closure of `nights` under equality, each night extending the last.
    pub fn build(nights: &[Chunk], partitions: usize, hub_entries_min: usize) -> Arc<Self> {
        Self::of(Self::versions(nights, partitions, hub_entries_min).pop().unwrap())
    }

    /// The same version, with the segments of each partition merged into one.
    pub fn merged(&self) -> Arc<Self> {
        let merged = |partition: &Partition| {
            let segment = Segment::merge(&partition.segments, u64::MAX, &std::env::temp_dir());
            Partition::new(partition.index, vec![segment.into()])
        };
        let partitions = self.local.partitions.iter().map(merged).collect();
        Self::of(LocalShards { layout: self.local.layout.clone(), partitions })
    }

    fn of(local: LocalShards) -> Arc<Self> {
        Arc::new(Self {
            local,
            round_trips: 0.into(),
            requests: 0.into(),
            reply_bytes: 0.into(),
            work: 0.into(),
        })
    }

    /// The same after each night.
    pub fn versions(nights: &[Chunk], partitions: usize, hub_entries_min: usize) -> Vec<LocalShards> {
        let (mut closure, mut versions) = (tessera_engine::StoredClosure::empty(partitions), Vec::new());
        for night in nights {
            let (input, tuning) = (
                Mutex::new(Some(night.clone())),
                Tuning { hub_entries_min, hub_subject_entries_min: hub_entries_min, ..Tuning::default() },
            );
            closure = closure
                .extend(&equality(), 1, tuning, || Ok(input.lock().unwrap().take()), |_, _, _| {})
                .unwrap();
            versions.push(LocalShards {
                layout: closure.header.layout.clone(),
                partitions: closure.partitions.clone(),
            });
        }
        versions
    }

    /// A reader that is given random estimates.
    pub fn misled_reader(self: &Arc<Self>, seed: u64) -> Closure {
        Closure::new(self.local.layout.clone(), self.misleading(seed))
    }

    pub fn misleading(self: &Arc<Self>, seed: u64) -> Arc<dyn Shards> {
        Arc::new(Misleading(self.clone(), seed))
    }

    /// A reader that has nothing cached.
    pub fn reader(self: &Arc<Self>) -> Closure {
        self.round_trips.store(0, Relaxed);
        self.reply_bytes.store(0, Relaxed);
        self.work.store(0, Relaxed);
        Closure::new(self.local.layout.clone(), self.clone())
    }
}

pub const LIMITS: Limits = Limits { memory_bytes: 64 << 20, proceed: &|| Ok(()) };

/// The lines of the answer in TSV, without the heading, or in N-Triples.
pub fn ask(closure: &Closure, view: View, limits: Limits, query: &str) -> Result<Vec<String>, Error> {
    let choose = |shape: ResultKind| {
        let wanted = ["text/tab-separated-values", "application/n-triples"];
        Ok::<_, Error>(shape.formats().iter().find(|(name, _)| wanted.contains(name)).unwrap().1)
    };
    let mut out = Vec::new();
    Query { text: &format!("{PREFIXES}{query}"), base_iri: None, view, dataset: &Default::default() }
        .answer(closure, limits, choose, &mut out)?;
    let heading = usize::from(query.starts_with("SELECT"));
    Ok(String::from_utf8(out).unwrap().lines().skip(heading).map(str::to_owned).collect())
}
