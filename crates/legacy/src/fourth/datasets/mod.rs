mod runs;

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::fourth::api::{BatchKind, GraphPatterns, SettingKind};
use serde::{Deserialize, Serialize};

pub use self::runs::DatasetRun;
use crate::fourth::{Batch, Catalog, ClosureFiles, Refusal, Report, Rules, RulesId};

const DATASETS_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetDefinition {
    pub name: String,
    pub graphs: GraphPatterns,
    pub rules: Option<Rules>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    pub id: u64,
    pub definition: Arc<DatasetDefinition>,
    pub since: Option<u64>,
    pub rules: Option<Rules>,
    closures: BTreeMap<u64, u64>,
    staged: Option<u64>,
    pub last_run: Option<(u64, Arc<Report>)>,
}

impl Dataset {
    pub fn latest(&self) -> Option<u64> {
        self.closures.values().next_back().copied()
    }
}

impl Batch {
    pub fn may_reach(&self, graphs: &GraphPatterns) -> bool {
        match (&self.source.traces.reach, &self.source.graph) {
            (Some(reach), _) => reach.everywhere.is_some() || reach.graphs.overlaps(graphs),
            (None, Some(graph)) if self.source.kind == BatchKind::Replace => graphs.covers(graph),
            (None, _) => true,
        }
    }

    pub fn misses(&self, graphs: &GraphPatterns, last_changed_in: u64) -> bool {
        let reach = self.source.traces.reach.as_ref().filter(|reach| !reach.graphs.overlaps(graphs));
        let found = reach.and_then(|reach| reach.everywhere.as_ref());
        found.is_some_and(|found| found.version >= last_changed_in && !found.graphs.overlaps(graphs))
    }
}

impl Catalog {
    pub fn dataset(&self, name: &str) -> Result<&Dataset, Refusal> {
        self.datasets.get(name).map(Arc::as_ref).ok_or_else(|| Refusal::UnknownDataset(name.to_owned()))
    }

    pub fn closure_in(&self, version: u64, dataset: Option<&str>) -> Result<u64, Refusal> {
        let Some(name) = dataset else { return Ok(version) };
        let dataset = self.dataset_since(name, version)?;
        let number = dataset.closures.range(..=version).next_back().map(|(_, number)| *number);
        let is_kept =
            |number: &u64| self.main.closures.contains_key(&version) && self.previews.contains_key(number);
        number.filter(is_kept).ok_or(Refusal::VersionDropped(version))
    }

    pub fn dataset_since(&self, name: &str, version: u64) -> Result<&Dataset, Refusal> {
        let dataset = self.dataset(name)?;
        let first = match dataset.since {
            Some(since) if since <= version => return Ok(dataset),
            Some(since) => format!("version {since}"),
            None => "the next version, which `tessera run` publishes".to_owned(),
        };
        Err(Refusal::UnknownDataset(format!("{name} in version {version}. It begins with {first}")))
    }

    pub fn dataset_of(&self, number: u64) -> Option<&Arc<DatasetDefinition>> {
        self.previews.get(&number)?.dataset.as_ref()
    }

    pub fn closures_of(&self, version: u64) -> impl Iterator<Item = &Arc<ClosureFiles>> {
        let numbers =
            self.datasets.values().filter_map(move |it| Some(*it.closures.range(..=version).next_back()?.1));
        [version].into_iter().chain(numbers).filter_map(|number| self.kept_closure(number))
    }

    pub fn latest_closures(&self) -> impl Iterator<Item = &Arc<ClosureFiles>> {
        self.main.closures.keys().next_back().into_iter().flat_map(|latest| self.closures_of(*latest))
    }

    pub fn is_closure_wanted(&self, name: &str, number: u64) -> bool {
        self.dataset(name).is_ok_and(|it| it.closures.values().chain(&it.staged).any(|it| *it == number))
    }

    pub fn forget_old_closures_of_datasets(&mut self) {
        for (name, dataset) in &self.datasets.clone() {
            let ends = dataset.closures.keys().skip(1).chain([&u64::MAX]);
            for (first, end) in dataset.closures.keys().zip(ends) {
                if self.main.closures.range(first..end).next().is_none() {
                    self.dataset_mut(name).closures.remove(first);
                }
            }
        }
    }

    pub fn have_datasets_news(&self) -> bool {
        self.datasets.values().any(|dataset| match dataset.latest().and_then(|it| self.kept_closure(it)) {
            Some(closure) => dataset.rules.as_ref().is_some_and(|own| *own != closure.rules),
            None => true,
        })
    }

    pub fn rules_of_dataset(&self, dataset: &Dataset) -> Rules {
        let next = self.waiting_draft().and_then(|draft| draft.contents().rules).unwrap_or(&self.main.rules);
        let lower = || Arc::new(next.iter().filter(|file| !file.is_upper()).cloned().collect());
        match &dataset.rules {
            Some(own) => own.clone(),
            None if next.iter().any(crate::fourth::api::RuleFile::is_upper) => lower(),
            None => next.clone(),
        }
    }

    pub fn renew_rules_of_datasets(&mut self, old: RulesId, rules: &Rules) {
        for (name, dataset) in &self.datasets.clone() {
            if dataset.rules.as_ref().is_some_and(|own| RulesId::of(own) == old) {
                self.dataset_mut(name).rules = Some(rules.clone());
            }
        }
    }

    pub fn create_dataset(&mut self, new: &DatasetDefinition, at_ms: u64) -> Result<(), Refusal> {
        self.check_serving()?;
        match self.datasets.get(&new.name) {
            Some(known) if *known.definition == *new => return Ok(()),
            Some(_) => return Err(Refusal::OtherDataset(new.name.clone())),
            None if self.datasets.len() >= DATASETS_MAX => {
                return Err(Refusal::TooManyDatasets(DATASETS_MAX));
            }
            None => self.check_unsealed()?,
        }
        let value = serde_json::to_string(new).expect("a definition is JSON");
        self.note_setting(SettingKind::Dataset, &new.name, Some(value), at_ms);
        self.follow_datasets()
    }

    pub fn drop_dataset(&mut self, name: &str, at_ms: u64) -> Result<(), Refusal> {
        self.check_serving()?;
        self.dataset(name)?;
        self.note_setting(SettingKind::Dataset, name, None, at_ms);
        self.follow_datasets()?;
        self.advance_publication(at_ms);
        Ok(())
    }

    pub fn follow_datasets(&mut self) -> Result<(), Refusal> {
        let read = |(name, value)| {
            let definition =
                serde_json::from_str::<DatasetDefinition>(value).ok().filter(|it| it.name == name);
            definition.ok_or_else(|| Refusal::Invalid(format!("expected the definition of dataset {name}")))
        };
        let wanted = self.settings_of(SettingKind::Dataset).map(read).collect::<Result<Vec<_>, _>>()?;
        for (name, _) in self.datasets.clone().iter().filter(|(_, it)| !wanted.contains(&it.definition)) {
            if self.running_dataset().is_some_and(|running| running.definition.name == *name) {
                self.abandon_dataset_run("the dataset was dropped");
            }
            self.datasets.remove(name);
        }
        for definition in wanted.into_iter().map(Arc::new) {
            if !self.datasets.contains_key(&definition.name) {
                let (name, id, rules) =
                    (definition.name.clone(), self.new_job_id().0, definition.rules.clone());
                let (since, closures, staged, last_run) = Default::default();
                let dataset = Dataset { id, definition, since, rules, closures, staged, last_run };
                self.datasets.insert(name, Arc::new(dataset));
            }
        }
        self.drop_old_previews();
        Ok(())
    }

    pub fn dataset_mut(&mut self, name: &str) -> &mut Dataset {
        Arc::make_mut(&mut self.datasets[name])
    }
}
