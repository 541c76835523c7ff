//! Takes out of a draft the batches that have gone live in another way, so that it shows what it is to publish.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::BatchKind;
use tessera_catalog::{Batch, Catalog, Command, Draft, DraftCommand, ToDraft};
use tessera_node::{Error, Node, now_ms};
use tessera_read::{name_nodes_of_twin, start_draft_run};

use crate::Problem;
use crate::publication::Publication;

/// Moves a draft onto the latest version, and gives its run.
pub(crate) async fn run_on_latest(node: &Node, name: &str) -> Result<u64, Error> {
    let (run, catalog) = (start_draft_run(node, name, true, None).await?, node.consensus.local());
    let Ok(draft) = catalog.draft(name) else { return Ok(run) };
    // Until the base has the live batch, the twin stands in for it.
    let going = idle_twins(node, &catalog, draft, draft.base).await?;
    if withdraw_all(node, (name, draft), going).await? {
        start_draft_run(node, name, true, None).await
    } else {
        Ok(run)
    }
}

/// The batches of a `draft` that have gone live in another way, and so are not to take effect again. Those are the ones that have been
/// withdrawn there, and the ones that this `version` has after all that the draft puts before them, and with all
/// the blank nodes that its later changes name.
pub(crate) async fn idle_twins(
    node: &Node,
    catalog: &Arc<Catalog>,
    draft: &Draft,
    version: u64,
) -> Result<BTreeSet<String>, Error> {
    // Each earlier batch that takes effect, and where in the live order it does.
    let (contents, mut idle, mut earlier) = (draft.contents(), BTreeSet::new(), Vec::<(&Batch, u64)>::new());
    for (position, &(id, batch)) in contents.batches.iter().enumerate() {
        let mut place = (!contents.withdrawn.contains(id)).then_some(u64::MAX);
        if let Some(first_id) = Batch::first_id(id)
            && let view = node.with_batch(catalog.clone(), first_id).await?
            && let Some((first_id, first)) = view.inputs.batches().get_key_value(first_id)
            && batch.is_twin_of(id, (first_id, first))
        {
            // An erasure has been made on the live side too.
            let later = contents.batches[position + 1..].iter().filter(|(id, it)| {
                let may_name = it.source.kind == BatchKind::Patch || it.source.traces.request.is_some();
                may_name && !it.source.traces.is_erasure && !contents.withdrawn.contains(id)
            });
            let is_relabelled = batch.source.kind == BatchKind::Replace && place.is_some();
            let later = Vec::from_iter(later.take_while(|_| is_relabelled).map(|it| &**it.1));
            let goes = match first.withdrawn {
                Some(version) => node.with_version(view.clone(), version).await?.takes_twins_along(first),
                None => {
                    first.version <= version
                        && !earlier
                            .iter()
                            .any(|(other, at)| *at > first.sequence && batch.may_clash_with(other))
                        && !name_nodes_of_twin(node, &later, batch, first).await?
                }
            };
            idle.extend(place.take_if(|_| goes).map(|_| id.clone()));
            let is_live = first.withdrawn.is_none() && !contents.withdrawn.contains(first_id);
            place = place.or(is_live.then_some(first.sequence));
        }
        earlier.extend(place.map(|at| (&**batch, at)));
    }
    Ok(idle)
}

impl Publication<'_> {
    /// Refuses to leave out a twin whose removals a purge may have carried out in the batches that are `staying`.
    pub(crate) fn check_final_twins(
        &self,
        draft: &Draft,
        staying: &[(&String, &Batch)],
    ) -> Result<(), Problem> {
        let (staying, mut cut) = (BTreeSet::from_iter(staying.iter().map(|it| it.0)), Vec::new());
        for (id, batch) in draft.contents().batches {
            if staying.contains(id) {
                cut.extend(batch.has_lost_triples().then_some((id, batch)));
            } else if let Some(first) = Batch::first_id(id).filter(|_| batch.has_removed_for_good())
                && let Some((earlier, _)) = cut.iter().find(|it| batch.may_clash_with(it.1))
                && self.node.consensus.local().was_in_force_at_purge(draft, id)
            {
                let [first, earlier] = [first, earlier].map(|id| self.caller.shown_id(id));
                return Err(self.refusal(&format!(
                    "its batch {first} has been withdrawn, but a purge may have erased what that took from its batch {earlier}. \
                     Discard the draft, and send its changes again"
                )));
            }
        }
        Ok(())
    }
}

/// For a `purge` that is about to be proposed. It would keep the triples of an idle twin, although those are never to be published.
/// And a withdrawal by release 0.4 has left the twins in drafts, which the catalog does not see once it is sealed.
pub(crate) async fn withdraw_left_over(
    node: &Node,
    catalog: &Arc<Catalog>,
    purge: &Command,
) -> Result<(), Error> {
    // Only a purge that takes place gives the drafts a base with all live batches.
    let version = if Catalog::clone(catalog).apply(purge).is_ok() { u64::MAX } else { 0 };
    for (name, draft) in Vec::from_iter(catalog.listed_drafts()) {
        let going = match idle_twins(node, catalog, draft, version).await {
            Ok(going) => going,
            // Nor must a batch that cannot be read hold it up.
            Err(_) => idle_twins(node, catalog, draft, 0).await?,
        };
        let withdrawn = async {
            if version > 0 && !going.is_empty() && draft.base != catalog.latest().version {
                start_draft_run(node, name, true, Some(0)).await?;
            }
            withdraw_all(node, (name, draft), going).await
        };
        match withdrawn.await {
            // The draft has ended, or takes no changes. That must not hold up a purge.
            Ok(_) | Err(Error::Refused(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Withdraws in a draft the batches that are `going`, and says whether there were any.
pub(crate) async fn withdraw_all(
    node: &Node,
    (name, draft): (&str, &Draft),
    mut going: BTreeSet<String>,
) -> Result<bool, Error> {
    let Some(batch) = going.pop_first() else { return Ok(false) };
    let to = ToDraft {
        name: name.to_owned(),
        sender: draft.owner.clone(),
        at_ms: now_ms(),
        if_closure: None,
        request: None,
    };
    let command = DraftCommand::WithdrawInDraft {
        draft: to,
        batch,
        along: going.into_iter().collect(),
        if_id: Some(draft.id),
    }
    .into();
    node.propose_for_batches(command).await?;
    Ok(true)
}
