//! The segments that the process keeps open from one attempt to the next.
//!
//! A segment stays open only for as long as its file is the one that has its name. So whatever deletes or replaces a file, be it
//! a merge, a repair or a purge, need not know of this process.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread;

use tessera_catalog::{FileId, Label};
use tessera_node::files::{FileError, FileStore};
use tessera_store::Segment;

use crate::file_error;
use crate::pipe::{AttemptSpec, Bundled};

/// A thread is started for each so many files that have to be opened, beyond the first of them.
const FILES_PER_THREAD: usize = 16;

pub struct OpenSegments {
    store: FileStore,
    open: HashMap<FileId, OpenSegment>,
}

struct OpenSegment {
    /// The [stamp](FileStore::stamp) of its file, from before that was opened.
    stamp: Option<(u64, i64, i64)>,
    segment: Arc<Segment>,
}

impl OpenSegments {
    pub fn new(store: FileStore) -> Self {
        Self { store, open: HashMap::new() }
    }

    /// Closes the segments whose files have been deleted, set aside, replaced or written to.
    pub fn close_stale(&mut self) {
        self.open.retain(|id, open| open.stamp.is_some() && open.stamp == self.store.stamp(*id));
    }

    /// Each partition's segments at the start of an attempt. All others are closed.
    pub fn take_up(
        &mut self,
        spec: &AttemptSpec,
        bundled: Vec<Bundled>,
    ) -> Result<Vec<Vec<Arc<Segment>>>, FileError> {
        let wanted: HashMap<_, _> = spec.segments.iter().flatten().map(|label| (label.id, *label)).collect();
        self.open.retain(|id, _| wanted.contains_key(id));
        self.close_stale();
        let missing = Vec::from_iter(wanted.into_values().filter(|label| !self.open.contains_key(&label.id)));
        let opened = self.open_all(&missing)?;
        self.open.extend(opened);

        let list = |labels: &Vec<Label>| labels.iter().map(|it| self.open[&it.id].segment.clone()).collect();
        let mut partitions: Vec<Vec<_>> = spec.segments.iter().map(list).collect();
        for Bundled { partition, content } in bundled {
            let segment = Segment::from_bytes(&content, &spec.config.data)
                .map_err(|it| file_error(&self.store, &it))?;
            partitions[partition as usize].push(Arc::new(segment));
        }
        Ok(partitions)
    }

    fn open_all(&self, labels: &[Label]) -> Result<Vec<(FileId, OpenSegment)>, FileError> {
        let open = |label: &Label| {
            let (stamp, segment) = (self.store.stamp(label.id), self.store.open_segment(*label)?);
            segment.map_blocks();
            Ok((label.id, OpenSegment { stamp, segment }))
        };
        let (own, rest) = labels.split_at(labels.len().min(FILES_PER_THREAD));
        thread::scope(|scope| {
            let spawn = |share| scope.spawn(move || Vec::from_iter(<[Label]>::iter(share).map(open)));
            let threads = Vec::from_iter(rest.chunks(FILES_PER_THREAD).map(spawn));
            let others = threads.into_iter().flat_map(|it| it.join().expect("opening does not panic"));
            own.iter().map(open).chain(others).collect()
        })
    }
}
