//! The terms that no batch may add any more. The cluster keeps only keyed hashes of them.
//!
//! The name of a term's setting is a key and 128 bits of hash. New terms take a key that is in use, so a chunk is hashed once. But
//! each setting has its own copy, so the terms of two histories, or of a backup, need not agree on one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_api::SettingKind;
use tessera_catalog::{Catalog, Settings};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk};

use crate::siphash::SipHash;

/// The hashes of the blocked terms, under each key and under its complement.
#[derive(Default, PartialEq, Eq)]
pub struct Blocked(BTreeMap<u128, BTreeSet<(u64, u64)>>);

/// Spares each upload the reading of all settings.
#[derive(Default)]
pub(crate) struct LastBlocked(Mutex<(Settings, Arc<Blocked>)>);

impl LastBlocked {
    pub fn of(&self, catalog: &Catalog) -> Arc<Blocked> {
        let mut last = self.0.lock();
        if !last.0.ptr_eq(&catalog.settings) {
            *last = (catalog.settings.clone(), Arc::new(Blocked::of(catalog)));
        }
        last.1.clone()
    }

    /// Refuses an upload whose rows were compared with only the `earlier` terms.
    pub fn check_none_since(&self, earlier: &Arc<Blocked>, catalog: &Catalog) -> Result<(), Error> {
        if *earlier != self.of(catalog) {
            return Err(Error::unavailable("the blocked terms have changed during the upload"));
        }
        Ok(())
    }
}

impl Blocked {
    /// Those of a catalog.
    pub fn of(catalog: &Catalog) -> Self {
        let mut blocked = Self::default();
        let number = |text| u128::from_str_radix(text, 16).ok();
        let names = catalog.settings_of(SettingKind::Blocked).filter_map(|(name, _)| name.split_once('-'));
        for (key, hash) in names.filter_map(|(key, hash)| number(key).zip(number(hash))) {
            blocked.0.entry(key).or_default().insert(((hash >> 64) as u64, hash as u64));
        }
        blocked
    }

    /// The changes of settings that block these `terms`, which are in canonical text.
    pub fn adding(&self, terms: &[String]) -> Vec<(String, Option<String>)> {
        let key = self.0.keys().next().copied().unwrap_or_else(|| fastrand::u128(..));
        terms.iter().map(|term| (setting_name(key, term), Some(String::new()))).collect()
    }

    /// Those that lift the block of any of them.
    pub fn removing(&self, terms: &[String]) -> Vec<(String, Option<String>)> {
        self.0.keys().flat_map(|&key| terms.iter().map(move |term| (setting_name(key, term), None))).collect()
    }

    /// Why a chunk must be refused. It may delete what it likes.
    pub(crate) fn objection(&self, chunk: &Chunk) -> Option<String> {
        let mut found = BTreeMap::new();
        for (&key, hashes) in &self.0 {
            let terms = (0..chunk.terms.len()).map(|at| (at as u32, chunk.terms.get(at)));
            let datatypes = terms.clone().filter_map(|(at, term)| Some((at, datatype_of(term)?)));
            let texts = Vec::from_iter(terms.chain(datatypes));
            for (first, &(at, text)) in
                SipHash(key).of_each(texts.iter().map(|it| it.1)).into_iter().zip(&texts)
            {
                if hashes.range((first, 0)..=(first, u64::MAX)).any(|it| it.1 == SipHash(!key).of(text)) {
                    found.insert(at, text);
                }
            }
        }
        let added =
            chunk.changes().take_while(|_| !found.is_empty()).filter(|(action, ..)| *action == Action::Add);
        let mut used =
            added.flat_map(|(_, graph, triples)| triples.as_flattened().iter().copied().chain(graph));
        let term = String::from_utf8_lossy(used.find_map(|at| found.get(&at))?);
        Some(format!(
            "{term:.200} has been erased and blocked, so nothing was saved. Take it out at its source"
        ))
    }
}

fn setting_name(key: u128, term: &str) -> String {
    let [first, second] = [key, !key].map(|key| SipHash(key).of(term.as_bytes()));
    format!("{key:032x}-{first:016x}{second:016x}")
}

fn datatype_of(term: &[u8]) -> Option<&[u8]> {
    (term.starts_with(b"\"") && term.ends_with(b">")).then_some(())?;
    Some(&term[term.iter().rposition(|&byte| byte == b'<')?..])
}
