//! Reads JSON and JSON Lines. If an iterator begins with plain names and a `[*]`, only one element of that array is held at a time.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io::BufRead;
use std::sync::Arc;

use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;
use serde_json_path::JsonPath;

use super::row::Row;
use super::table::{BATCH_BYTES, BATCH_ROWS, Batch, Table, TakeBatch};
use super::{Error, Result, bad};
use crate::xsd::{plain_number, spelling_of};

/// The rows of one record are numbered in the bits above those of the record's number.
const RECORD_BITS: u32 = 40;

/// What leads from a record to its rows, and from a row to the values of each reference.
struct Paths {
    rows: JsonPath,
    references: Vec<JsonPath>,
    /// What a record is called.
    word: &'static str,
}

struct Records<'a> {
    table: &'a Table,
    paths: Arc<Paths>,
    /// Each with its number in the file.
    texts: Vec<(usize, Box<str>)>,
    bytes: usize,
}

fn parsed(path: &str) -> Result<JsonPath> {
    JsonPath::parse(path).or_else(|error| bad(format!("{path:?} is no JSONPath: {error}")))
}

/// The older vocabulary has names without `$.` before them.
fn reference(table: &Table, text: &str) -> Result<JsonPath> {
    if text.starts_with('$') || !table.is_older {
        return parsed(text);
    }
    parsed(&format!("$.{text}")).or_else(|_| parsed(&format!("$[{}]", Value::from(text))))
}

/// The names that lead to an array, and what follows its `[*]`.
fn streamed(iterator: &str) -> Option<(Vec<&str>, &str)> {
    let (names, rest) = iterator.strip_prefix('$')?.split_once("[*]")?;
    let names = Vec::from_iter(names.split('.'));
    let is_plain = |name: &&str| !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || it == '_');
    (names[0].is_empty() && names[1..].iter().all(is_plain) && !rest.contains('$'))
        .then(|| (names[1..].into(), rest))
}

pub fn read<'a>(
    table: &'a Table,
    iterator: &str,
    mut text: impl BufRead,
    has_lines: bool,
    take: TakeBatch<'_, 'a>,
) -> Result<()> {
    let (whole, array) = (parsed(iterator)?, streamed(iterator).filter(|_| !has_lines));
    let paths = Arc::new(Paths {
        rows: array.as_ref().map_or(Ok(whole), |(_, rest)| parsed(&format!("${rest}")))?,
        references: table.references.iter().map(|it| reference(table, it)).collect::<Result<_>>()?,
        word: if has_lines { "line" } else { "element" },
    });
    let new = || Records { table, paths: paths.clone(), texts: Vec::new(), bytes: 0 };
    let (mut batch, mut number, mut is_wanted) = (new(), 0, true);
    let mut push = |text: Box<str>| {
        (number, batch.bytes) = (number + 1, batch.bytes + text.len());
        batch.texts.extend((!text.trim().is_empty()).then_some((number, text)));
        if batch.texts.len() >= BATCH_ROWS || batch.bytes >= BATCH_BYTES {
            is_wanted = take(Box::new(std::mem::replace(&mut batch, new())));
        }
        is_wanted
    };
    if let Some((names, _)) = array {
        let mut document = serde_json::Deserializer::from_reader(text);
        let walked = Elements { names: &names, push: &RefCell::new(&mut push) }.deserialize(&mut document);
        match walked.and_then(|()| document.end()) {
            Err(error) if error.is_io() => return Err(Error::Io(error.into())),
            Err(error) if is_wanted => return bad(error.to_string()),
            _ => {}
        }
    } else {
        let mut bytes = Vec::new();
        while if has_lines { text.read_until(b'\n', &mut bytes) } else { text.read_to_end(&mut bytes) }? > 0 {
            let Ok(record) = String::from_utf8(std::mem::take(&mut bytes)) else {
                return bad("it is not UTF-8");
            };
            if !push(record.into()) {
                break;
            }
        }
        if number == 0 && !has_lines {
            return bad("it is empty");
        }
    }
    take(Box::new(batch));
    Ok(())
}

/// Follows some `names`, and hands on the elements of what they lead to.
#[derive(Clone, Copy)]
struct Elements<'a, 'p> {
    names: &'a [&'a str],
    push: &'a RefCell<&'p mut dyn FnMut(Box<str>) -> bool>,
}

impl Elements<'_, '_> {
    fn push<E: de::Error>(self, element: Box<RawValue>) -> Result<(), E> {
        if (self.push.borrow_mut())(element.into()) { Ok(()) } else { Err(E::custom("no more is wanted")) }
    }
}

impl<'de> DeserializeSeed<'de> for Elements<'_, '_> {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        from.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Elements<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an array or an object, as the iterator says")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        while let Some(element) = elements.next_element()? {
            if self.names.is_empty() {
                self.push(element)?;
            }
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(key) = members.next_key::<String>()? {
            match self.names.split_first() {
                None => self.push(members.next_value()?)?,
                Some((name, names)) if *name == key => members.next_value_seed(Self { names, ..self })?,
                Some(_) => _ = members.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }
}

/// The text of each number of a record that has been parsed to a double, by the address of its value.
type Written<'a> = HashMap<*const Value, &'a str>;

/// Whether it may have a number with more digits than a double keeps, or one that is too small for it.
fn may_be_rounded(text: &str) -> bool {
    let mut runs = text.as_bytes().split(|it| !matches!(it, b'0'..=b'9' | b'.' | b'e' | b'E' | b'-'));
    runs.any(|run| {
        run.len() > f64::DIGITS as usize
            || matches!(run, [.., b'e' | b'E', b'-', _, _, _] | [.., b'e' | b'E', b'-', _, _, _, _])
    })
}

fn has_double(value: &Value) -> bool {
    match value {
        Value::Array(values) => values.iter().any(has_double),
        Value::Object(members) => members.values().any(has_double),
        _ => value.is_f64(),
    }
}

/// Walks a `value` beside the `text` from which it has been parsed.
fn note_written<'a>(value: &Value, text: &'a str, written: &mut Written<'a>) -> serde_json::Result<()> {
    match value {
        _ if !has_double(value) => {}
        Value::Array(values) => {
            for (value, text) in values.iter().zip(serde_json::from_str::<Vec<&RawValue>>(text)?) {
                note_written(value, text.get(), written)?;
            }
        }
        Value::Object(members) => {
            for (name, text) in serde_json::from_str::<HashMap<String, &RawValue>>(text)? {
                members.get(&name).map_or(Ok(()), |value| note_written(value, text.get(), written))?;
            }
        }
        _ => _ = written.insert(value, text.trim()),
    }
    Ok(())
}

impl Records<'_> {
    fn push(&self, value: &Value, written: &Written, row: &mut Row) -> Result<()> {
        let nulls = &self.table.nulls;
        match value {
            Value::Null => {}
            Value::String(text) => row.push(text, "", nulls),
            Value::Bool(truth) => row.push(&truth.to_string(), "boolean", nulls),
            Value::Number(number) if !number.is_f64() => row.push(&number.to_string(), "integer", nulls),
            Value::Number(number) => {
                let short = spelling_of(number.as_f64().expect("it is one"));
                match written.get(&std::ptr::from_ref(value)) {
                    Some(&text) if text != "-0" && !text.contains(['.', 'e', 'E']) => {
                        row.push(text, "integer", nulls)
                    }
                    Some(&text) if plain_number(text) != plain_number(&short) => {
                        row.push(text, "double", nulls)
                    }
                    _ => row.push(&short, "double", nulls),
                }
            }
            Value::Array(values) if self.table.is_older => {
                values.iter().try_for_each(|it| self.push(it, written, row))?
            }
            Value::Array(_) => return bad("it is an array. For its elements, add [*] to the reference"),
            Value::Object(_) => return bad("it is an object, and no value"),
        }
        Ok(())
    }
}

impl Batch for Records<'_> {
    fn records(&self) -> usize {
        self.texts.len()
    }

    fn rows(
        &self,
        record: usize,
        number: u64,
        row: &mut Row,
        take: &mut dyn FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let (text, mut written) = (&*self.texts[record].1, Written::new());
        let record: Value = serde_json::from_str(text).or_else(|error| bad(error.to_string()))?;
        if has_double(&record) && may_be_rounded(text) {
            note_written(&record, text, &mut written).or_else(|error| bad(error.to_string()))?;
        }
        for (within, node) in (0_u64..).zip(self.paths.rows.query(&record)) {
            if within >> (u64::BITS - RECORD_BITS) > 0 {
                return bad(
                    "it has too many rows. Let the iterator begin with the names of an array and [*]",
                );
            }
            row.begin(within << RECORD_BITS | number);
            for (path, name) in self.paths.references.iter().zip(&self.table.references) {
                let pushed =
                    path.query(node).into_iter().try_for_each(|value| self.push(value, &written, row));
                pushed.map_err(|error| error.at(format_args!("column {name:?}")))?;
                row.end_reference();
            }
            take(row)?;
        }
        Ok(())
    }

    fn place(&self, record: usize) -> String {
        format!("{} {}", self.paths.word, self.texts[record].0)
    }
}
