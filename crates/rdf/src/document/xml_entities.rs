//! The entities of an XML document's own DOCTYPE.

use std::borrow::Cow;

use hashbrown::HashMap;
use quick_xml::escape::{resolve_xml_entity, unescape_with};

/// The entities that a document has declared.
#[derive(Default)]
pub struct Entities(HashMap<String, String>);

impl Entities {
    /// Takes those of a `doctype` that has passed the scanner.
    pub fn declare(&mut self, doctype: &str) -> Result<(), String> {
        for (name, rest) in entities(doctype) {
            // An external entity is never opened, and so stays undeclared.
            if let Some((value, _)) = rest.trim_start().strip_prefix('"').and_then(|it| it.split_once('"')) {
                let value = self.unescape(value.as_bytes())?.into_owned();
                self.0.insert(name.to_owned(), value);
            }
        }
        Ok(())
    }

    pub fn unescape<'t>(&self, written: &'t [u8]) -> Result<Cow<'t, str>, String> {
        let entity = |name: &str| resolve_xml_entity(name).or(self.0.get(name).map(String::as_str));
        let written = str::from_utf8(written).map_err(|error| error.to_string())?;
        unescape_with(written, entity).map_err(|error| error.to_string())
    }
}

/// Rewrites `<!ENTITY name 'value'>`, since the parser knows only the other quotes.
pub fn with_double_quotes(doctype: &str) -> String {
    let rewrite = |declaration: &str| {
        let (name, rest) =
            declaration.split_once('\'').filter(|it| it.0.starts_with("!ENTITY") && !it.0.contains('"'))?;
        let (value, rest) = rest.split_once('\'')?;
        Some(format!("{name}\"{}\"{rest}", value.replace('"', "&#34;")))
    };
    doctype.split_inclusive('<').map(|part| rewrite(part).unwrap_or_else(|| part.to_owned())).collect()
}

/// Each entity's name, and the rest of its declaration.
fn entities(doctype: &str) -> impl Iterator<Item = (&str, &str)> {
    doctype.split('<').filter_map(|declaration| {
        let declaration = declaration.strip_prefix("!ENTITY")?.trim_start();
        let declaration = declaration.strip_prefix('%').unwrap_or(declaration).trim_start();
        declaration.split_once(|character: char| character.is_ascii_whitespace())
    })
}
