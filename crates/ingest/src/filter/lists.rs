//! How the filter is stored. Its hashes are settings, up to some thousand in each.
//!
//! Such a *list* is named after its key and its content, and never changes: a block is lifted by putting a shorter list in its place.
//! New terms take a key that is in use, so a chunk is hashed once. But each list has its own copy, so the lists of two histories, or of
//! a backup, need not agree on one.
//!
//! A list of records begins with the term that they belong to, and goes when the block of that term is lifted. An erasure sends those lists
//! first, and has them *wait* for that block. So no write meets a person's records without the person, whose links would seem a stranger's.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use tessera_api::{GraphPatterns, Setting};
use tessera_catalog::{DRAFT_OF_LIST, Protection};
use xxhash_rust::xxh3::xxh3_128;

use crate::siphash::SipHash;

pub(super) const LIST_ENTRIES_MAX: usize = 4096;
const ENTRY_BYTES: usize = 12;
/// Ends the value of a list that waits.
const WAITS: &str = " waits";

bitflags::bitflags! {
    /// What the filter says of a term. The lists store these bits.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    pub struct Marks: u8 {
        /// No row may have it.
        const BLOCKED = 1;
        /// No row may have it as its subject.
        const RECORD = 2;
        /// An erasure has found it, so it is no misspelling. A record has this if the erasure has shown that somebody else shares it.
        const ERASED = 4;
        /// The operator has said that what is unclear about it stays.
        const KEEP_UNCLEAR = 8;
        /// The operator has said that what is unclear about it goes. A record of a release has this if no path has led to it.
        const ERASE_UNCLEAR = 16;
        /// A release has shown it to belong to an erased person, so other graphs may still have its rows.
        const LATER = 32;
        /// Release 0.6 gave this to a waypoint's own IRI. It filters nothing.
        const WAYPOINT = 64;
        /// It is the label of a blank node that an erasure takes. No edit may give that a row, which nothing would lead to afterwards.
        const LABEL = 128;
    }
}

/// The hashes of a term under a key and under its complement. Of the second, 24 bits are kept.
pub(super) type Hash = (u64, u32);
/// The name of a setting, and its new value.
pub(super) type Change = (String, Option<String>);

pub(super) fn hash(key: u128, term: &[u8]) -> Hash {
    (SipHash(key).of(term), second_hash(SipHash(!key).of(term)))
}

pub(super) fn second_hash(whole: u64) -> u32 {
    whole as u32 >> 8
}

/// Where a list holds that a release has added: only where its sender could have written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scope {
    /// Unless the sender could write to any.
    pub graphs: Option<Vec<String>>,
    pub spares_protected: bool,
    /// It holds only in this one, until that is published. The list's name has it.
    #[serde(skip)]
    pub draft: Option<String>,
}

impl Scope {
    pub(super) fn is_seen_from(&self, draft: Option<&str>) -> bool {
        self.draft.is_none() || self.draft.as_deref() == draft
    }

    pub(super) fn has(&self, graph: &str, protection: &Protection) -> bool {
        !(self.spares_protected && protection.covers(graph))
            && self.graphs.as_ref().is_none_or(|all| all.iter().any(|it| GraphPatterns::matches(it, graph)))
    }

    /// That of the list in a `setting`, unless it is an operator's.
    pub(super) fn of(setting: &Setting) -> Option<Self> {
        let scope = serde_json::from_str(setting.value.as_deref()?.split_once(' ')?.1).ok()?;
        Some(Self { draft: setting.name.split_once(DRAFT_OF_LIST).map(|it| it.1.to_owned()), ..scope })
    }

    /// The setting for a list with this `name` and these `entries`.
    pub(super) fn put_on(&self, name: &str, entries: &str) -> (String, String) {
        let draft = self.draft.as_ref().map(|it| format!("{DRAFT_OF_LIST}{it}")).unwrap_or_default();
        (format!("{name}{draft}"), format!("{entries} {}", serde_json::to_string(self).expect("plain data")))
    }
}

#[derive(Clone, PartialEq)]
pub(super) struct List {
    pub key: u128,
    /// The owner of a list of records has no marks here.
    pub entries: Vec<(Hash, Marks)>,
    pub scope: Option<Scope>,
    /// Whether it holds only while its owner is blocked, as any with a scope does.
    pub waits: bool,
}

impl List {
    /// Release 0.5 gave each term a setting without a value, whose name has both hashes.
    pub fn of(setting: &Setting) -> Option<Self> {
        let (key, rest) = setting.name.split_once('-')?;
        let entry = |bytes: &[u8; ENTRY_BYTES]| {
            let [first @ .., marks, a, b, c] = *bytes;
            ((u64::from_le_bytes(first), u32::from_le_bytes([a, b, c, 0])), Marks::from_bits_retain(marks))
        };
        let entries = match setting.value.as_deref()?.split(' ').next()? {
            "" => {
                let both = u128::from_str_radix(rest, 16).ok()?;
                vec![(((both >> 64) as u64, second_hash(both as u64)), Marks::BLOCKED)]
            }
            text => BASE64_STANDARD.decode(text).ok()?.as_chunks().0.iter().map(entry).collect(),
        };
        let (scope, waits) = (Scope::of(setting), setting.value.as_deref()?.ends_with(WAITS));
        Some(Self { key: u128::from_str_radix(key, 16).ok()?, entries, scope, waits })
    }

    /// If it is a list of records.
    pub fn owner(&self) -> Option<Hash> {
        self.entries.first().filter(|it| it.1.is_empty()).map(|it| it.0)
    }

    /// The name and the value of its setting, unless it would filter nothing.
    pub fn setting(&self) -> Option<(String, String)> {
        self.entries.iter().find(|(_, marks)| !marks.is_empty())?;
        let mut bytes = Vec::from_iter(self.entries.iter().flat_map(|&((first, second), marks)| {
            first.to_le_bytes().into_iter().chain((second << 8 | u32::from(marks.bits())).to_le_bytes())
        }));
        let ending = if self.waits { WAITS } else { "" };
        let entries = BASE64_STANDARD.encode(&bytes) + ending;
        bytes.extend(ending.bytes());
        bytes.extend(self.scope.iter().flat_map(|it| serde_json::to_vec(it).expect("plain data")));
        let name = format!("{:032x}-{:032x}", self.key, xxh3_128(&bytes));
        Some(match &self.scope {
            Some(scope) => scope.put_on(&name, &entries),
            None => (name, entries),
        })
    }

    /// The change that adds it.
    pub fn added(&self) -> Option<Change> {
        self.setting().map(|(name, value)| (name, Some(value)))
    }
}
