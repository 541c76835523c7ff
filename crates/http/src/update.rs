//! SPARQL Update.
//!
//! Invariant: an update that reads is saved only at a place in the order where it would have read the same. It is evaluated on
//! the latest version, and saved if no change that this version lacks can reach what it has read. So updates of different things share a run.
//!
//! Otherwise it has been *overtaken*: it joins its node's queue, has those changes published, and is evaluated again. If it keeps being
//! overtaken at the head of that queue, it makes a [reservation](crate::reservation). So does one that never gets saved because changes
//! that do not matter keep coming between the test and the saving.
//!
//! A correction must not depend on the release beneath it. So where there are sources, a deletion that names no graph reads which graphs hold its
//! triples, and names those. A `PUT`, `COPY` or `MOVE` to a source's graph names the rows that differ.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use tessera_api::{BATCH_HEADER, Batch, BatchKind};
use tessera_catalog::{Protection, Purpose, Refusal, ToDraft};
use tessera_consensus::{OpenJob, guarded, with_run};
use tessera_failpoints::planted;
use tessera_ingest::protection::check_graph;
use tessera_ingest::{Condition, NewBatch};
use tessera_node::{Error, Node, now_ms};
use tessera_query::Footprint;
use tessera_query::sparql::Outline;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};
use tessera_read::{ClosureName, Digests, Reads, UpdateRequest, VersionReader, Wanted};
use tessera_writes::Content;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::body_room::TakenRoom;
use crate::draft_checks::KeptUpdate;
use crate::guards::same_protection;
use crate::parameters::{Parameters, TIME_LIMIT_MAX, check_conditions};
use crate::reservation::{WAIT_MAX, wait_for_earlier};
use crate::update_steps::{Circumstances, Evaluation};
use crate::write::{TRIES_MAX, WriteRequest, publish_waiting};
use crate::{Caller, Problem};

/// How often an update is overtaken before it makes a reservation.
const TRIES_UNRESERVED: usize = 4;
/// A reservation is given up while a run takes longer than this.
const RESERVED_RUN_TIME_MAX: Duration = Duration::from_secs(5);
/// How often a change that does not matter may come between the test and the saving, before that counts as being overtaken.
const TESTS_MAX: usize = 10;
/// How often before it makes a reservation, which lasts until the end of that try.
const TESTS_UNRESERVED: usize = 3;
/// The catalog keeps the text of an update that reads a draft, to try it again on another base.
const KEPT_TEXT_BYTES_MAX: usize = 256 << 10;
const SAVING_WAIT_MAX: Duration = Duration::from_secs(2);

/// What the updates on one node share. The locks only spare work, so nobody waits for one for long.
#[derive(Default)]
pub(crate) struct Updates {
    /// Those that have been overtaken try one at a time, in the order in which they came.
    queue: Mutex<()>,
    /// The same for those in drafts, which must not hold up the live ones.
    drafts_queue: Mutex<()>,
    /// Held from an update's test to its saving, which would void the others' tests.
    saving: Arc<Mutex<()>>,
}

/// One request.
struct Update<'a> {
    node: &'a Node,
    reads: &'a Reads,
    updates: &'a Updates,
    write: &'a WriteRequest,
    request: Arc<UpdateRequest>,
    outline: Outline,
    /// The graphs that its deletions from every graph must not reach.
    protection: Arc<Protection>,
    /// The graphs of its dataset, if that has failed. It is then evaluated on the closure of all graphs.
    failed_graphs: Option<tessera_api::GraphPatterns>,
    /// Whether its deletions from every graph are to name the graphs.
    names_graphs: bool,
    /// If it stands for a `PUT`, and so deletes all of a graph: what that is to hold. It then reads the closure of all graphs.
    content: Option<Arc<Content>>,
}

/// Why the graph with this IRI cannot be made equal to something.
pub(crate) fn cannot_compare(iri: &str) -> Error {
    Error::Forbidden(format!(
        "nothing was changed, as <{iri}> belongs to a source, and this request may not read which rows differ. Name the triples to add and to delete"
    ))
}

/// Saves the edits that make a `graph` equal some `content`.
pub(crate) async fn make_equal(
    reads: &Reads,
    head: &Parts,
    write: &WriteRequest,
    graph: Option<String>,
    content: Content,
) -> Result<Batch, Error> {
    let iri = graph.as_deref().unwrap_or(UNNAMED_GRAPH);
    let request = Arc::new(UpdateRequest {
        // The comment tells a retry from another request.
        text: format!("DELETE WHERE {{ GRAPH <{iri}> {{ ?s ?p ?o }} }} # {:x}", content.digest()),
        base_iri: tessera_query::BASE_IRI.to_owned(),
        view: Default::default(),
        dataset: Default::default(),
        deletes_only_unnamed: true,
        time_limit: TIME_LIMIT_MAX,
    });
    let reader = Arc::new(reads.versions.open(None).await?);
    let outline = reads.queries.outline(reader, request.clone(), &write.caller.principal()).await?;
    let update = Update {
        node: &write.uploads.node,
        reads,
        updates: head.extensions.get::<Arc<Updates>>().expect("the routes have it"),
        write,
        request,
        outline: Outline { graph, reads: None, transfer: None, ..outline },
        protection: Arc::default(),
        failed_graphs: None,
        names_graphs: false,
        content: Some(content.into()),
    };
    update.save_once(&Footprint::everything()).await
}

pub(crate) async fn update(
    node: &Node,
    reads: &Reads,
    head: &Parts,
    text: String,
    parameters: Parameters,
) -> Result<Response, Problem> {
    let write = WriteRequest::new(head, parameters.draft.clone(), parameters.wait).await?;
    check_conditions(head)?;
    write.caller.confirm(node).await?;
    let Parameters { view, using: dataset, deletes_only_unnamed, time_limit, .. } = parameters;
    let base_iri = tessera_query::BASE_IRI.to_owned();
    let request = Arc::new(UpdateRequest { text, base_iri, view, dataset, deletes_only_unnamed, time_limit });
    let (reader, failure) =
        match reads.versions.open(Wanted { dataset: write.dataset.clone(), ..Wanted::default() }).await {
            Err(Error::Refused(why @ Refusal::DatasetFailed { .. })) => {
                (reads.versions.open(None).await, Some(why))
            }
            opened => (opened, None),
        };
    let reader = Arc::new(reader?);
    let _stop = reader.stop_on_drop();
    let sender = Caller::of(head).principal();
    let mut outline = reads.queries.outline(reader.clone(), request.clone(), &sender).await?;
    // One that reads nothing may mend its dataset.
    let failed_graphs = match failure.zip(write.dataset.as_ref()) {
        Some((why, _)) if outline.reads.is_some() => return Err(why.into()),
        Some((_, name)) => Some(node.consensus.local().dataset(name)?.definition.graphs.clone()),
        None => None,
    };
    let is_fixed = outline.reads.is_none();
    let may_delete_anywhere =
        outline.kind == BatchKind::Patch && !deletes_only_unnamed && write.draft.0.is_none();
    let protection = if may_delete_anywhere {
        node.catalog().await?.settings.protection().clone()
    } else {
        Arc::default()
    };
    if !protection.patterns.is_empty() {
        // Whether it is refused depends on what the protected graphs hold at its place in the order.
        outline.reads.get_or_insert_default();
        if node.consensus.local().may_protected_graphs_wait() {
            publish_waiting(node).await?;
        }
    }
    if outline.deletes_everywhere && write.caller.is_confined() {
        // Its batch is to name the graphs that hold the triples at its place in the order.
        outline.reads = Some(Footprint::everything());
    }
    let sources = match outline.kind {
        BatchKind::Patch => write.uploads.sources(&node.catalog().await?, write.draft.name()).await?,
        _ => Default::default(),
    };
    let deleted = outline.deleted.clone().filter(|_| sources.heads().next().is_some());
    let names_graphs = deleted.is_some() || (outline.deletes_everywhere && write.caller.is_confined());
    let reads_all = outline.reads.clone().into_iter().chain(deleted).reduce(Footprint::and);
    let updates = head.extensions.get::<Arc<Updates>>().expect("the routes have it");
    let guard = same_protection(may_delete_anywhere.then(|| protection.clone()));
    let update = Update {
        node,
        reads,
        updates,
        write: &write,
        request,
        outline,
        protection,
        failed_graphs,
        names_graphs,
        content: None,
    };
    // The guards have decided whether a deletion is known by its text or by its rows, and may have been others at its first try.
    let first = match is_fixed
        && update.outline.kind == BatchKind::Patch
        && head.headers.contains_key(BATCH_HEADER)
    {
        true => node.catalog_with_batch(&write.id).await?.inputs.batches().get(&write.id).cloned(),
        false => None,
    };
    let nothing = Footprint::default();
    let read = first.map_or(reads_all.as_ref(), |it| it.source.traces.request.as_ref().map(|_| &nothing));
    let batch = if let Some(read) = read {
        drop(reader);
        TakenRoom::make_lasting(head).await?;
        with_run(write.wait, guarded(guard, update.save_once(read))).await?
    } else {
        wait_for_earlier(node, None).await;
        with_run(write.wait, guarded(guard, update.save(reader, update.batch()))).await?
    };
    drop(update);
    TakenRoom::give_back(head);
    write.respond(reads, batch, StatusCode::OK).await
}

impl Update<'_> {
    fn batch(&self) -> NewBatch {
        let transfer = self.outline.transfer.clone();
        NewBatch { transfer, ..self.write.batch(self.outline.kind, self.outline.graph.clone()) }
    }

    /// Evaluates it on the version of `reader`, and saves the changes.
    async fn save(&self, reader: Arc<VersionReader>, mut new: NewBatch) -> Result<Batch, Error> {
        let Self { reads, request, outline, write: WriteRequest { uploads, caller, id, .. }, .. } = self;
        // The retry of an update that reads nothing is known by its rows.
        new.numbers_by_graph = !(outline.has_blank_data && uploads.was_saved_by_0_4(&new).await?);
        let catalog = self.node.consensus.local();
        let sources = match outline.kind {
            BatchKind::Patch => uploads.sources(&catalog, self.write.draft.name()).await?,
            _ => Default::default(),
        };
        let dataset = self.write.dataset.as_deref().map(|it| catalog.dataset(it)).transpose()?;
        let is_read = |iri: &str| dataset.is_none_or(|it| it.definition.graphs.covers(iri));
        let corrected = outline.targets.iter().filter(|it| sources.has_corrections(graph_hash(it)));
        if let Some(iri) = corrected.clone().find(|it| !is_read(it)) {
            caller.writable.check(Some(iri))?;
            return Err(cannot_compare(iri));
        }
        let is_ended = |iri: &str| {
            (outline.ends_all || iri != UNNAMED_GRAPH) && is_read(iri) && caller.writable.has(Some(iri))
        };
        let circumstances = &Circumstances {
            numbers_by_graph: new.numbers_by_graph,
            moves_to_new_nodes: uploads.copies_from_drafted_graph(&new),
            now_ms: now_ms(),
            only_graphs: self.failed_graphs.clone(),
            names_graphs: self.names_graphs,
            source_graphs: corrected.map(|it| graph_hash(it)).collect(),
            source_iris: if outline.ends_named { sources.to_end(is_ended) } else { Vec::new() },
            idle_graph: caller.idle_graph(catalog.settings.protection(), &sources).map(str::to_owned),
        };
        drop(catalog);
        let digests = &Digests::default();
        if new.draft.is_some() {
            new.update = KeptUpdate::describe(request, outline, circumstances, digests);
        }
        if new.kind == BatchKind::Replace {
            drop(reader);
            return Ok(uploads.save_chunks(new, std::iter::empty()).await?.1);
        }
        let _stop = reader.stop_on_drop();
        self.node.counters.update_evaluations.add(1);
        let mut changes = Evaluation { uploads, reads, caller, request, outline, id, circumstances, digests }
            .chunks(reader.clone())
            .await?;
        if let Some(content) = self.content.clone() {
            let too_many = |_| {
                Error::bad_input(
                    "nothing was saved: the graph has more blank nodes than this node can compare. Send only the changes",
                )
            };
            let bytes_max = self.node.config.memory().uploads as usize / 2;
            changes = Box::new(content.edits((fastrand::u64(..), bytes_max), changes, too_many));
        }
        // A deletion reaches the protected graphs outside the dataset that it has read, too.
        let whole = || self.reads.versions.open_in(&self.node.consensus.local(), Some(reader.name.version));
        let (protection, reader) =
            (self.protection.clone(), (!self.protection.patterns.is_empty()).then(whole).transpose()?);
        let check = move |chunk| {
            let reached = reader.as_ref().map(|reader| reader.graphs_reached_by(&chunk)).transpose()?;
            reached
                .iter()
                .flatten()
                .try_for_each(|graph| check_graph(&protection, graph.as_deref()))
                .map(|()| chunk)
        };
        Ok(uploads.save_chunks(new, changes.map(move |chunk| chunk.and_then(&check))).await?.1)
    }

    /// Saves an update that reads, unless an earlier try has.
    async fn save_once(&self, read: &Footprint) -> Result<Batch, Error> {
        if let Some(batch) = self.first_outcome().await? {
            return Ok(batch);
        }
        let mut reservation = None;
        let saved = match &self.write.draft.0 {
            Some(draft) => self.save_in_draft(draft).await,
            None => self.save_in_order(read, &mut reservation).await,
        };
        if let Some(job) = reservation {
            job.close().await;
        }
        match saved {
            // The first try may have been under way all this while.
            Err(error) => self.first_outcome().await?.ok_or(error),
            saved => saved,
        }
    }

    /// A retry may find other solutions than the first try did, so the requests are compared and not their contents.
    async fn first_outcome(&self) -> Result<Option<Batch>, Error> {
        let (catalog, id) = (self.node.catalog_with_batch(&self.write.id).await?, &self.write.id);
        let Some(batch) = catalog.batch_seen_from(self.write.draft.name(), id) else { return Ok(None) };
        let has_digest = |to| batch.source.traces.request == Some(self.request.digest(to));
        // Release 0.4 left the dataset out.
        if !(has_digest(self.write.dataset.as_deref())
            || !batch.source.traces.numbers_by_graph && has_digest(None))
            || !self.write.caller.knows(&batch.source)
        {
            return Err(Refusal::Conflict(id.clone()).into());
        }
        self.write.caller.writable.check_batch(self.node, batch).await?;
        Ok(Some(self.write.uploads.acknowledge_again(&catalog, self.write.draft.name(), id).await?))
    }

    /// It is evaluated on the draft's closure, and saved if the draft has had no other change since.
    async fn save_in_draft(&self, draft: &ToDraft) -> Result<Batch, Error> {
        let (request, mut _place) = (serde_json::to_string(&self.request).map_err(Error::internal)?, None);
        if self.outline.reads.is_some() && request.len() > KEPT_TEXT_BYTES_MAX {
            let limit = KEPT_TEXT_BYTES_MAX >> 10;
            return Err(Error::bad_input(format!(
                "an update that reads a draft has at most {limit} KiB: send its INSERT DATA and DELETE DATA apart"
            )));
        }
        for tries in 0..TRIES_MAX {
            if tries == 1 {
                _place = timeout(WAIT_MAX, self.updates.drafts_queue.lock()).await.ok();
            }
            let reader = match self.reads.versions.open(self.write.draft.wanted(None)).await {
                Err(Error::Refused(Refusal::UnknownDraft(_))) => self.reads.versions.open(None).await?,
                opened => opened?,
            };
            let new = NewBatch {
                request: Some(self.request.digest(self.write.dataset.as_deref())),
                draft: Some(ToDraft { if_closure: Some(reader.version), ..draft.clone() }),
                ..self.batch()
            };
            // A new draft takes the version as its base, so that stays held.
            let reader = Arc::new(reader);
            match self.save(reader.clone(), new).await {
                Err(Error::Refused(Refusal::Changed(_))) => {}
                outcome => return outcome,
            }
        }
        Err(Error::unavailable("the draft keeps changing before the update can be saved"))
    }

    async fn save_in_order(
        &self,
        read: &Footprint,
        reservation: &mut Option<OpenJob>,
    ) -> Result<Batch, Error> {
        let mut _place = None;
        for tries in 0..TRIES_MAX {
            if tries == 1 {
                _place = timeout(WAIT_MAX, self.updates.queue.lock()).await.ok();
            }
            // Any change overtakes an update of several steps, and each try costs it runs.
            if tries > if self.outline.steps == 1 { TRIES_UNRESERVED } else { 0 } && reservation.is_none() {
                *reservation = Some(self.node.consensus.open(Purpose::Reservation).await?);
            }
            wait_for_earlier(self.node, reservation.as_ref().map(OpenJob::id)).await;
            let catalog = self.node.catalog().await?;
            catalog.check_unchanged(self.write.if_match)?;
            let reader = Arc::new(
                self.reads.versions.open_dataset_in(
                    &catalog,
                    tessera_read::find_version(&catalog, None)?.version,
                    self.write
                        .dataset
                        .as_deref()
                        .filter(|_| self.failed_graphs.is_none() && self.content.is_none()),
                )?,
            );
            if !self.reads.queries.may_have_changed(&catalog, &reader.name, read).await {
                let mut new = self.batch();
                new.request = Some(self.request.digest(self.write.dataset.as_deref()));
                let brief = Arc::new(Mutex::new(None));
                let may_reserve = reservation.is_none().then(|| brief.clone());
                new.condition = Some(self.unchanged(reader.name.clone(), read, may_reserve));
                // The test needs the version too, so it stays held.
                let saved = self.save(reader.clone(), new).await;
                if let Some(job) = brief.lock().await.take() {
                    job.close().await;
                }
                match saved {
                    Err(Error::Refused(Refusal::Changed(_))) => {}
                    outcome => return outcome,
                }
            } else if tries > 0 {
                drop(reader);
                self.publish_waiting(reservation).await?;
            }
        }
        Err(Error::unavailable("what the update reads keeps changing before it can be saved"))
    }

    async fn publish_waiting(&self, reservation: &mut Option<OpenJob>) -> Result<(), Error> {
        if let Ok(published) = timeout(RESERVED_RUN_TIME_MAX, publish_waiting(self.node)).await {
            return published;
        }
        *reservation = None;
        publish_waiting(self.node).await
    }

    /// The condition that what was `read` in a closure is still so. If it is given a place for a `reservation`, it may make one.
    fn unchanged(
        &self,
        name: ClosureName,
        read: &Footprint,
        reservation: Option<Arc<Mutex<Option<OpenJob>>>>,
    ) -> Condition {
        let version = name.version;
        let (node, queries) = (self.write.uploads.node.clone(), self.reads.queries.clone());
        // The lock is kept for as long as the condition.
        let (saving, held_and_tests) = (self.updates.saving.clone(), Mutex::new((None, 0)));
        let (shared, if_match) =
            (Arc::new((node, queries, name, read.clone(), saving, held_and_tests)), self.write.if_match);
        let minds_drafts = !self.protection.patterns.is_empty();
        Condition::Passes(Box::new(move || {
            let (shared, reservation) = (shared.clone(), reservation.clone());
            Box::pin(async move {
                let (node, queries, name, read, saving, held_and_tests) = &*shared;
                let (held, tests) = &mut *held_and_tests.lock().await;
                if *tests == 0 {
                    *held = timeout(SAVING_WAIT_MAX, saving.clone().lock_owned()).await.ok();
                }
                if let Some(reservation) = reservation.filter(|_| *tests == TESTS_UNRESERVED) {
                    *reservation.lock().await = Some(node.consensus.open(Purpose::Reservation).await?);
                }
                *tests += 1;
                let catalog = node.consensus.local();
                catalog.check_unchanged(if_match)?;
                let has_changed = *tests > TESTS_MAX
                    || (minds_drafts
                        && catalog
                            .runs
                            .main()
                            .versions
                            .range(version + 1..)
                            .any(|(_, it)| it.draft.is_some()))
                    || queries.may_have_changed(&catalog, name, read).await;
                if has_changed && !planted("stale-where") {
                    return Err(Refusal::Changed(version).into());
                }
                Ok(catalog.position())
            })
        }))
    }
}
