//! Datasets: named sets of graphs, each with a closure of its own in every version.
//!
//! A dataset's closure is kept and read as a draft's is: as a [`Preview`](crate::Preview), under a number that no version has. It has a layout of its
//! own, so it shares no segment, term or id with any other closure. A version that changes none of its graphs has the same one as the version before.

mod failures;
mod gate;
mod runs;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, GraphPatterns, SettingKind};

use self::failures::{NO_CLOSURE, Tried};
pub(crate) use self::runs::DatasetRun;
use crate::{Batch, Catalog, ClosureFiles, Refusal, Report, Rules};

/// Every publication looks at them all, and each that a change touches takes an attempt.
const DATASETS_MAX: usize = 64;

/// What an operator has said of a dataset. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetDefinition {
    /// The dataset's name.
    pub name: String,
    /// Its graphs.
    pub graphs: GraphPatterns,
    /// Its rules, unless it follows the cluster's.
    pub rules: Option<Rules>,
}

/// A dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    /// Tells it from any other that has had its name.
    pub id: u64,
    /// What it is.
    pub definition: Arc<DatasetDefinition>,
    /// The first version that has it.
    pub since: Option<u64>,
    /// Its own rules, with this release's text of the built-in sets.
    pub rules: Option<Rules>,
    /// The numbers of its closures, each by the first version that has it.
    closures: BTreeMap<u64, u64>,
    /// The closure that the live run has made for the next version.
    staged: Option<u64>,
    /// Its last run, with the report.
    pub(crate) last_run: Option<(u64, Arc<Report>)>,
    /// Why the last run that failed did so.
    #[serde(default)]
    pub(crate) error: String,
    /// `None` if it is to be tried again, should it have failed.
    #[serde(default)]
    tried: Option<Tried>,
    /// If its last run has failed for a cause that may pass, such as a full disk.
    #[serde(default)]
    retry: Option<failures::Retry>,
}

impl Dataset {
    /// The number of its closure in a version, as long as any kept version has that closure.
    pub(crate) fn number_in(&self, version: u64) -> Option<u64> {
        self.closures.range(..=version).next_back().map(|(_, number)| *number)
    }

    /// The number of its closure in the latest version.
    pub fn latest(&self) -> Option<u64> {
        self.closures.values().next_back().copied().filter(|number| *number != NO_CLOSURE)
    }
}

impl Batch {
    /// Whether it may change one of these graphs. A release reaches all of its source's, whatever its rows, since a fold may give it all their rows.
    pub fn may_reach(&self, graphs: &GraphPatterns) -> bool {
        let own = self.source.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH);
        let replaces = self.source.kind == BatchKind::Replace;
        (replaces
            && self.source.graphs_of_quads().map(String::as_str).chain([own]).any(|it| graphs.covers(it)))
            || match &self.source.traces.reach {
                Some(reach) => reach.everywhere.is_some() || reach.graphs.overlaps(graphs),
                None => !replaces || self.source.graph.is_none(),
            }
    }

    /// Whether it reaches these graphs only by deleting from every graph what none of them held, and they had last changed by then.
    pub(crate) fn misses(&self, graphs: &GraphPatterns, last_changed_in: u64) -> bool {
        let reach = self.source.traces.reach.as_ref().filter(|reach| !reach.graphs.overlaps(graphs));
        let found = reach.and_then(|reach| reach.everywhere.as_ref());
        found.is_some_and(|found| found.version >= last_changed_in && !found.graphs.overlaps(graphs))
    }
}

impl Catalog {
    /// The dataset of this name.
    pub fn dataset(&self, name: &str) -> Result<&Dataset, Refusal> {
        self.runs.datasets.get(name).map(Arc::as_ref).ok_or_else(|| Refusal::UnknownDataset(name.to_owned()))
    }

    /// The number of the closure that a `version` has of a `dataset`, or else of all graphs.
    pub fn closure_in(&self, version: u64, dataset: Option<&str>) -> Result<u64, Refusal> {
        let Some(name) = dataset else { return Ok(self.outlived(version).unwrap_or(version)) };
        let number = self.dataset_since(name, version)?.number_in(version);
        if number.into_iter().chain([version]).any(|it| self.runs.broken_versions.contains(&it)) {
            return Err(Refusal::VersionUnreadable(version));
        }
        let is_kept = |number: &u64| self.kept_closure(version).and(self.kept_closure(*number)).is_some();
        number.filter(is_kept).ok_or(Refusal::VersionDropped(version))
    }

    /// The dataset of this name, if `version` has it.
    pub fn dataset_since(&self, name: &str, version: u64) -> Result<&Dataset, Refusal> {
        let dataset = self.dataset(name)?;
        if let Some(failure) = dataset.failure().filter(|_| dataset.has_failed_in(version)) {
            return Err(failure);
        }
        let first = match dataset.since {
            Some(since) if since <= version => return Ok(dataset),
            Some(since) => format!("version {since}"),
            None => "the next version, which `tessera run` publishes".to_owned(),
        };
        Err(Refusal::UnknownDataset(format!("{name} in version {version}. It begins with {first}")))
    }

    /// The dataset that a closure is of, if it is of one.
    pub fn dataset_of(&self, number: u64) -> Option<&Arc<DatasetDefinition>> {
        self.drafts.previews().get(&number)?.dataset.as_ref()
    }

    /// The closures that a kept version has: that of all graphs, and those of the datasets.
    pub fn closures_of(&self, version: u64) -> impl Iterator<Item = &Arc<ClosureFiles>> {
        let numbers = self.runs.datasets.values().filter_map(move |it| it.number_in(version));
        let for_tag = Some(self.closure_for_tag(version)).filter(|it| *it != version);
        [version].into_iter().chain(numbers).chain(for_tag).filter_map(|number| self.kept_closure(number))
    }

    /// The same for the latest version.
    pub fn latest_closures(&self) -> impl Iterator<Item = &Arc<ClosureFiles>> {
        self.runs.main.closures.keys().next_back().into_iter().flat_map(|latest| self.closures_of(*latest))
    }

    /// Whether a kept version, or the next, has this closure of the dataset `name`.
    pub(crate) fn is_closure_wanted(&self, name: &str, number: u64) -> bool {
        self.dataset(name).is_ok_and(|it| it.closures.values().chain(&it.staged).any(|it| *it == number))
    }

    /// Forgets which closures the versions had that are no longer kept.
    pub(crate) fn forget_old_closures_of_datasets(&mut self) {
        for (name, dataset) in &self.runs.datasets.clone() {
            let ends = dataset.closures.keys().skip(1).chain([&u64::MAX]);
            for (first, end) in dataset.closures.keys().zip(ends) {
                if self.runs.main.closures.range(first..end).next().is_none() {
                    self.dataset_mut(name).closures.remove(first);
                }
            }
        }
    }

    /// Whether the next version would have a dataset that the latest lacks, or has under other rules of its own.
    pub(crate) fn have_datasets_news(&self) -> bool {
        self.runs.datasets.values().any(|dataset| {
            match dataset.latest().and_then(|it| self.kept_closure(it)) {
                Some(closure) => dataset.rules.as_ref().is_some_and(|own| *own != closure.rules),
                None => !dataset.has_failed_in(u64::MAX) || dataset.tried.is_none(),
            }
        })
    }

    pub(crate) fn rules_of_dataset(&self, dataset: &Dataset) -> Rules {
        self.rules_in(dataset, self.waiting_draft())
    }

    /// Those that it has once a `draft` is published. A `NOT` of the cluster's rules would mean something else where facts are hidden.
    pub(crate) fn rules_in(&self, dataset: &Dataset, draft: Option<&crate::Draft>) -> Rules {
        let of_draft = draft.and_then(|draft| draft.contents().rules.map(crate::runs::edition::renewed));
        let next = of_draft.as_ref().unwrap_or(&self.runs.main.rules);
        let lower = || Arc::new(next.iter().filter(|file| !file.is_upper()).cloned().collect());
        match &dataset.rules {
            Some(own) => own.clone(),
            None if next.iter().any(tessera_rules::RuleFile::is_upper) => lower(),
            None => next.clone(),
        }
    }

    pub(crate) fn create_dataset(&mut self, new: &DatasetDefinition, at_ms: u64) -> Result<(), Refusal> {
        self.check_serving()?;
        match self.runs.datasets.get(&new.name) {
            Some(known) if *known.definition == *new => return Ok(()),
            Some(_) => return Err(Refusal::OtherDataset(new.name.clone())),
            None if self.runs.datasets.len() >= DATASETS_MAX => {
                return Err(Refusal::TooManyDatasets(DATASETS_MAX));
            }
            None => self.check_unsealed()?,
        }
        let value = serde_json::to_string(new).expect("a definition is JSON");
        self.note_setting(SettingKind::Dataset, &new.name, Some(value), at_ms);
        self.follow_datasets()
    }

    pub(crate) fn drop_dataset(&mut self, name: &str, at_ms: u64) -> Result<(), Refusal> {
        self.check_serving()?;
        self.dataset(name)?;
        self.note_setting(SettingKind::Dataset, name, None, at_ms);
        self.follow_datasets()?;
        self.advance_publication(at_ms);
        Ok(())
    }

    /// Makes the datasets those of the settings. One that goes is taken out of all versions at once.
    pub(crate) fn follow_datasets(&mut self) -> Result<(), Refusal> {
        let read = |(name, value)| {
            let definition =
                serde_json::from_str::<DatasetDefinition>(value).ok().filter(|it| it.name == name);
            definition.ok_or_else(|| Refusal::Invalid(format!("expected the definition of dataset {name}")))
        };
        let wanted = self.settings_of(SettingKind::Dataset).map(read).collect::<Result<Vec<_>, _>>()?;
        for (name, _) in self.runs.datasets.clone().iter().filter(|(_, it)| !wanted.contains(&it.definition))
        {
            if self.running_dataset().is_some_and(|running| running.definition.name == *name) {
                self.abandon_dataset_run("the dataset was dropped");
            }
            self.runs.datasets.remove(name);
        }
        for definition in wanted.into_iter().map(Arc::new) {
            if !self.runs.datasets.contains_key(&definition.name) {
                let (name, id, rules) =
                    (definition.name.clone(), self.new_job_id().0, definition.rules.clone());
                let (since, closures, staged, last_run, error, tried, retry) = Default::default();
                let dataset =
                    Dataset { id, definition, since, rules, closures, staged, last_run, error, tried, retry };
                self.runs.datasets.insert(name, Arc::new(dataset));
            }
        }
        self.drop_old_previews();
        self.settings.note_access_change();
        Ok(())
    }

    pub(crate) fn dataset_mut(&mut self, name: &str) -> &mut Dataset {
        Arc::make_mut(&mut self.runs.datasets[name])
    }
}

#[test]
fn dropping_a_dataset_makes_reads_wait_for_that() {
    let mut catalog = Catalog::default();
    let lab = DatasetDefinition { name: "lab".into(), graphs: GraphPatterns::default(), rules: None };
    catalog
        .apply(&crate::Command::Create {
            nodes: vec![crate::Profile { workers: 1, ..Default::default() }],
            rules: Rules::default(),
        })
        .unwrap();
    catalog.create_dataset(&lab, 0).unwrap();
    let before = catalog.settings.access_changes();
    catalog.drop_dataset("lab", 0).unwrap();
    assert!(catalog.settings.access_changes() > before);
}
