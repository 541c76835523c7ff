//! A draft's batch that has gone live in another way too stays in the draft under another id, as a *twin* of the live one.
//!
//! Its sender knows only the first id. So a withdrawal of that takes the twins too, and a twin takes effect only where the draft's order needs it.

use tessera_api::BatchKind;

use super::{Draft, renamed};
use crate::{Batch, Catalog};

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
            && Self::first_id(id).is_some_and(|start| renamed(start, 0, 0) == renamed(first_id, 0, 0))
    }
}

impl Catalog {
    /// The twins of the batch `id` that drafts have published, and whose records are open.
    pub(crate) fn open_twins(&self, id: &str) -> Vec<String> {
        let (any, Some(first)) = (renamed(id, 0, 0), self.batches.get(id)) else { return Vec::new() };
        let start = any.trim_end_matches("0-0");
        let alike = self.batches.range(start.to_owned()..).take_while(|(other, _)| other.starts_with(start));
        let twins = alike.filter(|(other, it)| it.purged.is_none() && it.is_twin_of(other, (id, first)));
        twins.map(|(other, _)| other.clone()).collect()
    }
}

impl Draft {
    /// Whether a change that comes before its batch `id` may undo some of that.
    pub fn may_undo_before(&self, id: &str) -> bool {
        let (contents, Some(own)) = (self.contents(), self.batch(id)) else { return false };
        let earlier = contents.batches.iter().take_while(|(other, _)| *other != id);
        earlier.filter(|(other, _)| !contents.withdrawn.contains(other)).any(|(_, other)| {
            let reach = own.source.traces.reach.as_ref().filter(|it| it.everywhere.is_none());
            (own.source.kind, other.source.kind) != (BatchKind::Add, BatchKind::Add)
                && reach.is_none_or(|it| other.may_reach(&it.graphs))
        })
    }
}
