//! Judges the batches of a release where they take effect: a live one as it is saved, and a draft's again as that is published.
//!
//! An import's IRI is whatever a downloaded file says. So it gets only a graph that holds nothing, or only what an import has put there.
//! Its graph is emptied on the same condition, and only if nothing imports it any more.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::Query;
use axum::{Extension, Json};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::{BatchKind, Holdings, Part, Source, leaves_a_tenth};
use tessera_catalog::{Batch, Catalog, Refusal};
use tessera_ingest::{Condition, SizeTest, Uploads};
use tessera_node::Error;
use tessera_rdf::{Scope, UNNAMED_GRAPH, means_unnamed_graph};
use tessera_read::{Prospect, Reads};

use crate::publication::Publication;
use crate::{Caller, InDraft, Problem};

/// A graph, after all the batches that a caller's next one would follow.
#[derive(Clone)]
pub(crate) struct Target {
    pub uploads: Arc<Uploads>,
    pub reads: Arc<Reads>,
    pub caller: Arc<Caller>,
    pub draft: InDraft,
    pub graph: Option<String>,
}

impl Target {
    fn prospect<'a>(
        &'a self,
        catalog: &'a Arc<Catalog>,
        knows: &'a (dyn Fn(&Source) -> bool + Sync),
    ) -> Prospect<'a> {
        let graph = self.graph.as_deref();
        let only = (!self.caller.readable.has(graph)).then_some(knows);
        Prospect { catalog, draft: self.draft.name(), graph, before: u64::MAX, only }
    }

    /// See [`Holdings::by_hand`].
    async fn by_hand(&self, catalog: &Arc<Catalog>) -> Result<Option<String>, Error> {
        let knows = |source: &Source| self.caller.knows(source);
        let found = self.reads.batches.by_hand(&self.prospect(catalog, &knows)).await?;
        Ok(found.map(
            |(id, it)| if knows(&it.source) { self.caller.shown_id(&id).to_owned() } else { String::new() },
        ))
    }

    /// What its graph holds, and these `others`. If that is no more than `few`, it may give a bound.
    async fn size_with(&self, others: &[String], few: u64) -> Result<u64, Error> {
        let (catalog, knows) =
            (self.uploads.node.catalog().await?, |source: &Source| self.caller.knows(source));
        let others = others.iter().map(|it| Some(it.clone()).filter(|it| it != UNNAMED_GRAPH));
        let mut size = 0;
        for graph in Vec::from_iter(others.chain([self.graph.clone()])) {
            size += self
                .reads
                .batches
                .size(&Self { graph, ..self.clone() }.prospect(&catalog, &knows), few)
                .await?;
        }
        Ok(size)
    }

    /// Refuses a replacement that would leave under a tenth of what it replaces.
    pub fn size_test(self) -> SizeTest {
        let test = move |left: u64, others: Vec<String>| async move {
            let mut held = self.size_with(&others, 10 * left).await?;
            if !leaves_a_tenth(left, held) && !others.is_empty() {
                held = self.size_with(&others, 0).await?;
            }
            if leaves_a_tenth(left, held) {
                return Ok(());
            }
            Err(Error::Conflict(format!(
                "it would leave {left} triples in place of {held}, which is under a tenth. Is it a failed download? \
                 If it is meant, pass --force, or over HTTP `tenth=false`"
            )))
        };
        Box::new(move |left, others| test(left, others).boxed())
    }

    /// What must be so for a `part` of a `release` to be saved, `with` some of its imports that are held.
    pub fn condition(self, part: Part, release: String, with: Vec<String>) -> Condition {
        let all = Arc::new((self, release, with));
        let test = move |tested, _: &_| {
            let all = all.clone();
            async move {
                let (target, release, with) = &*all;
                let catalog = target.uploads.node.catalog().await?;
                if part != Part::Own {
                    target.check(&catalog, part, tested).await?;
                }
                for id in with {
                    target.check_held(&catalog, release, id, tested).await?;
                }
                Ok(catalog.inputs.last_sequence())
            }
            .boxed()
        };
        Condition::Since(0, Box::new(test))
    }

    async fn check_held(
        &self,
        catalog: &Arc<Catalog>,
        release: &str,
        id: &str,
        tested: u64,
    ) -> Result<(), Error> {
        let (_, held) = catalog.held(self.draft.name(), release, id)?;
        let (source, tested) = (&held.upload.source, tested.max(held.upload.if_after.unwrap_or(0)));
        let is_used =
            self.uploads.node.with_batch(catalog.clone(), id).await?.inputs.batches().contains_key(id);
        if is_used || !self.caller.writable.has(source.graph.as_deref()) {
            return Err(Refusal::NotHeld.into());
        }
        Self { graph: source.graph.clone(), ..self.clone() }.check(catalog, Part::Import, tested).await?;
        let Some(difference) = source.difference() else { return Ok(()) };
        let head =
            self.uploads.check_head(catalog, self.draft.name(), source.graph.as_deref(), &difference.base);
        head.await.map_err(|_| Refusal::NotHeld.into())
    }

    /// The condition held at the sequence that was `tested`.
    async fn check(&self, catalog: &Arc<Catalog>, part: Part, tested: u64) -> Result<(), Error> {
        let batches = &self.reads.batches;
        let graph = self.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
        if (tested == 0 || !batches.adding_to(catalog, &[graph], tested).await?.is_empty())
            && let Some(id) = self.by_hand(catalog).await?
        {
            return Err(Error::Conflict(holds_triples_of(graph, &id)));
        }
        if part == Part::Dropped
            && (tested == 0 || batches.imports_after(catalog, tested).await?)
            && batches.needed_imports(catalog, self.draft.name()).await?.contains(graph)
        {
            return Err(Error::Conflict(format!("another graph, or a draft, imports <{graph}>")));
        }
        Ok(())
    }
}

fn holds_triples_of(graph: &str, id: &str) -> String {
    let batch = if id.is_empty() { "somebody else".into() } else { format!("batch {id}") };
    format!("<{graph}> holds triples that {batch} has put there")
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HoldingsOptions {
    graph: String,
    #[serde(default, rename = "by-hand")]
    by_hand: bool,
}

pub(crate) async fn holdings(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(HoldingsOptions { graph, by_hand }): Query<HoldingsOptions>,
    draft: InDraft,
) -> Result<Json<Holdings>, Problem> {
    Scope::of_file(0).in_graph(Some(&graph))?;
    let (catalog, graph) =
        (uploads.node.catalog().await?, Some(graph).filter(|iri| !means_unnamed_graph(iri)));
    let target = Target { uploads, reads, caller, draft, graph };
    let knows = |source: &Source| target.caller.knows(source);
    let triples = target.reads.batches.size(&target.prospect(&catalog, &knows), 0).await?;
    Ok(Json(Holdings { triples, by_hand: if by_hand { target.by_hand(&catalog).await? } else { None } }))
}

impl Publication<'_> {
    /// Judges the draft's batches at the end of the live order. It withdraws in the draft those that are no longer to take effect,
    /// and says whether there were any.
    pub(crate) async fn settle_releases(&self, catalog: &Arc<Catalog>) -> Result<bool, Problem> {
        let (draft, view) = (catalog.draft(self.name)?, catalog.clone().with_draft(Some(self.name)));
        let (contents, batches) = (draft.contents(), &self.reads.batches);
        let (mut going, mut staying, mut needed) = (BTreeSet::new(), Vec::new(), None);
        for &(id, _) in &contents.batches {
            let batch = view.batch(id)?;
            let (part, graph) =
                (batch.source.part(id), batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH));
            if batch.withdrawn.is_some() {
                continue;
            }
            let mut goes = false;
            if part != Part::Own
                && let Some((other, _)) = batches.by_hand(&self.before(catalog, batch)).await?
            {
                goes = part == Part::Dropped;
                if !goes && !self.force {
                    return Err(self.refusal(&format!(
                        "{}, and its import {id} would replace them. Keep those triples in a graph of your own, or withdraw one of the two batches",
                        holds_triples_of(graph, &other)
                    )));
                }
            }
            if !goes && part == Part::Dropped {
                if needed.is_none() {
                    needed = Some(batches.needed_imports(catalog, Some(self.name)).await?);
                }
                goes = needed.as_ref().is_some_and(|it| it.contains(graph));
            }
            match goes {
                true => _ = going.insert(id.clone()),
                false => staying.push((id, batch)),
            }
        }
        let mut first_removing = u64::MAX;
        for &id in &contents.withdrawn {
            let Ok(batch) = view.batch(id) else { continue };
            batches.check_none_rests_on(&view, id).await?;
            catalog.check_none_rests_on(
                id,
                catalog.inputs.batches().iter().filter(|it| !contents.withdrawn.contains(it.0)),
            )?;
            going.extend(batches.going_with(&view, id).await?);
            if batch.source.kind != BatchKind::Add && batch.source.part(id) != Part::Dropped {
                first_removing = first_removing.min(batch.sequence);
            }
        }
        if first_removing < u64::MAX {
            going.extend(batches.emptying_needed(&view, first_removing, |_| true).await?);
        }
        if !self.force {
            self.check_withdrawn_imports(catalog, &view).await?;
            self.check_tenths(catalog, &staying).await?;
            self.check_plain_files(catalog, &staying).await?;
        }
        Ok(self.withdraw_all(draft, going).await?)
    }

    fn before<'a>(&'a self, catalog: &'a Arc<Catalog>, batch: &'a Batch) -> Prospect<'a> {
        Prospect {
            catalog,
            draft: Some(self.name),
            graph: batch.source.graph.as_deref(),
            before: batch.sequence,
            only: None,
        }
    }

    /// Refuses a draft that withdraws a live import together with its release, if another has come to count on that.
    async fn check_withdrawn_imports(&self, catalog: &Catalog, view: &Arc<Catalog>) -> Result<(), Problem> {
        let (contents, mut imports) = (catalog.draft(self.name)?.contents(), Vec::new());
        for &id in &contents.withdrawn {
            let Some(live) = catalog.inputs.batches().get(id).filter(|it| it.withdrawn.is_none()) else {
                continue;
            };
            let refills = |(other, it): &(&String, &Arc<Batch>)| {
                it.source.graph == live.source.graph && !contents.withdrawn.contains(other)
            };
            if live.source.part(id) == Part::Import
                && contents.withdrawn.iter().any(|other| live.source.release() == Some(other))
                && !contents.batches.iter().any(refills)
            {
                imports.push((id.as_str(), &**live));
            }
        }
        if !imports.is_empty()
            && let Some(id) = self.reads.batches.counted_on(view, &imports, |_| true).await?.first()
        {
            return Err(self.refusal(&format!(
                "it withdraws the import {id}, which another release has come to need. Discard the draft, and withdraw that import's release again"
            )));
        }
        Ok(())
    }

    /// Judges each replacement against its own graph, and a release together with its imports and those that it drops.
    async fn check_tenths(
        &self,
        catalog: &Arc<Catalog>,
        batches: &[(&String, &Batch)],
    ) -> Result<(), Problem> {
        let check = |id: &str, holder: &str, (left, held)| {
            match leaves_a_tenth(left, held) {
            true => Ok(()),
            false => Err(self.refusal(&format!(
                "its batch {id} would leave {left} triples in place of the {held} that {holder} now, which is under a tenth. \
                 Is it a failed download? Withdraw it from the draft. If it is meant, ingest it with --force and a new --id"
            ))),
        }
        };
        let (mut sizes, drops_any) =
            (Vec::new(), batches.iter().any(|(id, it)| it.source.part(id) == Part::Dropped));
        for &(id, batch) in batches {
            // Release 0.4 did not record whether a file was forced. One without triples is checked like a `DROP`.
            let source = &batch.source;
            let may_be_unforced =
                !source.traces.numbers_by_graph && source.kind == BatchKind::Replace && batch.triples() > 0;
            if source.delivery.as_ref().map_or(may_be_unforced, |it| it.tenth) {
                let few = if drops_any { 0 } else { 10 * batch.distinct_triples() };
                sizes.push((id, batch, self.reads.batches.size(&self.before(catalog, batch), few).await?));
            }
        }
        for &(id, batch, held) in &sizes {
            let mut all = (batch.distinct_triples(), held);
            if batch.source.part(id) != Part::Dropped {
                check(id, &format!("<{}> has", batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)), all)?;
            }
            let parts = Vec::from_iter(sizes.iter().filter(|it| it.1.source.release() == Some(id)));
            if parts.iter().all(|it| it.1.source.part(it.0) != Part::Dropped) {
                continue;
            }
            all = parts.iter().fold(all, |(left, held), it| (left + it.1.distinct_triples(), held + it.2));
            for graph in &batch.source.imports {
                if !parts.iter().any(|it| it.1.source.graph.as_ref() == Some(graph)) {
                    let kept = self
                        .reads
                        .batches
                        .size(&Prospect { graph: Some(graph), ..self.before(catalog, batch) }, 0)
                        .await?;
                    all = (all.0 + kept, all.1 + kept);
                }
            }
            check(id, "its graph and its imports have", all)?;
        }
        Ok(())
    }
}
