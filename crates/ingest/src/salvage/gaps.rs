//! Finds what the history files fail to tell, and whether other evidence makes up for it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use tessera_catalog::FileId;
use tessera_consensus::history;
use tessera_consensus::history::Record;
use tessera_consensus::recovery::Rank;
use tessera_node::data_directory::{CATALOG, HISTORY};
use tessera_node::files::{FOLDERS_WITH_COPIES, may_be_chunk};

/// Something that an operator must be told.
pub struct Gap {
    /// What is wrong.
    pub text: String,
    /// Whether a batch, a withdrawal or a change of rules that was acknowledged may be missing for it.
    pub may_lose: bool,
}

/// Where the records of one history file are sound.
pub(super) struct Extent {
    directory: PathBuf,
    path: PathBuf,
    /// The rank of each record, or `None` if it is damaged.
    ranks: Vec<Option<Rank>>,
}

fn copies_in(directory: &Path) -> [PathBuf; 2] {
    [directory.join(HISTORY), directory.join(CATALOG).join(history::COPY)]
}

/// The sound records in each copy of a directory's history file.
pub(super) fn read(directory: &Path, extents: &mut Vec<Extent>, gaps: &mut Vec<Gap>) -> Vec<Vec<Record>> {
    let mut sound = Vec::new();
    for path in copies_in(directory) {
        match history::read(&path) {
            Ok(records) => {
                let ranks = records.iter().map(|record| Some(record.as_ref()?.at)).collect();
                extents.push(Extent { directory: directory.to_owned(), path, ranks });
                sound.push(records.into_iter().flatten().collect());
            }
            // The catalog is expected to be gone.
            Err(_) if !path.parent().is_some_and(Path::exists) => {}
            Err(error) => {
                gaps.push(Gap { text: format!("cannot read {}: {error}", path.display()), may_lose: false })
            }
        }
    }
    sound
}

impl Extent {
    /// How far the file tells of everything, if it is not damaged.
    fn complete_until(&self) -> Option<Rank> {
        if self.ranks.contains(&None) { None } else { *self.ranks.last()? }
    }

    /// A damaged record is no later than the one after it. How late the last one is, only the file's copy can tell.
    fn is_covered_by(&self, other: &Self) -> bool {
        let Some(until) = other.complete_until() else { return false };
        let last_damaged = self.ranks.iter().rposition(Option::is_none);
        match last_damaged.and_then(|place| *self.ranks.get(place + 1)?) {
            Some(next) => next <= until,
            None => self.directory == other.directory && self.ranks.iter().flatten().all(|at| *at <= until),
        }
    }
}

pub(super) fn damaged_records(extents: &[Extent]) -> impl Iterator<Item = Gap> {
    extents.iter().filter(|extent| extent.ranks.contains(&None)).map(|damaged| {
        let cover = extents.iter().find(|other| damaged.is_covered_by(other));
        let outcome = cover.map_or_else(
            || {
                "no whole history file is sure to have them: a batch or a withdrawal may be missing"
                    .to_owned()
            },
            |cover| format!("{} has them", cover.path.display()),
        );
        Gap {
            text: format!("{} has damaged records; {outcome}", damaged.path.display()),
            may_lose: cover.is_none(),
        }
    })
}

/// An upload that broke off leaves such chunks too, so they count as a loss only if the directory's
/// history is missing or old, or damaged with nothing to make up for it.
pub(super) fn unnamed_chunks(directory: &Path, extents: &[Extent], named: &BTreeSet<FileId>) -> Option<Gap> {
    let folders = FOLDERS_WITH_COPIES.iter().filter_map(|name| fs::read_dir(directory.join(name)).ok());
    let unnamed = BTreeSet::from_iter(folders.flatten().flatten().filter_map(|entry| {
        let id: FileId = entry.file_name().to_str()?.parse().ok()?;
        (!named.contains(&id) && may_be_chunk(&entry.path())).then_some(id)
    }));
    let text = format!(
        "{} has {} chunks that no record names, such as {}: of uploads that broke off, or of batches whose records are missing",
        directory.display(),
        unnamed.len(),
        unnamed.last()?
    );
    let is_known = |own: &Extent| match own.ranks.contains(&None) {
        true => extents.iter().any(|other| own.is_covered_by(other)),
        false => !own.ranks.is_empty() && !history::lacks_records(&copies_in(directory)),
    };
    let has_history = extents.iter().any(|own| own.directory == directory && is_known(own));
    Some(Gap { text, may_lose: !has_history })
}
