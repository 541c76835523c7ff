//! Reads the records that the history files have only as volumes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tessera_consensus::history::{Record, open_batches, records_in, volume, volumes_of};

use super::{Disks, Gap};

impl Disks {
    /// The sealed records of these history `files`. Nodes share their volumes, so each is read once, for the latest file that names it.
    pub(super) fn sealed_records(&mut self, files: &[Vec<Record>]) -> anyhow::Result<Vec<Vec<Record>>> {
        let mut named = Vec::new();
        for (place, records) in files.iter().enumerate() {
            named.extend(volumes_of(records).into_iter().map(|volume| (place, volume)));
        }
        named.sort_by_key(|(_, (at, ..))| Reverse(*at));
        let open = Vec::from_iter(files.iter().map(|records| open_batches(records)));
        let (mut sealed, mut tried, mut read) =
            (vec![Vec::new(); files.len()], BTreeSet::new(), BTreeSet::new());
        for (place, (at, ledger, volume)) in named {
            let (name, range) = (volume.labels[0].id, (volume.after.sequence + 1, volume.through.sequence));
            if !tried.insert(name) {
                continue;
            } else if let Some(bytes) = volume.labels.iter().find_map(|label| self.good_copy(*label, None)) {
                sealed[place].extend(records_in((at, ledger, volume), volume::decode(&bytes)?, &open[place]));
                read.insert(range);
            } else if !read.contains(&range) {
                let text = format!(
                    "no directory has a good copy of the file {name}, with the records of the batches {} to {}",
                    range.0, range.1
                );
                self.gaps.push(Gap { text, may_lose: true });
            }
        }
        Ok(sealed)
    }
}
