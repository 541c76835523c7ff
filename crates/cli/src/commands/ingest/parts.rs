//! Applies a file anew in only some of its graphs, so that the edits of the others stay.
//!
//! What one reset has taken goes back as one batch, whose id names that reset. So the same command again finds it saved.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use tessera_api::{Later, Resets};
use tessera_client::Target;
use tessera_rdf::{Action, BadLines, Chunk, Format, Scope, Source, UNNAMED_GRAPH};

use super::{Ingest, Upload};

/// So many fit in a request, however long their IRIs are.
const GRAPHS_PER_REQUEST: usize = 500;

/// The graphs of a file that one batch was the last to make it due in.
pub(super) struct FilePart<'a> {
    /// That of the batch which fills them again.
    id: String,
    pub cause: &'a Later,
    pub graphs: BTreeSet<&'a str>,
}

/// What these `resets` have taken of the batch `id`.
pub(super) fn parts_of<'a>(id: &str, resets: &'a Resets) -> Vec<FilePart<'a>> {
    let mut parts = BTreeMap::new();
    for (graph, later) in resets {
        let Some(cause) = later.iter().rfind(|it| it.bearing.is_due()) else { continue };
        let new = || FilePart { id: part_id(id, cause), cause, graphs: BTreeSet::new() };
        parts.entry(cause.saved_ms).or_insert_with(new).graphs.insert(graph);
    }
    parts.into_values().collect()
}

fn part_id(id: &str, cause: &Later) -> String {
    format!("{id}-after{}", cause.saved_ms)
}

impl Ingest {
    /// For each graph of a file, what has come since the batch `id` or a part of it went there.
    pub(super) fn resets(&self, upload: &Upload, id: &str) -> anyhow::Result<Resets> {
        let mut resets = match self.client.resets(id, &[])? {
            Some(resets) => resets,
            None => self.resets_of(id, &Vec::from_iter(self.graphs_of(upload)?))?,
        };
        let mut saved = self.client.batches_beginning(&format!("{id}-after"))?;
        saved.retain(|it| it.withdrawn.is_none());
        saved.sort_by_key(|it| it.batch.sequence);
        let filled_by = |resets: &Resets, part: &str| {
            let is_cause = |it: &Later| it.bearing.is_due() && part_id(id, it) == part;
            Vec::from_iter(resets.iter().filter(|it| it.1.iter().any(is_cause)).map(|it| it.0.clone()))
        };
        while let Some(at) = saved.iter().rposition(|it| !filled_by(&resets, &it.batch.batch).is_empty()) {
            let part = saved.remove(at).batch.batch;
            resets.extend(self.resets_of(&part, &filled_by(&resets, &part))?);
        }
        Ok(resets)
    }

    fn resets_of(&self, id: &str, graphs: &[String]) -> anyhow::Result<Resets> {
        let mut resets = Resets::new();
        for graphs in graphs.chunks(GRAPHS_PER_REQUEST) {
            resets.extend(self.client.resets(id, graphs)?.into_iter().flatten());
        }
        Ok(resets)
    }

    pub(super) fn send_part(
        &self,
        upload: &Upload,
        part: &FilePart<'_>,
        repeats: (&str, u64),
    ) -> anyhow::Result<()> {
        let is_patch = self.format_of(upload)?.0 == Format::Patch;
        let is_filtered = self.args.skip_bad_lines && self.has_lines(upload)?;
        let target = Target {
            again: Some(self.derived_id(upload)?),
            repeats: Some(repeats),
            ..self.target(upload, &part.id)
        };
        let saved = self.client.upload_text(
            target,
            if is_patch { Format::Patch } else { Format::NQuads },
            |body| {
                let source = Source::open(std::slice::from_ref(&upload.path), BadLines::Skip)?
                    .in_graph(upload.named_graph())?;
                while let Some(chunk) = source.next_chunk()? {
                    write_rows(
                        &chunk.only_in(|iri| part.graphs.contains(iri)),
                        (is_patch, is_filtered),
                        body,
                    )?;
                }
                upload.stamp.check_path(&upload.path)
            },
        )?;
        self.report(upload, &saved)
    }
}

/// Blank nodes get the labels with which the whole file is sent, so those that several graphs share stay shared.
fn write_rows(chunk: &Chunk, (is_patch, is_filtered): (bool, bool), out: &mut dyn Write) -> io::Result<()> {
    let (scope, unnamed, mut text) = (Scope::of_file(0).label(b""), format!("<{UNNAMED_GRAPH}>"), Vec::new());
    for (action, graph, triples) in chunk.changes() {
        for triple in triples {
            if is_patch {
                text.extend(if action == Action::Add { b"A " } else { b"D " });
            }
            let terms = triple.iter().map(|&at| chunk.terms.get(at as usize));
            for term in terms.chain([chunk.graph(graph).unwrap_or(unnamed.as_bytes())]) {
                match term.strip_prefix(&scope[..]).filter(|_| !is_filtered) {
                    Some(label) => text.extend(b"_:".iter().chain(label)),
                    None => text.extend(term),
                }
                text.push(b' ');
            }
            text.extend(b".\n");
        }
    }
    out.write_all(&text)
}
