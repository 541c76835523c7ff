//! Refuses the valid JSON-LD that the parser is known to turn into wrong triples.
//!
//! - In an `@index` map it drops a context that does not propagate, such as that of a type (case c013), and so it does under `@nest`.
//!   Under a property that has a context of its own, it keeps such a context too long.
//! - It ignores the container that a property's own context gives that same property.
//! - It does not make a graph of every value of a `@graph` container.
//! - It makes a double of a number of 21 digits, which should be an integer.
//! - It makes no list of a `@set` where a list is due.
//! - It flattens the arrays of an explicit `@list`. Where a property's container is `@list`, it makes a list of a null `@value`.
//! - It gives no default language to the strings of a term whose `@type` is `@none`, and makes no list for one whose `@type` is `@json`.
//! - Where a property's container is a map, it takes the objects of an array for maps. In an `@id` map it drops an IRI that is a string.
//! - An integer beyond 64 bits reaches it as a double, and so perhaps rounded.
//!
//! Scopes are not followed, so a few documents are refused that would have been read well.

use hashbrown::HashSet;
use serde_json::Value;

use super::text::Position;
use crate::{Error, rdf_12};

pub fn check(document: &Value) -> Result<(), Error> {
    let mut features = Features::default();
    features.visit("", document, false);
    if let Some(number) = features.of_21_digits {
        return Err(Error::unusable(format!("{number:e} is not read. Write it as a string with a @type")));
    }
    if features.maps.contains("@id")
        || ["@annotation", "@reifies", "@triple"].iter().any(|it| features.keys.contains(it))
    {
        return Err(Error::unusable(rdf_12::refusal("a statement about a triple")));
    }
    let refuse =
        |what| Err(Error::unusable(format!("{what}. Expand the document first, or convert it to Turtle")));
    if let Some(term) = features.of_graphs.intersection(&features.keys).min() {
        return refuse(format!("a @graph container (`{term:.100}`) is not read"));
    }
    if let Some(term) = features.redefined.intersection(&features.keys).min() {
        return refuse(format!("a property that its own context defines anew (`{term:.100}`) is not read"));
    }
    let is_keyword = |term, keyword| term == keyword || features.aliases.contains(&(term, keyword));
    let sets = features.nested.iter().filter(|(_, inner)| is_keyword(inner, "@set")).map(|(outer, _)| *outer);
    if let Some(term) =
        sets.filter(|term| features.of_lists.contains(term) || is_keyword(term, "@list")).min()
    {
        return refuse(format!("a @set in a list (`{term:.100}`) is not read"));
    }
    if let Some(term) = features.untyped.intersection(&features.keys).min().filter(|_| features.has_language)
    {
        return refuse(format!(
            "the @type @none (`{term:.100}`) is not read together with a @language in a context"
        ));
    }
    if let Some(term) = features.of_json_lists.intersection(&features.keys).min() {
        return refuse(format!("the @type @json with a @list container (`{term:.100}`) is not read"));
    }
    if features.of_arrays.iter().any(|key| is_keyword(key, "@list")) {
        return refuse("an array in a @list is not read. Make it a @list too".into());
    }
    if let Some(term) = features.of_maps.intersection(&features.with_objects_in_array).min() {
        return refuse(format!("an array of objects in place of a map (`{term:.100}`) is not read"));
    }
    if let Some(term) = features.of_id_maps.intersection(&features.with_strings_in_object).min() {
        return refuse(format!("a string in an @id map (`{term:.100}`) is not read"));
    }
    let nulls = features.nulls.iter().filter(|(_, inner)| is_keyword(inner, "@value"));
    if let Some(term) = nulls.map(|(outer, _)| outer).filter(|term| features.of_lists.contains(*term)).min() {
        return refuse(format!("a null @value in a list (`{term:.100}`) is not read"));
    }
    let is_type =
        |term| features.strings.contains(term) || features.has_type_maps && features.keys.contains(term);
    let is_any_local = features.has_propagate_false || features.scoped.iter().any(is_type);
    let used = |terms| features.maps.intersection(terms).min();
    let nest = features.maps.iter().filter(|key| is_keyword(key, "@nest")).min();
    match used(&features.indexed).or(used(&features.scoped)).or(nest) {
        Some(term) if is_any_local => refuse(format!(
            "an @index map, @nest or a property's own context (`{term:.100}`) is not read together with a type's own \
             context or @propagate"
        )),
        _ => Ok(()),
    }
}

/// Refuses the integers that would lose digits. `text` is valid JSON.
pub fn check_integers(text: &str) -> Result<(), Error> {
    let digits = |number: &str| {
        let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    let tokens = regex::Regex::new(r#""(?:[^"\\]|\\.)*"|[-0-9][-+.0-9eE]{15,}"#).expect("a valid pattern");
    for token in tokens.find_iter(text) {
        if let (Err(_), Err(_), Ok(double)) =
            (token.as_str().parse::<i64>(), token.as_str().parse::<u64>(), token.as_str().parse::<f64>())
            && (2f64.powi(53)..1e21).contains(&double.abs())
            && digits(token.as_str()) != digits(&format!("{double:e}"))
        {
            let mut position = Position::default();
            position.advance(&text.as_bytes()[..token.start()]);
            let number = token.as_str();
            return Err(
                position.error(format!("{number:.100} would be rounded. Write it as a string with a @type"))
            );
        }
    }
    Ok(())
}

pub fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

#[derive(Default)]
struct Features<'a> {
    of_21_digits: Option<f64>,
    has_propagate_false: bool,
    has_type_maps: bool,
    has_language: bool,
    /// The terms whose `@type` is `@none`, and those of lists whose `@type` is `@json`.
    untyped: HashSet<&'a str>,
    of_json_lists: HashSet<&'a str>,
    /// The terms that bring a context of their own.
    scoped: HashSet<&'a str>,
    /// Those among them that this context defines anew.
    redefined: HashSet<&'a str>,
    /// The terms whose container is `@index`, `@graph`, and `@list`.
    indexed: HashSet<&'a str>,
    of_graphs: HashSet<&'a str>,
    of_lists: HashSet<&'a str>,
    /// The terms whose container is any map, and an `@id` map.
    of_maps: HashSet<&'a str>,
    of_id_maps: HashSet<&'a str>,
    /// Outside contexts: the keys that have an object in an array, and those that have a string in an object.
    with_objects_in_array: HashSet<&'a str>,
    with_strings_in_object: HashSet<&'a str>,
    /// Each term that stands for a keyword, with that keyword.
    aliases: HashSet<(&'a str, &'a str)>,
    /// Outside contexts: each key, with each key of an object below it.
    nested: HashSet<(&'a str, &'a str)>,
    /// Those among them whose value is null.
    nulls: HashSet<(&'a str, &'a str)>,
    /// Outside contexts: the keys that have an array in an array.
    of_arrays: HashSet<&'a str>,
    /// Outside contexts: all keys, those whose values are objects, and all strings.
    keys: HashSet<&'a str>,
    maps: HashSet<&'a str>,
    strings: HashSet<&'a str>,
}

impl<'a> Features<'a> {
    fn note_container(&mut self, term: &'a str, container: &str, definition: &Value) {
        let sets: &mut [&mut HashSet<_>] = match container {
            "@index" => &mut [&mut self.of_maps, &mut self.indexed],
            "@id" => &mut [&mut self.of_maps, &mut self.of_id_maps],
            "@type" | "@language" => &mut [&mut self.of_maps],
            "@graph" => &mut [&mut self.of_graphs],
            "@list" if definition["@type"] == "@json" => &mut [&mut self.of_json_lists],
            "@list" => &mut [&mut self.of_lists],
            _ => &mut [],
        };
        sets.iter_mut().for_each(|set| _ = set.insert(term));
    }

    /// The recursion is as deep as the document, which `serde_json` limits.
    fn visit(&mut self, key: &'a str, value: &'a Value, is_in_context: bool) {
        if !is_in_context {
            self.keys.insert(key);
        }
        match value {
            Value::String(text) => {
                self.has_type_maps |= key == "@container" && text == "@type";
                self.has_language |= is_in_context && key == "@language";
                if !is_in_context {
                    self.strings.insert(text);
                } else if text.starts_with('@') {
                    self.aliases.insert((key, text));
                }
            }
            Value::Number(number) => {
                let number = number.as_f64().filter(|it| (1e20..1e21).contains(&it.abs()));
                self.of_21_digits = self.of_21_digits.or(number);
            }
            Value::Bool(false) => self.has_propagate_false |= key == "@propagate",
            Value::Array(items) => {
                if !is_in_context && items.iter().any(Value::is_array) {
                    self.of_arrays.insert(key);
                }
                if !is_in_context && items.iter().any(Value::is_object) {
                    self.with_objects_in_array.insert(key);
                }
                items.iter().for_each(|item| self.visit(key, item, is_in_context));
            }
            Value::Object(entries) => {
                let containers = one_or_many(&value["@container"]);
                if !is_in_context {
                    self.maps.insert(key);
                    if entries.values().flat_map(one_or_many).any(Value::is_string) {
                        self.with_strings_in_object.insert(key);
                    }
                    self.nested.extend(entries.keys().map(|inner| (key, inner.as_str())));
                    let nulls = entries.iter().filter(|(_, value)| value.is_null());
                    self.nulls.extend(nulls.map(|(inner, _)| (key, inner.as_str())));
                } else if entries.contains_key("@context") {
                    self.scoped.insert(key);
                    if one_or_many(&value["@context"]).iter().any(|context| context.get(key).is_some()) {
                        self.redefined.insert(key);
                    }
                }
                for container in containers.iter().filter(|_| is_in_context).filter_map(Value::as_str) {
                    self.note_container(key, container, value);
                }
                if is_in_context && value["@type"] == "@none" {
                    self.untyped.insert(key);
                }
                if is_in_context && let Some(keyword) = value["@id"].as_str().filter(|it| it.starts_with('@'))
                {
                    self.aliases.insert((key, keyword));
                }
                for (key, value) in entries {
                    self.visit(key, value, is_in_context || key == "@context");
                }
            }
            _ => {}
        }
    }
}
