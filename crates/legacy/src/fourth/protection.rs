use std::collections::BTreeSet;
use std::sync::Arc;

use crate::fourth::api::SettingKind::Protected;
use serde::{Deserialize, Serialize};

use crate::fourth::{Catalog, Refusal};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub patterns: Vec<String>,
    pub since: u64,
}

impl Catalog {
    pub fn protect(&mut self, patterns: &[String], at_ms: u64) -> Result<(), Refusal> {
        let (old, new) = (BTreeSet::from_iter(&self.protection.patterns), BTreeSet::from_iter(patterns));
        let changes =
            old.symmetric_difference(&new).map(|&it| (it.clone(), new.contains(it).then(String::new)));
        self.change_settings(Protected, &Vec::from_iter(changes), at_ms)
    }

    pub fn follow_protected(&mut self) {
        let mut patterns = Vec::from_iter(self.settings_of(Protected).map(|(it, _)| it.to_owned()));
        patterns.sort();
        self.protection = Arc::new(Protection { patterns, since: self.last_sequence });
    }
}
