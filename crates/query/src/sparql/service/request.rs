//! What another endpoint is sent: the pattern, and as `VALUES` the terms that it is joined on.
//!
//! The join must find what it would find in all the pattern's solutions, though endpoints match literals in their own ways.
//! Those of RDF 1.0 tell `"a"` from `"a"^^xsd:string`, so a string is sent in both spellings. Others match both, and Virtuoso
//! matches `5` with `5.0`. So rows with literals are numbered, and a solution counts only for the row that spells it as the answer does.

use oxrdf::vocab::xsd;

use super::solution::Solution;
use crate::sparql::plan::Service;
use crate::sparql::row::{Row, Value, Var};

/// Enough to make a request worth its round trip, and few enough for any endpoint's parser.
const LISTS_MAX: usize = 200;
/// Each string doubles the spellings of a list.
const STRINGS_MAX: usize = 4;
/// Is sent in place of a blank node, which no other endpoint can have either.
const NOTHING: &str = "<urn:tessera:nothing>";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ValueKind {
    Resource,
    String,
    Typed,
    Tagged,
}

impl ValueKind {
    fn of(value: &Value) -> Option<Self> {
        Some(match *value.term()?.text {
            [b'"', .., b'"'] => Self::String,
            [b'"', .., b'>'] => Self::Typed,
            [b'"', ..] => Self::Tagged,
            _ => Self::Resource,
        })
    }
}

/// An endpoint, and the variables whose values it is sent. Rows that agree in those can share a request.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::sparql) struct RequestShape {
    endpoint: String,
    sent: Vec<(Var, ValueKind)>,
}

impl RequestShape {
    pub fn for_row(service: &Service, row: &Row) -> Self {
        let endpoint = service.endpoint.value(row);
        let text = endpoint.term().map(|term| String::from_utf8_lossy(&term.text)).unwrap_or_default();
        let bound = service.certain.iter().filter_map(|&at| Some((at, ValueKind::of(&row.values[at])?)));
        let (tagged, mut sent): (Vec<_>, Vec<_>) = bound.partition(|&(_, kind)| kind == ValueKind::Tagged);
        // Virtuoso matches a text with a language only if `VALUES` has no other column.
        if sent.is_empty() {
            sent.extend(tagged.first());
        }
        let mut strings = 0;
        sent.retain(|&(_, kind)| {
            strings += usize::from(kind == ValueKind::String);
            kind != ValueKind::String || strings <= STRINGS_MAX
        });
        Self { endpoint: text.trim_matches(['<', '>']).to_owned(), sent }
    }

    /// That of the request for all solutions.
    pub fn unbound(&self) -> Self {
        Self { endpoint: self.endpoint.clone(), sent: Vec::new() }
    }

    /// The list of values that is sent for `row`.
    pub fn list(&self, row: &Row) -> Vec<Value> {
        self.sent.iter().map(|&(at, _)| row.values[at].clone()).collect()
    }
}

/// Asks one endpoint about lists of values of one shape.
pub(in crate::sparql) struct ServiceRequest<'a> {
    pub(super) service: &'a Service,
    pub shape: RequestShape,
    /// For each value of a list, its variable's name, and the bit of a spelling that says to write its datatype. Only strings have one.
    columns: Vec<(&'a str, usize)>,
    spellings: usize,
    /// The variable that numbers the rows of `VALUES`, if a solution could match several.
    number: Option<String>,
}

impl<'a> ServiceRequest<'a> {
    pub fn new(service: &'a Service, shape: RequestShape) -> Self {
        let (mut columns, mut spellings) = (Vec::new(), 1);
        for &(variable, kind) in &shape.sent {
            let (name, _) = service.columns.iter().find(|(_, at)| *at == variable).expect("it is in scope");
            let bit = if kind == ValueKind::String { spellings } else { 0 };
            columns.push((&**name, bit));
            spellings += bit;
        }
        let is_numbered = shape.sent.iter().any(|(_, it)| matches!(it, ValueKind::String | ValueKind::Typed));
        let is_unused = |name: &String| service.columns.iter().all(|(used, _)| **used != **name);
        let number = (0..).map(|n| format!("tesseraRow{n}")).find(is_unused).filter(|_| is_numbered);
        Self { service, shape, columns, spellings, number }
    }

    pub fn endpoint(&self) -> &str {
        &self.shape.endpoint
    }

    /// How many lists one query may have.
    pub fn lists_max(&self) -> usize {
        LISTS_MAX.min(2 * LISTS_MAX / self.spellings)
    }

    /// The query for the solutions that have one of these lists of values.
    pub(super) fn query(&self, lists: &[&[Value]]) -> String {
        let prologue = &self.service.prologue;
        if self.columns.is_empty() {
            return format!("{prologue}SELECT * WHERE {}", self.service.text);
        }
        let names = self.columns.iter().map(|&(name, _)| name).chain(self.number.as_deref());
        let names = String::from_iter(names.map(|name| format!(" ?{name}")));
        let mut query = format!("{prologue}SELECT * WHERE {{ VALUES ({names}) {{\n");
        for number in 0..lists.len() * self.spellings {
            query += "(";
            let terms = lists[number / self.spellings].iter().filter_map(Value::term);
            for (term, (_, bit)) in terms.zip(&self.columns) {
                let text = String::from_utf8_lossy(&term.text);
                query.extend([" ", if text.starts_with("_:") { NOTHING } else { &text }]);
                if number & bit != 0 {
                    query += &format!("^^{}", xsd::STRING);
                }
            }
            query.extend(self.number.as_ref().map(|_| format!(" {number}")));
            query += ")\n";
        }
        query + "}\n" + &self.service.text + " }"
    }

    /// Whether `solution`, which was read as `row`, matched a row of `VALUES` that spells its values in another way.
    pub(super) fn is_repeat(&self, lists: &[&[Value]], solution: &Solution, row: &Row) -> bool {
        let number = self.number.as_ref().and_then(|name| solution.get(name)?.value.parse::<usize>().ok());
        let Some(number) = number else { return false };
        let is_respelt = |&(name, bit): &(&str, usize)| {
            bit != 0 && solution.get(name).is_some_and(|it| it.datatype.is_some()) != (number & bit != 0)
        };
        lists.get(number / self.spellings).is_some_and(|list| **list != self.shape.list(row))
            || self.columns.iter().any(is_respelt)
    }
}
