//! JSON-LD, with a bound on what its contexts expand to. A remote context is an error: nothing is fetched.
//!
//! The parser holds the whole document and then all its quads, copies the active context wherever another is
//! applied, and follows the definitions of terms by recursion. So the document is weighed first.

use std::io::{Cursor, Read};
use std::sync::Arc;

use hashbrown::HashSet;
use oxjsonld::{JsonLdErrorCode, JsonLdParseError, JsonLdParser};
use oxrdf::{BlankNodeRef, GraphName, Literal, NamedNodeRef, Quad, TermRef};
use serde_json::{Map, Value, json};

use super::{EXPANSION_FREE_BYTES, EXPANSION_MAX, Quads, json_gaps, read_whole};
use crate::{Error, Room};

const WHAT: &str = "a JSON-LD document, which is held whole,";
/// Without any base, the parser would silently leave out every triple that has a relative IRI.
const NO_BASE: &str = "no-base:/";
const DEPTH_MAX: u64 = 64;
/// How many terms in scope may be defined by way of another term, and serve to define a third.
const LINKS_MAX: u64 = 32;
/// Copying a context is quick, so its copies may add up to this many times what may be held.
const COPYING_FACTOR: u64 = 8;

/// What the libraries need, beyond text, for an object, for any other value, and for a value's quads.
const OBJECT_BYTES: u64 = 700;
const VALUE_BYTES: u64 = 100;
const QUAD_BYTES: u64 = 600;

pub fn quads<'a>(text: impl Read, mut room: Room) -> Result<Quads<'a>, Error> {
    let text = read_whole(text, &mut room)?;
    let cost = |byte| match byte {
        b'{' => OBJECT_BYTES,
        b'[' | b',' | b':' => VALUE_BYTES,
        _ => 4,
    };
    room.grow_to(text.bytes().map(cost).sum::<u64>() as usize, WHAT)?;
    let document: Value = serde_json::from_str(&text).map_err(|error| {
        let message = error.to_string();
        let message = message.rsplit_once(" at line ").map_or(&*message, |(before, _)| before);
        Error::syntax(error.line() as u64, error.column().max(1) as u64, message)
    })?;
    let bytes_max = EXPANSION_FREE_BYTES + EXPANSION_MAX * text.len() as u64;
    let held_bytes = weigh(&document, bytes_max)?;
    room.grow_to(3 * text.len() + held_bytes as usize, WHAT)?;
    json_gaps::check(&document)?;
    // Written anew, so that the parser sees just what was weighed: of a repeated key, only the last.
    let text: Arc<[u8]> = document.to_string().into_bytes().into();
    let parser = || JsonLdParser::new().with_base_iri(NO_BASE).expect("an absolute IRI");
    let quads = parser().for_reader(Cursor::new(text.clone())).map(|quad| quad.map_err(explain));
    let all = parser().lenient().for_reader(Cursor::new(text)).map_while(Result::ok);
    let fault = std::iter::once_with(|| check_left_out(all)).filter_map(Result::err).map(Err);
    Ok(Box::new(quads.chain(fault).inspect(move |_| {
        let _held = &room;
    })))
}

/// The strict parser leaves out, without a word, every triple with a malformed term. Of a key that the context does not
/// define, it leaves out the key but wrongly keeps what is said below it. `all` are the quads of a lenient reading.
fn check_left_out(all: impl Iterator<Item = Quad>) -> Result<(), Error> {
    let (mut described, mut undefined) = (HashSet::new(), Vec::new());
    for quad in all {
        if quad.predicate.as_str().contains(':') {
            check_terms(&quad)?;
            described.insert(quad.subject.to_string());
            described.insert(quad.graph_name.to_string());
        } else if !quad.object.is_literal() {
            undefined.push((quad.predicate.into_string(), quad.object.to_string()));
        }
    }
    match undefined.iter().find(|(_, object)| described.contains(object)) {
        Some((key, _)) => Err(Error::unusable(format!(
            "the key `{key:.100}` has data below it, but is not in the context. Define it, if only as null"
        ))),
        None => Ok(()),
    }
}

fn check_terms(quad: &Quad) -> Result<(), Error> {
    let graph = match &quad.graph_name {
        GraphName::NamedNode(iri) => Some(iri.into()),
        GraphName::BlankNode(node) => Some(node.into()),
        GraphName::DefaultGraph => None,
    };
    let terms = [quad.subject.as_ref().into(), (&quad.predicate).into(), quad.object.as_ref()];
    terms.into_iter().chain(graph).try_for_each(|term| match term {
        TermRef::NamedNode(iri) => check_iri(iri.as_str()),
        TermRef::BlankNode(node) if BlankNodeRef::new(node.as_str()).is_err() => Err(Error::unusable(
            format!("the label `_:{:.100}` is not read. Use letters, digits, - and _", node.as_str()),
        )),
        TermRef::BlankNode(_) => Ok(()),
        TermRef::Literal(literal) => match literal.language() {
            Some(tag) if Literal::new_language_tagged_literal("", tag).is_err() => {
                Err(Error::unusable(format!("`{tag:.100}` is not a valid language tag")))
            }
            _ => check_iri(literal.datatype().as_str()),
        },
    })
}

fn check_iri(iri: &str) -> Result<(), Error> {
    match (iri.strip_prefix(NO_BASE), NamedNodeRef::new(iri)) {
        (Some(iri), _) => {
            Err(Error::unusable(format!("the IRI `{iri:.100}` is relative. Add @base to the context")))
        }
        (None, Err(error)) => Err(Error::unusable(format!("`{iri:.100}` is not a valid IRI: {error}"))),
        (None, Ok(_)) => Ok(()),
    }
}

fn explain(error: JsonLdParseError) -> Error {
    match error {
        JsonLdParseError::Syntax(error)
            if matches!(error.code(), Some(JsonLdErrorCode::LoadingRemoteContextFailed)) =>
        {
            Error::unusable(
                "its @context is a URL, and nothing is ever fetched. Put the context itself in the file",
            )
        }
        other => Error::unusable(format!("it is not valid JSON-LD: {other}")),
    }
}

/// At most how much memory the parser needs for `document`.
fn weigh(document: &Value, bytes_max: u64) -> Result<u64, Error> {
    let mut scale = Scale { bytes_max, ..Scale::default() };
    scale.measure("", document, false);
    if !scale.has_keywords && document.as_object().is_some_and(|top| top.contains_key("graphs")) {
        return Err(Error::unusable(
            "it is OBO Graphs JSON, which is not read. Use the ontology's .owl or .obo file",
        ));
    }
    // The standard would have any JSON read, a server's error message too, and its keys left out.
    if !scale.has_keywords && ![json!([]), json!({})].contains(document) {
        return Err(Error::unusable("it is JSON, but no JSON-LD: it has no @context, @id or other keyword"));
    }
    scale.value(document, InScope::default())?;
    Ok(scale.held_bytes + scale.context_bytes)
}

#[derive(Default)]
struct Scale<'a> {
    /// The terms that any context uses to define another.
    used: HashSet<&'a str>,
    /// The terms that bring a context of their own.
    scoped: HashSet<&'a str>,
    /// Or an IRI as a key.
    has_keywords: bool,
    /// For the document's events and quads.
    held_bytes: u64,
    /// The most for the contexts of an object and of those around it.
    context_bytes: u64,
    copied_bytes: u64,
    bytes_max: u64,
}

/// What is known at some place in the document, from the objects around it.
#[derive(Clone, Copy, Default)]
struct InScope {
    depth: u64,
    /// The strings and keys of the contexts, how long they are together, and the longest.
    strings: u64,
    string_bytes: u64,
    longest_bytes: u64,
    /// The contexts among them, each of which the parser checks on a copy of the active one.
    contexts: u64,
    /// The definitions that [`LINKS_MAX`] counts, and how much they add to an IRI.
    links: u64,
    link_bytes: u64,
    /// What they have added, each time that they were applied.
    grown_bytes: u64,
    /// The longest key or string that could be the subject, the predicate or the graph.
    name_bytes: u64,
    /// Whether a key above brings a context, which each value below it may have applied anew.
    is_under_scoped_term: bool,
}

impl InScope {
    fn prefix_bytes(self) -> u64 {
        2 * self.longest_bytes + self.grown_bytes
    }

    fn context_bytes(self) -> u64 {
        self.string_bytes + self.strings * (2 * VALUE_BYTES + self.prefix_bytes())
    }
}

impl<'a> Scale<'a> {
    /// In a context, `value` is part of the definition of `term`. If that is by its own name, it uses no other term.
    fn measure(&mut self, term: &str, value: &'a Value, is_in_context: bool) {
        match value {
            Value::String(text) if is_in_context && text != term => self.note_use(text),
            Value::Array(items) => items.iter().for_each(|item| self.measure(term, item, is_in_context)),
            Value::Object(entries) => {
                for (key, value) in entries {
                    self.has_keywords |= key.starts_with('@') || key.contains(':');
                    if is_in_context && key.contains(':') {
                        self.note_use(key);
                    }
                    if is_in_context && value.get("@context").is_some() {
                        self.scoped.insert(key);
                    }
                    let term = if key == "@id" { term } else { key };
                    self.measure(term, value, is_in_context || key == "@context");
                }
            }
            _ => {}
        }
    }

    fn note_use(&mut self, text: &'a str) {
        self.used.insert(text);
        self.used.extend(text.split_once(':').filter(|it| !it.1.starts_with("//")).map(|it| it.0));
    }

    fn value(&mut self, value: &Value, mut scope: InScope) -> Result<(), Error> {
        scope.depth += u64::from(value.is_array() || value.is_object());
        check_depth(scope.depth)?;
        let text_bytes = value.as_str().map_or(0, str::len) as u64;
        let names = 4 * scope.prefix_bytes() + 3 * scope.name_bytes;
        self.held_bytes += QUAD_BYTES + VALUE_BYTES * scope.depth + names + 4 * text_bytes;
        if self.held_bytes + self.context_bytes > self.bytes_max
            || self.copied_bytes / COPYING_FACTOR > self.bytes_max
        {
            return Err(Error::unusable(format!("the document expands over {EXPANSION_MAX} times")));
        }
        self.apply(scope.is_under_scoped_term.into(), &mut scope);
        match value {
            Value::Array(items) => items.iter().try_for_each(|item| self.value(item, scope)),
            Value::Object(entries) => self.object(entries, scope),
            _ => Ok(()),
        }
    }

    fn object(&mut self, entries: &Map<String, Value>, mut scope: InScope) -> Result<(), Error> {
        if let Some(context) = entries.get("@context") {
            self.define("@context", context, scope.depth, &mut scope)?;
            self.apply(1, &mut scope);
        }
        let entries = entries.iter().filter(|(key, _)| *key != "@context");
        let mut scoped = 0;
        for (key, value) in entries.clone() {
            let types = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
            let names = types.iter().filter_map(Value::as_str).chain([key.as_str()]);
            scoped += names.filter(|name| self.scoped.contains(name)).count() as u64;
            let name_bytes = value.as_str().filter(|text| !text.contains(' ')).map_or(0, str::len);
            scope.name_bytes = scope.name_bytes.max(name_bytes.max(key.len()) as u64);
        }
        self.apply(scoped, &mut scope);
        entries.into_iter().try_for_each(|(key, value)| {
            let is_under_scoped_term = scope.is_under_scoped_term || self.scoped.contains(key.as_str());
            self.value(value, InScope { is_under_scoped_term, ..scope })
        })
    }

    /// Counts the processing of so many contexts, any of which may be all that are in scope.
    fn apply(&mut self, times: u64, scope: &mut InScope) {
        scope.grown_bytes = (scope.grown_bytes + times * scope.link_bytes).min(u32::MAX.into());
        let copies = times.saturating_mul(scope.contexts + 1);
        self.copied_bytes = self.copied_bytes.saturating_add(copies.saturating_mul(scope.context_bytes()));
        self.context_bytes =
            self.context_bytes.max(scope.context_bytes().saturating_mul(2 * scope.depth + 2));
    }

    /// Adds a part of a context, which belongs to the definition of `term`.
    fn define(&self, term: &str, value: &Value, depth: u64, scope: &mut InScope) -> Result<(), Error> {
        check_depth(depth)?;
        let text = value.as_str().unwrap_or_default();
        scope.strings += 1;
        scope.string_bytes += (term.len() + text.len()) as u64;
        scope.longest_bytes = scope.longest_bytes.max(term.len().max(text.len()) as u64);
        let is_final = text.split_once(':').is_some_and(|it| it.1.starts_with("//")) || text.starts_with('@');
        let is_used = self.used.contains(term) || matches!(term, "@vocab" | "@base");
        if is_used && value.is_string() && !is_final {
            scope.links += 1;
            scope.link_bytes += (term.len() + text.len()) as u64;
        }
        if scope.links > LINKS_MAX {
            return Err(Error::unusable(format!(
                "over {LINKS_MAX} terms of a context are defined by way of each other"
            )));
        }
        match value {
            Value::Array(contexts) => {
                scope.contexts += contexts.len() as u64;
                contexts.iter().try_for_each(|context| self.define(term, context, depth + 1, scope))
            }
            Value::Object(entries) => entries.iter().try_for_each(|(key, value)| {
                scope.contexts += u64::from(key == "@context");
                let is_of_term = term != "@context" && key != "@context";
                self.define(if is_of_term { term } else { key }, value, depth + 1, scope)
            }),
            _ => Ok(()),
        }
    }
}

fn check_depth(depth: u64) -> Result<(), Error> {
    if depth > DEPTH_MAX {
        Err(Error::unusable(format!("the JSON nests more than {DEPTH_MAX} deep")))
    } else {
        Ok(())
    }
}
