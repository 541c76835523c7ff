//! The entities of an XML document's own DOCTYPE.

use std::borrow::Cow;

use hashbrown::HashMap;
use quick_xml::escape::{resolve_xml_entity, unescape_with};

/// The entities that a document has declared.
#[derive(Default)]
pub struct Entities {
    values: HashMap<String, String>,
    /// Those that are otherwise in an attribute, where line ends and tabs become spaces.
    spaced: HashMap<String, String>,
}

impl Entities {
    /// Takes those of a `doctype` that the scanner has written anew.
    pub fn declare(&mut self, doctype: &str) -> Result<(), String> {
        for declaration in doctype.split("<!ENTITY ").skip(1) {
            let (name, rest) = declaration.split_once(" \"").ok_or("an entity has no value")?;
            let written = rest.split('"').next().unwrap_or_default();
            let value = self.unescape(written.as_bytes())?.into_owned();
            if value.contains(['\n', '\r', '\t']) {
                // A CR here was written as a reference, and is no part of a line end.
                let spaced = self.attribute_value(written.replace('\r', " ").as_bytes())?;
                self.spaced.insert(name.to_owned(), spaced);
            }
            self.values.insert(name.to_owned(), value);
        }
        Ok(())
    }

    /// What a text with references stands for.
    pub fn unescape<'t>(&self, written: &'t [u8]) -> Result<Cow<'t, str>, String> {
        let written = str::from_utf8(written).map_err(|error| error.to_string())?;
        unescape_with(written, |name| self.value(name)).map_err(|error| error.to_string())
    }

    /// What the value of an attribute stands for. Its line ends are LF and CR LF.
    pub fn attribute_value(&self, written: &[u8]) -> Result<String, String> {
        let written = str::from_utf8(written).map_err(|error| error.to_string())?;
        let written = written.replace('\r', "").replace(['\n', '\t'], " ");
        let entity = |name: &str| self.spaced.get(name).map(String::as_str).or(self.value(name));
        unescape_with(&written, entity).map(Cow::into_owned).map_err(|error| error.to_string())
    }

    /// Whether any stands for another text in an attribute.
    pub fn has_spaced(&self) -> bool {
        !self.spaced.is_empty()
    }

    fn value(&self, name: &str) -> Option<&str> {
        resolve_xml_entity(name).or(self.values.get(name).map(String::as_str))
    }
}
