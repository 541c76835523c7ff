use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::refusal::require;
use crate::fourth::{
    Bundle, Catalog, Content, File, FileId, Health, JobId, LayoutId, NewFile, NodeId, PublishedDraft,
    Purpose, Refusal, Rules, RulesId, Sequences,
};

pub const VERSIONS_KEPT: u64 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub version: u64,
    pub batches: Vec<String>,
    pub withdrawn: Vec<String>,
    pub rules: RulesId,
    pub triples: u64,
    #[serde(default)]
    pub stamp: u64,
    #[serde(default)]
    pub published_ms: Option<u64>,
    #[serde(default)]
    pub draft: Option<Box<PublishedDraft>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosureFiles {
    pub layout: LayoutId,
    pub partitions: Vec<Vec<FileId>>,
    pub bundles: Vec<Bundle>,
    #[serde(with = "crate::fourth::stored::shared_bytes")]
    pub header: Arc<[u8]>,
    pub batches: Sequences,
    pub rules: Rules,
    pub fixpoint: bool,
    #[serde(default)]
    pub lineage: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub homes: Vec<Vec<NodeId>>,
}

impl ClosureFiles {
    pub fn empty(layout: LayoutId, partitions: usize, rules: Rules) -> Self {
        Self { layout, partitions: vec![Vec::new(); partitions], rules, ..Self::default() }
    }

    pub fn replace_parts(closure: &mut Arc<Self>, content: Content, parts: &[FileId], merged: FileId) {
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
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.homes.iter().flatten().copied().collect()
    }
}

impl Catalog {
    pub fn latest(&self) -> &Version {
        &self.main.versions.get_max().expect("the cluster has been created").1
    }

    pub fn version(&self, version: u64) -> Option<&Version> {
        self.main
            .versions
            .get(&version)
            .map(Arc::as_ref)
            .or_else(|| Some(&self.previews.get(&version)?.record))
    }

    pub fn tag(&self, version: u64) -> Option<String> {
        let number = self.previews.get(&version).map_or(version, |preview| preview.base);
        Some(format!("{number}-{:016x}", self.version(version)?.stamp ^ u64::from(self.cluster)))
    }

    pub fn closure(&self, version: u64) -> Option<Arc<ClosureFiles>> {
        if version == 0 { Some(Arc::default()) } else { self.kept_closure(version).cloned() }
    }

    pub fn kept_closure(&self, version: u64) -> Option<&Arc<ClosureFiles>> {
        self.main.closures.get(&version).or_else(|| Some(&self.previews.get(&version)?.files))
    }

    pub fn servers(&self, closure: &ClosureFiles, partition: u32) -> Vec<NodeId> {
        let segments = &closure.partitions[partition as usize];
        let holders = |id: &FileId| self.files.get(id).map_or(&[][..], |file| &file.holders);
        let homes = self.layouts.get(&closure.layout).map_or(&[][..], |it| &it.homes[partition as usize]);
        let others = segments.first().into_iter().flat_map(holders).filter(|node| !homes.contains(node));
        let serves =
            |node: &NodeId| self.is_up(*node) && segments.iter().all(|id| holders(id).contains(node));
        homes.iter().chain(others).copied().filter(serves).collect()
    }

    pub fn all_servers(&self, closure: &ClosureFiles) -> Vec<Vec<NodeId>> {
        let mut servers = self.layouts[&closure.layout].homes.clone();
        for partition in self.irregular_partitions(closure) {
            servers[partition] = self.servers(closure, partition as u32);
        }
        servers
    }

    fn irregular_partitions(&self, closure: &ClosureFiles) -> BTreeSet<usize> {
        let layout = closure.layout;
        let Some(Placement { homes }) = self.layouts.get(&layout).map(Arc::as_ref) else {
            return BTreeSet::new();
        };
        let is_down = |partition: &usize| !homes[*partition].iter().all(|home| self.is_up(*home));
        let astray = |file: &File| match file.content {
            Content::Segment { layout: its, partition } if its == layout => {
                let homes = &homes[partition as usize];
                let is_at_home =
                    homes.len() == file.holders.len() && homes.iter().all(|it| file.holders.contains(it));
                (!is_at_home).then_some(partition as usize)
            }
            _ => None,
        };
        let (down, segments) = ((0..homes.len()).filter(is_down), closure.partitions.iter().flatten());
        if self.files.len() > 16 * closure.partitions.iter().map(Vec::len).sum::<usize>() {
            down.chain(segments.filter_map(|id| self.files.get(id)).filter_map(astray)).collect()
        } else {
            down.chain(self.files.values().filter_map(astray)).collect()
        }
    }

    fn irregular_files<'c>(&self, closure: &'c ClosureFiles) -> impl Iterator<Item = &'c FileId> {
        let lists =
            self.irregular_partitions(closure).into_iter().filter_map(|it| closure.partitions.get(it));
        lists.flatten().chain(closure.bundles.iter().map(|bundle| &bundle.label.id))
    }

    pub fn is_unreachable(&self, closure: &ClosureFiles) -> bool {
        let reachable = |id| self.files.get(id).is_some_and(|it| it.holders.iter().any(|n| self.is_up(*n)));
        !self.irregular_files(closure).all(reachable)
    }

    pub fn partition_short_of_copies(&self, closure: &ClosureFiles) -> Option<u32> {
        let is_short = |servers: Vec<NodeId>| self.machines(servers) < self.copies.segment;
        self.all_servers(closure).into_iter().position(is_short).map(|partition| partition as u32)
    }

    pub fn next_version(&self) -> u64 {
        self.latest().version.max(self.restore.as_ref().map_or(0, |restore| restore.last_seen)) + 1
    }

    pub fn place(&mut self, layout: LayoutId, placement: &Placement) -> Result<(), Refusal> {
        if self.is_in_use(layout) && *self.layouts[&layout] != *placement {
            return Err(Refusal::Busy);
        }
        require(!placement.homes.is_empty(), "a partition")?;
        if self.layouts.get(&layout).is_none_or(|current| current.homes.len() != placement.homes.len()) {
            return Err(Refusal::Superseded);
        }
        if let Some(node) = placement.nodes().into_iter().find(|node| !self.nodes.contains_key(node)) {
            return Err(Refusal::NodeLost(node));
        }
        let machines = placement.homes.iter().map(|homes| self.machines(homes.iter().copied())).min();
        if let Some(machines) = machines.filter(|machines| *machines < self.copies.segment) {
            return Err(Refusal::TooFewMachines { machines, copies: self.copies.segment });
        }
        self.layouts.insert(layout, Arc::new(placement.clone()));
        Ok(())
    }

    pub fn merge(&mut self, job: JobId, replaced: &[FileId], merged: &NewFile) -> Result<(), Refusal> {
        let content = replaced.first().and_then(|id| self.files.get(id)).map(|file| file.content);
        let Some(content @ Content::Segment { layout, partition }) = content else {
            return Err(Refusal::Superseded);
        };
        self.add_new_file(job, merged, content)?;
        let replace =
            |closure: &mut _| ClosureFiles::replace_parts(closure, content, replaced, merged.label.id);
        self.main.closures.values_mut().for_each(replace);
        for number in Vec::from_iter(self.previews.keys().copied()) {
            replace(&mut Arc::make_mut(&mut self.previews[&number]).files);
        }
        self.draft_runs_mut().for_each(|run| run.merges.push((replaced.to_vec(), merged.label.id)));
        self.drop_unused_segments(layout, partition as usize, &[replaced, &[merged.label.id]].concat());
        Ok(())
    }

    pub fn keep_versions(&mut self, count: u64) -> Result<(), Refusal> {
        require(count >= 2, "at least two versions, so that the latest can be compared with the one before")?;
        self.versions_kept = count;
        self.drop_old_versions();
        Ok(())
    }

    pub fn oldest_kept(&self) -> u64 {
        self.main.versions.get_max().map_or(0, |(latest, _)| (latest + 1).saturating_sub(self.versions_kept))
    }

    pub fn drop_old_versions(&mut self) {
        self.drop_versions(..);
    }

    pub fn drop_versions(&mut self, suspects: impl RangeBounds<u64>) {
        let latest = self.latest().version;
        for (version, closure) in self.main.closures.clone().range(..latest) {
            let is_old = *version < self.oldest_kept()
                && !self.is_kept_for_changes(*version)
                && !self.is_a_base(*version)
                && !self.is_kept_by_name(*version);
            if (is_old || suspects.contains(version) && self.is_beyond_repair(closure))
                && self.jobs.values().all(|job| job.purpose != Purpose::Read(*version))
            {
                let closure = self.main.closures.remove(version);
                self.drop_closure(closure);
            }
        }
        self.drop_old_previews();
    }

    pub fn is_beyond_repair(&self, closure: &ClosureFiles) -> bool {
        self.irregular_files(closure).any(|id| {
            let holders = &self.files[id].holders;
            self.is_any_lost(&[*id])
                && (holders.is_empty() || holders.iter().any(|node| self.nodes[node].draining))
        })
    }

    pub fn is_lost(&self, closure: &ClosureFiles) -> bool {
        self.irregular_files(closure).any(|id| self.is_any_lost(&[*id]))
    }

    pub fn needs_recomputing(&self) -> bool {
        self.main.has_old_labels || self.latest_closures().any(|latest| self.is_lost(latest))
    }

    pub fn is_any_lost(&self, files: &[FileId]) -> bool {
        files.iter().any(|id| self.has_no_copy(&self.files[id]))
    }

    pub fn has_no_copy(&self, file: &File) -> bool {
        file.holders.iter().all(|node| self.nodes[node].health == Health::Gone)
    }

    pub fn drop_closure(&mut self, closure: Option<Arc<ClosureFiles>>) {
        let Some(closure) = closure else { return };
        self.drop_bundles(&closure);
        for (partition, segments) in closure.partitions.iter().enumerate() {
            self.drop_unused_segments(closure.layout, partition, segments);
        }
        if self.closures_in_use().all(|other| other.layout != closure.layout) {
            self.layouts.remove(&closure.layout);
        }
    }

    pub fn drop_unused_segments(&mut self, layout: LayoutId, partition: usize, candidates: &[FileId]) {
        let content = Content::Segment { layout, partition: partition as u32 };
        for id in candidates {
            if !self.closures_in_use().any(|it| it.layout == layout && it.partitions[partition].contains(id))
                && self.files.get(id).is_some_and(|file| file.content == content)
            {
                self.files.remove(id);
            }
        }
    }

    pub fn closures_in_use(&self) -> impl DoubleEndedIterator<Item = &Arc<ClosureFiles>> {
        let of_drafts = self
            .previews
            .values()
            .map(|preview| &preview.files)
            .chain(self.draft_runs().flat_map(|it| &it.run.closure));
        let live = self.main.dataset_run.iter().map(|it| &it.run).chain(&self.main.run);
        of_drafts.chain(self.main.closures.values()).chain(live.flat_map(|run| &run.closure))
    }
}
