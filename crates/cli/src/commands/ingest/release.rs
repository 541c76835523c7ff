//! `ingest --replace`: a release of an ontology, with its imports.
//!
//! The imports are saved first, and then the file itself, whose record names their graphs. A node adds any other imports that it
//! finds in a replacement, however that was sent. From those records it follows
//! which imports no release has any more, even if no run has published them. The same command finishes any of these steps.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::{Batch, ListedBatch};
use tessera_client::Target;
use tessera_rdf::Format;

use super::ids::{Choice, IMPORT_PREFIX};
use super::{Ingest, Upload};
use crate::exit::bad_input;
use crate::parallel::in_parallel;

impl Ingest {
    pub(super) fn save_release(&self) -> anyhow::Result<()> {
        let (file, imports) = self.uploads.split_last().expect("a replacement is of one file");
        let imports = self.permitted(file, imports)?;
        self.check_no_mixing(file, &imports)?;
        in_parallel(&imports, self.args.jobs, |import| self.save(import).map(drop))?;
        let saved = self.save(file)?;
        if self.args.imports.are_followed_in(&file.path) {
            self.empty_dropped_imports(file, &saved)
        } else {
            Ok(())
        }
    }

    /// Under a used id the file itself changes nothing, so its imports must not either.
    fn check_no_mixing(&self, file: &Upload, imports: &[&Upload]) -> anyhow::Result<()> {
        let Some(id) = &file.id else { return Ok(()) };
        if self.client.batch(id)?.is_none() {
            return Ok(());
        }
        for import in imports {
            if let Choice::Send(_) = self.choose_id(import)? {
                let name = import.path.display();
                return Err(bad_input(format!(
                    "batch {id} was saved before, and {name} is not what its graph holds now. Give a new --id"
                )));
            }
        }
        Ok(())
    }

    fn empty_dropped_imports(&self, file: &Upload, saved: &Batch) -> anyhow::Result<()> {
        for (graph, import) in dropped_imports(&self.client.replacements()?, file, saved) {
            let id = format!("dropped-{import}");
            let target = Target { graph: Some(graph), replace: true, ..Target::from(&id) };
            if !self.client.upload_text(target, Format::NTriples, |_| Ok(()))?.already {
                self.progress.line(format!("<{graph}> is no longer imported, and is emptied by batch {id}"));
            }
        }
        Ok(())
    }
}

/// Whether an import has replaced its graph by this batch.
pub(super) fn is_import(replacement: &ListedBatch) -> bool {
    replacement.batch.batch.starts_with(IMPORT_PREFIX)
}

/// The graphs that some release of the graph of `file` has imported, that no graph's latest release imports, directly or not,
/// and that nobody has replaced by hand. Each comes with the id of the batch that filled it. `saved` is that of `file`.
fn dropped_imports<'a>(
    replacements: &'a [ListedBatch],
    file: &'a Upload,
    saved: &Batch,
) -> BTreeMap<&'a str, &'a str> {
    let mut live = Vec::from_iter(replacements.iter().filter(|it| it.withdrawn.is_none()));
    live.sort_by_key(|it| it.batch.sequence);
    let mut latest = BTreeMap::new();
    latest.extend(live.into_iter().map(|it| (it.source.graph.as_deref(), it)));
    let with_their_imports = |releases: Vec<&'a ListedBatch>| {
        let (mut graphs, mut unread) = (BTreeSet::new(), releases);
        while let Some(release) = unread.pop() {
            let new = release.source.imports.iter().filter(|iri| graphs.insert(*iri));
            unread.extend(new.filter_map(|iri| latest.get(&Some(iri.as_str())).filter(|it| is_import(it))));
        }
        graphs
    };
    let others = latest.values().copied().filter(|it| !is_import(it) && it.batch != *saved);
    let mut wanted = with_their_imports(others.collect());
    // Of this release, only the imports count whose files were found.
    wanted.extend(&file.imports);
    let releases = replacements.iter().filter(|it| it.source.graph.as_deref() == file.named_graph());
    let unwanted = with_their_imports(releases.collect()).into_iter().filter(|iri| !wanted.contains(iri));
    let filled = unwanted.filter_map(|iri| Some((iri.as_str(), *latest.get(&Some(iri.as_str()))?)));
    filled.filter(|(_, it)| is_import(it)).map(|(iri, it)| (iri, it.batch.batch.as_str())).collect()
}
