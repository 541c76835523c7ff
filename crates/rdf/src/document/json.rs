//! JSON-LD. A remote context is an error: nothing is fetched.

use std::io::{Cursor, Read};
use std::sync::Arc;

use hashbrown::HashSet;
use oxjsonld::{JsonLdErrorCode, JsonLdParseError, JsonLdParser};
use oxrdf::{BlankNodeRef, GraphName, Literal, NamedNodeRef, Quad, TermRef};
use serde_json::Value;

use super::json_gaps::{self, one_or_many};
use super::json_keys::UniqueKeys;
use super::text::{Quads, read_whole};
use crate::Error;

/// Without any base, the parser would silently leave out every triple that has a relative IRI.
const NO_BASE: &str = "no-base:/";

pub fn quads<'a>(text: impl Read) -> Result<Quads<'a>, Error> {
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
    // Written anew, so that the parser sees just what was checked.
    let text: Arc<[u8]> = document.to_string().into_bytes().into();
    let parser = || JsonLdParser::new().with_base_iri(NO_BASE).expect("an absolute IRI");
    let quads = parser().for_reader(Cursor::new(text.clone())).map(|quad| quad.map_err(explain));
    let all = parser().lenient().for_reader(Cursor::new(text)).map_while(Result::ok);
    let fault = std::iter::once_with(|| check_left_out(all)).filter_map(Result::err).map(Err);
    Ok(Box::new(quads.chain(fault)))
}

/// The strict parser leaves out, without a word, every triple with a malformed term. Of a key that the context does not
/// define, it leaves out the key but wrongly keeps what is said below it. `all` are the quads of a lenient reading.
fn check_left_out(all: impl Iterator<Item = Quad>) -> Result<(), Error> {
    let (mut described, mut undefined) = (HashSet::new(), Vec::new());
    let mut has_keys = false;
    for quad in all {
        has_keys = true;
        if quad.predicate.as_str().contains(':') {
            check_terms(&quad)?;
            described.insert(quad.subject.to_string());
            described.insert(quad.graph_name.to_string());
        } else if !quad.object.is_literal() {
            undefined.push((quad.predicate.into_string(), quad.object.to_string()));
        }
    }
    if has_keys && described.is_empty() {
        return Err(Error::unusable(
            "it is JSON, but says nothing in JSON-LD: no @context defines any of its keys",
        ));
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

fn check_kind(document: &Value) -> Result<(), Error> {
    if !one_or_many(document).iter().all(Value::is_object) {
        Err(Error::unusable("it is JSON, but no JSON-LD, which is an object or an array of objects"))
    } else if document.get("graphs").is_some() && document.get("@context").is_none() {
        Err(Error::unusable("it is OBO Graphs JSON, which is not read. Use the ontology's .owl or .obo file"))
    } else {
        Ok(())
    }
}
