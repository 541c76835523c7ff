//! Empties the graphs of the imports that a release no longer has.
//!
//! The records of the replacements tell which those may be. The cluster, which sees all graphs and drafts, refuses to empty one that is still needed.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::{Batch, DROPPED_PREFIX, ListedBatch, Part};
use tessera_client::{Error, Target};
use tessera_rdf::Format;

use super::{Ingest, Upload};

impl Ingest {
    pub(super) fn empty_dropped_imports(&self, file: &Upload, release: &str) -> anyhow::Result<()> {
        let (replacements, delivery) =
            (self.client.replacements()?, self.delivery(Part::Dropped, Some(release)));
        for (graph, import) in dropped_imports(&replacements, file, true) {
            let first = format!("{DROPPED_PREFIX}{}", import.batch.replace('~', "-"));
            let mut ids =
                std::iter::once(first.clone()).chain((2..u64::MAX).map(|count| format!("{first}-{count}")));
            let id = ids
                .find(|id| !replacements.iter().any(|it| it.batch.batch == *id))
                .expect("they have no end");
            let target =
                Target { graph: Some(graph), replace: true, delivery: Some(&delivery), ..Target::from(&id) };
            self.progress.line(match self.client.upload_text(target, Format::NTriples, |_| Ok(())) {
                Ok(_) => format!("<{graph}> is no longer imported, and is emptied by batch {id}"),
                Err(Error::Refused(problem)) if problem.status == 409 => {
                    format!("this release does not import <{graph}>, but that stays: {}", problem.detail)
                }
                Err(error) => return Err(error.into()),
            });
        }
        Ok(())
    }
}

/// The last replacement of each graph.
pub(super) fn latest(replacements: &[ListedBatch]) -> BTreeMap<Option<&str>, &ListedBatch> {
    let mut live = Vec::from_iter(replacements.iter().filter(|it| it.withdrawn.is_none()));
    live.sort_by_key(|it| it.batch.sequence);
    let mut latest = BTreeMap::new();
    latest.extend(live.into_iter().map(|it| (it.source.graph.as_deref(), it)));
    latest
}

fn is_import(listed: &ListedBatch) -> bool {
    listed.source.part(&listed.batch.batch) == Part::Import
}

/// The graphs `unread`, and those that they import by any of these `records`, directly or not.
fn with_their_imports<'a>(mut unread: Vec<&'a String>, records: &[&'a ListedBatch]) -> BTreeSet<&'a String> {
    let mut graphs = BTreeSet::new();
    while let Some(iri) = unread.pop() {
        if graphs.insert(iri) {
            let own = records.iter().filter(|it| is_import(it) && it.source.graph.as_ref() == Some(iri));
            unread.extend(own.flat_map(|it| &it.source.imports));
        }
    }
    graphs
}

/// Whether the latest release of a `graph` has this `import`, directly or not.
pub(super) fn still_imports(replacements: &[ListedBatch], graph: Option<&str>, import: &Upload) -> bool {
    let latest = latest(replacements);
    let direct = latest.get(&graph).iter().flat_map(|it| &it.source.imports).collect();
    let all = with_their_imports(direct, &Vec::from_iter(latest.values().copied()));
    import.graph.as_ref().is_some_and(|iri| all.contains(iri))
}

/// The graphs that some release of the graph of `file` has imported, that no graph's latest release imports, directly or not,
/// and that nobody has replaced by hand. Each comes with the batch that filled it. Until `file` is saved, this
/// is what it would drop.
pub(super) fn dropped_imports<'a>(
    replacements: &'a [ListedBatch],
    file: &'a Upload,
    is_saved: bool,
) -> BTreeMap<&'a str, &'a Batch> {
    let (latest, all) = (latest(replacements), Vec::from_iter(replacements));
    let is_own = |it: &&ListedBatch| it.source.graph.as_deref() == file.named_graph();
    let in_force = latest.values().filter(|it| !is_import(it) && (is_saved || !is_own(it)));
    // The file's own record may be from when its imports had others.
    let in_force =
        in_force.filter(|it| !file.derived_id.get().is_some_and(|id| it.batch.batch.starts_with(id)));
    // A record also lists what its imports imported at the time. Whether it needs those itself is for the cluster to say.
    let nested = replacements.iter().filter(|it| is_saved && is_import(it)).flat_map(|it| &it.source.imports);
    let nested = BTreeSet::from_iter(nested);
    // An import whose file was not found is still an import.
    let roots = in_force
        .flat_map(|it| &it.source.imports)
        .filter(|iri| !nested.contains(iri))
        .chain(&file.missing_imports)
        .collect();
    let mut wanted = with_their_imports(roots, &Vec::from_iter(latest.values().copied()));
    wanted.extend(&file.imports);
    // What a new one of those imports is not known, so it may be any import of the releases that did not have it.
    let unknown = Vec::from_iter(
        file.missing_imports
            .iter()
            .filter(|iri| latest.get(&Some(iri.as_str())).is_none_or(|it| it.batch.triples == 0)),
    );
    let releases = replacements
        .iter()
        .filter(|it| is_own(it) && unknown.iter().all(|iri| it.source.imports.contains(iri)));
    let ever_imported = with_their_imports(releases.flat_map(|it| &it.source.imports).collect(), &all);
    let filled = ever_imported
        .difference(&wanted)
        .filter_map(|iri| Some((iri.as_str(), *latest.get(&Some(iri.as_str()))?)));
    filled.filter(|(_, it)| is_import(it)).map(|(iri, it)| (iri, &it.batch)).collect()
}
