//! What a backup takes from a cluster, and a restore gives to another.

use serde::{Deserialize, Serialize};

use crate::{DraftIds, Link, PastPlace, Purged, RuleSet, Source};

/// The answer to `GET /admin/backup`: at one moment, all of the catalog that cannot be recomputed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The cluster that it was read from. A salvage, and a backup made by 0.2, name none.
    #[serde(default)]
    pub cluster: Option<u32>,
    /// Of two histories of one cluster, the later has the higher revision. A salvage has 0.
    #[serde(default)]
    pub revision: u64,
    /// The rules of the next version.
    pub rules: Vec<RuleSet>,
    /// The changes that have led to them. A backup made by 0.2 has none.
    #[serde(default)]
    pub rule_changes: Vec<RuleChange>,
    /// The purges of its cluster. A backup made by 0.2 has none.
    #[serde(default)]
    pub purges: Vec<PastPurge>,
    /// The standing shapes, unless they have never been set.
    #[serde(default)]
    pub shapes: Option<PastShapes>,
    /// Its standing settings, such as protected graphs and tags.
    #[serde(default)]
    pub settings: Vec<crate::Setting>,
    /// The patterns of its protected graphs, if it was made before those were settings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub protected: Vec<String>,
    /// Its drafts.
    #[serde(default)]
    pub drafts: Vec<crate::PastDraft>,
    /// Which drafts have ended. A salvage has these of each side of a fork. Those of clusters that it was restored from come last.
    #[serde(default)]
    pub draft_ids: Vec<DraftIds>,
    /// In a salvage, the places that `batches` does not show: of batches that it lacks, or that were sent on both sides of a fork.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_places: Vec<PastPlace>,
    /// In a salvage, the patches and replacements that one side of a fork has withdrawn, and the other has purged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawn_and_purged: Vec<String>,
    /// In a salvage, the changes that have given way to those of another side.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overruled: Vec<crate::Overruled>,
    /// The versions, oldest first.
    pub versions: Vec<PastVersion>,
    /// Every saved batch, withdrawn or not.
    pub batches: Vec<PastBatch>,
}

/// A change of rules in a [`History`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleChange {
    /// Later changes have higher numbers.
    pub number: u64,
    /// Tells it from the same change on another side of a fork.
    pub id: u64,
    /// The id of the change that had set the rules before, or 0.
    pub after: u64,
    /// Tells the new rules from any others. 32 hexadecimal digits.
    #[serde(with = "hex")]
    pub hash: [u8; 16],
    /// Those rules, if a salvage has found them.
    #[serde(default)]
    pub rules: Option<Vec<RuleSet>>,
}

/// The standing shapes in a [`History`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastShapes {
    /// Shapes that were set later have a higher number.
    pub number: u64,
    /// Whether they are for the closure, and not for what is asserted.
    pub infer: bool,
    /// The shapes graph as N-Triples. Empty if the shapes were cleared.
    pub graph: String,
    /// The changes of shapes that this one has known of.
    #[serde(default)]
    pub seen: crate::VersionVector,
}

/// A purge in a [`History`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastPurge {
    /// Its version.
    pub version: u64,
    /// Tells it from a purge of the same version on another side of a fork.
    pub id: u64,
}

/// A version in a [`History`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastVersion {
    /// Its number.
    pub version: u64,
    /// Its rules, unless they are those of the version before.
    pub rules: Option<Vec<RuleSet>>,
    /// The number of lines of its canonical form.
    pub triples: u64,
    /// When it was published, in Unix time. Release 0.3 did not record that.
    #[serde(default)]
    pub published_ms: Option<u64>,
    /// The draft that it came from, if it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_draft: Option<crate::PublishedDraft>,
    /// The id by which clients know that draft. Release 0.4 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft_id: Option<u64>,
    /// The batches that it lists, if they do not follow from the records of batches, since lost ones were put back among those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batches: Option<Vec<String>>,
}

/// A batch in a [`History`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastBatch {
    /// Its id.
    pub batch: String,
    /// Tells its triples from any others. 64 hexadecimal digits.
    #[serde(with = "hex")]
    pub content_hash: [u8; 32],
    /// How many chunks it has. They are at `GET /admin/backup/batches/{id}/{chunk}`, counted from 0.
    pub chunks: usize,
    /// Tells each of those chunks from any other, even from what a purge leaves of it. A salvage, and a backup made by 0.2, have none.
    #[serde(default)]
    pub checksums: Vec<String>,
    /// Its place in the order of batches. In a backup made by 0.1, where order did not matter, it is 0.
    #[serde(default)]
    pub sequence: u64,
    /// Ties that place to the one before. Release 0.4 gave none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<Link>,
    /// How it was sent.
    #[serde(default)]
    pub source: Source,
    /// The first version that holds it.
    pub version: u64,
    /// The first version that leaves it out.
    pub withdrawn: Option<u64>,
    /// What is left of it, if it is from before a purge.
    pub purged: Option<Purged>,
    /// The same, if it is a release that has been folded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folded: Option<crate::Folded>,
}

impl History {
    /// The cluster that has given its drafts their ids, if that is known.
    pub fn cluster_of_drafts(&self) -> Option<u32> {
        self.cluster.or_else(|| self.draft_ids.iter().find_map(|ids| ids.cluster))
    }

    /// The records of all batches that have chunks in the backup, live or in a draft.
    pub fn all_batches(&self) -> impl Iterator<Item = &PastBatch> {
        self.batches.iter().chain(self.drafts.iter().flat_map(crate::PastDraft::batches))
    }

    /// The version of the last purge. Each changes the chunks of the batches before it.
    pub fn last_purge(&self) -> Option<u64> {
        self.all_batches().filter_map(|batch| batch.purged?.version).max()
    }
}

/// Sent with `PUT /admin/restore`. The answer lists the batches that the cluster still awaits, those of drafts too. Each is
/// then sent to `PUT /admin/restore/batches/{id}` as its chunks, each after its length in four bytes, big-endian.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The name of the backup, by which a repeated request is recognised.
    pub backup: String,
    /// The last version that clients of the old cluster may have seen.
    pub last_seen: u64,
    /// What was backed up.
    pub history: History,
    /// Lets a cluster that has lost history go on, even if the backup does not have all of it.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// Takes lost batches back even if a patch or replacement that has since been purged may have removed some of their triples.
    #[serde(default)]
    pub keep_lost_batches: bool,
    /// Which part of a long history this is, unless it is all.
    #[serde(default)]
    pub part: Option<RestorePart>,
    /// The rules to publish under, in the place of the backup's or the cluster's.
    #[serde(default)]
    pub rules: Option<Vec<RuleSet>>,
}

/// An empty cluster takes a history of any length in parts. Each has the next batches by their sequence numbers, and is sent once the cluster
/// awaits none of the part before. It has version 0, the last version, those that its batches name, and any others up to `complete_through` that no earlier part had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePart {
    /// From 0.
    pub number: u64,
    /// Whether no other follows.
    pub is_last: bool,
    /// No batch of a later part names this version or an earlier one.
    pub complete_through: u64,
}
