//! Rule files as they are stored and sent: by their text, so that every node reads the same rules.

use serde::{Deserialize, Serialize};

const RDFS: (&str, &str) = ("rdfs", include_str!("../sets/rdfs.n3"));
const EQUALITY: (&str, &str) = ("equality", include_str!("../sets/equality.n3"));
const OWL_HORST: (&str, &str) = ("owl-horst", include_str!("../sets/owl-horst.n3"));
const OWL_RL: (&str, &str) = ("owl-rl", include_str!("../sets/owl-rl.n3"));
const OWL_RL_LISTS: (&str, &str) = ("owl-rl-lists", include_str!("../sets/owl-rl-lists.n3"));
const RESTRICTIONS: (&str, &str) = ("owl-rl-restrictions", include_str!("../sets/owl-rl-restrictions.n3"));
const CONSISTENCY: (&str, &str) = ("consistency", include_str!("../sets/consistency.n3"));
const CONSISTENCY_LISTS: (&str, &str) = ("consistency-lists", include_str!("../sets/consistency-lists.n3"));
const DATATYPES: (&str, &str) = ("datatypes", include_str!("../sets/datatypes.n3"));
const OWL_EL: (&str, &str) = ("owl-el", include_str!("../sets/owl-el.n3"));

/// Rules in Notation3 or, if the name ends in `.srl`, in SPARQL-RL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleFile {
    /// The name of a built-in set, or the path that the text was read from.
    pub name: String,
    /// The whole file.
    pub text: String,
}

impl From<(String, String)> for RuleFile {
    fn from((name, text): (String, String)) -> Self {
        Self { name, text }
    }
}

impl RuleFile {
    /// The names of the built-in sets.
    pub const BUILT_IN_SETS: [&str; 8] = [
        "rdfs",
        "equality",
        "owl-horst",
        "owl-rl",
        "owl-rl-restrictions",
        "consistency",
        "datatypes",
        "owl-el",
    ];

    /// The files of the built-in set `name`, if there is one.
    pub fn built_in_set(name: &str) -> Option<Vec<Self>> {
        let files = match name {
            "rdfs" => &[RDFS][..],
            "equality" => &[EQUALITY],
            "owl-horst" => &[RDFS, EQUALITY, OWL_HORST],
            "owl-rl" => &[RDFS, EQUALITY, OWL_HORST, OWL_RL, OWL_RL_LISTS, CONSISTENCY, CONSISTENCY_LISTS],
            "owl-rl-restrictions" => &[RESTRICTIONS],
            "consistency" => &[CONSISTENCY, CONSISTENCY_LISTS],
            "datatypes" => &[DATATYPES],
            "owl-el" => &[OWL_EL],
            _ => return None,
        };
        Some(files.iter().copied().map(Self::built_in).collect())
    }

    /// Whether it is in SPARQL-RL, and so belongs to the upper layer.
    pub fn is_upper(&self) -> bool {
        self.name.ends_with(".srl")
    }

    /// The rules of `owl-rl` that read lists, but for contradictions.
    pub fn owl_rl_lists() -> Self {
        Self::built_in(OWL_RL_LISTS)
    }

    /// The rules of `consistency` that read lists.
    pub fn consistency_lists() -> Self {
        Self::built_in(CONSISTENCY_LISTS)
    }

    /// Whether `files` have `owl-el`, and no built-in set that would misread its edges. It shows them only then.
    pub fn is_el_alone(files: &[Self]) -> bool {
        let misreads = |file: &Self| {
            !file.is_el() && file.name != DATATYPES.0 && Self::built_in_set(&file.name).is_some()
        };
        files.iter().any(Self::is_el) && !files.iter().any(misreads)
    }

    pub(crate) fn is_el(&self) -> bool {
        self.name == OWL_EL.0
    }

    pub(crate) fn equality() -> Self {
        Self::built_in(EQUALITY)
    }

    fn built_in((name, text): (&str, &str)) -> Self {
        Self { name: name.to_owned(), text: text.to_owned() }
    }
}
