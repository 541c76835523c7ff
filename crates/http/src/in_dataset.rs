//! `/datasets/NAME` before a path. It is taken out of the URL before the request is routed, and only for the routes that know of
//! datasets. So no other can be given one, and show all graphs in its place.

use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{Extensions, Method};
use tessera_read::{VersionName, Wanted};

use crate::InDraft;
use crate::in_draft::check_name;

/// An extension of a request: the dataset that it reads.
#[derive(Clone)]
pub(crate) struct InDataset(pub String);

impl InDataset {
    pub fn of(extensions: &Extensions) -> Option<&str> {
        extensions.get().map(|Self(name)| name.as_str())
    }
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

/// Whether a route reads nothing but the dataset, if it is given one.
pub(crate) fn takes_a_dataset(method: &Method, path: &str) -> bool {
    match Vec::from_iter(path.split('/').skip(1))[..] {
        ["sparql" | "validation"] | ["versions", _, "verify"] => true,
        ["store" | "explain" | "graphs" | "prefixes" | "status"]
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
    }
    request
}
