//! The content of `rdf:parseType="Literal"`, as [exclusive canonical XML](https://www.w3.org/TR/xml-exc-c14n/) with comments.

use std::collections::BTreeMap;

use quick_xml::NsReader;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::{QName, ResolveResult};

use super::xml_entities::Entities;

/// For each open element, the namespaces that have been written for it, by their prefixes.
#[derive(Default)]
pub struct XmlLiteral(Vec<BTreeMap<String, String>>);

impl XmlLiteral {
    /// Whether an end tag is now that of the property.
    pub fn is_at_top(&self) -> bool {
        self.0.is_empty()
    }

    /// The canonical text of the `event` that the `reader` has just read.
    pub fn text_of<R>(
        &mut self,
        event: &Event<'_>,
        reader: &NsReader<R>,
        entities: &Entities,
    ) -> Result<String, String> {
        let escaped = |text: &str| {
            text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('\r', "&#xD;")
        };
        Ok(match event {
            Event::Start(tag) => self.start(tag, reader, entities)?,
            Event::Empty(tag) => self.start(tag, reader, entities)? + &self.end(tag.name())?,
            Event::End(tag) => self.end(tag.name())?,
            Event::Text(written) => escaped(&entities.unescape(text(written)?.as_bytes())?),
            Event::CData(written) => escaped(&text(written)?),
            Event::Comment(comment) => format!("<!--{}-->", text(comment)?),
            Event::PI(instruction) => match text(instruction.content())?.trim_ascii_start() {
                "" => format!("<?{}?>", text(instruction.target())?),
                content => format!("<?{} {content}?>", text(instruction.target())?),
            },
            Event::Decl(_) | Event::DocType(_) | Event::Eof => {
                return Err("a declaration is out of place".into());
            }
        })
    }

    fn start<R>(
        &mut self,
        tag: &BytesStart<'_>,
        reader: &NsReader<R>,
        entities: &Entities,
    ) -> Result<String, String> {
        let (mut used, mut attributes) = (BTreeMap::new(), BTreeMap::new());
        let mut note = |name: QName<'_>, namespace: ResolveResult<'_>| {
            let prefix = text(name.prefix().map_or(&[][..], |it| it.into_inner()))?;
            let namespace = match namespace {
                ResolveResult::Bound(it) => entities.attribute_value(it.0)?,
                ResolveResult::Unbound => String::new(),
                ResolveResult::Unknown(_) => {
                    return Err(format!("the prefix {prefix:.100}: is not declared"));
                }
            };
            used.insert(prefix, namespace.clone());
            Ok(namespace)
        };
        note(tag.name(), reader.resolve_element(tag.name()).0)?;
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute.map_err(|error| error.to_string())?;
            let (name, (namespace, local)) = (attribute.key, reader.resolve_attribute(attribute.key));
            if name.as_namespace_binding().is_none() {
                let namespace = if name.prefix().is_some() { note(name, namespace)? } else { String::new() };
                let written = written_attribute(&text(name.0)?, &entities.attribute_value(&attribute.value)?);
                if attributes.insert((namespace, text(local.as_ref())?), written).is_some() {
                    return Err("an attribute is repeated".into());
                }
            }
        }
        used.retain(|prefix, namespace| {
            let above = self.0.iter().rev().find_map(|written| written.get(prefix));
            prefix != "xml" && above.map_or("", String::as_str) != namespace
        });
        let namespaces = String::from_iter(used.iter().map(|(prefix, namespace)| {
            written_attribute(
                &["xmlns", if prefix.is_empty() { "" } else { ":" }, prefix].concat(),
                namespace,
            )
        }));
        self.0.push(used);
        Ok(format!("<{}{namespaces}{}>", text(tag.name().0)?, String::from_iter(attributes.into_values())))
    }

    fn end(&mut self, name: QName<'_>) -> Result<String, String> {
        self.0.pop();
        Ok(format!("</{}>", text(name.0)?))
    }
}

/// The scanner's line ends are LF and CR LF.
fn text(written: &[u8]) -> Result<String, String> {
    Ok(str::from_utf8(written).map_err(|error| error.to_string())?.replace('\r', ""))
}

/// With a space before it.
pub fn written_attribute(name: &str, value: &str) -> String {
    let signs =
        [("&", "&amp;"), ("<", "&lt;"), ("\"", "&quot;"), ("\t", "&#x9;"), ("\n", "&#xA;"), ("\r", "&#xD;")];
    let value = signs.iter().fold(value.to_owned(), |value, (sign, escape)| value.replace(sign, escape));
    format!(" {name}=\"{value}\"")
}
