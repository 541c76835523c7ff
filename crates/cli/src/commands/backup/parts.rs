//! Cuts a long history into parts, so that the cluster can seal the records of one while it takes the next.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::{History, PastChange, PastVersion, RestorePart, first_after_fork};
use tessera_ingest::drafts::backup::id_in;

/// The parts of `history`, each with about so many `records` of batches and of versions. There are none if it is not much longer than
/// that, or has both sides of a fork, which the cluster must see together.
pub(super) fn parts(history: &History, records: usize) -> Vec<(RestorePart, History)> {
    let mut batches = Vec::from_iter(&history.batches);
    batches.sort_by_key(|batch| (batch.sequence, batch.version));
    let others = history.other_places.iter().map(|it| (it.sequence, it.link));
    let is_forked = first_after_fork(batches.iter().map(|it| (it.sequence, it.link)).chain(others)).is_some();
    let (Some(last), false) = (history.versions.last().map(|it| it.version), is_forked) else {
        return Vec::new();
    };
    if batches.len().max(history.versions.len()) <= 2 * records {
        return Vec::new();
    }
    let mut rules = None;
    let versions = BTreeMap::from_iter(history.versions.iter().map(|past| {
        rules = past.rules.as_ref().or(rules);
        (past.version, (past, rules))
    }));
    // For each batch, the first version that lists it or a later one.
    let mut first_listing = Vec::from_iter(batches.iter().map(|batch| batch.version).chain([u64::MAX]));
    (0..batches.len()).rev().for_each(|at| first_listing[at] = first_listing[at].min(first_listing[at + 1]));

    let mut rest =
        History { versions: Vec::new(), batches: Vec::new(), other_places: Vec::new(), ..history.clone() };
    // The drafts go with the first part, when the cluster cannot yet tell that a salvage lacks a batch which one withdraws.
    let ids = BTreeSet::from_iter(history.all_batches().map(|it| id_in(&it.batch)));
    for draft in &mut rest.drafts {
        let changes = draft.changes.iter().enumerate();
        let kept = changes
            .filter(|(_, it)| !matches!(it, PastChange::Withdrawal { batch } if !ids.contains(&**batch)));
        (draft.changes, draft.links) = kept.map(|(position, it)| (it.clone(), draft.link(position))).unzip();
    }
    let (mut parts, mut sent, mut complete) = (Vec::new(), 0, 0);
    while parts.is_empty() || sent < batches.len() || complete < last {
        // Versions catch up first, since each lists its batches until it is sealed.
        let due = |sent: usize| {
            versions.range(complete..).map(|it| *it.0).take_while({
                let end = first_listing[sent];
                move |version| *version < end
            })
        };
        let count = if due(sent).nth(records).is_some() { 0 } else { records.min(batches.len() - sent) };
        let own = &batches[sent..sent + count];
        sent += count;
        let mut named = BTreeSet::from_iter(due(sent).take(records + 1));
        complete = named.last().copied().unwrap_or(complete);
        named.extend(
            own.iter().flat_map(|batch| [batch.version, batch.withdrawn.unwrap_or(0)]).chain([0, last]),
        );
        let mut before = None;
        let described = named.into_iter().filter_map(|version| {
            let &(record, rules) = versions.get(&version)?;
            let rules = rules.filter(|_| std::mem::replace(&mut before, rules) != rules).cloned();
            Some(PastVersion { rules, ..record.clone() })
        });
        let (versions, batches_of_part) = (described.collect(), own.iter().copied().cloned().collect());
        let is_last = sent == batches.len() && complete >= last;
        let part = RestorePart { number: parts.len() as u64, is_last, complete_through: complete };
        parts.push((part, History { versions, batches: batches_of_part, ..rest.clone() }));
        rest.drafts.clear();
    }
    parts
}
