//! `tessera._native`: a closure in the memory of a Python process.
//!
//! It answers in the formats of the command line, so that `python/tessera` reads a cluster's answers with the same code.
#![cfg(feature = "wheel")]

mod interrupt;

use std::cell::Cell;
use std::collections::HashMap;
use std::io::{BufWriter, Seek, Write};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::bail;
use pyo3::prelude::*;
use tessera_api::Prefixes;
use tessera_cli::commands::{Destination, Part, in_n_triples};
use tessera_cli::exit::bad_input;
use tessera_cli::host;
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
            let mut answer = Vec::new();
            this.answer(
                stop,
                &text,
                view(infer, canonical)?,
                Destination::new("-".as_ref()).accept(),
                &mut answer,
            )?;
            Ok(String::from_utf8(answer)?)
        })
    }

    /// Writes the answer in the format that the name of `path` says.
    fn save(&self, py: Python, text: String, path: PathBuf, infer: bool, canonical: bool) -> PyResult<()> {
        self.with(py, move |this, stop| {
            let (destination, mut answer) = (Destination::new(&path), tempfile::tempfile()?);
            let media_type =
                this.answer(stop, &text, view(infer, canonical)?, destination.accept(), &mut answer)?;
            let mut output = destination.open(media_type)?;
            answer.rewind()?;
            std::io::copy(&mut answer, &mut stop.watch(&mut output))?;
            output.finish()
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

    fn export(
        &self,
        py: Python,
        path: PathBuf,
        canonical: bool,
        part: (bool, bool, Vec<String>),
    ) -> PyResult<()> {
        self.with(py, move |this, stop| {
            let (form, (asserted, inferred, graphs)) =
                (if canonical { Form::Canonical } else { Form::Expanded }, part);
            Part { asserted, inferred, graphs }.write(form, &path, |what, output| {
                Ok(this.reader(stop).dump(what, this.workers(), &mut stop.watch(output)).map(drop)?)
            })
        })
    }
}

fn view(infer: bool, canonical: bool) -> anyhow::Result<View> {
    match (infer, canonical) {
        (true, false) => Ok(View::Expanded),
        (true, true) => Ok(View::Canonical),
        (false, false) => Ok(View::Asserted),
        (false, true) => Err(bad_input("infer=False sees no cliques, so it excludes canonical=True")),
    }
}

impl PyClosure {
    /// Writes the answer in a format to `accept`, and names that.
    fn answer(
        &self,
        stop: &Stop,
        text: &str,
        view: View,
        accept: &str,
        out: impl Write,
    ) -> anyhow::Result<&'static str> {
        let text = &Prefixes::well_known().declare_in(text);
        let query =
            Query { text, base_iri: Some(tessera_query::BASE_IRI), view, dataset: &Dataset::default() };
        let (memory_bytes, chosen) = (host::memory_budget_bytes() as usize, Cell::new(""));
        let choose = |shape: ResultKind| {
            let found = shape.formats().iter().find(|it| accept.split(", ").any(|name| name == it.0));
            let unfit = || tessera_query::Error::BadQuery(format!("this query has no answer in {accept}"));
            found.inspect(|it| chosen.set(it.0)).map(|it| it.1).ok_or_else(unfit)
        };
        let (limits, mut out) = (Limits { memory_bytes, proceed: &|| stop.check() }, BufWriter::new(out));
        match query.answer(&self.reader(stop), limits, choose, &mut out) {
            Err(tessera_query::Error::BadQuery(why)) => Err(bad_input(why)),
            outcome => Ok(outcome.map(|()| out.flush())?.map(|()| chosen.get())?),
        }
    }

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
