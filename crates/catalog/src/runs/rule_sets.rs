//! Rules are long and seldom change, while every update makes a version. So each rule set is stored once, and
//! the records of versions refer to it.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tessera_rules::RuleFile;
use xxhash_rust::xxh3::Xxh3;

use crate::{Catalog, Refusal, Version};

/// Rule files that run together.
pub type Rules = Arc<Vec<RuleFile>>;

/// Rule sets by their ids.
pub type RuleSets = OrdMap<RulesId, Rules>;

/// A hash of the names and texts of some rule files, so it means the same on both sides of a history that has forked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RulesId(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl RulesId {
    /// The id of `rules`.
    pub fn of(rules: &Rules) -> Self {
        let mut hash = Xxh3::new();
        for part in rules.iter().flat_map(|file| [&file.name, &file.text]) {
            hash.update(&(part.len() as u64).to_le_bytes());
            hash.update(part.as_bytes());
        }
        Self(hash.digest128().to_le_bytes())
    }
}

impl Catalog {
    /// The rules that one of this catalog's versions or previews is closed under.
    pub fn rules_of(&self, version: &Version) -> &Rules {
        let preview = self.drafts.previews().get(&version.version);
        preview.map_or_else(|| &self.runs.rule_sets[&version.rules], |preview| &preview.files.rules)
    }

    /// Refuses rules that were made to have the id of others, since a version would be said to have those.
    pub(crate) fn check_own_id(&self, rules: &Rules) -> Result<(), Refusal> {
        let id = RulesId::of(rules);
        let mut same_id = self
            .runs
            .rule_sets
            .get(&id)
            .into_iter()
            .chain((RulesId::of(&self.runs.main.rules) == id).then_some(&self.runs.main.rules));
        if same_id.any(|other| other != rules) {
            return Err(Refusal::Invalid(
                "these rules have the hash of earlier ones: add a comment to them".into(),
            ));
        }
        Ok(())
    }

    /// Stores `rules` for a version to refer to, unless they are there already.
    pub(crate) fn add_rule_set(&mut self, rules: Rules) -> RulesId {
        let id = RulesId::of(&rules);
        if !self.runs.rule_sets.contains_key(&id) {
            self.runs.rule_sets.insert(id, rules);
        }
        id
    }
}
