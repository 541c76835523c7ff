//! A table of mappings in [SSSOM/TSV](https://mapping-commons.github.io/sssom/spec-formats-tsv/).
//!
//! Each row gives its triple, or denies it if its `predicate_modifier` is `Not`. A mapping of a literal has no triple.
//! The other columns are not read.
//! But every row must have all columns, since one that is cut short or shifted may have lost its `Not`.

use std::collections::HashMap;
use std::io::{Cursor, Read};

use super::axioms::{Fault, Node, Prefixes, Reader, fault};
use crate::Error;
use crate::document::text::{Position, read_whole};
use crate::line_ends::LineFeeds;

/// Those that need no declaration, beside the standard ones of OWL.
const BUILT_IN_PREFIXES: [(&str, &str); 3] = [
    ("skos", "http://www.w3.org/2004/02/skos/core#"),
    ("semapv", "https://w3id.org/semapv/vocab/"),
    ("sssom", "https://w3id.org/sssom/"),
];
/// In the order of an assertion's arguments.
const COLUMNS: [&str; 3] = ["predicate_id", "subject_id", "object_id"];
const TYPES: [&str; 2] = ["subject_type", "object_type"];

pub struct Sssom {
    rows: csv::Reader<Cursor<String>>,
    row: csv::StringRecord,
    fields: usize,
    columns: [usize; 3],
    modifier_column: Option<usize>,
    /// For the subject and the object: the column of its type, and whether the metadata says that all are literals.
    types: [(Option<usize>, bool); 2],
    prefixes: Prefixes,
    metadata_lines: u64,
    rows_of_literals: u64,
}

impl Sssom {
    pub fn new(text: impl Read) -> Result<Self, Error> {
        let (mut text, mut prefixes) = (read_whole(LineFeeds::new(text))?, Prefixes::default());
        // The library miscounts lines that end in CR LF.
        text.retain(|character| character != '\r');
        // A spreadsheet pads each line with tabs, and puts one with a comma or a quote in quotes.
        let is_metadata =
            |line: &&str| line.starts_with('#') || line.starts_with("\"#") || line.trim().is_empty();
        let lines = Vec::from_iter(text.split_inclusive('\n').take_while(is_metadata));
        let (bytes, metadata_lines) =
            (lines.iter().map(|line| line.len()).sum::<usize>(), lines.len() as u64);
        let metadata = Vec::from_iter(
            lines.iter().filter_map(|line| Some(line.split_once('#')?.1.trim_end().trim_end_matches('"'))),
        );
        declare(&mut prefixes, &metadata).map_err(|fault| fault.at(Position::default()))?;
        let are_literals = TYPES.map(|name| {
            let mut pairs = metadata.iter().filter_map(|line| line.split_once(':'));
            pairs.any(|(key, value)| key.trim() == name && is_literal(value))
        });
        text.drain(..bytes);
        let mut rows =
            csv::ReaderBuilder::new().delimiter(b'\t').flexible(true).from_reader(Cursor::new(text));
        let header = rows.headers().map_err(Error::unusable)?;
        let position = Position { lines_before: metadata_lines, bytes_before_in_line: 0 };
        check_quotes(header).map_err(|fault| fault.at(position))?;
        // Were `Predicate Modifier` passed over as another column, its denials would be read as mappings.
        let names = Vec::from_iter(header.iter().map(|it| it.trim().to_lowercase().replace([' ', '-'], "_")));
        let (fields, column) = (header.len(), |name| names.iter().position(|it| it == name));
        let [Some(predicate), Some(subject), Some(object)] = COLUMNS.map(column) else {
            if are_literals.contains(&true) {
                return Err(Error::unusable(
                    "the table has only mappings of literals, which state nothing about two terms",
                ));
            }
            return Err(Error::unusable(
                "it is no SSSOM table, whose first row after the # lines has subject_id, predicate_id and object_id, with tabs between",
            ));
        };
        let mut read = COLUMNS.into_iter().chain(TYPES).chain(["predicate_modifier"]);
        if let Some(name) = read.find(|name| names.iter().filter(|it| it == name).count() > 1) {
            return Err(fault(format!("the column {name} is repeated")).at(position));
        }
        let (columns, modifier_column) = ([predicate, subject, object], column("predicate_modifier"));
        let types = [0, 1].map(|side| (column(TYPES[side]), are_literals[side]));
        Ok(Self {
            rows,
            row: Default::default(),
            fields,
            columns,
            modifier_column,
            types,
            prefixes,
            metadata_lines,
            rows_of_literals: 0,
        })
    }
}

/// The lines of the `metadata` are YAML. Only its `curie_map` is read, with one prefix on each line.
fn declare(prefixes: &mut Prefixes, metadata: &[&str]) -> Result<(), Fault> {
    BUILT_IN_PREFIXES.iter().for_each(|(name, namespace)| prefixes.declare(name, namespace));
    let indent = |line: &str| line.len() - line.trim_start().len();
    let mut lines = metadata.iter().filter(|line| !line.is_empty());
    let Some(heading) = lines.find(|line| line.trim() == "curie_map:") else { return Ok(()) };
    let mut declared = HashMap::new();
    for line in lines.take_while(|line| indent(line) > indent(heading)) {
        let pair = line
            .split_once(": ")
            .ok_or_else(|| fault(format!("expected `prefix: IRI`, and not `{line}`")))?;
        let [name, namespace] = [pair.0, pair.1].map(|it| it.trim().trim_matches(['"', '\'']));
        if declared.insert(name, namespace).is_some_and(|earlier| earlier != namespace) {
            return Err(fault(format!("the curie_map gives the prefix `{name}` two meanings")));
        }
        prefixes.declare(name, namespace);
    }
    Ok(())
}

fn is_literal(entity_type: &str) -> bool {
    matches!(entity_type.trim().trim_matches(['"', '\'']), "rdfs literal" | "rdfs:Literal")
}

/// A quote that is left open runs on to the next quote, or to the end of the text, and makes one field of the rows between.
/// Such a field has a line end, and at least the two tabs of a mapping.
fn check_quotes(row: &csv::StringRecord) -> Result<(), Fault> {
    match row.iter().any(|field| field.contains('\n') && field.matches('\t').count() >= 2) {
        true => Err(fault("a quote is not closed before the next row")),
        false => Ok(()),
    }
}

impl Reader for Sssom {
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        if !self.rows.read_record(&mut self.row).map_err(fault)? {
            return Ok(None);
        }
        if self.row.iter().all(|field| field.trim().is_empty()) {
            return Ok(Some(Vec::new()));
        }
        check_quotes(&self.row)?;
        if self.row.len() != self.fields {
            return Err(fault(format!(
                "the row has {} fields, and the header {}",
                self.row.len(),
                self.fields
            )));
        }
        let field = |column| self.row.get(column).unwrap_or_default().trim();
        let ids = self.columns.map(field);
        let is_of_literal = ids[1..].iter().zip(self.types).any(|(id, (column, are_all))| {
            id.is_empty() && (are_all || column.map(field).is_some_and(is_literal))
        });
        self.rows_of_literals += u64::from(is_of_literal);
        if is_of_literal || ids.contains(&"sssom:NoTermFound") {
            return Ok(Some(Vec::new()));
        }
        let keyword = match self.modifier_column.map_or("", field) {
            "" => "ObjectPropertyAssertion",
            "Not" => "NegativeObjectPropertyAssertion",
            other => return Err(fault(format!("the predicate_modifier `{other}` is not known"))),
        };
        let term = |id: &str| match id.contains(':') {
            true => self.prefixes.expand(id).map(Node::term),
            false => Err(fault(format!("expected an identifier such as GO:0005634, and not `{id}`"))),
        };
        Ok(Some(vec![Node::call(keyword, ids.into_iter().map(term).collect::<Result<Vec<_>, _>>()?)]))
    }

    fn left_out(&self) -> Option<String> {
        (self.rows_of_literals > 0).then(|| format!("its mappings of literals: {}", self.rows_of_literals))
    }

    fn position(&self) -> Position {
        let in_table = self.row.position().map_or(0, |it| it.line() - 1);
        Position { lines_before: self.metadata_lines + in_table, bytes_before_in_line: 0 }
    }
}
