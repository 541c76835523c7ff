//! JSON-LD. A remote context is an error: nothing is fetched.

use std::collections::BTreeSet;
use std::io::{Cursor, Read};
use std::sync::Arc;

use oxjsonld::{JsonLdErrorCode, JsonLdParseError, JsonLdParser};
use oxrdf::{BlankNodeRef, GraphName, Literal, NamedNodeRef, Quad, TermRef};
use serde_json::Value;

use super::LeftOut;
use super::json_gaps::{self, one_or_many};
use super::json_keys::UniqueKeys;
use super::text::{Quads, read_whole};
use crate::Error;

/// Without any base, the parser would silently leave out every triple that has a relative IRI.
const NO_BASE: &str = "no-base:/";
const LISTED_KEYS_MAX: usize = 20;

pub fn quads<'a>(text: impl Read, base: Option<&str>, left_out: LeftOut) -> Result<Quads<'a>, Error> {
    let text = read_whole(text)?;
    let at_fault = |error: serde_json::Error| {
        let message = error.to_string();
        let message = message.rsplit_once(" at line ").map_or(&*message, |(before, _)| before);
        Error::syntax(error.line() as u64, error.column().max(1) as u64, message)
    };
    let UniqueKeys = serde_json::from_str(&text).map_err(at_fault)?;
    let document: Value = serde_json::from_str(&text).map_err(at_fault)?;
    check_kind(&document)?;
    json_gaps::check(&document)?;
    json_gaps::check_integers(&text)?;
    let mut dropped = BTreeSet::new();
    find_false_keywords(&document, false, &mut dropped);
    // Written anew, so that the parser sees just what was checked.
    let text: Arc<[u8]> = document.to_string().into_bytes().into();
    let parser = JsonLdParser::new().with_base_iri(base.unwrap_or(NO_BASE)).expect("an absolute IRI");
    let quads = parser.clone().for_reader(Cursor::new(text.clone())).map(|quad| quad.map_err(explain));
    let fault = std::iter::once_with(move || check_left_out(&text, parser.lenient(), dropped, &left_out))
        .filter_map(Result::err)
        .map(Err);
    Ok(Box::new(quads.chain(fault)))
}

/// The strict parser leaves out, without a word, every triple with a malformed term. Of a key that the context does not
/// define, it leaves out the key but wrongly keeps what is said below it. A `lenient` one shows both.
fn check_left_out(
    text: &[u8],
    lenient: JsonLdParser,
    mut dropped: BTreeSet<String>,
    left_out: &LeftOut,
) -> Result<(), Error> {
    let is_defined = |quad: &Quad| quad.predicate.as_str().contains(':');
    let (mut kept, mut has_keys, mut undefined) = (0, false, BTreeSet::new());
    for quad in lenient.clone().for_slice(text).map_while(Result::ok) {
        has_keys = true;
        if is_defined(&quad) {
            check_terms(&quad)?;
            if let TermRef::Literal(text) = quad.object.as_ref()
                && text.datatype().as_str().ends_with("#JSON")
            {
                // A literal of JSON keeps all its keys.
                dropped
                    .retain(|key| !(key.starts_with("`@") && text.value().contains(key.trim_matches('`'))));
            }
            kept += 1;
            continue;
        }
        dropped.insert(format!("`{:.100}`", quad.predicate.as_str().escape_debug().to_string()));
        if !quad.object.is_literal() {
            undefined.insert(quad.predicate.into_string());
        }
    }
    if has_keys && kept == 0 {
        return Err(Error::unusable(
            "it is JSON, but says nothing in JSON-LD: no @context defines any of its keys",
        ));
    }
    if !dropped.is_empty() {
        let more = if dropped.len() > LISTED_KEYS_MAX { ", and more" } else { "" };
        let keys = Vec::from_iter(dropped.into_iter().take(LISTED_KEYS_MAX)).join(", ");
        _ = left_out.set(format!("the keys that its context does not define: {keys}{more}"));
    }
    if undefined.is_empty() {
        return Ok(());
    }
    let mut document = serde_json::from_slice(text).map_err(Error::unusable)?;
    remove_objects(&mut document, &undefined);
    if lenient.for_slice(&document.to_string()).map_while(Result::ok).filter(is_defined).count() == kept {
        return Ok(());
    }
    let keys = Vec::from_iter(undefined.iter().take(5).map(|key| format!("`{key:.100}`"))).join(" or ");
    Err(Error::unusable(format!(
        "the key {keys} has data below it, but is not in the context. Define it, if only as null"
    )))
}

/// Lists the keys that only look like keywords, such as `@Type`, or `@Vocab` in a context. Even a lenient parser passes over those.
fn find_false_keywords(value: &Value, is_in_context: bool, found: &mut BTreeSet<String>) {
    const KEYWORDS: &str =
        "context direction graph id included index language list nest none reverse set type";
    const OF_CONTEXTS: &str = "base container import prefix propagate protected version vocab";
    let is_false = |word: &str| {
        let mut known = KEYWORDS.split(' ').chain(OF_CONTEXTS.split(' ').filter(|_| is_in_context));
        !word.is_empty() && word.bytes().all(|it| it.is_ascii_alphabetic()) && !known.any(|it| it == word)
    };
    match value {
        Value::Array(items) => items.iter().for_each(|item| find_false_keywords(item, is_in_context, found)),
        Value::Object(entries) => {
            for (key, value) in entries.iter().filter(|(key, _)| *key != "@value") {
                if found.len() <= LISTED_KEYS_MAX && key.strip_prefix('@').is_some_and(is_false) {
                    found.insert(format!("`{key:.100}`"));
                }
                find_false_keywords(value, is_in_context || key == "@context", found);
            }
        }
        _ => {}
    }
}

/// Takes out the entries that have one of these `keys` and any object in their value.
fn remove_objects(value: &mut Value, keys: &BTreeSet<String>) {
    fn has_object(value: &Value) -> bool {
        value.is_object() || value.as_array().is_some_and(|items| items.iter().any(has_object))
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| remove_objects(item, keys)),
        Value::Object(entries) => {
            entries.retain(|key, value| !(keys.contains(key) && has_object(value)));
            entries
                .iter_mut()
                .filter(|(key, _)| *key != "@context")
                .for_each(|(_, it)| remove_objects(it, keys));
        }
        _ => {}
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

fn check_kind(document: &Value) -> Result<(), Error> {
    if !one_or_many(document).iter().all(Value::is_object) {
        Err(Error::unusable("it is JSON, but no JSON-LD, which is an object or an array of objects"))
    } else if document.get("graphs").is_some() && document.get("@context").is_none() {
        Err(Error::unusable("it is OBO Graphs JSON, which is not read. Use the ontology's .owl or .obo file"))
    } else {
        Ok(())
    }
}
