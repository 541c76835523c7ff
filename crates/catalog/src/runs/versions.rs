//! Closures, the versions that have them, and where their partitions belong.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::refusal::require;
use crate::{
    Bundle, Catalog, Content, File, FileId, Health, JobId, LayoutId, NewFile, NodeId, PublishedDraft,
    Purpose, Refusal, Rules, RulesId, Sequences, planted,
};

/// How many of the latest versions keep their files in a new cluster.
pub(crate) const VERSIONS_KEPT: u64 = 3;

/// The record of a version, which is kept for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its number.
    pub version: u64,
    /// The batches that it is the first to list, in order. One that was withdrawn at once is in `withdrawn` too.
    /// Where a restore has put lost batches before earlier versions' batches, those are listed again. To apply them twice changes nothing.
    pub batches: Vec<String>,
    /// The batches that it is the first to leave out.
    pub withdrawn: Vec<String>,
    /// The rules that it is closed under.
    pub rules: RulesId,
    /// How many lines its canonical form has.
    pub triples: u64,
    /// Tells it from a version with its number in another history. It is 0 in a record from a backup, or of release 0.3.
    #[serde(default)]
    pub stamp: u64,
    /// When it was published, in Unix time. Release 0.3 did not record that.
    #[serde(default)]
    pub published_ms: Option<u64>,
    /// The draft that it came from, if it did.
    #[serde(default)]
    pub draft: Option<Box<PublishedDraft>>,
}

/// The files of a version, or of a checkpoint on the way to one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosureFiles {
    /// Its split into partitions.
    pub layout: LayoutId,
    /// The segments of each partition, oldest first.
    pub partitions: Vec<Vec<FileId>>,
    /// Further segments, which only a checkpoint has.
    pub bundles: Vec<Bundle>,
    /// What the engine needs beside the segments. Empty before a rebuild's first checkpoint, and then only the
    /// segments' terms and quads count.
    #[serde(with = "crate::stored::shared_bytes")]
    pub header: Arc<[u8]>,
    /// The batches that went into it.
    pub batches: Sequences,
    /// The rules that were applied.
    pub rules: Rules,
    /// Whether nothing is left to derive.
    pub fixpoint: bool,
    /// The last preview among its ancestors that went on to take in live changes, or 0. Its ids are those of that preview, and not of
    /// the versions that had those changes.
    #[serde(default)]
    pub lineage: u64,
    /// Whether a clique of blank nodes is named after the least. Up to 0.4 it was named after its representative.
    #[serde(default)]
    pub orders_blank_nodes: bool,
}

/// Where the partitions of a layout belong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// For each partition the node that usually works on it, then its backups, all on different machines.
    pub homes: Vec<Vec<NodeId>>,
}

impl ClosureFiles {
    pub(crate) fn empty(layout: LayoutId, partitions: usize, rules: Rules) -> Self {
        Self {
            layout,
            partitions: vec![Vec::new(); partitions],
            rules,
            orders_blank_nodes: true,
            ..Self::default()
        }
    }

    /// Puts a `merged` segment in the place of its `parts`, if `closure` has them all.
    pub(crate) fn replace_parts(closure: &mut Arc<Self>, content: Content, parts: &[FileId], merged: FileId) {
        let Content::Segment { layout, partition } = content else { return };
        let segments = closure.partitions.get(partition as usize).filter(|_| closure.layout == layout);
        if let Some(start) =
            segments.and_then(|it| it.windows(parts.len()).position(|window| window == parts))
        {
            Arc::make_mut(closure).partitions[partition as usize]
                .splice(start..start + parts.len(), [merged]);
        }
    }
}

impl Placement {
    /// Every node that is home to a partition.
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.homes.iter().flatten().copied().collect()
    }
}

impl Catalog {
    /// Gives a new cluster its empty version 0.
    pub(crate) fn create_first_version(&mut self, rules: &crate::Rules) {
        self.runs.edition = tessera_release::EDITION;
        self.runs.main.rules = rules.clone();
        let rules = self.add_rule_set(rules.clone());
        self.runs.main.versions.insert(0, Arc::new(Version { rules, ..Version::default() }));
    }

    /// The record of the latest version of a cluster that has been created.
    pub fn latest(&self) -> &Version {
        &self.runs.main.versions.get_max().expect("the cluster has been created").1
    }

    /// The record of a version, if it has been published, or of a [preview](crate::Preview) that is kept.
    pub fn version(&self, version: u64) -> Option<&Version> {
        self.runs
            .main
            .versions
            .get(&version)
            .map(Arc::as_ref)
            .or_else(|| Some(&self.drafts.previews().get(&version)?.record))
    }

    /// Names a published version as no other history or cluster does: its number, a dash, and 16 digits. A preview has the number of its base.
    pub fn tag(&self, version: u64) -> Option<String> {
        let number = self.drafts.previews().get(&version).map_or(version, |preview| preview.base);
        Some(format!("{number}-{:016x}", self.version(version)?.stamp ^ u64::from(self.cluster)))
    }

    /// The closure of a version or a preview, if it is kept. That of version 0 has no partitions.
    pub fn closure(&self, version: u64) -> Option<Arc<ClosureFiles>> {
        if version == 0 { Some(Arc::default()) } else { self.kept_closure(version).cloned() }
    }

    /// The same, but there is none of version 0.
    pub fn kept_closure(&self, version: u64) -> Option<&Arc<ClosureFiles>> {
        self.runs
            .main
            .closures
            .get(&version)
            .filter(|_| !self.runs.broken_versions.contains(&version))
            .or_else(|| Some(&self.drafts.previews().get(&version)?.files))
    }

    /// Those of these `versions` whose closures are kept.
    pub fn kept_versions(&self, versions: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = u64> {
        self.runs
            .main
            .closures
            .range(versions)
            .map(|(it, _)| *it)
            .filter(|it| !self.runs.broken_versions.contains(it))
    }

    /// Whether two versions are kept, follow the same rules and number their terms alike. A preview gives its new terms the ids
    /// that later versions and other previews give to theirs, so it agrees only with its base. The closures of a dataset follow one another as versions do.
    pub fn have_same_ids(&self, one: u64, other: u64) -> bool {
        let are_related = self
            .drafts
            .previews()
            .get(&one.max(other))
            .is_none_or(|it| it.dataset.is_some() || it.base == one.min(other));
        let closures = self.kept_closure(one).zip(self.kept_closure(other));
        closures.is_some_and(|(first, second)| {
            (first.layout, &first.rules) == (second.layout, &second.rules)
                && ((are_related && first.lineage == second.lineage) || second.lineage == one)
        })
    }

    /// The nodes that are up and hold every segment of a partition, its homes first.
    pub fn servers(&self, closure: &ClosureFiles, partition: u32) -> Vec<NodeId> {
        let segments = &closure.partitions[partition as usize];
        let holders = |id: &FileId| self.files.recorded().get(id).map_or(&[][..], |file| &file.holders);
        let homes =
            self.runs.layouts.get(&closure.layout).map_or(&[][..], |it| &it.homes[partition as usize]);
        // No stand-in could be told from other nodes by its files.
        let anyone = (segments.is_empty() && !homes.iter().all(|it| self.is_up(*it)))
            .then(|| self.members.nodes().keys());
        let others = segments.first().into_iter().flat_map(holders).chain(anyone.into_iter().flatten());
        let serves =
            |node: &NodeId| self.is_up(*node) && segments.iter().all(|id| holders(id).contains(node));
        homes.iter().chain(others.filter(|node| !homes.contains(node))).copied().filter(serves).collect()
    }

    /// For each partition of a closure that is in use, its homes, or its servers while one of those is not up.
    pub fn homes_at_hand(&self, closure: &ClosureFiles) -> Vec<Vec<NodeId>> {
        let at_hand = |(partition, homes): (u32, &Vec<NodeId>)| {
            let servers = (!homes.iter().all(|it| self.is_up(*it))).then(|| self.servers(closure, partition));
            servers.filter(|it| !it.is_empty()).unwrap_or_else(|| homes.clone())
        };
        (0..).zip(&self.runs.layouts[&closure.layout].homes).map(at_hand).collect()
    }

    /// The [servers](Self::servers) of each partition of a closure that is in use.
    pub(crate) fn all_servers(&self, closure: &ClosureFiles) -> Vec<Vec<NodeId>> {
        let mut servers = self.runs.layouts[&closure.layout].homes.clone();
        for partition in self.irregular_partitions(closure) {
            servers[partition] = self.servers(closure, partition as u32);
        }
        servers
    }

    /// The partitions with a home that is not up, or with a segment that is not on exactly their homes. Usually there is none.
    fn irregular_partitions(&self, closure: &ClosureFiles) -> BTreeSet<usize> {
        let layout = closure.layout;
        let Some(Placement { homes }) = self.runs.layouts.get(&layout).map(Arc::as_ref) else {
            return BTreeSet::new();
        };
        let is_down = |partition: &usize| !homes[*partition].iter().all(|home| self.is_up(*home));
        let astray = |(content, holders): &(Content, Vec<NodeId>)| match *content {
            Content::Segment { layout: its, partition } if its == layout => {
                let homes = &homes[partition as usize];
                let is_at_home = homes.len() == holders.len() && homes.iter().all(|it| holders.contains(it));
                (!is_at_home).then_some(partition as usize)
            }
            _ => None,
        };
        (0..homes.len()).filter(is_down).chain(self.files.holdings().keys().filter_map(astray)).collect()
    }

    /// The files that may not be on their homes.
    fn irregular_files<'c>(&self, closure: &'c ClosureFiles) -> impl Iterator<Item = &'c FileId> {
        let lists =
            self.irregular_partitions(closure).into_iter().filter_map(|it| closure.partitions.get(it));
        lists.flatten().chain(closure.bundles.iter().map(|bundle| &bundle.label.id))
    }

    /// Whether some segment of a closure is on no node that is up.
    pub fn is_unreachable(&self, closure: &ClosureFiles) -> bool {
        let reachable =
            |id| self.files.recorded().get(id).is_some_and(|it| it.holders.iter().any(|n| self.is_up(*n)));
        !self.irregular_files(closure).all(reachable)
    }

    /// A partition that is whole on fewer machines, or in fewer zones, than a publication needs.
    pub fn partition_short_of_copies(&self, closure: &ClosureFiles) -> Option<u32> {
        let is_short = |servers: Vec<NodeId>| !self.keeps_partition(servers);
        if planted("stand-in-counts-as-whole") {
            let newest = closure.partitions.iter().map(|it| Vec::from_iter(it.last().copied())).collect();
            let servers = self.all_servers(&ClosureFiles { partitions: newest, ..closure.clone() });
            return servers.into_iter().position(is_short).map(|partition| partition as u32);
        }
        self.all_servers(closure).into_iter().position(is_short).map(|partition| partition as u32)
    }

    pub(crate) fn next_version(&self) -> u64 {
        self.latest().version.max(self.inputs.restore().as_ref().map_or(0, |restore| restore.last_seen)) + 1
    }

    pub(crate) fn place(&mut self, layout: LayoutId, placement: &Placement) -> Result<(), Refusal> {
        require(!placement.homes.is_empty(), "a partition")?;
        if self.runs.layouts.get(&layout).is_none_or(|current| current.homes.len() != placement.homes.len()) {
            return Err(Refusal::Superseded);
        }
        if let Some(node) =
            placement.nodes().into_iter().find(|node| !self.members.nodes().contains_key(node))
        {
            return Err(Refusal::NodeLost(node));
        }
        self.check_machines_of(placement)?;
        self.runs.layouts.insert(layout, Arc::new(placement.clone()));
        Ok(())
    }

    pub(crate) fn check_machines_of(&self, placement: &Placement) -> Result<(), Refusal> {
        let machines = placement.homes.iter().map(|homes| self.machines(homes.iter().copied())).min();
        let copies = self.settings.copies().segment;
        machines
            .filter(|it| *it < copies)
            .map_or(Ok(()), |machines| Err(Refusal::TooFewMachines { machines, copies }))
    }

    /// Leaves the run's checkpoint alone: the attempt's changes count positions in its lists.
    pub(crate) fn merge(&mut self, job: JobId, replaced: &[FileId], merged: &NewFile) -> Result<(), Refusal> {
        let content = replaced.first().and_then(|id| self.files.recorded().get(id)).map(|file| file.content);
        let Some(content @ Content::Segment { layout, partition }) = content else {
            return Err(Refusal::Superseded);
        };
        self.add_new_file(job, merged, content)?;
        self.check_zones()?;
        if !self.keeps_partition(self.files.recorded()[&merged.label.id].holders.iter().copied()) {
            return Err(Refusal::ShortOfCopies(merged.label.id));
        }
        let replace =
            |closure: &mut _| ClosureFiles::replace_parts(closure, content, replaced, merged.label.id);
        self.runs.main.closures.values_mut().for_each(replace);
        for number in Vec::from_iter(self.drafts.previews().keys().copied()) {
            replace(&mut self.drafts.preview_mut(number).files);
        }
        self.draft_runs_mut().for_each(|run| run.merges.push((replaced.to_vec(), merged.label.id)));
        self.drop_unused_segments(layout, partition as usize, &[replaced, &[merged.label.id]].concat());
        Ok(())
    }

    /// The first of the versions that are kept whether or not anything needs them.
    pub fn oldest_kept(&self) -> u64 {
        self.runs
            .main
            .versions
            .get_max()
            .map_or(0, |(latest, _)| (latest + 1).saturating_sub(self.settings.versions_kept()))
    }

    /// Drops the versions that nobody is reading and that are old, or superseded and beyond repair.
    pub(crate) fn drop_old_versions(&mut self) {
        self.drop_versions(..);
    }

    /// The same, where only the `suspects` may be beyond repair. Finding that out takes a pass over all files for each.
    pub(crate) fn drop_versions(&mut self, suspects: impl RangeBounds<u64>) {
        let (latest, broken) = (self.latest().version, std::mem::take(&mut self.runs.broken_versions));
        for (version, closure) in self.runs.main.closures.clone().range(..latest) {
            let is_old = *version < self.oldest_kept()
                && !self.is_kept_for_changes(*version)
                && !self.is_a_base(*version)
                && !self.is_kept_by_name(*version);
            let is_broken =
                (broken.contains(version) || suspects.contains(version)) && self.is_beyond_repair(closure);
            if is_broken && self.settings.tags().values().any(|tagged| tagged == version) {
                self.runs.broken_versions.insert(*version);
            } else if (is_old || is_broken)
                && self.files.jobs().values().all(|job| job.purpose != Purpose::Read(*version))
            {
                let closure = self.runs.main.closures.remove(version);
                self.drop_closure(closure);
            }
        }
        self.drop_old_previews();
    }

    /// Whether every holder of some segment of a closure has said that it lacks it, or has been removed.
    /// To be gone or draining is not enough: such a node may come back with its copies.
    pub(crate) fn is_beyond_repair(&self, closure: &ClosureFiles) -> bool {
        self.irregular_files(closure)
            .any(|id| self.files.recorded().get(id).is_none_or(|file| file.holders.is_empty()))
    }

    /// Whether some segment of a closure is on no node, or only on nodes that are gone.
    pub fn is_lost(&self, closure: &ClosureFiles) -> bool {
        self.irregular_files(closure).any(|id| self.is_any_lost(&[*id]))
    }

    /// Whether the latest version has lost a segment for good, so that only a run can bring answers back, or has blank
    /// nodes that a refill has relabelled.
    pub fn needs_recomputing(&self) -> bool {
        self.runs.main.has_old_labels || self.latest_closures().any(|latest| self.is_lost(latest))
    }

    /// Whether one of these files is on no node, or only on nodes that are gone.
    pub fn is_any_lost(&self, files: &[FileId]) -> bool {
        files.iter().any(|id| self.has_no_copy(&self.files.recorded()[id]))
    }

    pub(crate) fn has_no_copy(&self, file: &File) -> bool {
        self.are_gone(&file.holders)
    }

    pub(crate) fn are_gone(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.members.nodes()[node].health == Health::Gone)
    }

    /// Forgets whatever only this closure, which has been taken out of the catalog, referred to.
    pub(crate) fn drop_closure(&mut self, closure: Option<Arc<ClosureFiles>>) {
        let Some(closure) = closure else { return };
        self.drop_bundles(&closure);
        for (partition, segments) in closure.partitions.iter().enumerate() {
            self.drop_unused_segments(closure.layout, partition, segments);
        }
        if self.closures_in_use().all(|other| other.layout != closure.layout) {
            self.runs.layouts.remove(&closure.layout);
        }
    }

    /// Forgets those of the `candidates`, if they are segments of this partition, that no closure has.
    pub(crate) fn drop_unused_segments(&mut self, layout: LayoutId, partition: usize, candidates: &[FileId]) {
        let content = Content::Segment { layout, partition: partition as u32 };
        for id in candidates {
            if !self
                .closures_in_use()
                .rev()
                .any(|it| it.layout == layout && it.partitions[partition].contains(id))
                && self.files.recorded().get(id).is_some_and(|file| file.content == content)
            {
                self.files.forget(*id);
            }
        }
    }

    /// The previews, the kept versions and the runs' checkpoints. The live ones come last.
    pub(crate) fn closures_in_use(&self) -> impl DoubleEndedIterator<Item = &Arc<ClosureFiles>> {
        let of_drafts = self
            .drafts
            .previews()
            .values()
            .map(|preview| &preview.files)
            .chain(self.draft_runs().flat_map(|it| &it.run.closure));
        let live = self.runs.main.dataset_run.iter().map(|it| &it.run).chain(&self.runs.main.run);
        of_drafts.chain(self.runs.main.closures.values()).chain(live.flat_map(|run| &run.closure))
    }
}
