//! What the catalog keeps of a batch, and what an upload tells it.

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, Purged, Source};
use tessera_rdf::Band;

use crate::{FileId, NewFile, Outcome, RulesId};

/// What a string takes beside its text.
const STRING_BYTES: usize = 48;
/// What a map of strings takes once it has an entry.
const MAP_BYTES: usize = 512;

/// A saved batch. Its record is kept for good, and its files until a purge or a [fold](crate::Fold), even once it is withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Tells a repeated upload from a conflicting one.
    #[serde(with = "serde_bytes")]
    pub content_hash: [u8; 32],
    /// Its parts, in the order in which they take effect.
    pub chunks: Vec<Chunk>,
    /// Its place in the order of batches, from 1.
    pub sequence: u64,
    /// How it was sent.
    pub source: Source,
    /// The first version that holds it.
    pub version: u64,
    /// The first version that leaves it out.
    pub withdrawn: Option<u64>,
    /// What is left of it, if it is from before a purge.
    pub purged: Option<Purged>,
    /// The same, if it is a release that has been folded.
    #[serde(default)]
    pub folded: Option<tessera_api::Folded>,
    /// If its chunks were once lost, the first of them. The present ones then have the same rows, unless it was given up.
    #[serde(default)]
    pub replaces: Option<FileId>,
    /// Release 0.4 did not record it.
    #[serde(default)]
    pub refilled: Option<Box<crate::Refilled>>,
    /// The job that uploaded it, whose chunks a node may still have once it has others. Release 0.4 did not record it.
    #[serde(default)]
    pub uploaded_by: Option<crate::JobId>,
    /// Ties its place to the one before. It has none in a draft, or if release 0.4 gave it its place.
    #[serde(default)]
    pub link: Option<tessera_api::Link>,
}

/// A batch that is being saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Tells a repeated upload from a conflicting one.
    pub content_hash: [u8; 32],
    /// Its parts, in order.
    pub chunks: Vec<NewChunk>,
    /// How it was sent.
    pub source: Source,
    /// It is refused if a batch or withdrawal is on record that this version lacks.
    pub if_match: Option<u64>,
    /// It is refused if a batch has been saved after the one with this sequence number.
    pub if_after: Option<u64>,
    /// It is refused unless the catalog is still at this position.
    pub if_at: Option<Position>,
    /// It is refused unless the number of replacements is still this.
    pub if_replacements: Option<u64>,
    /// Its sender has found that no batch up to this sequence number has its id. It is refused if a later one has been sealed.
    pub new_through: u64,
    /// Its parts, if they are in the pack of a group.
    pub packed: Vec<Chunk>,
    /// It is only to be [held](crate::HeldBatch), under this number.
    pub hold: Option<u64>,
    /// The ids of the held batches that are saved just before it, or else it is not.
    pub with: Vec<String>,
    /// The names and values of the lists that its commit adds to the filter.
    #[serde(default)]
    pub blocks: Vec<(String, String)>,
}

/// A place in the order of changes. Two catalogs at one position have the same batches, labels, withdrawals and rules for their next version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub(super) version: u64,
    pub(super) sequence: u64,
    /// How many are waiting for the next version.
    pub(super) withdrawals: usize,
    pub(super) rules: RulesId,
    #[serde(default)]
    pub(super) labels_from: u64,
}

impl Upload {
    /// Whether it is neither a replacement nor a patch.
    pub fn only_adds(&self) -> bool {
        self.source.kind == BatchKind::Add
    }
}

/// A part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Where it is.
    pub file: FileId,
    /// How many triples it has.
    pub triples: u64,
    /// Where in that file, if the file is a *pack*: small chunks, one after another.
    #[serde(default)]
    pub part: Option<Part>,
}

/// The place of a chunk in a pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Where it begins.
    pub offset: u32,
    /// Its size.
    pub bytes: u32,
    /// That of `checksum`.
    pub seed: u64,
    /// Of its bytes. It stays the same when a chunk moves into a pack, so a backup knows the chunk again.
    pub checksum: u64,
}

impl Chunk {
    /// Tells it from any other, given the checksums of its `file`.
    pub fn checksum(&self, file: crate::Checksums) -> u64 {
        self.part.map_or(file.whole, |part| part.checksum)
    }
}

impl Part {
    /// Whether these are its bytes.
    pub fn has(&self, bytes: &[u8]) -> bool {
        xxhash_rust::xxh3::xxh3_64_with_seed(bytes, self.seed) == self.checksum
    }
}

/// The memory of some strings.
pub fn texts_bytes<'a>(texts: impl IntoIterator<Item = &'a String>) -> usize {
    texts.into_iter().map(|text| STRING_BYTES + text.len()).sum()
}

/// A part of a batch that is being saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChunk {
    /// Its file and copies.
    pub file: NewFile,
    /// How many triples it has.
    pub triples: u64,
}

impl Batch {
    /// How many triples it was sent with.
    pub fn triples(&self) -> u64 {
        match self.purged {
            Some(purged) => purged.triples_sent,
            None if let Some(folded) = self.folded => folded.triples_sent,
            // It may have been lost, and given up.
            None if self.withdrawn.is_some() && self.chunks.is_empty() => self.triples_left(),
            None => self.chunks.iter().map(|chunk| chunk.triples).sum(),
        }
    }

    /// The same, but all the rows of a release of which only the difference was stored.
    pub fn delivered_triples(&self) -> u64 {
        self.source.delivery.as_ref().and_then(|it| it.rows).unwrap_or_else(|| self.triples())
    }

    /// Whether it is a release whose chunks have only the rows that came and went.
    pub fn is_difference(&self) -> bool {
        self.source.difference().is_some()
    }

    /// Whether it is a release in force that counts on the `base` with this `id`: for the rows that have not changed, or for having ended the earlier edits.
    pub fn rests_on(&self, id: &str, base: &Self) -> bool {
        let follows = base.withdrawn.is_none()
            && self.source.graph == base.source.graph
            && self.sequence > base.sequence;
        self.withdrawn.is_none()
            && (self.source.difference().is_some_and(|it| it.base == id)
                || (follows && self.source.keeps_edits()))
    }

    /// Whether it is a replacement that empties its graph, and then adds all that is to be there.
    pub fn is_whole_replacement(&self) -> bool {
        self.source.kind == BatchKind::Replace && !self.is_difference()
    }

    /// What the rows of the batch `id` are. An edit that only clears graphs is a reset.
    pub fn band(&self, id: &str) -> Band {
        let is_empty = || self.source.kind != BatchKind::Add && self.triples() == 0;
        match self.source.keeps_edits() {
            true if crate::planted("release-ends-edits") => Band::Reset,
            true => Band::Release,
            false if self.source.is_replacing_file(id) || is_empty() => Band::Reset,
            false => Band::Edit,
        }
    }

    /// The [delivered triples](Self::delivered_triples), less the repeats that are on record.
    pub fn distinct_triples(&self) -> u64 {
        self.delivered_triples().saturating_sub(self.source.delivery.as_ref().map_or(0, |it| it.repeats))
    }

    /// How many triples its content hash is of. The second half of that hash is their number.
    pub fn triples_hashed(&self) -> u64 {
        u64::from_le_bytes(*self.content_hash[16..].first_chunk().expect("16 bytes"))
    }

    /// The last version that is the first to hold it, or to leave it out.
    pub fn changed_in(&self) -> u64 {
        self.withdrawn.unwrap_or(self.version)
    }

    /// The memory of one copy of this record under its `id`, with the records of its chunks.
    pub fn record_bytes(&self, id: &String) -> usize {
        let Source { graph, sender, prefixes, imports, traces, .. } = &self.source;
        let names = prefixes.0.iter().flat_map(|(prefix, namespace)| [prefix, namespace]);
        let texts = [id, sender]
            .into_iter()
            .chain(graph)
            .chain(imports)
            .chain(self.source.delivery.iter().flat_map(|it| &it.release))
            .chain(self.source.difference().map(|it| &it.base))
            .chain(self.source.graphs_of_quads())
            .chain(&traces.request)
            .chain(&traces.reason)
            .chain(traces.masks.iter().flat_map(|it| [&it.triples, &it.structures]))
            .chain(traces.masks.iter().flat_map(|it| &it.conflicts).map(|it| &it.0))
            .chain(names)
            .chain(traces.reach.iter().flat_map(|it| it.texts()));
        let chunks = self.chunks.len() * size_of::<(Chunk, FileId, crate::File)>();
        let transfer = traces.transfer.as_deref();
        let transfer = transfer.map_or(0, |it| {
            let lists = [&it.copied[..], &it.emptied, &it.refilled];
            size_of_val(it) + lists.map(size_of_val).iter().sum::<usize>()
        });
        size_of::<Self>()
            + texts_bytes(texts)
            + transfer
            + size_of_val(traces.ended_graphs().0)
            + traces.emptied.as_ref().map_or(0, |it| size_of_val(&**it) + size_of_val(&*it.cleared))
            + traces.parent.as_ref().map_or(0, |it| STRING_BYTES + it.id().map_or(0, str::len))
            + size_of_val(&*traces.ages)
            + traces.notes().map(tessera_api::Notes::bytes).sum::<usize>()
            + size_of_val(&*traces.parts)
            + traces.same_as.as_ref().map_or(0, |it| it.len())
            + chunks
            + if prefixes.0.is_empty() { 0 } else { MAP_BYTES }
    }

    /// The version of the last purge that has rewritten it as a live batch.
    pub fn purged_in(&self) -> Option<u64> {
        self.purged?.version.filter(|version| *version > 0)
    }

    /// Whether it is a correction that a purge has rewritten. It is final, but can be *retired*: what it adds goes, and its masks end.
    pub fn is_retirable(&self, id: &str) -> bool {
        self.source.traces.is_purged_correction() && !self.is_erasure(id) && self.purged_in().is_some()
    }

    /// Whether it was withdrawn after a purge had rewritten it.
    pub fn is_retired(&self) -> bool {
        self.source.traces.is_purged_correction() && self.withdrawn.is_some() && self.purged_in().is_some()
    }

    /// Whether a draft can take it out of the live data.
    pub fn may_leave_in_draft(&self) -> bool {
        !self.is_final() || (self.purged_in().is_some() && self.source.traces.is_separable())
    }

    /// Whether purges have taken any triples out of it.
    pub fn has_lost_triples(&self) -> bool {
        self.purged.is_some_and(|purged| purged.triples_left < purged.triples_sent)
    }

    /// Whether its chunks are known to have all that it was sent with. A purge may have taken some away.
    pub fn is_as_sent(&self) -> bool {
        self.purged.is_none_or(|Purged { triples_sent, triples_left, version }| {
            version.is_none() || (self.source.kind == BatchKind::Add && triples_left == triples_sent)
        })
    }

    /// Whether its `chunk` may delete or clear. A whole replacement clears its graph in its first.
    pub fn may_remove_in(&self, chunk: &Chunk) -> bool {
        match self.source.kind {
            _ if self.purged_in().is_some() => false,
            BatchKind::Add => false,
            BatchKind::Replace => self.is_difference() || self.chunks.first() == Some(chunk),
            BatchKind::Patch => true,
        }
    }

    /// What a client is told about it.
    pub fn acknowledgement(&self, id: &str) -> tessera_api::Batch {
        let Self { version, sequence, .. } = *self;
        tessera_api::Batch {
            batch: id.to_owned(),
            triples: self.delivered_triples(),
            version,
            sequence,
            left_out: None,
        }
    }

    /// Whether it is the patch of an erasure. Release 0.4 did not record that, so there its `id` has to tell.
    pub fn is_erasure(&self, id: &str) -> bool {
        let is_of_0_4 = !self.source.traces.numbers_by_graph;
        self.source.traces.is_erasure || (is_of_0_4 && self.source.is_erasure(id))
    }

    /// Whether it is the patch of an erasure that may have put nothing into the filter, as was the default until 0.5.
    pub fn is_older_erasure(&self, id: &str) -> bool {
        self.is_erasure(id) && !self.source.traces.follows_block && self.withdrawn.is_none()
    }

    /// Whether it is one of the changes of a draft, and so in no version yet.
    pub fn is_in_draft(&self) -> bool {
        self.version == 0
    }

    /// Whether `version` holds it.
    pub fn is_held_by(&self, version: u64) -> bool {
        (self.version..self.withdrawn.unwrap_or(u64::MAX)).contains(&version)
    }

    /// Whether `version` holds it, and an earlier one did.
    pub(crate) fn is_carried_into(&self, version: u64) -> bool {
        self.version < version && self.withdrawn.is_none_or(|withdrawn| withdrawn > version)
    }

    pub(crate) fn saved(&self, created: bool) -> Outcome {
        Outcome::Saved {
            created,
            triples: self.delivered_triples(),
            version: self.version,
            sequence: self.sequence,
        }
    }
}
