//! A release of an ontology is several replacements: its own, one for each import that has changed, and one for each that it drops.

use serde::{Deserialize, Serialize};

use crate::{BatchKind, DROPPED_PREFIX, ID_DIGITS, ID_DIGITS_OF_0_3, IMPORT_PREFIX, Source};

/// What a batch is to a release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// Its sender chose its graph.
    #[default]
    Own,
    /// It fills the graph of an import.
    Import,
    /// It empties the graph of an import that is no longer needed.
    Dropped,
}

/// What its sender has said of a replacement, so that the cluster can judge it when it takes effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Delivery {
    /// What it is to its release.
    pub part: Part,
    /// If it fills or empties an import's graph, the id of the release's own batch.
    pub release: Option<String>,
    /// Whether it is to be taken for a failed download if it leaves under a tenth of its graph.
    pub tenth: bool,
    /// If so, at least so many of its rows repeat another.
    pub repeats: u64,
    /// Whether it came through `/store`, as from an editor.
    pub is_edit: bool,
    /// How many files it was made of, if the sender has said.
    pub files: Option<u32>,
    /// Whether it is a release that leaves the edits of its graphs in force. No release of 0.5 did.
    pub keeps_edits: bool,
    /// How many rows the filter has passed of the whole release, if it was staged. Otherwise its chunks have them all.
    /// After a publisher's patch, how many the head has.
    pub rows: Option<u64>,
    /// If only this has been stored of it.
    pub difference: Option<Difference>,
    /// If it is a release of quads.
    pub graphs: Option<crate::ReleasedGraphs>,
}

/// How a release differs from the one before. Its chunks delete the rows that went and add those that came, and clear nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The id of the head that it was compared with.
    pub base: String,
    /// How many rows it adds.
    pub came: u64,
    /// How many it deletes. A row that was stored twice is deleted twice.
    pub went: u64,
    /// Whether it is the publisher's own patch. That may delete a row less often than it was stored. Its rows that change nothing are stored, but not counted.
    #[serde(default)]
    pub is_patch: bool,
}

/// The type of a body that names the staged files of a release, one on each line.
pub const FILES_MEDIA_TYPE: &str = "application/vnd.tessera.files";
const SENDERS_MAX: u32 = 1000;

/// The answer to such a list while the release cannot be saved yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Those of its files that no node has.
    pub files: Vec<String>,
    /// Once there are none: the other senders that have yet to send theirs.
    pub parts: Vec<u32>,
}

/// One file keeps so many of a node's workers busy.
pub const WORKERS_FOR_A_FILE: usize = 3;

/// The parameters of `GET /uploads/helper`: a file of a release that would end late on the node that is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateFile {
    /// Its size as it is sent.
    pub bytes: u64,
    /// In so many seconds its sender would end.
    pub seconds: u64,
    /// So many seconds ago its sender began.
    pub since: u64,
    /// How many senders the release has.
    pub parts: u32,
}

/// The answer to that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Helper {
    /// The number of a node that would end it sooner, if there is one.
    pub helper: Option<u32>,
}

/// So long the nodes keep the files of a release that no request names.
pub const PARTS_WAIT_MS: u64 = 12 * 3_600_000;

/// What all senders of one release must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parted {
    /// The IRI of its graph, unless that is the unnamed one.
    pub graph: Option<String>,
    /// The draft that it is for.
    pub draft: Option<String>,
    /// Whether it ends the edits of its graph.
    pub again: bool,
    /// How many parts it has.
    pub count: u32,
}

impl Parted {
    /// Names something in which it differs from the `other`.
    pub fn difference_from(&self, other: &Self) -> &'static str {
        match () {
            () if self.graph != other.graph => "--graph",
            () if self.draft != other.draft => "--draft",
            () if self.again != other.again => "--again",
            () => "number of parts",
        }
    }
}

/// One of the releases that `GET /parts` lists: some of its senders have come, and it is not saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingRelease {
    /// Its id.
    pub waiting: String,
    /// What its senders have said.
    #[serde(flatten)]
    pub release: Parted,
    /// The numbers of the parts that have yet to come. With none, it is being saved, or its last sender has failed.
    pub awaited: Vec<u32>,
    /// When the last part came, in Unix time.
    pub at_ms: u64,
    /// Whether that is so long ago that all parts must be sent again.
    pub has_expired: bool,
}

/// Which of the senders of one release somebody is. It is written as `3/48`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SenderNumber {
    /// From 0.
    pub number: u32,
    /// How many they are.
    pub count: u32,
}

impl std::str::FromStr for SenderNumber {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let both = text.split_once('/').and_then(|(number, count)| {
            Some(Self { number: number.parse().ok()?, count: count.parse().ok()? })
        });
        both.filter(|it| it.number < it.count && it.count <= SENDERS_MAX)
            .ok_or_else(|| format!("a part is I/K, where I counts from 0, and K is at most {SENDERS_MAX}"))
    }
}

impl std::fmt::Display for SenderNumber {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.number, self.count)
    }
}

/// One of the sources that `GET /sources` lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedSource {
    /// Its name. That of a source of one graph is the IRI of that graph.
    pub source: String,
    /// The IRIs of the graphs that it owns.
    pub graphs: Vec<String>,
    /// Its latest release, published or not.
    pub head: crate::ListedBatch,
    /// How many nodes of that release have lost only their links to a blocked term.
    #[serde(default)]
    pub unclear: u64,
    /// Whether the head may not have the rows of its release, because an earlier one is missing or has come between, because
    /// another source has shown records of an erased person, or because a purged correction of it is retired.
    #[serde(default)]
    pub mixed: bool,
    /// Whether its head is older than [is expected](crate::Expectation).
    #[serde(default)]
    pub is_overdue: bool,
    /// Its corrections in the latest version, if they were asked for.
    pub corrections: Option<crate::StateCounts>,
    /// The ids of the plain files that an earlier release of tessera added to its graph. They count as edits, but may be parts of its releases.
    #[serde(default)]
    pub older_files: Vec<String>,
}

/// The answer to `GET /holdings`: what a graph will hold once all saved batches have taken effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// How many triples. Repeats count, and deletions that still wait do not, so it can be too many.
    pub triples: u64,
    /// If that was asked: a batch other than an import whose triples it holds. The id is empty if the asker may not know it.
    pub by_hand: Option<String>,
}

/// Whether so many triples are `left` of those that were `held` that the download has probably not failed.
pub fn leaves_a_tenth(left: u64, held: u64) -> bool {
    left >= held.div_ceil(10)
}

/// If `id` was derived from a file, the id of that file's first batch.
pub fn first_derived_id(id: &str) -> Option<&str> {
    let is_first = |id: &&str| {
        let digits = id.rsplit_once('-').map_or("", |it| it.1);
        let is_hash = [ID_DIGITS, ID_DIGITS_OF_0_3].contains(&digits.len())
            && digits.bytes().all(|it| it.is_ascii_hexdigit());
        is_hash && id.contains('.')
    };
    std::iter::successors(Some(id), |id| Some(id.rsplit_once('-')?.0)).take(3).find(is_first)
}

impl Source {
    /// What the batch `id` is to its release. Up to release 0.4, only the id told.
    pub fn part(&self, id: &str) -> Part {
        match &self.delivery {
            Some(delivery) => delivery.part,
            None if self.kind != BatchKind::Replace => Part::Own,
            None if id.starts_with(IMPORT_PREFIX) => Part::Import,
            None if id.strip_prefix(DROPPED_PREFIX).is_some_and(|it| it.starts_with(IMPORT_PREFIX)) => {
                Part::Dropped
            }
            None => Part::Own,
        }
    }

    /// Whether the batch `id` is a file that has replaced its graph, and no edit.
    pub fn is_replacing_file(&self, id: &str) -> bool {
        self.kind == BatchKind::Replace
            && !self.delivery.as_ref().map_or(id.starts_with("update-"), |it| it.is_edit)
    }

    /// Whether the batch `id` is a file that release 0.5 or an earlier one has added, without being told whether it is an edit.
    pub fn is_older_file(&self, id: &str) -> bool {
        let is_update = id.starts_with("update-")
            || self.traces.request.is_some()
            || self.delivery.as_ref().is_some_and(|it| it.is_edit);
        self.kind == BatchKind::Add && self.traces.reading == 0 && !is_update
    }

    /// Whether it is a release that its publisher has sent as a patch.
    pub fn is_patch_of_source(&self) -> bool {
        self.difference().is_some_and(|it| it.is_patch)
    }

    /// If it is a release of which only that has been stored.
    pub fn difference(&self) -> Option<&Difference> {
        self.delivery.as_ref()?.difference.as_ref()
    }

    /// Whether it is a release that leaves the edits of its graphs in force.
    pub fn keeps_edits(&self) -> bool {
        self.delivery.as_ref().is_some_and(|it| it.keeps_edits)
    }

    /// The id of the release that it came with, unless it is that itself.
    pub fn release(&self) -> Option<&str> {
        self.delivery.as_ref()?.release.as_deref()
    }
}
