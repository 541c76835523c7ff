//! The `#` lines before a table. They are YAML, but seldom valid after a spreadsheet has saved them, so only the plain block forms are read.

use std::collections::HashMap;

use super::columns::SSSOM;
use crate::axioms::{Fault, Prefixes, fault};

/// Those that need no declaration, beside the standard ones of OWL.
const BUILT_IN_PREFIXES: [(&str, &str); 3] = [
    ("skos", "http://www.w3.org/2004/02/skos/core#"),
    ("semapv", "https://w3id.org/semapv/vocab/"),
    ("sssom", SSSOM),
];

/// The lines, without their `#`.
pub struct Metadata<'a>(Vec<&'a str>);

impl<'a> Metadata<'a> {
    pub fn new(text: &'a str) -> Self {
        let texts =
            text.lines().filter_map(|line| Some(line.split_once('#')?.1.trim_end().trim_end_matches('"')));
        Self(texts.filter(|line| !line.is_empty()).collect())
    }

    pub fn prefixes(&self) -> Result<Prefixes, Fault> {
        let (mut prefixes, mut declared) = (Prefixes::default(), HashMap::new());
        BUILT_IN_PREFIXES.iter().for_each(|(name, namespace)| prefixes.declare(name, namespace));
        for line in self.entry("curie_map").into_iter().flat_map(|(_, below)| below) {
            let pair = line
                .split_once(": ")
                .ok_or_else(|| fault(format!("expected `prefix: IRI`, and not `{line}`")))?;
            let [name, namespace] = [pair.0, pair.1].map(unquoted);
            if declared.insert(name, namespace).is_some_and(|earlier| earlier != namespace) {
                return Err(fault(format!("the curie_map gives the prefix `{name}` two meanings")));
            }
            prefixes.declare(name, namespace);
        }
        Ok(prefixes)
    }

    /// The value of `key` as a field would have it: a list has `|` between its items.
    pub fn field(&self, key: &str) -> Option<String> {
        let (value, below) = self.entry(key)?;
        Some(match value.trim() {
            "" => Vec::from_iter(below.iter().map(|it| unquoted(item(it)))).join("|"),
            list if list.starts_with('[') => {
                Vec::from_iter(list.trim_matches(['[', ']']).split(',').map(unquoted)).join("|")
            }
            start => {
                let lines = [start].into_iter().chain(below.iter().map(|it| it.trim()));
                unquoted(&Vec::from_iter(lines).join(" ")).to_owned()
            }
        })
    }

    /// The keys and values that define each column of the table's own, by its name.
    pub fn extensions(&self) -> HashMap<&'a str, HashMap<&'a str, &'a str>> {
        let lines = self.entry("extension_definitions").map_or(&[][..], |(_, below)| below);
        let definitions = lines.chunk_by(|_, next| !is_item(next)).map(|lines| {
            let pairs = lines.iter().filter_map(|line| item(line).split_once(": "));
            HashMap::from_iter(pairs.map(|(key, value)| (key, unquoted(value))))
        });
        definitions.filter_map(|it| Some((*it.get("slot_name")?, it))).collect()
    }

    /// What follows `key:` in its line, and the lines that belong to it.
    fn entry(&self, key: &str) -> Option<(&'a str, &[&'a str])> {
        let indent = |line: &str| line.len() - line.trim_start().len();
        let value = |line: &'a str| line.trim_start().strip_prefix(key)?.trim_start().strip_prefix(':');
        let (at, value) = self.0.iter().enumerate().find_map(|(at, line)| Some((at, value(line)?)))?;
        let (own, below) = (indent(self.0[at]), &self.0[at + 1..]);
        let belongs = |line: &str| indent(line) > own || (key != "curie_map" && is_item(line));
        Some((value, &below[..below.iter().take_while(|line| belongs(line)).count()]))
    }
}

fn is_item(line: &str) -> bool {
    line.trim_start().starts_with("- ")
}

fn item(line: &str) -> &str {
    line.trim_start().trim_start_matches("- ").trim_start()
}

fn unquoted(text: &str) -> &str {
    text.trim().trim_matches(['"', '\''])
}
