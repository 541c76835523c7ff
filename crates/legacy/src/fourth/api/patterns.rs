use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GraphPatterns(pub Vec<String>);

impl GraphPatterns {
    pub fn covers(&self, iri: &str) -> bool {
        self.0.iter().any(|pattern| Self::matches(pattern, iri))
    }

    pub fn matches(pattern: &str, iri: &str) -> bool {
        pattern.strip_suffix('*').map_or(iri == pattern, |start| iri.starts_with(start))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|it| other.covers(it)) || other.0.iter().any(|it| self.covers(it))
    }
}
