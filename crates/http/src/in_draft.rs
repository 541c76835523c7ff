//! The parameter `draft`. It is taken out of the URL before any route sees that. Only the routes that are described with it get this far.

use axum::extract::{FromRequestParts, Request};
use axum::http::header::{IF_MATCH, IF_NONE_MATCH};
use axum::http::request::Parts;
use tessera_catalog::ToDraft;
use tessera_node::now_ms;
use tessera_read::{VersionName, Wanted};

use crate::{Caller, Problem};

/// As much of an owner's name is recorded.
const OWNER_BYTES_MAX: usize = 512;

/// The draft that a request names, if any. Its sender may write.
#[derive(Clone, Default)]
pub(crate) struct InDraft(pub Option<ToDraft>);

impl InDraft {
    pub fn of(head: &Parts) -> Self {
        head.extensions.get().cloned().unwrap_or_default()
    }

    /// Takes note of a value of the parameter.
    pub fn set(&mut self, head: &Parts, name: &str) -> Result<(), Problem> {
        Caller::of(head).in_drafts()?;
        if crate::in_dataset::InDataset::of(&head.extensions).is_some() {
            return Err(Problem::bad_request(
                "a draft has no datasets: name a draft or a dataset, and not both",
            ));
        }
        check_name("draft", name)?;
        if self.name().is_some_and(|other| other != name) {
            return Err(Problem::bad_request("a request names one draft at most"));
        }
        let mut sender = Caller::of(head).sender();
        sender.truncate(sender.floor_char_boundary(OWNER_BYTES_MAX));
        let request = number_in(&head.headers, tessera_api::REQUEST_HEADER)?;
        self.0 = Some(ToDraft { name: name.to_owned(), sender, at_ms: now_ms(), if_closure: None, request });
        Ok(())
    }

    pub fn name(&self) -> Option<&str> {
        self.0.as_ref().map(|draft| draft.name.as_str())
    }

    /// What a read of this `version` is to see.
    pub fn wanted(&self, version: Option<VersionName>) -> Wanted {
        Wanted { version, draft: self.name().map(str::to_owned), dataset: None }
    }

    /// Refuses a change to a draft on a condition, since those are about the live order.
    pub fn check_unconditional(&self, head: &Parts) -> Result<(), Problem> {
        match [IF_MATCH, IF_NONE_MATCH]
            .into_iter()
            .find(|name| self.0.is_some() && head.headers.contains_key(name))
        {
            Some(name) => Err(Problem::bad_request(format!(
                "nothing was changed, as a change to a draft takes no header {name}. Publishing the draft takes If-Match"
            ))),
            None => Ok(()),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for InDraft {
    type Rejection = std::convert::Infallible;

    fn from_request_parts(head: &mut Parts, _: &S) -> impl Future<Output = Result<Self, Self::Rejection>> {
        std::future::ready(Ok(Self::of(head)))
    }
}

/// A number that a client sends with all tries of one command.
pub(crate) fn number_in(headers: &axum::http::HeaderMap, name: &str) -> Result<Option<u64>, Problem> {
    let number = |value: &axum::http::HeaderValue| value.to_str().ok()?.parse().ok();
    let invalid = || Problem::bad_request(format!("the header {name} must be a number of up to 64 bits"));
    headers.get(name).map(|it| number(it).ok_or_else(invalid)).transpose()
}

pub(crate) fn check_name(kind: &str, name: &str) -> Result<(), Problem> {
    tessera_api::check_name(kind, name).map_err(Problem::bad_request)
}

pub(crate) async fn take_parameter(request: Request) -> Result<Request, Problem> {
    let (mut head, body) = request.into_parts();
    let (mut draft, mut others) = (InDraft::default(), Vec::new());
    // The console's pages are open to all, and have no caller.
    let query = head.uri.query().filter(|_| head.extensions.get::<std::sync::Arc<Caller>>().is_some());
    for pair in query.unwrap_or_default().split('&') {
        match form_urlencoded::parse(pair.as_bytes()).next() {
            Some((name, value)) if name == "draft" => draft.set(&head, &value)?,
            _ => others.push(pair),
        }
    }
    if draft.0.is_some() {
        let path = head.uri.path();
        if !head.method.is_safe() && path != "/sparql" {
            draft.check_unconditional(&head)?;
        }
        let uri = if others.is_empty() { path.to_owned() } else { format!("{path}?{}", others.join("&")) };
        head.uri = uri.parse().map_err(Problem::bad_request)?;
        head.extensions.insert(draft);
        let caller = Caller::of(&head).in_drafts()?;
        head.extensions.insert(std::sync::Arc::new(caller));
    }
    Ok(Request::from_parts(head, body))
}
