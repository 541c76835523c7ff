//! A table of mappings in [SSSOM/TSV](https://mapping-commons.github.io/sssom/spec-formats-tsv/).
//!
//! Each row gives its triple, or denies it if its `predicate_modifier` is `Not`. A mapping of a literal has no triple.
//! The other columns annotate that axiom.
//! Every row must have all columns, since one that is cut short or shifted may have lost its `Not`.

mod columns;
mod metadata;

use std::io::{Cursor, Read};

use self::columns::{Column, PROPAGATED, entity};
use self::metadata::Metadata;
use crate::axioms::{Fault, Node, Prefixes, Reader, fault};
use tessera_rdf::Error;
use tessera_rdf::reader::LineFeeds;
use tessera_rdf::reader::{Position, read_whole};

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
    /// The other columns, each after its position.
    annotating: Vec<(usize, Column)>,
    /// What the metadata says of all rows.
    common: Vec<Node>,
    prefixes: Prefixes,
    metadata_lines: u64,
    rows_of_literals: u64,
    rows_without_term: u64,
}

impl Sssom {
    pub fn new(text: impl Read) -> Result<Self, Error> {
        let mut text = read_whole(LineFeeds::new(text))?;
        // The library miscounts lines that end in CR LF.
        text.retain(|character| character != '\r');
        // A spreadsheet pads each line with tabs, and puts one with a comma or a quote in quotes.
        let is_metadata =
            |line: &&str| line.starts_with('#') || line.starts_with("\"#") || line.trim().is_empty();
        let bytes: usize = text.split_inclusive('\n').take_while(is_metadata).map(str::len).sum();
        let opening = String::from_iter(text.drain(..bytes));
        let (metadata, metadata_lines) = (Metadata::new(&opening), opening.lines().count() as u64);
        let prefixes = metadata.prefixes().map_err(|fault| fault.at(Position::default()))?;
        let are_literals = TYPES.map(|name| metadata.field(name).is_some_and(|it| is_literal(&it)));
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
        let extensions = metadata.extensions();
        let others = (0..fields).filter(|at| !columns.contains(at) && Some(*at) != modifier_column);
        let annotating = Vec::from_iter(others.map(|at| {
            let defined = |key| extensions.get(header[at].trim())?.get(key).copied();
            let property = defined("property").and_then(|it| entity(it, &prefixes));
            let name = if names[at].is_empty() { &format!("column_{}", at + 1) } else { &names[at] };
            (at, Column::new(name, property, defined("type_hint")))
        }));
        let mut common = Vec::new();
        for name in PROPAGATED.split(' ').filter(|name| column(name).is_none()) {
            let field = metadata.field(name).unwrap_or_default();
            common.extend(Column::new(name, None, None).annotations(&field, &prefixes));
        }
        Ok(Self {
            annotating,
            common,
            rows_without_term: 0,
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

fn is_literal(entity_type: &str) -> bool {
    matches!(entity_type, "rdfs literal" | "rdfs:Literal")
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
        let lacks_term = !is_of_literal && ids.contains(&"sssom:NoTermFound");
        self.rows_without_term += u64::from(lacks_term);
        if is_of_literal || lacks_term {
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
        let own =
            self.annotating.iter().flat_map(|(at, column)| column.annotations(field(*at), &self.prefixes));
        let arguments = own.chain(self.common.iter().cloned()).map(Ok).chain(ids.map(term));
        Ok(Some(vec![Node::call(keyword, arguments.collect::<Result<Vec<_>, _>>()?)]))
    }

    fn left_out(&self) -> Option<String> {
        let counts = [
            ("mappings of literals", self.rows_of_literals),
            ("rows with sssom:NoTermFound", self.rows_without_term),
        ];
        let parts = counts.iter().filter(|it| it.1 > 0).map(|(what, count)| format!("its {what}: {count}"));
        Some(Vec::from_iter(parts).join("; ")).filter(|it| !it.is_empty())
    }

    fn position(&self) -> Position {
        let in_table = self.row.position().map_or(0, |it| it.line() - 1);
        Position { lines_before: self.metadata_lines + in_table, bytes_before_in_line: 0 }
    }
}
