//! Disks of different ages have a release both as it was sent and as a fold has left it. A chain must not be put together from both.
//!
//! Invariant: a release counts as covered only if a later one of its graph counts as a base. Each keeps only the records of one stage.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_catalog::Batch;

use super::Disks;

impl Disks {
    pub(super) fn agree_on_folds(&mut self) {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for (id, found) in &self.batches {
            if let Some((batch, _)) = found.values().find(|(it, _)| it.folded.is_some()) {
                sources.entry(batch.source.graph.clone()).or_default().push((batch.sequence, id.clone()));
            }
        }
        for mut releases in sources.into_values() {
            releases.sort_unstable();
            let mut has_base = false;
            for (_, id) in releases.into_iter().rev() {
                let records =
                    self.batches[&id].iter().filter(|(at, (it, _))| !self.is_superseded(&id, at.0, it));
                let usable =
                    records.map(|(_, (it, _))| it).filter(|it| has_base || it.covered_in().is_none());
                let stage = |batch: &Batch| batch.folded.map(tessera_api::Folded::stage);
                let Some(chosen) = usable.max_by_key(|it| stage(it)).cloned() else {
                    let text =
                        format!("release {id} has been folded into a later one, whose record is missing");
                    self.gaps.push(super::Gap { text, may_lose: true });
                    continue;
                };
                has_base |= chosen.folded.is_some();
                let found = self.batches.get_mut(&id).expect("it was listed");
                // The other side of a fork may have withdrawn it, which an operator is then asked about.
                let withdrawn = found.values().find_map(|(it, _)| it.withdrawn);
                if withdrawn.is_some()
                    && chosen.withdrawn.is_none()
                    && chosen.covered_in().is_none()
                    && chosen.folded.is_some()
                {
                    self.withdrawn_bases.push(id.clone());
                }
                found.retain(|_, (it, _)| stage(it) == stage(&chosen));
                found.values_mut().for_each(|(it, _)| Arc::make_mut(it).withdrawn = withdrawn);
            }
        }
    }
}
