use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingKind {
    Protected,
    Tag,
    Grant,
    Revoked,
    Blocked,
    Archive,
    Dataset,
}

impl fmt::Display for SettingKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Protected => "protected graph",
            Self::Archive => "place for the archive",
            Self::Tag => "tag",
            Self::Grant => "grant",
            Self::Revoked => "revocation",
            Self::Blocked => "blocked term",
            Self::Dataset => "dataset",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    pub kind: SettingKind,
    pub name: String,
    pub number: u64,
    pub value: Option<String>,
}
