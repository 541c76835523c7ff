//! Rival designs, chosen by `TESSERA_RIVAL` so that one binary can time them all. See `journal/trade-offs.md`.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rival {
    None,
    /// Chains also start from their own output.
    Doubling,
    /// Every derived triple is sent.
    NoFilter,
    /// The sender's filter takes 64 MB instead of 1.
    LargeFilter,
    /// Every by-object entry goes to its object's owner.
    NoHubs,
    /// Every by-object entry stays with its subject. Queries do not know that, so only counts can be trusted.
    AllWithSubject,
    /// A job merges no segments.
    NeverMerge,
    /// A job merges segments as soon as two are of like size, however large.
    EagerMerge,
    /// A link waits 2 ms after each write, so that messages share packets.
    Paced,
}

pub(crate) static RIVAL: LazyLock<Rival> =
    LazyLock::new(|| match std::env::var("TESSERA_RIVAL").as_deref() {
        Ok("doubling") => Rival::Doubling,
        Ok("no-filter") => Rival::NoFilter,
        Ok("large-filter") => Rival::LargeFilter,
        Ok("no-hubs") => Rival::NoHubs,
        Ok("all-with-subject") => Rival::AllWithSubject,
        Ok("never-merge") => Rival::NeverMerge,
        Ok("eager-merge") => Rival::EagerMerge,
        Ok("paced") => Rival::Paced,
        _ => Rival::None,
    });
