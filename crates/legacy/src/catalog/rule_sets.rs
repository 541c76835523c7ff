use super::*;

pub type Rules = Arc<Vec<RuleFile>>;
pub type RuleSets = OrdMap<RulesId, Rules>;
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RulesId(pub [u8; 16]);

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
        &self.rule_sets[&version.rules]
    }

    pub fn check_own_id(&self, rules: &Rules) -> Result<(), Refused> {
        let id = RulesId::of(rules);
        let mut same_id = self
            .rule_sets
            .get(&id)
            .into_iter()
            .chain((RulesId::of(&self.rules) == id).then_some(&self.rules));
        if same_id.any(|other| other != rules) {
            return Err(Refused);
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
