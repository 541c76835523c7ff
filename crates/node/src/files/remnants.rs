//! Finds the chunks of a pack that has no good copy left. A damaged copy still has most of them, and an old disk may have the files
//! from which they were packed. Each is known by its own checksum, wherever it lies.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Chunk, NodeId};
use tessera_disk as disk;
use tessera_peer::Call;

use super::store::{DAMAGED, FILES};
use super::stored::{PART_BYTES_MAX, TRAILER_BYTES, may_be_chunk};
use super::{FileError, FileStore, Files};
use crate::Node;

const CALL_TIME_MAX: Duration = Duration::from_secs(120);
/// A search ends once it has found so much.
const FOUND_BYTES: usize = 4 << 20;

/// Chunks, with their checked bytes.
type Found = Vec<(Chunk, Bytes)>;

#[derive(Serialize, Deserialize)]
struct Find(Vec<Chunk>);

impl Call for Find {
    const NAME: &'static str = "files.find_remnants";
    type Reply = Result<Found, FileError>;
}

impl Files {
    pub(super) fn serve_remnants(&self) {
        let files = self.clone();
        self.network.handle(move |Find(chunks)| {
            let catalog = files.catalog.borrow().clone();
            files.on_disk(move |store| store.find_remnants(&catalog, chunks))
        });
    }
}

impl Node {
    /// Some of those of the packed `chunks` that the disk of `node` has, if it has any.
    pub async fn remnants_on(
        &self,
        catalog: &Catalog,
        node: NodeId,
        chunks: &[Chunk],
    ) -> Result<Found, FileError> {
        let (to, request) = (self.consensus.latest_addressee(catalog, node), Find(chunks.to_vec()));
        self.while_up(node, self.network.call(&to, &request, CALL_TIME_MAX)).await??
    }
}

impl FileStore {
    fn find_remnants(&self, catalog: &Catalog, chunks: Vec<Chunk>) -> Result<Found, FileError> {
        let (mut by_size, mut places) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for (chunk, part) in chunks.into_iter().filter_map(|chunk| Some((chunk, chunk.part?))) {
            by_size.entry(part.bytes as usize).or_default().push((chunk, part));
            places
                .entry(chunk.file)
                .or_default()
                .push(part.offset as usize..(part.offset + part.bytes) as usize);
        }
        // Of the batches that were saved in one file, only some may have been sealed.
        let open = catalog.inputs.batches().values().flat_map(|batch| &batch.chunks);
        let shared = HashSet::<_>::from_iter(open.filter(|it| it.part.is_some()).map(|it| it.file));
        let (mut found, mut found_bytes) = (Found::new(), 0);
        for folder in [DAMAGED, FILES] {
            for id in self.list_folder(folder)? {
                let is_left_over = || {
                    (!catalog.files.recorded().contains_key(&id) || shared.contains(&id))
                        && may_be_chunk(&self.path(folder, id))
                };
                if found_bytes >= FOUND_BYTES || !(places.contains_key(&id) || is_left_over()) {
                    continue;
                }
                let Ok(file) = disk::open(&self.path(folder, id)) else { continue };
                for place in places.get(&id).cloned().unwrap_or_else(|| places_in(&file).unwrap_or_default())
                {
                    // Each is read by itself, since a sector may be unreadable.
                    if let Some(wanted) = by_size.get_mut(&place.len())
                        && let Ok(bytes) = disk::read(&file, place.start as u64, place.len()).map(Bytes::from)
                    {
                        for (chunk, _) in wanted.extract_if(.., |(_, part)| part.has(&bytes)) {
                            found.push((chunk, bytes.clone()));
                            found_bytes += bytes.len();
                        }
                    }
                }
            }
        }
        Ok(found)
    }
}

/// Where the chunks of a file seem to be, if it is small enough to have been packed.
fn places_in(file: &std::fs::File) -> std::io::Result<Vec<std::ops::Range<usize>>> {
    let bytes = Some(file.metadata()?.len().saturating_sub(TRAILER_BYTES)).filter(|it| *it <= PART_BYTES_MAX);
    let content = disk::read(file, 0, bytes.unwrap_or(0) as usize)?;
    let starts = (0..content.len()).filter(|at| content[*at..].starts_with(tessera_rdf::Chunk::MAGIC));
    Ok(Vec::from_iter(starts.chain([content.len()])).windows(2).map(|ends| ends[0]..ends[1]).collect())
}
