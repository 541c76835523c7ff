//! The conversation with another endpoint, for `SERVICE`: what it is sent, and how its answer is read.
//!
//! It is sent the pattern as the user wrote it, since `spargebra` writes an algebra back with other meanings: `(?a + 1) * 2`
//! loses its parentheses. So that the text survives parsing, [`parse`](super::parse) has the parser read
//! `SERVICE <e> { pattern }` as `SERVICE <e> { { pattern } FILTER("{ pattern }") }`.

use std::io::{self, Cursor, Read};

use hashbrown::HashMap;
use oxrdf::BlankNode;
use serde::{Deserialize, Serialize};
use sparesults::{
    QueryResultsFormat, QueryResultsParser, QuerySolution, ReaderQueryResultsParserOutput as Parsed,
};
use spargebra::algebra::{Expression, GraphPattern};

use super::{
    plan::Service,
    row::{Row, Term, Value, Var},
    tokens::{Kind, Token},
    xml_results::{self, XmlSolutions},
};
use crate::{Closure, Error, error::Result};

/// Is sent in place of a blank node, which no other endpoint can have either.
const NOTHING: &str = "<urn:tessera:nothing>";

/// What a query asks of its node about another endpoint. It has at most one answer open at a time.
#[derive(Debug, Serialize, Deserialize)]
pub enum ServiceCall {
    /// Fails unless this endpoint may be asked.
    Check(String),
    /// Sends a query, and gives the media type of the answer.
    Send {
        /// Its IRI.
        endpoint: String,
        /// A `SELECT`.
        query: String,
    },
    /// Gives some more of that answer, or nothing at its end.
    Read,
}

impl Closure {
    pub(super) fn call_service(&self, call: ServiceCall) -> Result<Vec<u8>> {
        let refusal = || Error::BadQuery("SERVICE is not supported here, but only on a cluster".into());
        self.shards.upstream().ok_or_else(refusal)?.service(call)
    }
}

/// Finds the pattern of each outermost `SERVICE` among the tokens of a query, and quotes it.
#[derive(Default)]
pub(super) struct Quoter {
    /// Whether the next `{` opens one.
    is_expected: bool,
    open_braces: usize,
    text: String,
    /// Where the last token ended.
    copied: usize,
}

impl Quoter {
    /// How to spell `token` for the parser, if it is the first or the last of such a pattern. `absolute` gives the IRI that it stands for.
    pub fn read(
        &mut self,
        query: &str,
        token: Token,
        absolute: impl FnOnce() -> Option<String>,
    ) -> Option<String> {
        let copied = std::mem::replace(&mut self.copied, token.start + token.text.len());
        if self.open_braces == 0 {
            // A word may be several that a `.` parts, as in `true.SERVICE`.
            let last_word = token.text.rsplit('.').next().filter(|_| token.kind == Kind::Word);
            self.is_expected |= last_word.is_some_and(|word| word.eq_ignore_ascii_case("service"));
            if token.text != "{" || !std::mem::take(&mut self.is_expected) {
                return None;
            }
            (self.open_braces, self.text) = (1, "{".into());
            return Some("{ {".into());
        }
        self.text.extend([&query[copied..token.start], absolute().as_deref().unwrap_or(token.text)]);
        self.open_braces = self.open_braces + usize::from(token.text == "{") - usize::from(token.text == "}");
        (self.open_braces == 0).then(|| format!("}} FILTER({}) }}", oxrdf::Literal::from(&*self.text)))
    }
}

/// The pattern that the parser found inside a `SERVICE`, and its text with the braces.
pub(super) fn pattern_and_text(inside: &GraphPattern) -> Result<(&GraphPattern, &str)> {
    match inside {
        GraphPattern::Filter { expr: Expression::Literal(text), inner } => Ok((inner, text.value())),
        // The parser also takes keywords that no space parts.
        _ => Err(Error::BadQuery("put a space before and after SERVICE".into())),
    }
}

/// What one request is for, but for its values.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Question {
    endpoint: String,
    /// The variables whose values go with the pattern.
    pub sent: Vec<Var>,
}

impl Question {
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
        let body = Body { closure, piece: Cursor::default() };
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
    body: Body<'a>,
) -> xml_results::Result<Box<dyn Iterator<Item = xml_results::Result<QuerySolution>> + 'a>> {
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
struct Body<'a> {
    closure: &'a Closure,
    piece: Cursor<Vec<u8>>,
}

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            self.piece = Cursor::new(self.closure.call_service(ServiceCall::Read).map_err(io::Error::other)?);
        }
        self.piece.read(buffer)
    }
}
