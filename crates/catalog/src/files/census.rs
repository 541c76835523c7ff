//! How many files of each content lie on each set of nodes.
//!
//! Most questions about all files need no more than that, and there are about as many such *holdings* as partitions and copysets, however
//! many files there are. They are counted when somebody asks, from what has changed since the last time. That is only a cache: it is
//! neither stored nor compared, and all catalogs that have come from one another share it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use serde::de::MapAccess;
use serde::ser::SerializeStruct;

use super::Files;
use crate::stored::Fields;
use crate::{Content, NodeId};

/// The files of one content that the same nodes hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// How many there are.
    pub files: usize,
    /// The size of one copy of them all.
    pub bytes: u64,
}

/// By content and holders.
pub type Holdings = BTreeMap<(Content, Vec<NodeId>), Holding>;

/// The files that were last counted, and their holdings.
type Count = (Files, Arc<Holdings>);

#[derive(Clone, Default)]
pub(super) struct Census(Arc<Mutex<Option<Count>>>);

impl Files {
    /// The recorded files, by what is in them and who holds them.
    pub fn holdings(&self) -> Arc<Holdings> {
        let mut last = self.census.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (counted, mut holdings) = last.take().unwrap_or_default();
        for (_, was, is) in self.changes_since(&counted) {
            let holdings = Arc::make_mut(&mut holdings);
            if let Some(file) = is {
                let Holding { files, bytes } =
                    holdings.entry((file.content, file.holders.clone())).or_default();
                (*files, *bytes) = (*files + 1, bytes.wrapping_add(file.bytes));
            }
            if let Some(file) = was {
                let key = (file.content, file.holders.clone());
                let Holding { files, bytes } = holdings.get_mut(&key).expect("it was counted");
                (*files, *bytes) = (*files - 1, bytes.wrapping_sub(file.bytes));
                if *files == 0 {
                    holdings.remove(&key);
                }
            }
        }
        *last = Some((Self { recorded: self.recorded.clone(), ..Self::default() }, holdings.clone()));
        holdings
    }

    /// The size of the files that each node is on record as holding, if it holds any.
    pub fn bytes_by_holder(&self) -> BTreeMap<NodeId, u64> {
        let mut sums = BTreeMap::new();
        for ((_, holders), holding) in self.holdings().iter() {
            holders.iter().for_each(|holder| *sums.entry(*holder).or_default() += holding.bytes);
        }
        sums
    }
}

impl PartialEq for Census {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl std::fmt::Debug for Census {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("Census")
    }
}

impl Fields for Census {
    fn list(_: &mut Vec<(&'static str, bool)>) {}

    fn write<S: SerializeStruct>(&self, _: &mut S) -> Result<(), S::Error> {
        Ok(())
    }

    fn read<'de, A: MapAccess<'de>>(&mut self, _: &str, _: &mut A) -> Result<bool, A::Error> {
        Ok(false)
    }
}

#[test]
fn holdings_are_the_same_from_whichever_catalog_was_counted_last() {
    use crate::{File, FileId, JobId};
    let (mut rng, mut history) = (fastrand::Rng::with_seed(7), vec![Files::default()]);
    for _ in 0..400 {
        let mut files = history[rng.usize(history.len().saturating_sub(5)..history.len())].clone();
        for _ in 0..rng.usize(..30) {
            let (id, holders) =
                (FileId { job: JobId(1), number: rng.u64(..900) }, (0..3).filter(|_| rng.bool()));
            let holders = holders.map(NodeId).collect();
            let file = File {
                content: Content::Chunk,
                bytes: rng.u64(..99),
                checksums: Default::default(),
                holders,
            };
            _ = if rng.u8(..4) > 0 { files.recorded.insert(id, file) } else { files.recorded.remove(&id) };
        }
        history.push(files);
        let (asked, mut expected) = (&history[rng.usize(..history.len())], Holdings::new());
        for file in asked.recorded.values() {
            let holding = expected.entry((file.content, file.holders.clone())).or_default();
            *holding = Holding { files: holding.files + 1, bytes: holding.bytes + file.bytes };
        }
        assert_eq!(*asked.holdings(), expected);
    }
}
