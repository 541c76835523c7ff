//! Refuses the queries of a client that overloads the node, before they are routed.
//!
//! The way through the layers costs a third of a look-up, so refusals alone could fill the node. A connection on which a query has been shed
//! remembers who sent it. A later query with the same credentials is then asked about at once. It is counted, but not in the audit log.

use std::sync::Arc;

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, Request};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tessera_node::Node;
use tessera_read::Reads;

use crate::connection::ClientConnection;
use crate::{Caller, Problem};

type Check = Box<dyn Fn() -> Result<(), tessera_node::Error> + Send>;

/// Of one connection: the credentials of its last query that was shed, and whether the next would be.
#[derive(Default)]
pub(crate) struct Shedding(Mutex<Option<(Option<HeaderValue>, Check)>>);

impl Shedding {
    /// The answer to a request that is such a query. A browser needs the headers that the layers add.
    pub fn refusal<B>(&self, request: &Request<B>) -> Option<Response> {
        let (last, headers) = (self.0.lock(), request.headers());
        let (credentials, check) = last.as_ref()?;
        let is_query = match *request.method() {
            Method::GET => request.uri().query().is_some(),
            Method::POST => headers.get(CONTENT_TYPE).is_some_and(|it| it == "application/sparql-query"),
            _ => false,
        };
        let is_alike = headers.get(AUTHORIZATION) == credentials.as_ref() && !headers.contains_key(ORIGIN);
        (is_query && is_alike && request.uri().path() == "/sparql").then_some(())?;
        check().err().map(|error| Problem::from(error).into_response())
    }
}

/// Refuses a query whose sender sends more than the node can answer.
pub(crate) fn check_load(node: &Arc<Node>, reads: &Arc<Reads>, head: &Parts) -> Result<(), Problem> {
    let sender = Caller::of(head).principal();
    let Err(error) = reads.queries.check_load(&sender) else { return Ok(()) };
    if let Some(connection) = head.extensions.get::<ClientConnection>() {
        let (node, reads) = (node.clone(), reads.clone());
        let count = move |_: &_| {
            [&node.counters.requests, &node.counters.retry_answers].iter().for_each(|it| it.add(1))
        };
        let check = move || reads.queries.check_load(&sender).inspect_err(&count);
        *connection.shedding.0.lock() = Some((head.headers.get(AUTHORIZATION).cloned(), Box::new(check)));
    }
    Err(error.into())
}
