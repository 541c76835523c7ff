//! Reads a mapping, and refuses one that RML does not allow.

use std::path::{Path, PathBuf};

use oxrdf::Term;
use oxrdf::vocab::rdf;

use super::table::{Kind, Table};
use super::terms::{Expression, Part, TermMap, TermType};
use super::triples::{Triples, name_of, text_of};
use super::{Result, bad};

/// An RML mapping.
pub struct Mapping {
    pub(super) tables: Vec<Table>,
    pub(super) maps: Vec<TriplesMap>,
    pub(super) joins: Vec<Join>,
}

pub(super) struct TriplesMap {
    /// Without one it has a single empty row.
    pub table: Option<usize>,
    pub subject: TermMap,
    pub properties: Vec<Property>,
}

pub(super) struct Property {
    pub predicates: Vec<TermMap>,
    pub objects: Vec<TermMap>,
    /// Those that give it further objects.
    pub joins: Vec<usize>,
    pub graphs: Vec<TermMap>,
}

pub(super) struct Join {
    /// The triples map whose subjects are the objects.
    pub parent: usize,
    pub child_keys: Vec<Expression>,
    pub parent_keys: Vec<Expression>,
}

#[derive(Clone, Copy, PartialEq)]
enum Position {
    Subject,
    Predicate,
    Object,
    Graph,
}

impl Mapping {
    /// From a file of Turtle.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Reader::read(&Triples::read(path)?, path.parent().unwrap_or(path));
        read().map_err(|error| error.at(path.display()))
    }

    /// Whether it may put triples in named graphs.
    pub fn has_graphs(&self) -> bool {
        self.maps.iter().flat_map(|it| &it.properties).any(|it| !it.graphs.is_empty())
    }

    /// The path or address of each table. The relative ones lie in `root`, if that is given.
    pub fn places(&self, root: Option<&Path>) -> Vec<PathBuf> {
        let place = |table: &Table| match table.path.contains("://") {
            true => table.path.clone().into(),
            false => root.unwrap_or(&table.root).join(table.path.trim_start_matches("./")),
        };
        self.tables.iter().map(place).collect()
    }
}

struct Reader<'a> {
    triples: &'a Triples,
    folder: &'a Path,
    /// The triples maps, each with its table.
    nodes: Vec<(&'a Term, Option<usize>)>,
    mapping: Mapping,
}

impl<'a> Reader<'a> {
    fn read(triples: &'a Triples, folder: &'a Path) -> Result<Mapping> {
        let mapping = Mapping { tables: Vec::new(), maps: Vec::new(), joins: Vec::new() };
        let mut reader = Self { triples, folder, nodes: Vec::new(), mapping };
        let marks = ["TriplesMap", "logicalSource", "subjectMap", "subject", "predicateObjectMap"];
        for node in triples
            .subjects
            .iter()
            .filter(|it| marks.iter().any(|name| triples.all(it, name).next().is_some()))
        {
            let table = reader.table(node).map_err(|error| error.at(node))?;
            reader.nodes.push((node, table));
        }
        for map in 0..reader.nodes.len() {
            let read = reader.triples_map(map).map_err(|error| error.at(reader.nodes[map].0))?;
            reader.mapping.maps.push(read);
        }
        if reader.nodes.is_empty() {
            return bad("it has no triples map");
        }
        triples.check_all_read().map(|()| reader.mapping)
    }

    fn table(&mut self, map: &Term) -> Result<Option<usize>> {
        let triples = self.triples;
        let Some(logical) = triples.one(map, "logicalSource")? else { return Ok(None) };
        let Some(source) = triples.one(logical, "source")? else {
            return bad("its logicalSource has no source");
        };
        let is_older = matches!(source, Term::Literal(_));
        let path = if is_older { Some(text_of(source, "source")?) } else { triples.text(source, "path")? };
        let Some(path) = path else {
            return bad("its source has no path. tessera maps files, and no databases");
        };
        let root = match triples.one(source, "root")? {
            Some(Term::Literal(folder)) => folder.value().into(),
            Some(root) if name_of(root) == Some("MappingDirectory") => self.folder.into(),
            Some(root) if name_of(root) != Some("CurrentWorkingDirectory") => {
                return bad(format!("{root} is no root"));
            }
            _ => PathBuf::new(),
        };
        if let Some(other) =
            triples.choice(source, "compression")?.filter(|it| !["none", "gzip"].contains(it))
        {
            return bad(format!(
                "its source is an archive of files ({other}). Unpack it, or compress the table by itself"
            ));
        }
        // Columns have only one way to be iterated.
        let iterator = triples.text(logical, "iterator")?;
        let kind = match triples.choice(logical, "referenceFormulation").ok().map(|it| it.unwrap_or("CSV")) {
            Some("CSV" | "TSV" | "Parquet") => Kind::Columns,
            Some("JSONPath" | "JSON") => Kind::Json { iterator: iterator.unwrap_or("$").into() },
            _ => {
                return bad(
                    "its referenceFormulation is neither CSV, which is for Parquet too, nor JSONPath",
                );
            }
        };
        let encoding = triples.one(source, "encoding")?.map(|term| {
            let label = name_of(term).map_or_else(|| text_of(term, "encoding"), Ok)?;
            encoding_rs::Encoding::for_label(label.as_bytes())
                .map_or_else(|| bad(format!("{term} is no encoding")), Ok)
        });
        let nulls = triples.all(source, "null").map(|it| text_of(it, "null").map(str::to_owned));
        let nulls = nulls.chain(is_older.then(|| Ok(String::new()))).collect::<Result<_>>()?;
        let table = Table {
            path: path.into(),
            root,
            kind,
            encoding: encoding.transpose()?,
            nulls,
            is_older,
            references: Vec::new(),
        };
        let tables = &mut self.mapping.tables;
        Ok(Some(tables.iter().position(|it| *it == table).unwrap_or_else(|| {
            tables.push(table);
            tables.len() - 1
        })))
    }

    fn subject(&mut self, map: usize) -> Result<TermMap> {
        let mut subjects =
            self.term_maps(map, self.nodes[map].0, ("subject", "subjectMap"), Position::Subject)?;
        if subjects.len() == 1 {
            Ok(subjects.remove(0))
        } else {
            bad("a triples map has exactly one subjectMap")
        }
    }

    fn triples_map(&mut self, map: usize) -> Result<TriplesMap> {
        let (triples, (node, table), subject) = (self.triples, self.nodes[map], self.subject(map)?);
        // It is in its place even if no term needs it.
        triples.one(node, "baseIRI")?;
        let (mut properties, mut shared_graphs) = (Vec::new(), Vec::new());
        if let Some(subject) = triples.one(node, "subjectMap")? {
            shared_graphs = self.term_maps(map, subject, ("graph", "graphMap"), Position::Graph)?;
            let classes = triples.all(subject, "class").map(|class| constant(class, Position::Predicate));
            let (predicates, objects) =
                (vec![constant(&rdf::TYPE.into(), Position::Predicate)?], classes.collect::<Result<_>>()?);
            properties.push(Property {
                predicates,
                objects,
                joins: Vec::new(),
                graphs: shared_graphs.clone(),
            });
        }
        for pair in triples.all(node, "predicateObjectMap") {
            let mut property = Property {
                predicates: self.term_maps(map, pair, ("predicate", "predicateMap"), Position::Predicate)?,
                objects: self.term_maps(map, pair, ("object", "objectMap"), Position::Object)?,
                joins: Vec::new(),
                graphs: [
                    self.term_maps(map, pair, ("graph", "graphMap"), Position::Graph)?,
                    shared_graphs.clone(),
                ]
                .concat(),
            };
            triples
                .all(pair, "objectMap")
                .try_for_each(|object| self.add_parent(map, object, &mut property))?;
            if property.predicates.is_empty() || property.objects.len() + property.joins.len() == 0 {
                return bad("a predicateObjectMap needs a predicate and an object");
            }
            properties.push(property);
        }
        Ok(TriplesMap { table, subject, properties })
    }

    fn add_parent(&mut self, map: usize, object: &Term, property: &mut Property) -> Result<()> {
        let triples = self.triples;
        let Some(node) = triples.one(object, "parentTriplesMap")? else { return Ok(()) };
        let Some(parent) = self.nodes.iter().position(|it| it.0 == node) else {
            return bad(format!("its parent {node} is no triples map"));
        };
        if triples.choice(object, "termType")? == Some("Literal") {
            return bad("the subject of a parent is no literal");
        }
        let mut join = Join { parent, child_keys: Vec::new(), parent_keys: Vec::new() };
        for condition in triples.all(object, "joinCondition") {
            let mut key = |map, name, long_name| match (
                triples.text(condition, name)?,
                triples.one(condition, long_name)?,
            ) {
                (Some(reference), None) => Ok(Expression::Reference(self.reference(map, reference)?)),
                (None, Some(node)) if let Some(expression) = self.expression(map, node)? => Ok(expression),
                _ => bad(format!("a joinCondition has one {name}")),
            };
            join.child_keys.push(key(map, "child", "childMap")?);
            join.parent_keys.push(key(parent, "parent", "parentMap")?);
        }
        if join.child_keys.is_empty() && self.nodes[parent].1 == self.nodes[map].1 {
            property.objects.push(self.subject(parent)?);
        } else if join.child_keys.is_empty() && self.nodes[parent].1.is_some() {
            return bad(format!("its parent {node} has another source, and so needs a joinCondition"));
        } else {
            property.joins.push(self.mapping.joins.len());
            self.mapping.joins.push(join);
        }
        Ok(())
    }

    /// Those of `node` under a short and a long name, but for the ones that have a parent.
    fn term_maps(
        &mut self,
        map: usize,
        node: &Term,
        (short, long): (&'a str, &'a str),
        position: Position,
    ) -> Result<Vec<TermMap>> {
        let triples = self.triples;
        let is_own =
            |it: &&Term| position != Position::Object || triples.all(it, "parentTriplesMap").next().is_none();
        let constants = triples.all(node, short).map(|it| constant(it, position));
        constants
            .chain(triples.all(node, long).filter(is_own).map(|it| self.term_map(map, it, position)))
            .collect()
    }

    fn term_map(&mut self, map: usize, node: &Term, position: Position) -> Result<TermMap> {
        let triples = self.triples;
        let mut suffix = |short, long| match (triples.one(node, short)?, triples.one(node, long)?) {
            (Some(term), None) => Ok(Some(Expression::Constant(plain(term)))),
            (None, Some(node)) if let Some(expression) = self.expression(map, node)? => Ok(Some(expression)),
            (None, None) => Ok(None),
            _ => bad(format!("a term has one {short}")),
        };
        let (language, datatype) = (suffix("language", "languageMap")?, suffix("datatype", "datatypeMap")?);
        let (expression, given) = (self.expression(map, node)?, triples.one(node, "constant")?);
        let has_suffix = language.is_some() || datatype.is_some();
        let is_text = matches!(expression, Some(Expression::Reference(_))) && position == Position::Object;
        let term_type = match triples.choice(node, "termType")? {
            None if has_suffix || is_text || given.is_some_and(Term::is_literal) => TermType::Literal,
            None if expression.is_none() => return bad("a term needs a constant, a reference or a template"),
            None | Some("IRI") => TermType::Iri,
            Some("URI") => TermType::Uri,
            Some("UnsafeIRI" | "UnsafeURI") => TermType::UnsafeIri,
            Some("BlankNode") => TermType::BlankNode,
            Some("Literal") => TermType::Literal,
            Some(other) => return bad(format!("{other} is no termType")),
        };
        let is_literal = term_type == TermType::Literal;
        if (is_literal && position != Position::Object)
            || (term_type == TermType::BlankNode && position == Position::Predicate)
        {
            return bad("only an object may be a literal, and a predicate is an IRI");
        } else if (has_suffix && !is_literal) || (language.is_some() && datatype.is_some()) {
            return bad("only a literal has a language or a datatype, and none has both");
        } else if let Some(term) = given.filter(|it| it.is_literal() != is_literal) {
            return bad(format!("the constant {term} is not of its termType"));
        } else if let Some(term) = given.filter(|_| !has_suffix) {
            return constant(term, position);
        }
        let base = triples.one(self.nodes[map].0, "baseIRI")?.map(plain).or_else(|| triples.base.clone());
        match expression {
            Some(expression) => TermMap::new(expression, term_type, (language, datatype), base),
            None if term_type == TermType::BlankNode => {
                let number = triples.subjects.iter().position(|it| it == node).expect("it has a termType");
                Ok(TermMap::OfRow(format!("_:m{map}t{number}r")))
            }
            None => bad("a term needs a constant, a reference or a template"),
        }
    }

    fn expression(&mut self, map: usize, node: &Term) -> Result<Option<Expression>> {
        let triples = self.triples;
        // Generators give one to keys, languages and datatypes too, which can be of only one type.
        triples.one(node, "termType")?;
        let reference = triples.text(node, "reference")?.or(triples.text(node, "column")?);
        Ok(Some(match (triples.one(node, "constant")?, reference, triples.text(node, "template")?) {
            (None, None, None) => return Ok(None),
            (Some(term), None, None) => Expression::Constant(plain(term)),
            (None, Some(reference), None) => Expression::Reference(self.reference(map, reference)?),
            (None, None, Some(_)) if self.nodes[map].1.is_none() => {
                return bad("a template needs a logicalSource");
            }
            (None, None, Some(template)) => Expression::Template(self.template(map, template)?),
            _ => return bad("a term has only one of a constant, a reference and a template"),
        }))
    }

    fn template(&mut self, map: usize, template: &str) -> Result<Vec<Part>> {
        let (mut parts, mut text, mut is_inside, mut letters) =
            (Vec::new(), String::new(), false, template.chars());
        let invalid = || {
            bad(format!(
                "the template {template:?} is not valid. Write \\\\ before each brace or backslash that is meant as text"
            ))
        };
        while let Some(letter) = letters.next() {
            match (letter, is_inside) {
                ('\\', _) if let Some(escaped @ ('{' | '}' | '\\')) = letters.next() => text.push(escaped),
                ('{', false) => parts.push(Part::Text(std::mem::take(&mut text))),
                ('}', true) => parts.push(Part::Reference(self.reference(map, &std::mem::take(&mut text))?)),
                ('\\' | '{' | '}', _) => return invalid(),
                _ => text.push(letter),
            }
            is_inside ^= "{}".contains(letter);
        }
        parts.push(Part::Text(text));
        if is_inside { invalid() } else { Ok(parts) }
    }

    /// Its number among those of the table of a triples map.
    fn reference(&mut self, map: usize, reference: &str) -> Result<usize> {
        let Some(table) = self.nodes[map].1 else { return bad("a reference needs a logicalSource") };
        let known = &mut self.mapping.tables[table].references;
        Ok(known.iter().position(|it| it == reference).unwrap_or_else(|| {
            known.push(reference.into());
            known.len() - 1
        }))
    }
}

fn plain(term: &Term) -> String {
    match term {
        Term::NamedNode(iri) => iri.as_str().into(),
        Term::Literal(literal) => literal.value().into(),
        Term::BlankNode(node) => node.as_str().into(),
    }
}

fn constant(term: &Term, position: Position) -> Result<TermMap> {
    match term {
        _ if position == Position::Graph && name_of(term) == Some("defaultGraph") => {
            Ok(TermMap::Constant(String::new()))
        }
        Term::NamedNode(_) => Ok(TermMap::Constant(term.to_string())),
        Term::Literal(_) if position == Position::Object => Ok(TermMap::Constant(term.to_string())),
        _ => bad(format!("the constant {term} must be an IRI")),
    }
}
