//! The triples of a mapping, with the terms of all editions of RML under their local names.

use std::cell::Cell;
use std::collections::HashMap;
use std::path::Path;

use oxrdf::Term;
use oxttl::TurtleParser;

use super::{Error, Result, bad};

const NAMESPACES: [&str; 5] = [
    "http://w3id.org/rml/",
    "http://www.w3.org/ns/r2rml#",
    "http://semweb.mmlab.be/ns/rml#",
    "http://semweb.mmlab.be/ns/ql#",
    "http://www.w3.org/ns/csvw#",
];

/// The older vocabulary has further namespaces here, for targets, functions and more.
const OLDER_EXTENSIONS: &str = "http://semweb.mmlab.be/ns/";

/// To pass over any other property of those namespaces would give other triples than were meant.
const KNOWN: &str = "baseIRI child childMap class column compression constant datatype datatypeMap encoding graph graphMap \
    inverseExpression iterator joinCondition language languageMap logicalSource null object objectMap parent parentMap \
    parentTriplesMap path predicate predicateMap predicateObjectMap reference referenceFormulation root source subject subjectMap \
    template termType";

pub struct Triples {
    /// In the order of the text.
    pub subjects: Vec<Term>,
    /// Each with whether it has been read.
    properties: HashMap<Term, Vec<(String, Term, Cell<bool>)>>,
    /// The one that the text gives itself.
    pub base: Option<String>,
}

/// The local name of a term of RML.
pub fn name_of(term: &Term) -> Option<&str> {
    let Term::NamedNode(iri) = term else { return None };
    NAMESPACES.iter().chain([&OLDER_EXTENSIONS]).find_map(|namespace| iri.as_str().strip_prefix(namespace))
}

impl Triples {
    pub fn read(path: &Path) -> Result<Self> {
        let unreadable = |error: &dyn std::fmt::Display| Error::BadInput(error.to_string());
        let text = std::fs::read(path).map_err(|it| unreadable(&it))?;
        let own = tessera_rdf::file_iri(path).unwrap_or_else(|| "file:///".into());
        let parser = TurtleParser::new().with_base_iri(&own).map_err(|it| unreadable(&it))?;
        let mut parser = parser.for_slice(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text));
        let (mut subjects, mut properties) = (Vec::new(), HashMap::<Term, Vec<(String, Term, _)>>::new());
        for triple in &mut parser {
            let triple = triple.map_err(|it| unreadable(&it))?;
            let (subject, predicate) = (Term::from(triple.subject), Term::from(triple.predicate));
            let name = match name_of(&predicate) {
                Some(name) if KNOWN.split(' ').any(|it| it == name) => name,
                Some(_) => {
                    return bad(format!("tessera does not apply {predicate}; see docs/reference/rml.md"));
                }
                None if name_of(&triple.object) == Some("TriplesMap") => "TriplesMap",
                None => continue,
            };
            let own = properties.entry(subject.clone()).or_insert_with(|| {
                subjects.push(subject);
                Vec::new()
            });
            if !own.iter().any(|it| it.0 == name && it.1 == triple.object) {
                // An inverse expression is a hint for databases, and changes no triple.
                own.push((name.to_owned(), triple.object, Cell::new(name == "inverseExpression")));
            }
        }
        let base = parser.base_iri().filter(|it| *it != own).map(str::to_owned);
        Ok(Self { subjects, properties, base })
    }

    pub fn all<'a>(&'a self, node: &Term, name: &'a str) -> impl Iterator<Item = &'a Term> + use<'a> {
        let named = self.properties.get(node).into_iter().flatten().filter(move |it| it.0 == name);
        named.inspect(|it| it.2.set(true)).map(|it| &it.1)
    }

    /// Fails if a property has never been asked for, since it then stands where it means nothing.
    pub fn check_all_read(&self) -> Result<()> {
        for node in &self.subjects {
            if let Some((name, value, _)) = self.properties[node].iter().find(|it| !it.2.get()) {
                let value = if value.is_blank_node() { "[...]".into() } else { value.to_string() };
                return bad(format!(
                    "the {name} {value} has no effect where it stands. Move it to the node that RML has it on, or remove it"
                ));
            }
        }
        Ok(())
    }

    /// Fails if there are several.
    pub fn one<'a>(&'a self, node: &Term, name: &'a str) -> Result<Option<&'a Term>> {
        let mut all = self.all(node, name);
        let first = all.next();
        if all.next().is_some() { bad(format!("there may be only one {name}")) } else { Ok(first) }
    }

    pub fn text<'a>(&'a self, node: &Term, name: &'a str) -> Result<Option<&'a str>> {
        self.one(node, name)?.map(|term| text_of(term, name)).transpose()
    }

    /// The local name of a value that is a term of RML.
    pub fn choice<'a>(&'a self, node: &Term, name: &'a str) -> Result<Option<&'a str>> {
        let named = |term| name_of(term).map_or_else(|| bad(format!("{term} is no {name} of RML")), Ok);
        self.one(node, name)?.map(named).transpose()
    }
}

pub fn text_of<'a>(term: &'a Term, name: &str) -> Result<&'a str> {
    if let Term::Literal(text) = term {
        Ok(text.value())
    } else {
        bad(format!("a {name} is a string, and {term} is none"))
    }
}
