//! A draft's batch that has gone live in another way too stays in the draft under another id, as a *twin* of the live one.
//!
//! Its sender knows only the first id. So a withdrawal of that takes the twins too, and a twin takes effect only where the draft's order needs it.

use tessera_api::{BatchKind, GraphPatterns};

use super::{DraftChange, renamed, start_of};
use crate::{Batch, Catalog, Draft, Event};

impl Batch {
    /// The id that the batch `id` was sent under, if it may be a twin.
    pub fn first_id(id: &str) -> Option<&str> {
        let (first, numbers) = id.rsplit_once("-again-")?;
        let (draft, number) = numbers.split_once('-')?;
        (renamed(first, draft.parse().ok()?, number.parse().ok()?) == id).then_some(first)
    }

    /// Whether this batch, under its `id`, is a twin of `first`.
    pub fn is_twin_of(&self, id: &str, (first_id, first): (&str, &Self)) -> bool {
        self.content_hash == first.content_hash
            && Self::first_id(id).is_some_and(|start| [first_id, start_of(first_id)].contains(&start))
    }

    /// Whether it may matter if this batch comes before or after the `other`.
    pub fn may_clash_with(&self, other: &Self) -> bool {
        let reach = self.source.traces.reach.as_ref().filter(|it| it.everywhere.is_none());
        // A purge erases the reach, but not the graph that a replacement is of.
        let replaced = self.source.graph.as_ref().filter(|_| self.source.kind == BatchKind::Replace);
        let graphs =
            reach.map(|it| it.graphs.clone()).or_else(|| replaced.map(|it| GraphPatterns(vec![it.clone()])));
        (self.source.kind, other.source.kind) != (BatchKind::Add, BatchKind::Add)
            && graphs.is_none_or(|it| other.may_reach(&it))
    }
}

impl Catalog {
    /// The twins of the batch `id` that drafts have published, and whose records are open.
    pub(crate) fn open_twins(&self, id: &str) -> Vec<String> {
        let Some(first) = self.inputs.batches().get(id) else { return Vec::new() };
        let any = renamed(id, 0, 0);
        let start = if start_of(id) == id { any.trim_end_matches("0-0") } else { start_of(id) };
        let alike =
            self.inputs.batches().range(start.to_owned()..).take_while(|(other, _)| other.starts_with(start));
        let twins = alike.filter(|(other, it)| it.purged.is_none() && it.is_twin_of(other, (id, first)));
        twins.map(|(other, _)| other.clone()).collect()
    }

    /// Whether a purge may have come while the batch `id` was in the `draft`, and before it was withdrawn there.
    pub fn was_in_force_at_purge(&self, draft: &Draft, id: &str) -> bool {
        let job_at = |position: &usize| draft.links.get(position).map(|link| link.id);
        let withdrawal = draft
            .changes
            .iter()
            .find(|(_, it)| matches!(&***it, DraftChange::Withdrawal(other) if other == id));
        let saved = draft.positions.get(id).and_then(job_at).unwrap_or(0);
        let withdrawn = withdrawal.and_then(|it| job_at(it.0)).unwrap_or(u64::MAX);
        let is_between = |event: &Event| matches!(event, Event::Purged { next_job, .. } if saved < next_job.0 && next_job.0 <= withdrawn);
        // A restore into a new cluster gives other links. But no purge leaves a chunk of a withdrawn batch.
        self.changes().any(is_between)
            || draft.batch(id).is_some_and(|it| it.purged.is_some() && !it.chunks.is_empty())
    }

    /// Whether the live batch `first` has been withdrawn with its twins. To take a batch out of one draft says nothing about another.
    pub fn takes_twins_along(&self, first: &Batch) -> bool {
        first.withdrawn.is_some_and(|version| {
            version != first.version
                || version > self.latest().version
                || self.version(version).is_some_and(|it| it.draft.is_none())
        })
    }

    /// Withdraws the twins of such batches in all drafts. Otherwise a purge would keep their triples, and carry out their removals.
    /// The batch whose withdrawal has just been `asked` for counts even if a draft has left it out before.
    pub(crate) fn withdraw_twins_in_drafts(&mut self, asked: Option<&String>) {
        // No draft withdraws anything meanwhile. The next purge catches up, or the publication.
        if self.inputs.purge().is_some() || self.is_restoring() {
            return;
        }
        for (name, draft) in self.drafts.open.clone().iter().filter(|(_, it)| it.scratch.is_none()) {
            let contents = draft.contents();
            for (id, batch) in contents.batches.iter().filter(|(id, _)| !contents.withdrawn.contains(id)) {
                if let Some((first_id, first)) =
                    Batch::first_id(id).and_then(|it| self.inputs.batches().get_key_value(it))
                    && batch.is_twin_of(id, (first_id, first))
                    && (self.takes_twins_along(first) || asked == Some(first_id))
                {
                    self.drafts.changes += 1;
                    self.link_next_change(name);
                    self.draft_mut(name).push(DraftChange::Withdrawal(String::clone(id)));
                    self.give_up_in_draft(name, id);
                }
            }
        }
    }
}
