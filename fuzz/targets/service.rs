//! Whatever another endpoint answers to a `SERVICE` is refused, or gives terms that read back as themselves.
#![no_main]

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};

use tessera_query::{
    Aliases, CliqueRanges, Closure, Error, Estimate, Reply, Request, ServiceCall, Shards, Upstream, View,
};
use tessera_rdf::{Format, parse_document};
use tessera_store::Id;

static CLOSURE: LazyLock<Closure> = LazyLock::new(|| tessera_fuzz::close(&Default::default()).closure());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for media_type in ["application/sparql-results+json", "application/sparql-results+xml"] {
        let closure = CLOSURE.through(Arc::new(Endpoint { media_type, answer: Mutex::new(bytes.into()) }));
        let query = "CONSTRUCT { :s :p ?x, ?y } { SERVICE :endpoint { ?x :p [] OPTIONAL { ?x :q ?y } } }";
        match tessera_fuzz::ask(&closure, query) {
            Ok(triples) => drop(parse_document(&triples, Format::NTriples).expect(&triples)),
            Err(error) => assert!(matches!(error, Error::Service(_) | Error::Cancelled), "{error}"),
        }
    }
});

struct Endpoint {
    media_type: &'static str,
    answer: Mutex<Vec<u8>>,
}

impl Shards for Endpoint {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        CLOSURE.ask(requests)
    }

    fn upstream(&self) -> Option<&dyn Upstream> {
        Some(self)
    }
}

impl Upstream for Endpoint {
    fn hub_sizes(&self) -> BTreeMap<Id, u64> {
        BTreeMap::new()
    }

    fn aliases(&self) -> (Aliases, CliqueRanges) {
        CLOSURE.aliases_and_ranges().unwrap().clone()
    }

    fn named_graphs(&self) -> Vec<Id> {
        Vec::new()
    }

    fn fetch_estimates(&self, _: View, patterns: Vec<[Option<Id>; 3]>) -> Vec<Estimate> {
        vec![Estimate::default(); patterns.len()]
    }

    fn service(&self, call: ServiceCall) -> Result<Vec<u8>, Error> {
        Ok(match call {
            ServiceCall::Read => std::mem::take(&mut self.answer.lock().unwrap()),
            _ => self.media_type.into(),
        })
    }
}
