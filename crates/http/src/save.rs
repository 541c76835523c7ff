//! `PUT /batches/{id}`: a plain file, a patch or a release.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode, Version};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use tessera_api::{Batch, BatchKind, Delivery, FILES_MEDIA_TYPE, Part, SenderNumber};
use tessera_catalog::NodeId;
use tessera_ingest::{Condition, InForceTest, Intent, Located, NewBatch, Sender, Uploads, Whereabouts};
use tessera_node::Node;
use tessera_rdf::{Chunk, Compression, Format};
use tessera_read::Reads;

use crate::body::{check_length, in_turn, while_wanted};
use crate::if_match::if_match;
use crate::relay::Relay;
use crate::releases::Target;
use crate::{Caller, InDraft, Problem, Role};

/// Of the list of a release's files.
const LIST_BYTES_MAX: usize = 256 << 10;

/// A misspelt parameter must not turn a replacement into an addition.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub(crate) struct Options {
    graph: Option<String>,
    /// The name of the source whose release it is, or without `replace` whose own patch.
    source: Option<String>,
    replace: bool,
    again: bool,
    tenth: Option<bool>,
    edit: bool,
    erasure: bool,
    /// The id under which the same file was first sent.
    first: Option<String>,
    /// The id of the head that a release is to follow.
    parent: Option<String>,
    in_force: bool,
    /// Ids, with spaces between them.
    followers: String,
    files: Option<u32>,
    /// The name of the file of a release that is only to be staged.
    file: Option<String>,
    /// The node that is to stage it.
    helper: Option<u32>,
    /// As in `3/48`.
    sender: Option<String>,
    prefixes: Option<String>,
    /// IRIs, with spaces between them.
    imports: String,
    part: Part,
    release: Option<String>,
    hold: Option<u64>,
    /// The `hold` of the imports that go with it, and how many those are.
    with: Option<u64>,
    held: usize,
}

impl Options {
    /// A source's patch is a release of its graph.
    fn with_source_as_release(self) -> Result<Self, Problem> {
        let Some(name) = &self.source else { return Ok(self) };
        let graph = Some(tessera_api::source_iri(name).map_err(Problem::bad_request)?);
        if self.replace && self.graph.is_none() {
            return Ok(Self { graph, source: None, ..self });
        }
        let has_others = self.again || self.graph.is_some() || self.file.is_some() || self.sender.is_some();
        if has_others || self.erasure || self.part != Part::Own || self.with.is_some() {
            return Err(Problem::bad_request(
                "`source` excludes `graph`, and without `replace` the parameters of a whole release",
            ));
        }
        Ok(Self { graph, replace: true, ..self })
    }

    fn check(&self) -> Result<(), Problem> {
        let Self { replace, part, .. } = *self;
        let is_held_import = self.release.is_some() && part == Part::Import && self.with.is_none();
        let faults = [
            (replace && self.graph.is_none(), "`replace` needs a `graph` or a `source`"),
            (
                self.again && !replace,
                "`again` is for `replace`. To apply any other file anew, give it a new id",
            ),
            (
                replace && (self.edit || (self.in_force && self.source.is_none())),
                "`replace` excludes `edit` and `in-force`",
            ),
            (self.parent.is_some() && !replace, "`parent` is for a release"),
            (
                replace && self.first.is_some(),
                "`replace` excludes `first`, since a release never takes the labels of another",
            ),
            (
                self.file.is_some() && (!replace || part != Part::Own),
                "`file` is for a release of the graph's own",
            ),
            (self.helper.is_some() && self.file.is_none(), "`helper` is for a `file`"),
            (!self.followers.is_empty() && !self.in_force, "`followers` is for `in-force`"),
            (part == Part::Own && self.release.is_some(), "`release` needs a `part`"),
            (self.hold.is_some() && !is_held_import, "`hold` is for an import with a `release`"),
        ];
        faults.into_iter().find(|it| it.0).map_or(Ok(()), |it| Err(Problem::bad_request(it.1)))
    }

    async fn intent(&self, node: &Node, caller: &Arc<Caller>) -> Result<Intent, Problem> {
        let mut followers = Vec::new();
        for id in self.followers.split_whitespace() {
            let stored = caller.stored_id(node, id).await?;
            // Only a draft's batch is not found so, and a token that may name a draft knows all batches.
            if caller.datasets.is_some() {
                caller.batch(&*node.catalog_with_batch(&stored).await?, None, &stored)?;
            }
            followers.push(stored);
        }
        let is_alone = self.part == Part::Own && self.with.is_none();
        let viewer = caller.clone();
        Ok(Intent {
            token: caller.token_name(),
            is_plain: !self.edit,
            resets: self.again,
            is_patch: self.source.is_some(),
            may_be_unchanged: is_alone,
            is_parent: self.parent.clone().map(|parent| {
                let viewer = caller.clone();
                Arc::new(move |id: &str| viewer.shown_id(id) == parent) as _
            }),
            knows: Some(Arc::new(move |it: &_| viewer.knows(it))),
            in_force: self.in_force.then(|| InForceTest { followers, readable: caller.readable.clone() }),
            ..Intent::default()
        })
    }
}

pub(crate) async fn save(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(id): Path<String>,
    Query(options): Query<Options>,
    (version, headers, draft, relay): (Version, HeaderMap, InDraft, Relay),
    body: Body,
) -> Result<Response, Problem> {
    check_length(version, &headers)?;
    caller.role.require(if options.erasure { Role::Admin } else { Role::Write })?;
    let options = options.with_source_as_release()?;
    options.check()?;
    let (node, Options { replace, part, hold, files, .. }) = (&uploads.node, &options);
    if let Some(helper) = options.helper.map(NodeId).filter(|_| relay.can_go()) {
        return relay.pass_on(node, helper, body).await;
    }
    let (replace, part, hold, tenth) = (*replace, *part, *hold, options.tenth.unwrap_or(*replace));
    // An empty name is refused later: it is more likely a slip than a wish to replace the unnamed graph.
    let graph = options.graph.clone().filter(|iri| iri.is_empty() || !tessera_rdf::means_unnamed_graph(iri));
    let own = caller.id_to_save(node, &id).await?;
    let release = match &options.release {
        Some(id) => Some(caller.id_to_save(node, id).await?),
        None => None,
    };
    let with = held_imports(node, (options.with, options.held), &draft, &own).await?;
    let target = Target {
        uploads: uploads.clone(),
        reads,
        caller: caller.clone(),
        draft: draft.clone(),
        graph: graph.clone(),
    };
    let is_list =
        headers.get(CONTENT_TYPE).is_some_and(|it| it == FILES_MEDIA_TYPE) && options.source.is_none();
    if if is_list {
        !replace || part != Part::Own || options.file.is_some()
    } else {
        options.sender.is_some()
    } {
        return Err(Problem::bad_request(
            "a list of files needs `replace` and no `file` or `part`, and `sender` needs such a list",
        ));
    }
    // The sender of staged files does not count their triples itself.
    let is_judged_now = tenth && replace && part != Part::Dropped && (draft.0.is_none() || is_list);
    let size_test = is_judged_now.then(|| target.clone().size_test());
    let loss_test = target.clone().loss_test(is_judged_now, options.source.is_some()).await?;
    let head_test = options.source.is_some().then(|| target.clone().head_test());
    let condition = match if_match(&headers)? {
        version if part == Part::Own && with.is_empty() => version.map(Condition::Unchanged),
        None if replace && (graph.is_some() || part == Part::Own) => {
            Some(target.condition(part, release.as_ref().unwrap_or(&own).clone(), with.clone()))
        }
        _ => {
            return Err(Problem::bad_request(
                "`part` and `with` are for replacing a graph, without If-Match",
            ));
        }
    };
    let again = match &options.first {
        Some(first) => Some(caller.stored_id(node, first).await?),
        None => None,
    };
    let mut new = NewBatch {
        body: options.file.clone().map_or(tessera_ingest::Body::Whole, tessera_ingest::Body::File),
        delivery: Delivery { part, release, tenth, files: *files, ..Delivery::default() },
        intent: Intent { reason: crate::write::reason_in(&headers)?, ..options.intent(node, &caller).await? },
        hold,
        with,
        sent_as: Some(options.first.as_ref().unwrap_or(&id).clone()),
        graph,
        imports: options.imports.split_whitespace().map(str::to_owned).collect(),
        prefixes: options.prefixes.clone(),
        again,
        condition,
        size_test,
        loss_test,
        head_test,
        is_patient: false,
        is_erasure: options.erasure,
        draft: draft.0.clone(),
        ..caller.new_batch(own.clone(), if replace { BatchKind::Replace } else { BatchKind::Add })
    };
    let (created, batch) = if is_list {
        let located =
            match locate(&uploads, &new, (options.sender.as_deref(), &headers, body), &relay).await? {
                Ok(located) => located,
                Err(answer) => return Ok(answer),
            };
        (new.delivery.files, new.body) =
            (Some(located.file_count() as u32), tessera_ingest::Body::Staged(located));
        uploads.save_staged(new).await?
    } else {
        save_body(&uploads, new, &headers, body).await?
    };
    if (hold.is_some() && created) || options.file.is_some() {
        // What is left of it would tell what others have deleted.
        let (triples, left_out) =
            if caller.writes_unseen() { (0, None) } else { (batch.triples, batch.left_out) };
        return Ok(
            (StatusCode::ACCEPTED, Json(Batch { batch: id, triples, left_out, ..batch })).into_response()
        );
    }
    let batch = caller.acknowledgement(node, batch).await?;
    Ok((if created { StatusCode::CREATED } else { StatusCode::OK }, Json(batch)).into_response())
}

/// The files of a release that this node is to lead, or else the answer to the `list` of the sender with this `number`.
async fn locate(
    uploads: &Uploads,
    new: &NewBatch,
    (number, headers, list): (Option<&str>, &HeaderMap, Body),
    relay: &Relay,
) -> Result<Result<Located, Response>, Problem> {
    let list = axum::body::to_bytes(list, LIST_BYTES_MAX).await.map_err(Problem::bad_request)?;
    let (sender, mut must_lead) = (sender(number, headers, &list)?, !relay.can_go());
    loop {
        match uploads.locate(new, sender.clone(), must_lead).await? {
            Whereabouts::Located(located) => return Ok(Ok(located)),
            Whereabouts::Awaited(it) => return Ok(Err((StatusCode::ACCEPTED, Json(it)).into_response())),
            Whereabouts::LedBy(leader) => {
                match relay.pass_on(&uploads.node, leader, list.clone().into()).await {
                    Ok(answer) if !may_be_of_one_node(answer.status()) => return Ok(Err(answer)),
                    _ => must_lead = true,
                }
            }
        }
    }
}

/// Whether another node might have answered otherwise. Not all need know the provider of a token.
fn may_be_of_one_node(status: StatusCode) -> bool {
    status.is_server_error() || matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
}

/// The sender with this `number` of the files that a `list` names.
fn sender(number: Option<&str>, headers: &HeaderMap, list: &[u8]) -> Result<Sender, Problem> {
    let number: SenderNumber = number.unwrap_or("0/1").parse().map_err(Problem::bad_request)?;
    let files =
        Vec::from_iter(str::from_utf8(list).map_err(Problem::bad_request)?.lines().map(str::to_owned));
    if files.is_empty() {
        return Err(Problem::bad_request("the list names no file"));
    }
    Ok(Sender::new(
        number,
        files,
        crate::in_draft::number_in(headers, tessera_api::REQUEST_HEADER)?.unwrap_or(0),
    ))
}

/// The ids of the imports that are `held` for the batch `id`, under a `ticket`.
async fn held_imports(
    node: &Node,
    (ticket, held): (Option<u64>, usize),
    draft: &InDraft,
    id: &str,
) -> Result<Vec<String>, Problem> {
    let with = match ticket {
        Some(ticket) => Vec::from_iter(node.catalog().await?.held_under(ticket)),
        None => Vec::new(),
    };
    // A retry finds them saved.
    if with.len() != held && node.catalog_with_batch(id).await?.batch_seen_from(draft.name(), id).is_none() {
        return Err(tessera_catalog::Refusal::NotHeld.into());
    }
    Ok(with)
}

/// Saves the body of a request as a batch, and says whether that is new.
pub(crate) async fn save_body(
    uploads: &Arc<Uploads>,
    new: NewBatch,
    headers: &HeaderMap,
    body: Body,
) -> Result<(bool, Batch), Problem> {
    let (body, _until_answered) = while_wanted(body);
    if headers.get(CONTENT_TYPE).is_some_and(|it| it == Chunk::MEDIA_TYPE)
        && !headers.contains_key(CONTENT_ENCODING)
        && !new.intent.is_patch
    {
        let (turn, chunks) = in_turn(uploads, &new.sender, body).await?;
        return Ok(uploads.save_encoded(turn, new, chunks).await?);
    }
    let (format, compression) = encoding(headers)?;
    let (turn, text) = in_turn(uploads, &new.sender, body).await?;
    Ok(uploads.save_text(turn, new, text, (format, crate::parameters::charset(headers)), compression).await?)
}

pub(crate) fn encoding(headers: &HeaderMap) -> Result<(Format, Compression), Problem> {
    let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let unsupported = |detail: String| Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail);
    let format = header(CONTENT_TYPE).and_then(Format::from_media_type).ok_or_else(|| {
        unsupported(format!("Content-Type must be one of {}", Format::ALL.map(Format::media_type).join(", ")))
    })?;
    let compression = header(CONTENT_ENCODING).map_or(Some(Compression::None), Compression::from_encoding);
    Ok((format, compression.ok_or_else(|| unsupported("Content-Encoding may be gzip or zstd".into()))?))
}
