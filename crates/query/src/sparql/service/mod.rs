//! The conversation with another endpoint, for `SERVICE`: what it is sent, and how its answer is read.

mod json;
mod labels;
mod request;
mod solution;
mod xml;

use std::io;
use std::io::{Cursor, Read};

use hashbrown::HashMap;
use oxrdf::BlankNode;
use serde::{Deserialize, Serialize};
use sparesults::QueryResultsFormat;

pub(super) use self::labels::{is_blank, renaming};
pub(super) use self::request::{RequestShape, ServiceRequest};
use super::row::{Row, Value};
use crate::error::Result;
use crate::{Closure, Error, ServiceCall};

impl Closure {
    pub(super) fn call_service(&self, call: ServiceCall) -> Result<Vec<u8>> {
        let refusal = || Error::BadQuery("SERVICE is not supported here, but only on a cluster".into());
        self.shards.upstream().ok_or_else(refusal)?.service(call)
    }
}

/// What the headers of another endpoint's answer say.
#[derive(Serialize, Deserialize)]
pub struct AnswerHead {
    /// Its `Content-Type`.
    pub media_type: String,
    /// The number of solutions at which the endpoint says that it stops.
    pub rows_max: Option<u64>,
}

impl AnswerHead {
    /// As the reply to [`ServiceCall::Send`].
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any head")
    }
}

/// Whether an answer that was read to its end has all the solutions.
pub(super) enum Extent {
    Whole,
    /// The endpoint stopped at its limit of rows. This is the failure, unless less can be asked for.
    Capped(Error),
}

impl ServiceRequest<'_> {
    /// Asks for the solutions that have one of these `lists` of values, and hands `take` each as an extension of the row `unit`.
    pub fn ask(
        &self,
        closure: &Closure,
        lists: &[&[Value]],
        unit: Row,
        mut take: impl FnMut(Row) -> Result<()>,
    ) -> Result<Extent> {
        let failure = |why: String| Error::Service(format!("the service <{}> {why}", self.endpoint()));
        let unreadable = |error| failure(format!("gave an answer that cannot be read: {error}"));
        let send = ServiceCall::Send { endpoint: self.endpoint().into(), query: self.query(lists) };
        let AnswerHead { media_type, rows_max } =
            postcard::from_bytes(&closure.call_service(send)?).expect("the node wrote a head");
        let read: fn(_, solution::Take) -> _ = match QueryResultsFormat::from_media_type(&media_type) {
            Some(QueryResultsFormat::Json) => json::read,
            Some(QueryResultsFormat::Xml) => |body, take| xml::read(body, take).map(|()| None),
            _ => return Err(failure(format!("answered with `{media_type}`, and not with SPARQL results"))),
        };
        // A label means something only within one answer.
        let (mut blank_nodes, mut count) = (HashMap::<String, BlankNode>::new(), 0);
        let mut accept = |solution: solution::Solution| {
            count += 1;
            let mut row = unit.clone();
            for (name, variable) in &self.service.columns {
                row.values[*variable] = match solution.get(&**name) {
                    Some(written) => Value::Term(written.term(&mut blank_nodes).map_err(unreadable)?),
                    None if self.service.certain.contains(variable) => {
                        return Err(failure(format!("gave a solution without ?{name}")));
                    }
                    None => Value::Unbound,
                };
            }
            if self.is_repeat(lists, &solution, &row) { Ok(()) } else { take(row) }
        };
        let mut accepted = Ok(());
        let outcome = read(ResponseBody { closure, piece: Cursor::default() }, &mut |solution| {
            accepted = accept(solution);
            if accepted.is_ok() { Ok(()) } else { Err("no more is wanted".into()) }
        });
        let total = accepted.and(outcome.map_err(unreadable))?;
        Ok(match rows_max.is_some_and(|most| count >= most) || total > Some(count) {
            true => Extent::Capped(failure(format!(
                "cut its answer short at {count} rows; make the pattern narrower, or bind its variables before the SERVICE"
            ))),
            false => Extent::Whole,
        })
    }
}

/// The answer that is open.
struct ResponseBody<'a> {
    closure: &'a Closure,
    piece: Cursor<Vec<u8>>,
}

impl Read for ResponseBody<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            self.piece = Cursor::new(self.closure.call_service(ServiceCall::Read).map_err(io::Error::other)?);
        }
        self.piece.read(buffer)
    }
}
