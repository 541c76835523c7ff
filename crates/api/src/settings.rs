//! Standing settings: what operators have decided beside the batches and the rules, and nothing could recompute.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a [`Setting`] is about. A backup with a kind that is not here is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingKind {
    /// The name is a pattern of protected graphs.
    Protected,
    /// The name is a tag, `@`, and its version's ETag.
    Tag,
    /// The name is a group of the OpenID provider, and the value its rights as JSON.
    Grant,
    /// The name is that of tokens which are refused.
    Revoked,
    /// The name begins with a key, and the value has the hashes under it of terms that no batch may add.
    Blocked,
    /// The name is the number of a cluster, and the value is the place of its archive.
    Archive,
    /// The name is that of a dataset, and the value its definition, as JSON.
    Dataset,
    /// The name is that of an option such as `keep-versions`.
    Option,
    /// The name is a [path](crate::OwningPath) from a person to that person's records.
    Owns,
    /// The name is a pattern of graphs, and the value what is [expected](crate::Expectation) of their sources, as JSON.
    Expectation,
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
            Self::Owns => "path of records",
            Self::Expectation => "expectation",
            Self::Option => "setting",
        })
    }
}

/// The last change of one setting.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    /// What it is about.
    pub kind: SettingKind,
    /// Tells it from the others of its kind. Of a setting that has been removed, only a hash of the name is left here.
    pub name: String,
    /// A later change of the same setting has a higher number.
    pub number: u64,
    /// `None` if the setting has been removed. Empty if the name says all.
    pub value: Option<String>,
    /// The changes that it has known of.
    #[serde(default)]
    pub seen: crate::VersionVector,
}
