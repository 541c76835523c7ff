//! Repeats a lost purge: the batches that it has rewritten are taken from the backup, in the place of the cluster's own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_api::Purged;

use crate::{Batch, Catalog, History, Restore};

impl Catalog {
    /// The backup's records of batches that a lost purge has cut in their draft, and that the cluster has published since.
    /// While the batch that has cut them stays in a draft, they stay whole, unless that is an erasure.
    pub(crate) fn cut_in_lost_drafts<'a>(&'a self, old: &'a History) -> Vec<(&'a String, &'a Batch)> {
        let drafted =
            || old.drafts.iter().filter_map(|it| Some((it.record.id, it.record.change.as_batch()?)));
        let erased =
            BTreeSet::from_iter(drafted().filter(|(_, (_, it))| it.source.traces.is_erasure).map(|it| it.0));
        let drafted = drafted().filter(|(draft, _)| erased.contains(draft)).map(|(_, batch)| batch);
        // A batch may have been renamed.
        let upload = |id: &'a String, it: &Batch| (Batch::first_id(id).unwrap_or(id), it.source.saved_ms);
        let drafted = BTreeMap::from_iter(drafted.map(|(id, it)| (upload(id, it), it)));
        let live = BTreeMap::from_iter(old.batches.iter().map(|(id, it)| (id, it)));
        let cut =
            self.inputs.batches.iter().filter(|_| self.lost_purge().is_some()).filter_map(|(id, ours)| {
                let theirs = *live.get(id).or(drafted.get(&upload(id, ours)))?;
                let is_cut = theirs.has_lost_triples() && theirs.purged_in().is_none();
                (is_cut && theirs.content_hash == ours.content_hash).then_some((id, theirs))
            });
        cut.collect()
    }

    /// The backup's records of the cluster's batches that a lost purge has rewritten.
    ///
    /// The two sides number their versions alike, so from `forked_at` on a number does not say which purge is the later. But if no node
    /// knows of a lost purge, and all those records are the same as the cluster's, the backup has only learnt of the cluster's own.
    pub(crate) fn rewritten_there<'a>(
        &self,
        old: &'a History,
        forked_at: Option<u64>,
    ) -> BTreeMap<&'a String, &'a Batch> {
        let is_rewritten = |(id, theirs): &(&String, &Batch)| {
            self.saved_or_awaited(id).is_some_and(|ours| {
                ours.content_hash == theirs.content_hash
                    && (theirs.purged_in() > ours.purged_in()
                        || forked_at.is_some() && theirs.purged_in() >= forked_at)
            })
        };
        let found =
            BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)).filter(is_rewritten));
        let is_as_ours = |(id, theirs): (&&String, &&Batch)| {
            self.inputs.batches.get(*id).is_some_and(|ours| ours.purged == theirs.purged)
        };
        if self.lost_purge().is_some() || self.inputs.restore.is_some() || !found.iter().all(is_as_ours) {
            found
        } else {
            BTreeMap::new()
        }
    }

    /// Such a batch is taken from the backup even if the cluster has it, since the backup's other
    /// batches no longer delete what it added. Nor do the cluster's if it has purged too, so then only what both have left stays.
    /// The restore's version counts as the batch's last purge.
    pub(crate) fn await_purged(&mut self, rewritten: &BTreeMap<&String, &Batch>, restore: &mut Restore) {
        let version = Some(restore.last_seen + 1);
        for (&id, theirs) in rewritten {
            let saved = self.inputs.batches.remove(id).map(Arc::unwrap_or_clone);
            self.runs.set_pending(id, false);
            let purged_here = saved.as_ref().filter(|it| it.purged_in().is_some() || it.has_lost_triples());
            // If a fold has given it other rows, then the backup is known to have had the cluster's purge.
            let purged_here = purged_here.filter(|it| it.folding_of_rows() == theirs.folding_of_rows());
            restore.left_here.extend(purged_here.map(|saved| (id.clone(), saved.chunks.clone())));
            let ours = saved.or(restore.awaited.remove(id)).expect("it is saved or awaited");
            // One that was purged only in its draft still has removals to carry out.
            let version = theirs.purged_in().or(ours.purged_in()).map_or(Some(0), |_| version);
            let purged = theirs.purged.map(|purged| Purged { version, ..purged });
            let mut source = theirs.source.clone();
            let own_masks =
                ours.source.traces.masks.iter().filter(|it| !theirs.source.traces.masks.contains(it));
            source.traces.masks.extend(own_masks.cloned());
            source.traces.reason.take_if(|_| ours.source.traces.reason.is_none());
            let batch = Batch { chunks: Vec::new(), source, purged, folded: theirs.folded, ..ours };
            restore.awaited.insert(id.clone(), batch);
        }
    }
}
