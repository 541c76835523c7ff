use super::*;

pub const VERSIONS_KEPT: u64 = 3;
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub version: u64,
    pub batches: Vec<String>,
    pub withdrawn: Vec<String>,
    pub rules: RulesId,
    pub triples: u64,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosureFiles {
    pub layout: LayoutId,
    pub partitions: Vec<Vec<FileId>>,
    pub bundles: Vec<Bundle>,
    pub header: Arc<[u8]>,
    pub batches: Sequences,
    pub rules: Rules,
    pub fixpoint: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub homes: Vec<Vec<NodeId>>,
}

impl ClosureFiles {
    pub fn empty(layout: LayoutId, partitions: usize, rules: Rules) -> Self {
        Self { layout, partitions: vec![Vec::new(); partitions], rules, ..Self::default() }
    }
}

impl Placement {
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.homes.iter().flatten().copied().collect()
    }
}

impl Catalog {
    pub fn latest(&self) -> &Version {
        &self.versions.get_max().expect("the cluster has been created").1
    }

    pub fn version(&self, version: u64) -> Option<&Version> {
        self.versions.get(&version).map(Arc::as_ref)
    }

    pub fn closure(&self, version: u64) -> Option<Arc<ClosureFiles>> {
        if version == 0 { Some(Arc::default()) } else { self.closures.get(&version).cloned() }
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

    pub fn is_outdated(&self, closure: &ClosureFiles) -> bool {
        closure.rules != self.rules || self.withdrawn_in(closure).next().is_some()
    }

    pub fn publish(&mut self, id: JobId, triples: u64, details: &str, at_ms: u64) -> Result<u64, Refused> {
        let attempt = self.open_attempt(id)?;
        let closure = self.checkpointed();
        if !self.missing_from(closure).is_empty() {
            return Err(Refused);
        }
        if self.is_outdated(closure) {
            return Err(Refused);
        }
        if !closure.fixpoint || attempt.checkpoints == 0 {
            return Err(Refused);
        }
        if self.partition_short_of_copies(closure).is_some() {
            return Err(Refused);
        }
        self.check_remains()?;
        Ok(self.record_version(triples, details, at_ms))
    }

    pub fn record_version(&mut self, triples: u64, details: &str, at_ms: u64) -> u64 {
        let version = self.next_version();
        let rules = self.add_rule_set(self.rules.clone());
        let listed = |is_listed: &dyn Fn(&Batch) -> bool| {
            self.in_sequence(self.pending_batches().filter(|(_, batch)| is_listed(batch)).map(|(id, _)| id))
        };
        let mut batches = listed(&|batch| batch.version == version);
        if let Some(first) =
            batches.first().filter(|_| self.is_restoring()).map(|id| self.batches[id].sequence)
        {
            let follows = |batch: &Batch| batch.sequence > first && batch.is_carried_into(version);
            let again = self.batches.iter().filter(|(_, batch)| follows(batch)).map(|(id, _)| id);
            batches = self.in_sequence(batches.iter().chain(again));
        }
        let record = Version {
            version,
            batches,
            withdrawn: listed(&|batch| batch.withdrawn == Some(version)),
            rules,
            triples,
        };
        self.closures.insert(version, Arc::new(self.checkpointed().clone()));
        self.versions.insert(version, Arc::new(record));
        self.pending.clear();
        self.report_mut().details = details.to_owned();
        let state = if self.running_purge().is_some() { RunState::Erasing } else { RunState::Published };
        self.publish_purge(version);
        self.end_run("fixpoint", state, at_ms);
        self.drop_old_versions();
        version
    }

    pub fn place(&mut self, layout: LayoutId, placement: &Placement) -> Result<(), Refused> {
        if self.attempt().is_some() && self.checkpointed().layout == layout {
            return Err(Refused);
        }
        require(!placement.homes.is_empty())?;
        if self.layouts.get(&layout).is_none_or(|current| current.homes.len() != placement.homes.len()) {
            return Err(Refused);
        }
        if placement.nodes().iter().any(|node| !self.nodes.contains_key(node)) {
            return Err(Refused);
        }
        let machines = placement.homes.iter().map(|homes| self.machines(homes.iter().copied())).min();
        if machines.is_some_and(|machines| machines < self.copies.segment) {
            return Err(Refused);
        }
        self.layouts.insert(layout, Arc::new(placement.clone()));
        Ok(())
    }

    pub fn merge(&mut self, job: JobId, replaced: &[FileId], merged: &NewFile) -> Result<(), Refused> {
        let content = replaced.first().and_then(|id| self.files.get(id)).map(|file| file.content);
        let Some(content @ Content::Segment { layout, partition }) = content else {
            return Err(Refused);
        };
        self.add_new_file(job, merged, content)?;
        for closure in self.closures.values_mut().filter(|closure| closure.layout == layout) {
            let segments = &closure.partitions[partition as usize];
            if let Some(start) = segments.windows(replaced.len()).position(|window| window == replaced) {
                let segments = &mut Arc::make_mut(closure).partitions[partition as usize];
                segments.splice(start..start + replaced.len(), [merged.label.id]);
            }
        }
        self.drop_unused_segments(layout, partition as usize, &[replaced, &[merged.label.id]].concat());
        Ok(())
    }

    pub fn keep_versions(&mut self, count: u64) -> Result<(), Refused> {
        require(count >= 2)?;
        self.versions_kept = count;
        self.drop_old_versions();
        Ok(())
    }

    pub fn oldest_kept(&self) -> u64 {
        self.versions.get_max().map_or(0, |(latest, _)| (latest + 1).saturating_sub(self.versions_kept))
    }

    pub fn drop_old_versions(&mut self) {
        let latest = self.latest().version;
        for (version, closure) in self.closures.clone().range(..latest) {
            let is_old = *version < self.oldest_kept() && !self.is_kept_for_changes(*version);
            if (is_old || self.is_beyond_repair(closure))
                && self.jobs.values().all(|job| job.purpose != Purpose::Read(*version))
            {
                let closure = self.closures.remove(version);
                self.drop_closure(closure);
            }
        }
    }

    fn is_beyond_repair(&self, closure: &ClosureFiles) -> bool {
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
        self.closures.values().next_back().is_some_and(|latest| self.is_lost(latest))
    }

    pub fn is_any_lost(&self, segments: &[FileId]) -> bool {
        let is_gone = |node: &NodeId| self.nodes[node].health == Health::Gone;
        segments.iter().any(|id| self.files[id].holders.iter().all(is_gone))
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
        self.closures.values().chain(self.run.as_ref().and_then(|run| run.closure.as_ref()))
    }
}
