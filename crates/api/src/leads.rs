//! What the search of an erasure carries from one version or draft to the next.

use serde::{Deserialize, Serialize};

/// Something that belongs to a person, and from which a search goes on wherever the link to that person is missing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lead {
    /// As in N-Triples.
    pub term: String,
    /// What it is to the person.
    pub kind: LeadKind,
    /// One of the person's names.
    pub owner: String,
}

/// See [`Lead::kind`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LeadKind {
    /// Another name.
    Alias,
    /// A node whose own triples all go.
    Record,
    /// A node to which these first steps of a [path](crate::OwningPath) have led.
    Waypoint(String),
    /// The person's value of this inverse functional property.
    Key(String),
}
