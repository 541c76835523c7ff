//! Rewrites the RDF/XML that the parser would refuse or misread into what it reads rightly: a relative `xml:base`, an empty
//! `xml:lang`, attributes without a prefix, white space that entities bring into attributes, and XML literals.

use oxiri::Iri;
use oxrdf::vocab::rdf;
use quick_xml::NsReader;
use quick_xml::escape::minimal_escape;
use quick_xml::events::{BytesStart, Event};

use super::xml_entities::Entities;
use super::xml_grammar::{Grammar, MAY_LACK_PREFIX, RDF};
use super::xml_literal::{XmlLiteral, written_attribute};

/// What the parser is given for `xml:lang=""`. It must be taken off the literals again.
pub const NO_LANGUAGE: &str = "x-tessera-none";
/// The prefix that is declared for the attributes that lack one.
const PREFIX: &str = "x-tessera-rdf";

#[derive(Default)]
pub struct Rewriter {
    grammar: Grammar,
    entities: Entities,
    depth: usize,
    /// The bases of the open elements, each with its depth.
    bases: Vec<(usize, Iri<String>)>,
    literal: Option<XmlLiteral>,
}

impl Rewriter {
    pub fn under(base: Option<Iri<String>>) -> Self {
        Self { bases: Vec::from_iter(base.map(|base| (usize::MAX, base))), ..Self::default() }
    }

    /// Checks the `event` that the `reader` has just read. `output` has its text, which may be replaced.
    pub fn take<R>(
        &mut self,
        event: &Event<'_>,
        reader: &NsReader<R>,
        output: &mut Vec<u8>,
    ) -> Result<(), String> {
        let needs = self.grammar.check(event, reader, &self.entities)?;
        if let Some(literal) = &mut self.literal
            && !(matches!(event, Event::End(_)) && literal.is_at_top())
        {
            let text = literal.text_of(event, reader, &self.entities)?;
            *output = minimal_escape(&text).as_bytes().to_vec();
            return Ok(());
        }
        match event {
            Event::DocType(_) => {
                self.entities.declare(str::from_utf8(output).map_err(|error| error.to_string())?)?
            }
            Event::Start(tag) | Event::Empty(tag) => {
                self.depth += 1;
                self.literal = needs.literal.then(XmlLiteral::default);
                let must_change =
                    needs.literal || needs.prefixes || (self.entities.has_spaced() && tag.contains(&b'&'));
                if (must_change || tag.windows(4).any(|it| it == b"xml:"))
                    && let Some(tag) = self.rewritten(tag, must_change, needs.prefixes)?
                {
                    let end = if matches!(event, Event::Start(_)) { ">" } else { "/>" };
                    *output = format!("<{tag}{end}").into_bytes();
                }
            }
            _ => {}
        }
        if let Event::End(_) | Event::Empty(_) = event {
            self.bases.pop_if(|(depth, _)| *depth == self.depth);
            self.depth -= 1;
            self.literal = None;
        }
        Ok(())
    }

    /// The name and the attributes, if any of those must change.
    fn rewritten(
        &mut self,
        tag: &BytesStart<'_>,
        mut is_changed: bool,
        needs_prefixes: bool,
    ) -> Result<Option<String>, String> {
        let text = |name| str::from_utf8(name).map_err(|error| error.to_string());
        let mut attributes =
            Vec::from_iter(needs_prefixes.then(|| (format!("xmlns:{PREFIX}"), RDF.to_owned())));
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute.map_err(|error| error.to_string())?;
            let (mut name, mut value) =
                (text(attribute.key.0)?.to_owned(), self.entities.attribute_value(&attribute.value)?);
            if needs_prefixes && MAY_LACK_PREFIX.contains(&name.as_str()) {
                name = format!("{PREFIX}:{name}");
            }
            match (name.as_str(), self.bases.last()) {
                ("xml:lang", _) if value.eq_ignore_ascii_case(NO_LANGUAGE) => {
                    return Err(format!("the language {NO_LANGUAGE} is reserved"));
                }
                ("xml:lang", _) if value.is_empty() => (value, is_changed) = (NO_LANGUAGE.into(), true),
                ("xml:base", outer) => {
                    let base = outer.map_or_else(|| Iri::parse(value.clone()), |(_, it)| it.resolve(&value));
                    let base = base.map_err(|error| {
                        format!("the xml:base `{value:.100}` gives no absolute IRI: {error}")
                    })?;
                    is_changed |= *base != value;
                    value = base.to_string();
                    self.bases.push((self.depth, base));
                }
                // The grammar allows no other attribute of that name beside it.
                _ if self.literal.is_some() && !name.starts_with("xml") && name.ends_with(":parseType") => {
                    (name, value) =
                        (name.replace(":parseType", ":datatype"), rdf::XML_LITERAL.as_str().into());
                }
                _ => {}
            }
            attributes.push((name, value));
        }
        let written = attributes.iter().map(|(name, value)| written_attribute(name, value));
        is_changed.then(|| Ok(text(tag.name().0)?.to_owned() + &String::from_iter(written))).transpose()
    }
}
