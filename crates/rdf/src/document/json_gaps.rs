//! Refuses the valid JSON-LD that the parser is known to turn into wrong triples.
//!
//! - In an `@index` map it drops a context that does not propagate, such as that of a type (case c013).
//!   Under a property that has a context of its own, it keeps such a context too long.
//! - It ignores the container that a property's own context gives that same property.
//! - It does not make a graph of every value of a `@graph` container.
//! - It makes a double of a number of 21 digits, which should be an integer.
//!
//! Scopes are not followed, so a few documents are refused that would have been read well.

use hashbrown::HashSet;
use serde_json::Value;

use crate::Error;

pub fn check(document: &Value) -> Result<(), Error> {
    let mut features = Features::default();
    features.visit("", document, false);
    if let Some(number) = features.of_21_digits {
        return Err(Error::unusable(format!("{number:e} is not read. Write it as a string with a @type")));
    }
    let refuse =
        |what| Err(Error::unusable(format!("{what}. Expand the document first, or convert it to Turtle")));
    if let Some(term) = features.of_graphs.intersection(&features.keys).min() {
        return refuse(format!("a @graph container (`{term:.100}`) is not read"));
    }
    if let Some(term) = features.redefined.intersection(&features.keys).min() {
        return refuse(format!("a property that its own context defines anew (`{term:.100}`) is not read"));
    }
    let is_type =
        |term| features.strings.contains(term) || features.has_type_maps && features.keys.contains(term);
    let is_any_local = features.has_propagate_false || features.scoped.iter().any(is_type);
    let used = |terms| features.maps.intersection(terms).min();
    match used(&features.indexed).or(used(&features.scoped)) {
        Some(term) if is_any_local => refuse(format!(
            "an @index map or a property's own context (`{term:.100}`) is not read together with a type's own \
             context or @propagate"
        )),
        _ => Ok(()),
    }
}

fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

#[derive(Default)]
struct Features<'a> {
    of_21_digits: Option<f64>,
    has_propagate_false: bool,
    has_type_maps: bool,
    /// The terms that bring a context of their own.
    scoped: HashSet<&'a str>,
    /// Those among them that this context defines anew.
    redefined: HashSet<&'a str>,
    /// The terms whose container is `@index`, and `@graph`.
    indexed: HashSet<&'a str>,
    of_graphs: HashSet<&'a str>,
    /// Outside contexts: all keys, those whose values are objects, and all strings.
    keys: HashSet<&'a str>,
    maps: HashSet<&'a str>,
    strings: HashSet<&'a str>,
}

impl<'a> Features<'a> {
    /// The recursion is as deep as the document, which `serde_json` limits.
    fn visit(&mut self, key: &'a str, value: &'a Value, is_in_context: bool) {
        if !is_in_context {
            self.keys.insert(key);
        }
        match value {
            Value::String(text) => {
                self.has_type_maps |= key == "@container" && text == "@type";
                if !is_in_context {
                    self.strings.insert(text);
                }
            }
            Value::Number(number) => {
                let number = number.as_f64().filter(|it| (1e20..1e21).contains(&it.abs()));
                self.of_21_digits = self.of_21_digits.or(number);
            }
            Value::Bool(false) => self.has_propagate_false |= key == "@propagate",
            Value::Array(items) => items.iter().for_each(|item| self.visit(key, item, is_in_context)),
            Value::Object(entries) => {
                let containers = one_or_many(&value["@container"]);
                if !is_in_context {
                    self.maps.insert(key);
                } else if entries.contains_key("@context") {
                    self.scoped.insert(key);
                    if one_or_many(&value["@context"]).iter().any(|context| context.get(key).is_some()) {
                        self.redefined.insert(key);
                    }
                }
                if is_in_context && containers.iter().any(|it| it == "@index") {
                    self.indexed.insert(key);
                }
                if is_in_context && containers.iter().any(|it| it == "@graph") {
                    self.of_graphs.insert(key);
                }
                for (key, value) in entries {
                    self.visit(key, value, is_in_context || key == "@context");
                }
            }
            _ => {}
        }
    }
}
