use std::sync::Arc;

use crate::fourth::api::RuleFile;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::fourth::{Catalog, Refusal, Version};

pub type Rules = Arc<Vec<RuleFile>>;

pub type RuleSets = OrdMap<RulesId, Rules>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RulesId(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl RulesId {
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
    pub fn rules_of(&self, version: &Version) -> &Rules {
        let preview = self.previews.get(&version.version);
        preview.map_or_else(|| &self.rule_sets[&version.rules], |preview| &preview.files.rules)
    }

    pub fn check_own_id(&self, rules: &Rules) -> Result<(), Refusal> {
        let id = RulesId::of(rules);
        let mut same_id = self
            .rule_sets
            .get(&id)
            .into_iter()
            .chain((RulesId::of(&self.main.rules) == id).then_some(&self.main.rules));
        if same_id.any(|other| other != rules) {
            return Err(Refusal::Invalid(
                "these rules have the hash of earlier ones: add a comment to them".into(),
            ));
        }
        Ok(())
    }

    pub fn renew_rules(&mut self, old: RulesId, rules: &Rules, at_ms: u64) -> Result<(), Refusal> {
        let is_quiet = self.main.run.is_none() && !self.is_restoring() && !self.has_lost_history();
        if is_quiet && RulesId::of(&self.main.rules) == old {
            self.set_rules(rules, at_ms)?;
        }
        if is_quiet {
            self.renew_rules_of_datasets(old, rules);
        }
        Ok(())
    }

    pub fn add_rule_set(&mut self, rules: Rules) -> RulesId {
        let id = RulesId::of(&rules);
        if !self.rule_sets.contains_key(&id) {
            self.rule_sets.insert(id, rules);
        }
        id
    }
}
