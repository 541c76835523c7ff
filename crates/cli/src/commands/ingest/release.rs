//! `ingest --replace`: a release of an ontology, with its imports.
//!
//! The imports are saved first, and then the file itself, whose record names their graphs. From those records it follows
//! which imports no release has any more, even if no run has published them. The same command finishes any of these steps.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::ListedBatch;
use tessera_client::Target;
use tessera_rdf::Format;

use super::ids::{Choice, IMPORT_PREFIX};
use super::{Ingest, Upload};
use crate::exit::bad_input;
use crate::parallel::in_parallel;

impl Ingest {
    pub(super) fn save_release(&self) -> anyhow::Result<()> {
        let (file, imports) = self.uploads.split_last().expect("a replacement is of one file");
        self.check_no_mixing(file, imports)?;
        in_parallel(imports, self.args.jobs, |import| self.save(import))?;
        self.save(file)?;
        if self.args.imports.are_followed_in(&file.path) { self.empty_dropped_imports(file) } else { Ok(()) }
    }

    /// Under a used id the file itself changes nothing, so its imports must not either.
    fn check_no_mixing(&self, file: &Upload, imports: &[Upload]) -> anyhow::Result<()> {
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

    fn empty_dropped_imports(&self, file: &Upload) -> anyhow::Result<()> {
        for (graph, import) in dropped_imports(&self.client.replacements()?, file.named_graph()) {
            let id = format!("dropped-{import}");
            let target = Target { graph: Some(graph), replace: true, ..Target::from(&id) };
            if !self.client.upload_text(target, Format::NTriples, |_| Ok(()))?.already {
                self.progress.line(format!("<{graph}> is no longer imported, and is emptied by batch {id}"));
            }
        }
        Ok(())
    }
}

/// The graphs that some release of `graph` has imported, that no graph's latest release imports, and that nobody has
/// replaced by hand. Each comes with the id of the batch that filled it.
fn dropped_imports<'a>(replacements: &'a [ListedBatch], graph: Option<&str>) -> BTreeMap<&'a str, &'a str> {
    let mut live = Vec::from_iter(replacements.iter().filter(|it| it.withdrawn.is_none()));
    live.sort_by_key(|it| it.batch.sequence);
    let mut latest = BTreeMap::new();
    latest.extend(live.into_iter().map(|it| (it.source.graph.as_deref(), it)));
    let wanted = BTreeSet::from_iter(latest.values().flat_map(|it| &it.source.imports));
    let releases = replacements.iter().filter(|it| it.source.graph.as_deref() == graph);
    let unwanted = releases.flat_map(|it| &it.source.imports).filter(|iri| !wanted.contains(iri));
    let filled = unwanted
        .filter_map(|iri| Some((iri.as_str(), latest.get(&Some(iri.as_str()))?.batch.batch.as_str())));
    filled.filter(|(_, id)| id.starts_with(IMPORT_PREFIX)).collect()
}
