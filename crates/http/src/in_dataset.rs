//! `/datasets/NAME` before a path. It is taken out of the URL before the request is routed, and only for the routes that know of
//! datasets. So no other can be given one, and show all graphs in its place.
//!
//! A write under that prefix changes only the dataset's graphs: its caller is confined to them, as if its token were.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{Extensions, Method};
use tessera_node::Node;
use tessera_read::{VersionName, Wanted};

use crate::in_draft::check_name;
use crate::{Caller, InDraft, Problem};

/// An extension of a request: the dataset that it reads.
#[derive(Clone)]
pub(crate) struct InDataset(pub String);

impl InDataset {
    pub fn of(extensions: &Extensions) -> Option<&str> {
        extensions.get().map(|Self(name)| name.as_str())
    }
}

/// An extension of a request whose path has named its dataset. That of a token with one dataset need not have.
#[derive(Clone)]
struct Named;

/// Keeps the changes of a request within the dataset that its path has named, if any.
pub(crate) async fn confine(node: &Node, head: &mut Parts) -> Result<(), Problem> {
    if let Some((Named, dataset)) = head.extensions.get().zip(InDataset::of(&head.extensions)) {
        let caller = Caller::of(head).within(node, dataset).await?;
        head.extensions.insert(Arc::new(caller));
    }
    Ok(())
}

/// Does so for every write. One to `/sparql` shows only in its body, so that route does it.
pub(crate) async fn confine_writes(
    State(node): State<Arc<Node>>,
    request: Request,
) -> Result<Request, Problem> {
    let (mut head, body) = request.into_parts();
    if !head.method.is_safe() && head.uri.path() != "/sparql" {
        confine(&node, &mut head).await?;
    }
    Ok(Request::from_parts(head, body))
}

/// Which closure a request reads, apart from the version.
#[derive(Clone)]
pub(crate) struct Reading {
    pub draft: InDraft,
    pub dataset: Option<String>,
}

impl Reading {
    pub fn of(head: &Parts) -> Self {
        Self { draft: InDraft::of(head), dataset: InDataset::of(&head.extensions).map(str::to_owned) }
    }

    /// What a read of this `version` is to see.
    pub fn wanted(&self, version: Option<VersionName>) -> Wanted {
        Wanted { dataset: self.dataset.clone(), ..self.draft.wanted(version) }
    }
}

impl<S: Sync> FromRequestParts<S> for Reading {
    type Rejection = std::convert::Infallible;

    fn from_request_parts(head: &mut Parts, _: &S) -> impl Future<Output = Result<Self, Self::Rejection>> {
        std::future::ready(Ok(Self::of(head)))
    }
}

/// Whether a route reads and changes nothing but the dataset, if it is given one.
fn takes_a_dataset(method: &Method, path: &str) -> bool {
    match Vec::from_iter(path.split('/').skip(1))[..] {
        ["sparql" | "validation" | "store"] | ["versions", _, "verify"] => true,
        ["batches", _] => !method.is_safe(),
        ["explain" | "graphs" | "prefixes" | "status"]
        | ["versions", _]
        | ["versions", _, "triples" | "changes" | "report"] => method.is_safe(),
        _ => false,
    }
}

/// Any other path under `/datasets/` is left as it is, and has no route.
pub(crate) async fn take_prefix(mut request: Request) -> Request {
    let split = || {
        let target = request.uri().path_and_query()?.as_str().strip_prefix("/datasets/")?;
        let (name, rest) = target.split_at(target.find('/')?);
        let uri = rest.parse::<axum::http::Uri>().ok()?;
        let is_known = check_name("dataset", name).is_ok() && takes_a_dataset(request.method(), uri.path());
        is_known.then(|| (InDataset(name.to_owned()), uri))
    };
    if let Some((dataset, uri)) = split() {
        *request.uri_mut() = uri;
        request.extensions_mut().insert(dataset);
        request.extensions_mut().insert(Named);
    }
    request
}
