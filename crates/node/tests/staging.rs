//! A segment that has spilled gets its file without being copied.

use std::{fs, os::unix::fs::MetadataExt, sync::Arc};

use tessera_catalog::{FileId, JobId};
use tessera_node::files::FileStore;
use tessera_store::{Entry, Id, Reader, Segment, Span};

#[test]
fn a_spilled_segment_is_adopted_whether_or_not_its_scratch_file_can_be_named() {
    let folder = tempfile::tempdir().unwrap();
    let store = FileStore::open(folder.path(), Some(0)).unwrap();
    let entries =
        Vec::from_iter((0..300_000).map(|n| Entry::new(Id::MIN, Id::from_bits(n), Id::from_bits(n * n))));
    for (number, is_name_taken) in [(0, false), (1, true)] {
        let id = FileId { job: JobId(1), number };
        let [staged, adopted] = ["staging", "files"].map(|it| folder.path().join(it).join(id.to_string()));
        if is_name_taken {
            fs::write(&staged, vec![7; 5 << 20]).unwrap();
        }
        // One order is in the scratch file, and the other in memory.
        let run = || entries.iter().copied().collect();
        let mut segment = Segment { by_subject: run(), by_object: run(), ..Segment::default() };
        segment.by_object.spill(folder.path()).unwrap();
        let label = store.stage_segment(id, &segment).unwrap();
        store.adopt(&[label]).unwrap();

        // Nothing but the spilled segment has the file open.
        let (file, open) =
            (fs::metadata(adopted).unwrap(), fs::read_dir("/proc/self/fd").into_iter().flatten());
        let mut open = open.flatten().flat_map(|link| fs::metadata(link.path()));
        let is_reused = open.any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()));
        assert_eq!(is_reused, cfg!(target_os = "linux") && !is_name_taken);
        for segment in [store.open_segment(label).unwrap(), Arc::new(segment)] {
            for run in [&segment.by_subject, &segment.by_object] {
                let mut read = Vec::new();
                Reader::new([run]).for_each(Span::ALL, |entry| read.push(entry));
                assert!(read == entries);
            }
        }
    }
}
