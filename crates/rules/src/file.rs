//! Rule files as they are stored and sent: by their text, so that every node reads the same rules.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// One text made of several files, which thus share their helper relations.
macro_rules! joined {
    ($($name:literal),+) => { concat!($(include_str!(concat!("../sets/", $name, ".n3"))),+) };
}

const NONE: (&str, &str) = ("none", include_str!("../sets/none.n3"));
const RDFS: (&str, &str) = ("rdfs", include_str!("../sets/rdfs.n3"));
const EQUALITY: (&str, &str) = ("equality", include_str!("../sets/equality.n3"));
const OWL_HORST: (&str, &str) = ("owl-horst", include_str!("../sets/owl-horst.n3"));
const OWL_RL: (&str, &str) = ("owl-rl", joined!("owl-rl", "owl-rl-thing", "datatype-names"));
const OWL_RL_LISTS: (&str, &str) = ("owl-rl-lists", include_str!("../sets/owl-rl-lists.n3"));
const RESTRICTIONS: (&str, &str) = ("owl-rl-restrictions", include_str!("../sets/owl-rl-restrictions.n3"));
const CONSISTENCY: (&str, &str) = ("consistency", include_str!("../sets/consistency.n3"));
const CONSISTENCY_LISTS: (&str, &str) = ("consistency-lists", include_str!("../sets/consistency-lists.n3"));
const DATATYPES: (&str, &str) = ("datatypes", joined!("datatypes", "datatype-names"));
const OWL_EL: (&str, &str) = ("owl-el", joined!("owl-el", "owl-el-datatypes", "datatype-names"));

/// Each built-in file, with the start of the SHA-256 of every text that it has had. A client may give its own text such a name.
const TEXTS: [((&str, &str), &[u64]); 11] = [
    (NONE, &[0x4821a70612cc207d]),
    (EQUALITY, &[0x27ba3f50f0ea34cf]),
    (OWL_HORST, &[0x5a90b2dabbecc246]),
    (RDFS, &[0x570c5e8207df9883]),
    (CONSISTENCY_LISTS, &[0xee63195b22842955, 0xf1387bf7f11f7c23]),
    (CONSISTENCY, &[0x9066f88dc6c51a66, 0x61e4bfc59b65d1ed]),
    (OWL_EL, &[0x767a692fae0b693c, 0x36ee230be179ba27, 0xbab77d84def5b2a8, 0xcd8ea623e9af4a73]),
    (OWL_RL_LISTS, &[0x043dff02d0fb1bd5, 0x05e89900caf85a24]),
    (RESTRICTIONS, &[0x56979e43a71c248b]),
    (OWL_RL, &[0xd92418f0e0145168, 0x87b525db1ed5aed7]),
    (DATATYPES, &[0x224f3789f1a389f3, 0xf4da04a74cc09e7c]),
];

fn digest(text: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("it has 32 bytes"))
}

/// Rules in Notation3 or, if the name ends in `.srl`, in SPARQL-RL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleFile {
    /// The name of a built-in set, or the path that the text was read from.
    pub name: String,
    /// The whole file.
    pub text: String,
}

impl RuleFile {
    /// The names of the built-in sets.
    pub const BUILT_IN_SETS: [&str; 9] = [
        "rdfs",
        "equality",
        "owl-horst",
        "owl-rl",
        "owl-rl-restrictions",
        "consistency",
        "datatypes",
        "owl-el",
        "none",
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
            "none" => &[NONE],
            _ => return None,
        };
        Some(files.iter().copied().map(Self::built_in).collect())
    }

    /// `files`, with this release's text in the place of each that an earlier release had built in.
    pub fn renewed(files: &[Self]) -> Vec<Self> {
        let renew = |file: &Self| match TEXTS.iter().find(|((name, _), _)| *name == file.name) {
            Some((own, digests)) if own.1 != file.text && digests.contains(&digest(&file.text)) => {
                Self::built_in(*own)
            }
            _ => file.clone(),
        };
        files.iter().map(renew).collect()
    }

    /// Whether it is in SPARQL-RL, and so belongs to the upper layer.
    pub fn is_upper(&self) -> bool {
        self.name.to_ascii_lowercase().ends_with(".srl")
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
        files.iter().any(Self::is_el) && Self::beside_el(files).is_none()
    }

    /// The name of the last built-in set that keeps `owl-el` from showing edges, if `files` have both.
    pub(crate) fn beside_el(files: &[Self]) -> Option<&str> {
        let misreads = |file: &&Self| {
            ![OWL_EL.0, DATATYPES.0, NONE.0].contains(&&*file.name)
                && Self::built_in_set(&file.name).is_some()
        };
        // A set's own file comes after those of the sets that it includes, but `owl-rl` ends with `consistency`.
        let set = files.iter().filter(misreads).max_by_key(|file| file.name.starts_with("owl-"))?;
        files.iter().any(Self::is_el).then_some(&set.name)
    }

    /// Whether `literal` is the name that the set `datatypes` gives to one of those that it knows.
    pub(crate) fn names_datatype(literal: &str) -> bool {
        DATATYPES.1.contains(&format!(":name {literal} ."))
    }

    /// Whether it is the set `none`. An empty file that only has that name is not.
    pub(crate) fn is_none(&self) -> bool {
        (&*self.name, &*self.text) == NONE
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

#[test]
fn a_later_release_will_know_these_texts() {
    for file in RuleFile::BUILT_IN_SETS.into_iter().flat_map(RuleFile::built_in_set).flatten() {
        let (name, digest) = (&file.name, digest(&file.text));
        let is_listed = TEXTS.iter().any(|((it, _), digests)| it == name && digests.contains(&digest));
        assert!(is_listed, "add {digest:#018x} to the TEXTS of {name}");
    }
}
