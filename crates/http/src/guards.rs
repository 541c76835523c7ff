//! Ties the checks that read data to the guards that they were made under. The change is [refused](guarded) if those no longer stand.

use std::sync::Arc;

use axum::Extension;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tessera_catalog::{Catalog, Command, Outcome, Protection, Refusal};
use tessera_consensus::{GuardCheck, guarded};
use tessera_ingest::erasures::same_erasures;
use tessera_ingest::{Filter, Uploads};
use tessera_node::Error;
use tokio::task::spawn_blocking;

use crate::Problem;
use crate::publication::Publication;

fn unless_changed(is_same: impl Fn(&Catalog) -> bool + Send + Sync + 'static) -> GuardCheck {
    Arc::new(move |now| if is_same(now) { Ok(()) } else { Err(Refusal::GuardsChanged) })
}

/// Refuses a change that was `checked` against some protected graphs, once others are.
pub(crate) fn same_protection(checked: Option<Arc<Protection>>) -> GuardCheck {
    unless_changed(move |now| {
        checked.as_ref().is_none_or(|it| it.patterns == now.settings.protection().patterns)
    })
}

/// For a route that checks its change against the protected graphs, the blocked terms and the erasures.
pub(crate) async fn under_same_guards(
    Extension(uploads): Extension<Arc<Uploads>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let catalog = uploads.node.catalog().await?;
    let (blocks, protection) =
        (uploads.same_blocks(&catalog), same_protection(Some(catalog.settings.protection().clone())));
    let erasures = same_erasures(&catalog);
    drop(catalog);
    Ok(guarded(Arc::new(move |now| blocks(now).and(protection(now)).and(erasures(now))), next.run(request))
        .await)
}

impl Publication<'_> {
    /// Refuses a draft that brings something of a blocked term into its `preview`, or may undo an erasure. Its changes may be older than either.
    /// An earlier try may have `checked` so many of them under a filter.
    pub async fn check_blocks(
        &self,
        catalog: &Arc<Catalog>,
        preview: u64,
        checked: &mut Option<(Arc<Filter>, usize)>,
    ) -> Result<(), Problem> {
        if self.uploads.may_undo_erasure(catalog, self.name).await? {
            return Err(self.refusal(
                "it withdraws a deletion or replacement, which could bring back somebody who has been erased since. \
                 Discard it, and send the earlier data again without that person",
            ));
        }
        let (filter, changes) = (self.uploads.filter(catalog), catalog.draft(self.name)?.changes.len());
        if checked.as_ref().is_some_and(|it| it.0.is_same(&filter) && it.1 == changes) {
            return Ok(());
        }
        let mut rows = self.uploads.suspects_of_draft(catalog, self.name).await?;
        if rows.is_empty() {
            *checked = Some((filter, changes));
            return Ok(());
        }
        let reader = self.reads.versions.open_in(&self.node.consensus.local(), Some(preview))?;
        let find = move || {
            let triples = Vec::from_iter(rows.iter().map(|row| row.triple.each_ref().map(Vec::as_slice)));
            let mut holders = Vec::new();
            reader.for_graphs_holding(&triples, |_, graphs| holders.push(graphs))?;
            let mut holders = holders.into_iter();
            rows.retain(|row| holders.next().is_some_and(|it| row.is_in(&it)));
            Ok::<_, Error>(rows)
        };
        let held = spawn_blocking(find).await.map_err(Problem::internal)??;
        let Some(what) = Box::pin(self.uploads.objection_to(&held, Some(self.name), self.force)).await?
        else {
            return Ok(());
        };
        Err(self.refusal(&format!(
            "it brings {what}. Send its release to the draft again, or delete that term's triples there, as `tessera erase` does"
        )))
    }

    /// Proposes a publication that has been checked under the guards of `catalog`. Under others it is outdated.
    pub async fn propose(&self, catalog: &Catalog, command: Command) -> Result<Outcome, Error> {
        let (rights, blocks, shapes) =
            (self.caller.guard(), self.uploads.same_blocks(catalog), catalog.settings.shapes().number);
        let check = move |now: &Catalog| {
            rights(now)?;
            if blocks(now).is_ok() && now.settings.shapes().number == shapes {
                Ok(())
            } else {
                Err(Refusal::Outdated)
            }
        };
        guarded(Arc::new(check), self.node.propose(command)).await
    }
}
