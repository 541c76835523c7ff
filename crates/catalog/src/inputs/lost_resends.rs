//! A lost release whose file has been sent again. Each comparison has a key of its own, so the two records differ, and their chunks may too.
//!
//! Invariant: the lost releases that follow get the very rows that they were compared with. So the backup's record takes the place of the
//! cluster's, and only if nothing that the cluster has saved since can name those rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_api::{GraphPatterns, first_derived_id};

use crate::{Batch, Catalog, Event, History};

impl Catalog {
    /// Gives such releases the backup's hashes, and returns their ids. Their chunks have yet to be awaited.
    pub(crate) fn take_resent<'a>(&mut self, old: &'a History) -> Vec<&'a String> {
        // A derived id has the hash of its file.
        let is_resent = |(id, theirs): &&(String, Batch)| {
            self.inputs.batches.get(id).is_some_and(|ours| {
                let is_as_sent = |it: &Batch| it.withdrawn.is_none() && !it.is_final();
                let parent = |it: &Batch| it.source.traces.parent.clone();
                (ours.content_hash != theirs.content_hash && first_derived_id(id).is_some())
                    && (ours.source.is_replacing_file(id) && ours.source.graph == theirs.source.graph)
                    && (is_as_sent(ours) && is_as_sent(theirs))
                    && (parent(ours).is_some() && parent(ours) == parent(theirs))
                    && (ours.source.keeps_edits() == theirs.source.keeps_edits())
                    && ours.source.traces.blocked_digest == theirs.source.traces.blocked_digest
            })
        };
        let resent = BTreeMap::from_iter(old.batches.iter().filter(is_resent).map(|(id, it)| (id, it)));
        let mut others = self.batches_since(old);
        others.retain(|(id, _)| !resent.contains_key(id));
        others.extend(self.draft_batches().map(|(id, it)| (id, &**it)));
        let is_alone = |(_, theirs): &(&String, &Batch)| {
            let own = GraphPatterns(theirs.replaced_graphs().map(str::to_owned).collect());
            !others.iter().any(|(_, it)| it.may_reach(&own))
        };
        let resent = Vec::from_iter(resent.clone().into_iter().filter(is_alone));
        for &(id, theirs) in &resent {
            let ours = Arc::make_mut(&mut self.inputs.batches[id]);
            let content_hash = std::mem::replace(&mut ours.content_hash, theirs.content_hash);
            ours.source = theirs.source.clone();
            self.settle(Event::Saved { batch: id.clone(), content_hash });
        }
        resent.into_iter().map(|(id, _)| id).collect()
    }
}
