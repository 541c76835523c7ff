//! `tessera._native`: a closure in the memory of a Python process.
//!
//! It answers in the formats of the command line, so that `python/tessera` reads a cluster's answers with the same code.
#![cfg(feature = "wheel")]

mod interrupt;

use std::collections::HashMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::bail;
use pyo3::prelude::*;
use tessera_api::Prefixes;
use tessera_cli::commands::in_n_triples;
use tessera_cli::exit::bad_input;
use tessera_cli::host;
use tessera_cli::output::{Content, Output};
use tessera_engine::Tuning;
use tessera_proof::{Fact, Origin, Verdict};
use tessera_query::sparql::{Dataset, Limits, Query, ResultKind};
use tessera_query::{Form, View};
use tessera_rdf::{BadLines, Imports, Opening, Source};
use tessera_rules::{RuleFile, RuleSet};
use tessera_shacl::{ReportWriter, Shapes, Threads};

use crate::interrupt::{Stop, interruptible};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITIONS: usize = 64;
/// A round costs the square of the workers, so a small input gets only a few, and one more for so many bytes.
const WORKERS_MIN: usize = 4;
const BYTES_PER_WORKER: u64 = 4 << 20;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{PyClosure, imports, use_executable};
    #[pymodule_export]
    use crate::interrupt::{Error, InputError};

    #[pymodule_init]
    fn init(_module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        tessera_owl::install();
        Ok(())
    }
}

/// Names the `tessera` command, in whose processes documents and rules are then read.
#[pyfunction]
fn use_executable(path: PathBuf) {
    tessera_sandbox::use_executable(path);
}

/// The files that `files` import, and a message for each import that was not found.
#[pyfunction]
fn imports(py: Python, files: Vec<PathBuf>, trusted: Vec<PathBuf>) -> PyResult<(Vec<PathBuf>, Vec<String>)> {
    let Imports { found, missing } = interruptible(py, move |_| Ok(Imports::of(&files, &trusted)?))?;
    let message = |(iri, importer): (_, PathBuf)| {
        format!("not found, and left out: <{iri}>, which {} imports", importer.display())
    };
    Ok((found.into_iter().map(|(_, file)| file).collect(), missing.into_iter().map(message).collect()))
}

/// A complete closure, which never changes.
#[pyclass(frozen, name = "Closure")]
#[derive(Clone)]
struct PyClosure {
    stored: tessera_engine::StoredClosure,
    rules: Arc<RuleSet>,
    prefixes: Arc<Prefixes>,
    workers: Option<NonZero<usize>>,
    files_read: usize,
    bytes_read: u64,
}

#[pymethods]
impl PyClosure {
    #[new]
    fn empty(py: Python, rules: Vec<String>, workers: Option<NonZero<usize>>) -> PyResult<Self> {
        interruptible(py, move |_| {
            let files = RuleFile::resolve_all(&rules).map_err(bad_input)?;
            let rules = Arc::new(RuleSet::parse(&files).map_err(bad_input)?);
            let stored = tessera_engine::StoredClosure::empty(PARTITIONS);
            let prefixes = Arc::new(Prefixes::well_known());
            Ok(Self { stored, rules, prefixes, workers, files_read: 0, bytes_read: 0 })
        })
    }

    /// The closure of this one and `files`. The two share what they have in common. It comes with what the user must be told.
    fn extended(
        &self,
        py: Python,
        files: Vec<PathBuf>,
        graph: Option<String>,
    ) -> PyResult<(Self, Vec<String>)> {
        self.with(py, move |mut this, stop| {
            let source = Source::open(&files, BadLines::Refuse)?.without_patches()?;
            let source = source.after_files(this.files_read).in_graph(graph.as_deref())?;
            this.note(&files);
            // Nobody is there to start a rebuild.
            let tuning =
                Tuning { compress_terms: false, deletion_work_max: f64::INFINITY, ..Tuning::default() };
            let input = || Ok(if stop.load(Relaxed) { None } else { source.next_chunk()? });
            let workers = this.workers();
            match this.stored.extend_until(stop, &this.rules, workers, tuning, input, |_, _, _| {}) {
                Ok(stored) => Ok((Self { stored, ..this }, source.notices())),
                Err(tessera_engine::Error::Host(error)) => Err(bad_input(error)),
                Err(error) => Err(error.into()),
            }
        })
    }

    /// The answer as tab-separated values, or as N-Triples if it is a graph.
    fn query(&self, py: Python, text: String, infer: bool, canonical: bool) -> PyResult<String> {
        self.with(py, move |this, stop| {
            let view = match (infer, canonical) {
                (true, false) => View::Expanded,
                (true, true) => View::Canonical,
                (false, false) => View::Asserted,
                (false, true) => {
                    return Err(bad_input("infer=False sees no cliques, so it excludes canonical=True"));
                }
            };
            let text = &Prefixes::well_known().declare_in(&text);
            let query =
                Query { text, base_iri: Some(tessera_query::BASE_IRI), view, dataset: &Dataset::default() };
            let memory_bytes = host::memory_budget_bytes() as usize;
            let choose = |shape: ResultKind| {
                let is_wanted = |name| matches!(name, "text/tab-separated-values" | "application/n-triples");
                Ok(shape.formats().iter().find(|(name, _)| is_wanted(name)).expect("each shape has one").1)
            };
            let (limits, mut answer) = (Limits { memory_bytes, proceed: &|| stop.check() }, Vec::new());
            match query.answer(&this.reader(stop), limits, choose, &mut answer) {
                Err(tessera_query::Error::BadQuery(why)) => Err(bad_input(why)),
                outcome => Ok(outcome.map(|()| String::from_utf8(answer))??),
            }
        })
    }

    /// The proof as JSON.
    fn explain(&self, py: Python, terms: [String; 3]) -> PyResult<String> {
        self.with(py, move |this, stop| {
            let [subject, predicate, object] = terms.each_ref().map(|term| this.canonical(term));
            let (fact, closure) = ([subject?, predicate?, object?], this.reader(stop));
            let proof = match tessera_proof::explain(&closure, &this.rules, &fact)? {
                Verdict::Proved(proof) => proof,
                Verdict::Unfounded => bail!("the closure has the fact, but it has no proof"),
                Verdict::Absent => return Err(bad_input(format!("{} does not hold", fact.join(" ")))),
            };
            let leaves = Vec::from_iter(proof.leaves().map(|fact| fact.each_ref().map(String::as_bytes)));
            let origins = closure
                .graphs_holding(&leaves)?
                .into_iter()
                .map(|held| Origin { batch: None, graphs: held.into_iter().map(|it| it.graph).collect() });
            Ok(proof.to_json(&HashMap::<Fact, _>::from_iter(proof.leaves().cloned().zip(origins))))
        })
    }

    /// The report as Turtle.
    fn validate(&self, py: Python, shapes: Vec<PathBuf>, infer: bool) -> PyResult<String> {
        self.with(py, move |this, stop| {
            if shapes.is_empty() {
                return Err(bad_input("give some shapes: only a cluster has standing ones"));
            }
            let shapes = &Shapes::parse(&tessera_cli::shapes::read(&shapes, &[])?).map_err(bad_input)?;
            let (closure, memory_bytes) = (&this.reader(stop), host::memory_budget_bytes() as usize);
            let (view, mut report) = (if infer { View::Canonical } else { View::Asserted }, Vec::new());
            let threads = Threads { shapes, closure, view, threads: this.workers(), memory_bytes };
            threads.report(ReportWriter::start(&mut report)?)?;
            Ok(String::from_utf8(report)?)
        })
    }

    fn export(&self, py: Python, path: PathBuf, canonical: bool) -> PyResult<()> {
        self.with(py, move |this, stop| {
            let form = if canonical { Form::Canonical } else { Form::Expanded };
            let mut output = Output::create(&path, Content::Triples)?;
            this.reader(stop).export(form, this.workers(), &mut stop.watch(&mut output))?;
            output.finish()
        })
    }
}

impl PyClosure {
    fn with<T: Send + 'static>(
        &self,
        py: Python,
        work: impl FnOnce(Self, &Stop) -> anyhow::Result<T> + Send + 'static,
    ) -> PyResult<T> {
        let this = self.clone();
        interruptible(py, move |stop| work(this, stop))
    }

    /// What is wrong with a file shows when it is parsed.
    fn note(&mut self, files: &[PathBuf]) {
        self.files_read += files.len();
        for file in files.iter().filter(|file| file.is_file()) {
            self.bytes_read += file.metadata().map_or(0, |found| found.len());
            for (prefix, namespace) in Opening::of_file(file).unwrap_or_default().prefixes() {
                Arc::make_mut(&mut self.prefixes).0.entry(prefix).or_insert(namespace);
            }
        }
    }

    fn workers(&self) -> usize {
        let useful = WORKERS_MIN + (self.bytes_read / BYTES_PER_WORKER) as usize;
        self.workers.map_or(host::cores().min(useful), NonZero::get).min(PARTITIONS)
    }

    fn reader(&self, stop: &Stop) -> tessera_query::Closure {
        stop.reader_of(self.stored.clone())
    }

    fn canonical(&self, term: &str) -> anyhow::Result<String> {
        let parsed = in_n_triples(term, &self.prefixes)?.parse::<oxrdf::Term>();
        Ok(parsed.map_err(|error| bad_input(format!("{term} is not a term: {error}")))?.to_string())
    }
}
