//! Adds to the report of each published run what it changed.
//!
//! The catalog's leader works that out afterwards, as one more heavy reader of the two versions, so no run waits
//! for it. After a rebuild it may name every member of a giant clique, which keeps a core of each node busy, so it yields to the next run.
//! What is left to do is read off the catalog, so a new leader carries on, and doing it twice is harmless. If it would fail
//! again, the report gets the reason in their place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_api::{Changes, Contradictions};
use tessera_catalog::{Catalog, Rules, RunCommand};
use tessera_node::{Error, Node};
use tessera_query::{Closure, Error as QueryError, VersionPair};
use tessera_rules::RuleSet;

use crate::explain::parse_stored;
use crate::versions::{ClosureName, VersionReader, Versions, Wanted, dropped};

const RETRY_AFTER: Duration = Duration::from_secs(2);
const NAMES_BYTES_MAX: u64 = 2 << 20;

pub(crate) async fn keep_noting(versions: Arc<Versions>) {
    let node = &versions.node;
    let mut catalogs = node.consensus.watch();
    while catalogs.changed().await.is_ok() {
        let catalog = catalogs.borrow_and_update().clone();
        if node.consensus.leader_address().as_ref() == Some(&node.config.advertise)
            && let Some((run, version)) = unnoted(&catalog)
            && let Err(problem) = note_while_kept(&versions, &catalog, run, version).await
        {
            tracing::debug!(run, %problem, "cannot yet say what a run changed");
            tokio::time::sleep(RETRY_AFTER).await;
            catalogs.mark_changed();
        }
    }
}

/// The latest run that lacks its changes though its closure can still be read, and that closure.
fn unnoted(catalog: &Catalog) -> Option<(u64, u64)> {
    let lacking = catalog.all_reports().filter(|(_, report)| report.changes.is_none());
    lacking.filter_map(|(run, _)| Some((*run, catalog.closure_made_by(*run)?))).max()
}

/// No job holds the closure, and reads of one that has been dropped may go on for long. Other reports would wait for them.
async fn note_while_kept(
    versions: &Arc<Versions>,
    catalog: &Catalog,
    run: u64,
    version: u64,
) -> Result<(), Error> {
    let before = || catalog.kept_versions(..version).next_back().unwrap_or(0);
    let since = catalog.drafts.previews().get(&version).map_or_else(before, |preview| preview.base);
    let is_dropped =
        |now: &Arc<Catalog>| [since, version].iter().any(|it| *it > 0 && now.kept_closure(*it).is_none());
    let mut catalogs = versions.node.consensus.watch();
    tokio::select! {
        noted = note(versions, catalog, run, [since, version]) => noted,
        _ = catalogs.wait_for(is_dropped) => Ok(()),
    }
}

async fn note(
    versions: &Arc<Versions>,
    catalog: &Catalog,
    run: u64,
    [since, version]: [u64; 2],
) -> Result<(), Error> {
    let node = &versions.node;
    let open = |version| versions.open_in(catalog, Some(version)).map(VersionReader::without_hold);
    let (earlier, later) = (open(since)?, open(version)?);
    [&earlier, &later].into_iter().for_each(|reader| reader.replicas.yields_to_runs.store(true, Relaxed));
    let rules = match parsed(catalog.rules_of(catalog.version(version).expect("it has been opened"))) {
        Ok(rules) => rules,
        Err(problem) => return give_up(node, run, problem).await,
    };
    let labels = BTreeSet::from_iter(rules.rules.iter().map(|rule| rule.name.clone()));
    let earlier_report =
        catalog.runs.reports().values().rfind(|it| it.version == since && it.has_made_version());
    let earlier_report = earlier_report.and_then(|it| serde_json::from_str(it.changes.as_ref()?).ok());
    let mut changes = match compare(catalog, [earlier, later], rules, earlier_report).await {
        Err(problem @ (Error::Query(QueryError::OverLimit(_)) | Error::Internal(_))) => {
            return give_up(node, run, problem.to_string()).await;
        }
        other => other?,
    };
    if since > 0 && catalog.drafts.previews().get(&version).is_none_or(|it| it.dataset.is_none()) {
        changes.conflicts = versions.new_conflicts([since, version], 0).await?;
    }
    // Any other name came from the data, and must not outlast a purge. Those are counted together.
    let key = |it: &Contradictions| labels.get(&it.rule).cloned().unwrap_or_default();
    let mut contradictions = BTreeMap::new();
    changes.contradictions.iter().for_each(|it| *contradictions.entry(key(it)).or_default() += it.count);
    // A purge drops the version before, of which only the counts are left.
    if since == 0
        && let Some(counts) =
            catalog.runs.reports().range(..run).rev().find_map(|(_, it)| it.contradictions.as_ref())
    {
        discount(&mut changes.contradictions, counts.clone(), key);
    }
    let changes = serde_json::to_string(&changes).expect("changes are JSON");
    node.propose(RunCommand::NoteChanges { run, changes, contradictions }.into()).await.map(drop)
}

/// Nearly every version has the rules of the one before.
fn parsed(files: &Rules) -> Result<Arc<RuleSet>, String> {
    static LAST: Mutex<Option<(Rules, Arc<RuleSet>)>> = Mutex::new(None);
    if let Some((_, rules)) = LAST.lock().as_ref().filter(|(known, _)| known == files) {
        return Ok(rules.clone());
    }
    let rules = Arc::new(RuleSet::parse(files).map_err(|problem| problem.to_string())?);
    *LAST.lock() = Some((files.clone(), rules.clone()));
    Ok(rules)
}

async fn compare(
    catalog: &Catalog,
    [earlier, later]: [VersionReader; 2],
    rules: Arc<RuleSet>,
    earlier_report: Option<Changes>,
) -> Result<Changes, Error> {
    [&earlier, &later].into_iter().for_each(VersionReader::mark_heavy);
    let (since, version, _stop) = (earlier.version, later.version, earlier.stop_on_drop());
    let same_ids = catalog.have_same_ids(since, version);
    let rules_of = |version| catalog.version(version).map(|it| catalog.rules_of(it));
    let same_rules = rules_of(since) == rules_of(version);
    let names_bytes =
        later.replicas.versions.node.config.memory().export_names().min(NAMES_BYTES_MAX) as usize;
    let compare = move |later: &Closure| {
        let [earlier, later] = [&earlier.bounded(), later].map(|closure| closure.naming_within(names_bytes));
        let pair = VersionPair { from: (since, &earlier), to: (version, &later), same_ids };
        let mut changes = pair.changes(earlier_report.as_ref())?;
        later.name_roots(&mut changes.contradictions, &rules, Contradictions::EXAMPLES_MAX)?;
        let layers = tessera_proof::layer_notes(&later, &rules)?;
        let known = earlier_report.as_ref().filter(|_| same_rules).map(|it| &*it.ignored_constructs);
        Ok(Changes { ignored_constructs: pair.ignored_constructs(&rules, known)?, layers, ..changes })
    };
    later.run(compare).await
}

impl Versions {
    /// What a version changed, in all graphs or in a dataset. It is compared with the last version before it that is kept, or else with version 0.
    pub async fn report(self: &Arc<Self>, wanted: Wanted) -> Result<(ClosureName, Changes), Error> {
        let later = self.open(wanted).await?;
        let (catalog, name) = (self.node.consensus.local(), later.name.clone());
        let before = catalog.kept_versions(..name.version).next_back();
        let earlier = match before.map(|it| self.open_dataset_in(&catalog, it, name.dataset.as_deref())) {
            Some(Ok(earlier)) => earlier,
            _ => self.open_in(&catalog, Some(0))?,
        };
        let record =
            catalog.version(later.version).ok_or_else(|| Error::unavailable(dropped(name.version)))?;
        let (rules, since) = (Arc::new(parse_stored(catalog.rules_of(record))?), earlier.name.version);
        let _permit = self.admission.export().await?;
        let conflicts = match since > 0 && name.dataset.is_none() {
            true => self.new_conflicts([since, later.version], 0).await?,
            false => Default::default(),
        };
        Ok((name, Changes { since, conflicts, ..compare(&catalog, [earlier, later], rules, None).await? }))
    }
}

async fn give_up(node: &Node, run: u64, problem: String) -> Result<(), Error> {
    tracing::warn!(run, %problem, "giving up saying what a run changed");
    let changes = serde_json::Value::String(problem).to_string();
    node.propose(RunCommand::NoteChanges { run, changes, contradictions: BTreeMap::new() }.into())
        .await
        .map(drop)
}

/// Takes as many contradictions for old as the version before had, given only its `counts`.
fn discount(
    contradictions: &mut [Contradictions],
    mut counts: BTreeMap<String, u64>,
    key: impl Fn(&Contradictions) -> String,
) {
    for it in contradictions.iter_mut() {
        let before = counts.entry(key(it)).or_default();
        let old = it.count.min(*before);
        *before -= old;
        it.new = it.count - old;
        if old > 0 {
            it.examples.clear();
        }
    }
    contradictions.sort_by_key(|it| std::cmp::Reverse(it.new));
}
