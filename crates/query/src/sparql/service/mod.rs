//! The conversation with another endpoint, for `SERVICE`: what it is sent, and how its answer is read.

mod xml;

use std::io;
use std::io::{Cursor, Read};

use hashbrown::HashMap;
use oxrdf::BlankNode;
use sparesults::{
    QueryResultsFormat, QueryResultsParser, QuerySolution, ReaderQueryResultsParserOutput as Parsed,
};

use self::xml::XmlSolutions;
use super::plan::Service;
use super::row::{Row, Term, Value, Var};
use crate::error::Result;
use crate::{Closure, Error, ServiceCall};

/// Is sent in place of a blank node, which no other endpoint can have either.
const NOTHING: &str = "<urn:tessera:nothing>";

impl Closure {
    pub(super) fn call_service(&self, call: ServiceCall) -> Result<Vec<u8>> {
        let refusal = || Error::BadQuery("SERVICE is not supported here, but only on a cluster".into());
        self.shards.upstream().ok_or_else(refusal)?.service(call)
    }
}

/// The endpoint and the variables of a request, without their values.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ServiceRequest {
    endpoint: String,
    /// The variables whose values go with the pattern.
    pub sent: Vec<Var>,
}

impl ServiceRequest {
    pub fn for_row(service: &Service, row: &Row) -> Self {
        let endpoint = service.endpoint.value(row);
        let text = endpoint.term().map(|term| String::from_utf8_lossy(&term.text)).unwrap_or_default();
        let sent = service.certain.iter().copied().filter(|&at| row.values[at].is_bound()).collect();
        Self { endpoint: text.trim_matches(['<', '>']).to_owned(), sent }
    }

    /// The query for the solutions that have one of these lists of values.
    pub fn query<'v>(&self, service: &Service, values: impl Iterator<Item = &'v [Value]>) -> String {
        if self.sent.is_empty() {
            return format!("SELECT * WHERE {}", service.text);
        }
        let columns = self.sent.iter().flat_map(|sent| service.columns.iter().find(|(_, at)| at == sent));
        let mut query = format!(
            "SELECT * WHERE {{ VALUES ({}) {{\n",
            String::from_iter(columns.map(|(name, _)| format!(" ?{name}")))
        );
        for list in values {
            query += "(";
            for text in list.iter().filter_map(Value::term).map(|term| String::from_utf8_lossy(&term.text)) {
                query.extend([" ", if text.starts_with("_:") { NOTHING } else { &text }]);
            }
            query += ")\n";
        }
        query + "}\n" + &service.text + " }"
    }

    /// Sends `query`, and hands `take` each solution as an extension of the row `unit`.
    pub fn ask(
        &self,
        closure: &Closure,
        service: &Service,
        query: String,
        unit: Row,
        mut take: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        let failure = |why: String| Error::Service(format!("the service <{}> {why}", self.endpoint));
        let unreadable = |error| failure(format!("gave an answer that cannot be read: {error}"));
        let send = ServiceCall::Send { endpoint: self.endpoint.clone(), query };
        let media_type = String::from_utf8_lossy(&closure.call_service(send)?).into_owned();
        let format = QueryResultsFormat::from_media_type(&media_type)
            .filter(|format| matches!(format, QueryResultsFormat::Json | QueryResultsFormat::Xml))
            .ok_or_else(|| failure(format!("answered with `{media_type}`, and not with SPARQL results")))?;
        let body = ResponseBody { closure, piece: Cursor::default() };
        // A label means something only within one answer.
        let mut blank_nodes = HashMap::<BlankNode, BlankNode>::new();
        for solution in solutions(format, body).map_err(unreadable)? {
            let (solution, mut row) = (solution.map_err(unreadable)?, unit.clone());
            for (name, variable) in &service.columns {
                row.values[*variable] = match solution.get(name.as_str()) {
                    Some(oxrdf::Term::BlankNode(node)) => {
                        Value::Term(Term::new(&*blank_nodes.entry(node.clone()).or_default()))
                    }
                    None if service.certain.contains(variable) => {
                        return Err(failure(format!("gave a solution without ?{name}")));
                    }
                    term => term.map(Term::new).into(),
                };
            }
            take(row)?;
        }
        Ok(())
    }
}

fn solutions<'a>(
    format: QueryResultsFormat,
    body: ResponseBody<'a>,
) -> xml::Result<Box<dyn Iterator<Item = xml::Result<QuerySolution>> + 'a>> {
    if format == QueryResultsFormat::Xml {
        let mut solutions = XmlSolutions::start(body)?;
        return Ok(Box::new(std::iter::from_fn(move || solutions.solution().transpose())));
    }
    match QueryResultsParser::from_format(format).for_reader(body)? {
        Parsed::Solutions(solutions) => Ok(Box::new(solutions.map(|solution| Ok(solution?)))),
        Parsed::Boolean(_) => Err("it is a boolean".into()),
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
