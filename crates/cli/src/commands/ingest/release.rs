//! `ingest --replace`: a release of an ontology, with its imports.
//!
//! The imports are saved first, and then the file itself, whose record names their graphs. A node adds any other imports that it
//! finds in a replacement, however that was sent. From those records it follows
//! which imports no release has any more, even if no run has published them. The same command finishes any of these steps.
//!
//! An import fills or empties its graph on condition that no batch has come to need that graph since it was judged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use tessera_api::{Batch, BatchKind, DROPPED_PREFIX, IMPORT_PREFIX, ListedBatch};
use tessera_client::Target;
use tessera_rdf::Format;

use super::ids::Choice;
use super::{Ingest, Upload};
use crate::exit::bad_input;
use crate::parallel::in_parallel;

/// How often a step is judged anew because another command has come between.
const TRIES_MAX: usize = 20;

impl Ingest {
    pub(super) fn save_release(&self) -> anyhow::Result<()> {
        let (file, imports) = self.uploads.split_last().expect("a replacement is of one file");
        let drops_imports = self.args.imports.are_followed_in(&file.path);
        let mut filled = until_undisturbed(|| {
            let (imports, since) = self.permitted(file, imports)?;
            self.check_no_mixing(file, &imports)?;
            let replacements = if drops_imports { self.client.replacements()? } else { Vec::new() };
            let dropped = Vec::from_iter(dropped_imports(&replacements, file, false).into_keys());
            self.check_tenths(file, &imports, &dropped)?;
            self.save_imports(&imports, since).map(Some)
        })?;
        let saved = self.save(file, None)?;
        // Until now no record has told other commands that these imports are needed.
        until_undisturbed(|| {
            if filled.is_empty() || !has_lost_import(&self.client.replacements()?, file, &saved, &filled) {
                return Ok(Some(()));
            }
            let (imports, since) = self.permitted(file, imports)?;
            filled = self.save_imports(&imports, since)?;
            Ok(None)
        })?;
        if drops_imports {
            until_undisturbed(|| self.empty_dropped_imports(file).map(Some))?;
        }
        Ok(())
    }

    /// Gives the batch that fills each graph.
    fn save_imports<'a>(&self, imports: &[&'a Upload], since: u64) -> anyhow::Result<Filled<'a>> {
        let filled = Mutex::new(Filled::new());
        in_parallel(imports, self.args.jobs, |&import| {
            let batch = self.save(import, Some(since))?;
            filled.lock().expect("no panic while it is held").insert(import.named_graph(), batch);
            Ok(())
        })?;
        Ok(filled.into_inner().expect("no panic while it is held"))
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

    fn empty_dropped_imports(&self, file: &Upload) -> anyhow::Result<()> {
        if dropped_imports(&self.client.replacements()?, file, true).is_empty() {
            return Ok(());
        }
        // A record may lack imports, so the records alone can only tell that nothing is to be emptied.
        let replacements = self.client.replacements_with_all_imports()?;
        let since = replacements.iter().map(|it| it.batch.sequence).max();
        for (graph, import) in dropped_imports(&replacements, file, true) {
            if let Some(Batch { batch, .. }) = self.added_by_hand(&[graph], import.sequence)? {
                self.progress.line(format!(
                    "<{graph}> is no longer imported, but stays: batch {batch} has added to it"
                ));
                continue;
            }
            let id = format!("{DROPPED_PREFIX}{}", import.batch);
            let target = Target { graph: Some(graph), replace: true, since, ..Target::from(&id) };
            if !self.client.upload_text(target, Format::NTriples, |_| Ok(()))?.already {
                self.progress.line(format!("<{graph}> is no longer imported, and is emptied by batch {id}"));
            }
        }
        Ok(())
    }
}

type Filled<'a> = BTreeMap<Option<&'a str>, Batch>;

/// Repeats a `step` while it gives nothing, or the cluster says that a batch has come between its judging and its saving.
fn until_undisturbed<T>(mut step: impl FnMut() -> anyhow::Result<Option<T>>) -> anyhow::Result<T> {
    for _ in 0..TRIES_MAX {
        match step() {
            Ok(Some(done)) => return Ok(done),
            Err(error) if error.downcast_ref().and_then(tessera_client::Error::status) != Some(412) => {
                return Err(error);
            }
            _ => {}
        }
    }
    anyhow::bail!("other commands keep changing the graphs of the imports. Run this one again")
}

/// The last replacement of each graph.
fn latest(replacements: &[ListedBatch]) -> BTreeMap<Option<&str>, &ListedBatch> {
    let mut live = Vec::from_iter(replacements.iter().filter(|it| it.withdrawn.is_none()));
    live.sort_by_key(|it| it.batch.sequence);
    let mut latest = BTreeMap::new();
    latest.extend(live.into_iter().map(|it| (it.source.graph.as_deref(), it)));
    latest
}

/// Whether the release that was `saved` is in force, but the graph of an import has been emptied, or replaced before it.
fn has_lost_import(replacements: &[ListedBatch], file: &Upload, saved: &Batch, filled: &Filled) -> bool {
    let latest = latest(replacements);
    let is_lost = |(graph, import): (_, &Batch)| {
        latest.get(graph).is_some_and(|now| {
            now.batch != *import && (now.batch.triples == 0 || now.batch.sequence < saved.sequence)
        })
    };
    latest.get(&file.named_graph()).is_some_and(|it| it.batch == *saved) && filled.iter().any(is_lost)
}

/// Whether an import has replaced its graph by this batch.
pub(super) fn is_import(listed: &ListedBatch) -> bool {
    listed.source.kind == BatchKind::Replace && listed.batch.batch.starts_with(IMPORT_PREFIX)
}

/// The graphs that some release of the graph of `file` has imported, that no graph's latest release imports, directly or not,
/// and that nobody has replaced by hand. Each comes with the batch that filled it. Until `file` is saved, this
/// is what it would drop.
fn dropped_imports<'a>(
    replacements: &'a [ListedBatch],
    file: &'a Upload,
    is_saved: bool,
) -> BTreeMap<&'a str, &'a Batch> {
    let latest = latest(replacements);
    let with_their_imports = |mut unread: Vec<&'a String>| {
        let mut graphs = BTreeSet::new();
        while let Some(iri) = unread.pop() {
            let import = latest.get(&Some(iri.as_str())).filter(|it| is_import(it));
            if graphs.insert(iri) {
                unread.extend(import.into_iter().flat_map(|it| &it.source.imports));
            }
        }
        graphs
    };
    let is_own = |it: &&ListedBatch| it.source.graph.as_deref() == file.named_graph();
    let in_force = latest.values().filter(|it| !is_import(it) && (is_saved || !is_own(it)));
    // An import whose file was not found is still an import.
    let mut wanted =
        with_their_imports(in_force.flat_map(|it| &it.source.imports).chain(&file.missing_imports).collect());
    wanted.extend(&file.imports);
    let ever_imported = replacements.iter().filter(is_own).flat_map(|it| &it.source.imports);
    let unwanted =
        with_their_imports(ever_imported.collect()).into_iter().filter(|iri| !wanted.contains(iri));
    let filled = unwanted.filter_map(|iri| Some((iri.as_str(), *latest.get(&Some(iri.as_str()))?)));
    filled.filter(|(_, it)| is_import(it)).map(|(iri, it)| (iri, &it.batch)).collect()
}
