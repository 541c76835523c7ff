//! A generated graph as work for a cluster: its nights to send, and its known answers to check.

use std::io::{self, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, ensure};
use serde_json::Value;
use tessera_client::{Client, Query};
use tessera_generate::{Expectation, Graph, Part};
use tessera_rdf::Format;

use crate::parallel::in_parallel;
use crate::progress::Progress;
use crate::units::{count, size};

/// A smaller part would be more overhead than work.
const PART_TRIPLES_MIN: u64 = 50_000;
/// Few enough that no node turns a query away.
const QUERIES_AT_ONCE: usize = 2;

pub struct Workload {
    pub graph: Graph,
    name: String,
}

impl Workload {
    pub fn new(graph: Graph) -> Self {
        Self { name: format!("generated-{}-seed-{}", graph.triples(0), graph.seed()), graph }
    }

    pub fn batch_id(&self, night: u32, part: usize) -> String {
        format!("{}-night-{night}-part-{part}", self.name)
    }

    /// Saves `night` as up to `parts` batches, and as many patches if it deletes, generated while they are sent.
    pub fn ingest(&self, client: &Client, night: u32, parts: u32, progress: &Progress) -> anyhow::Result<()> {
        let triples = self.graph.triples(night);
        let parts = (triples / PART_TRIPLES_MIN).clamp(1, parts.into()) as u32;
        let parts: Vec<_> = Part::all(parts).enumerate().collect();
        let (sent_bytes, saved_triples) = (AtomicU64::new(0), AtomicU64::new(0));
        let on_write = |bytes| {
            let sent = size(sent_bytes.fetch_add(bytes, Relaxed) + bytes);
            progress.show(format!("night {night}: sending {} triples, {sent} so far", count(triples)), None);
        };
        in_parallel(&parts, parts.len(), |&(index, part)| {
            let text = |body: &mut dyn Write| self.graph.write(night, part, Watched { body, on_write });
            let saved = client.upload_lines((&self.batch_id(night, index)).into(), text)?;
            saved_triples.fetch_add(saved.batch.triples, Relaxed);
            Ok(())
        })?;
        // A night adds a few of the triples that it deletes, so the closure depends on which is saved last.
        if self.graph.deletes_in(night) {
            in_parallel(&parts, parts.len(), |&(index, part)| {
                let patch = |body: &mut dyn Write| self.graph.write_deletions(night, part, body);
                client.upload_text(
                    &format!("{}-deletions", self.batch_id(night, index)),
                    Format::Patch,
                    patch,
                )?;
                Ok(())
            })?;
        }
        let saved = saved_triples.into_inner();
        ensure!(saved == triples, "night {night} has {triples} triples, but {saved} were acknowledged");
        Ok(())
    }

    /// Fails unless `version` answers as the closure of the nights up to `night` must. Gives the number of queries.
    pub fn check(
        &self,
        client: &Client,
        night: u32,
        version: u64,
        progress: &Progress,
    ) -> anyhow::Result<usize> {
        let (expectations, wrong) = (self.graph.expectations(night), Mutex::new(Vec::new()));
        in_parallel(&expectations, QUERIES_AT_ONCE, |Expectation { name, query, answer }| {
            progress.show(format!("checking version {version}: {name}"), None);
            let found = ask(client, query, version).with_context(|| format!("asking for {name}"))?;
            let expected = serde_json::to_string(answer)?;
            if found != expected {
                let complaint = format!("{name}: expected {expected}, got {found}\n  {query}");
                wrong.lock().expect("no panic while listing").push(complaint);
            }
            Ok(())
        })?;
        let wrong = wrong.into_inner().expect("no panic while listing");
        ensure!(
            wrong.is_empty(),
            "version {version} gives {} WRONG ANSWERS:\n{}",
            wrong.len(),
            wrong.join("\n")
        );
        Ok(expectations.len())
    }
}

/// The result of an `ASK`, or the value of `?n` in the only row.
fn ask(client: &Client, query: &str, version: u64) -> anyhow::Result<String> {
    let query = Query { query: query.into(), version: Some(version), ..Query::default() };
    let answer: Value = serde_json::from_reader(client.query(&query, "application/sparql-results+json")?)?;
    Ok(match answer["results"]["bindings"].as_array().map(Vec::as_slice) {
        None => answer["boolean"].to_string(),
        Some([row]) => row["n"]["value"].as_str().unwrap_or("no count").to_owned(),
        Some(rows) => format!("{} rows", rows.len()),
    })
}

struct Watched<'a, F> {
    body: &'a mut dyn Write,
    on_write: F,
}

impl<F: Fn(u64)> Write for Watched<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.body.write(bytes).inspect(|&written| (self.on_write)(written as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.body.flush()
    }
}
