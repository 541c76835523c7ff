//! Tells the syntax of an ontology from its first bytes, since a file named `.owl` may be in any.

use quick_xml::events::Event;

use crate::{Error, Format};

/// How much of a document is looked at.
pub const START_BYTES: u64 = 64 << 10;

/// The format of the document that begins with `start` and was said to be in the `named` one.
pub fn format_of(start: &[u8], named: Format) -> Result<Format, Error> {
    if start.starts_with(b"\xff\xfe") || start.starts_with(b"\xfe\xff") {
        return Err(Error::unusable(
            "it is in UTF-16, which is not read. Convert it to UTF-8, as `iconv` does",
        ));
    }
    if !named.may_be_obo() {
        return Ok(named);
    }
    let text = String::from_utf8_lossy(start);
    let first = text
        .split(['\n', '\r'])
        .map(str::trim)
        .find(|line| !line.is_empty() && !line.starts_with(['#', '!']));
    let first = first.unwrap_or_default();
    let word_end = first.find(|it: char| !it.is_ascii_alphabetic() && !"@-_".contains(it));
    let (word, rest) = first.split_at(word_end.unwrap_or(first.len()));
    Ok(match (word, rest.trim_start().chars().next()) {
        ("Prefix" | "Ontology" | "Class" | "ObjectProperty", Some(':')) => Format::Manchester,
        ("Prefix" | "Ontology", Some('(') | None) => Format::Functional,
        ("@prefix" | "@base" | "_", _) => Format::Turtle,
        _ if word.eq_ignore_ascii_case("prefix") || word.eq_ignore_ascii_case("base") => Format::Turtle,
        ("", Some('<')) => return format_in_angle_brackets(&text, first, named),
        ("", Some('[')) if ["[Term]", "[Typedef]", "[Instance]"].iter().any(|it| first.starts_with(it)) => {
            Format::Obo
        }
        ("", Some('{' | '[')) => Format::JsonLd,
        (_, Some(':')) if !word.is_empty() => Format::Obo,
        _ => named,
    })
}

fn format_in_angle_brackets(text: &str, first_line: &str, named: Format) -> Result<Format, Error> {
    let is_iri = |inside: &str| inside.contains("://") && !inside.contains(char::is_whitespace);
    if !first_line.starts_with("<!") && first_line.split_once('>').is_some_and(|(inside, _)| is_iri(inside)) {
        return Ok(Format::Turtle);
    }
    let mut events = quick_xml::Reader::from_str(text);
    loop {
        match events.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                // RDF/XML may begin with any node, `owl:Ontology` too, but then has a name.
                let is_node = root
                    .attributes()
                    .with_checks(false)
                    .map_while(Result::ok)
                    .any(|it| matches!(it.key.local_name().into_inner(), b"about" | b"ID" | b"nodeID"));
                return match root.local_name().into_inner() {
                    b"Ontology" if !is_node => Ok(Format::OwlXml),
                    // Nearly any XML could be read as RDF/XML, and give triples that nobody meant.
                    _ if !text.contains("22-rdf-syntax-ns#") => {
                        Err(Error::unusable("it is XML that does not declare the namespace of RDF"))
                    }
                    _ => Ok(Format::RdfXml),
                };
            }
            Ok(Event::Eof) | Err(_) => {
                return Ok(if named == Format::OwlXml { named } else { Format::RdfXml });
            }
            Ok(_) => {}
        }
    }
}
