//! Makes the terms of one row, as N-Triples writes them.

use std::borrow::Cow;
use std::fmt::Write;

use oxrdf::{Literal, LiteralRef, NamedNodeRef};
use oxsdatatypes::{
    Date, DateTime, DayTimeDuration, Duration, GDay, GMonth, GMonthDay, GYear, GYearMonth, Time,
    YearMonthDuration,
};

use super::row::{Row, Texts};
use super::{Result, bad};
use crate::xsd::{XSD, integer_range, is_double, is_exact, is_integer_in, plain_number};

/// The most strings that one template may give for one row.
const CHOICES_MAX: usize = 1 << 20;

/// Where some strings come from. A reference is a number among those of its table.
#[derive(Clone)]
pub enum Expression {
    Constant(String),
    Reference(usize),
    Template(Vec<Part>),
}

#[derive(Clone)]
pub enum Part {
    Text(String),
    Reference(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub enum TermType {
    Iri,
    Uri,
    UnsafeIri,
    BlankNode,
    Literal,
}

#[derive(Clone)]
pub enum TermMap {
    /// It is empty for the default graph.
    Constant(String),
    /// A blank node whose label is this and the row's number.
    OfRow(String),
    Blank(Expression),
    /// It `is_safe` if no value can make it invalid or relative.
    Iri {
        expression: Expression,
        term_type: TermType,
        base: Option<String>,
        is_safe: bool,
    },
    Literal {
        expression: Expression,
        suffix: Suffix,
    },
}

#[derive(Clone)]
pub enum Suffix {
    /// That of the value's own datatype.
    Natural,
    Language(Expression),
    Datatype(Expression, Option<String>),
}

/// A value that cannot be mapped, and the reference from which it has come.
pub struct Fault(pub Option<usize>, pub String);

/// Room for the strings that terms are made of.
pub type Spare = [Texts; 2];

impl Expression {
    /// Fills `out` with its strings. The values in a template are escaped as this `term_type` needs.
    pub fn evaluate(&self, row: &Row, term_type: TermType, out: &mut Texts) -> Result<(), Fault> {
        out.clear();
        match self {
            Self::Constant(text) => out.push(text),
            Self::Reference(reference) => row.of(*reference).for_each(|at| out.push(row.values.get(at))),
            Self::Template(parts) => {
                let choices =
                    |part: &Part| if let Part::Reference(it) = part { row.of(*it).len() } else { 1 };
                let count = parts.iter().map(choices).fold(1, usize::saturating_mul);
                if count > CHOICES_MAX {
                    return Err(self.fault(format!("a template has over {CHOICES_MAX} choices of values")));
                }
                for mut choice in 0..count {
                    for part in parts {
                        match part {
                            Part::Text(text) => out.text.push_str(text),
                            Part::Reference(reference) => {
                                let values = row.of(*reference);
                                let at = if count == 1 { 0 } else { choice % values.len() };
                                choice = if count == 1 { 0 } else { choice / values.len() };
                                escape(row.values.get(values.start + at), term_type, &mut out.text);
                            }
                        }
                    }
                    out.end();
                }
            }
        }
        Ok(())
    }

    /// The datatype that one of its strings has by itself, as [`Row::datatypes`] names it.
    pub fn datatype_of(&self, position: usize, row: &Row) -> &'static str {
        if let Self::Reference(it) = self { row.datatypes[row.of(*it).start + position] } else { "" }
    }

    fn fault(&self, message: String) -> Fault {
        let first = |parts: &[Part]| {
            parts.iter().find_map(|it| if let Part::Reference(it) = it { Some(*it) } else { None })
        };
        match self {
            Self::Constant(_) => Fault(None, message),
            Self::Reference(reference) => Fault(Some(*reference), message),
            Self::Template(parts) => Fault(first(parts), message),
        }
    }

    /// Whether its values, once escaped, lie after the host of an absolute IRI.
    fn is_safe_iri(&self) -> bool {
        let Self::Template(parts) = self else { return false };
        let texts = parts.iter().map(|it| if let Part::Text(text) = it { text.as_str() } else { "z" });
        let rest = texts.clone().next().and_then(|start| start.split_once(':')).map(|it| it.1);
        let is_after_host = |rest: &str| match rest.strip_prefix("//") {
            Some(host) => host.contains(['/', '?', '#']),
            None => !rest.is_empty() && rest != "/",
        };
        rest.is_some_and(is_after_host) && NamedNodeRef::new(&String::from_iter(texts)).is_ok()
    }
}

/// Leaves what RFC 3987 calls unreserved, or for a URI what RFC 3986 does.
fn escape(value: &str, term_type: TermType, out: &mut String) {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
    if !matches!(term_type, TermType::Iri | TermType::Uri) || value.bytes().all(is_plain) {
        return out.push_str(value);
    }
    for letter in value.chars() {
        let is_international = matches!(letter as u32, 0xA0..=0xD7FF | 0xF900..=0xFDCF | 0xFDF0..=0xFFEF)
            || (matches!(letter as u32, 0x1_0000..=0xD_FFFF | 0xE_1000..=0xE_FFFF)
                && letter as u32 & 0xFFFF < 0xFFFE);
        if (letter.is_ascii() && is_plain(letter as u8)) || (is_international && term_type == TermType::Iri) {
            out.push(letter);
        } else {
            letter.encode_utf8(&mut [0; 4]).bytes().for_each(|byte| _ = write!(out, "%{byte:02X}"));
        }
    }
}

fn absolute<'a>(iri: &'a str, base: Option<&str>) -> Result<Cow<'a, str>, String> {
    let Err(error) = NamedNodeRef::new(iri) else { return Ok(iri.into()) };
    match base.map(|base| format!("{base}{iri}")) {
        Some(whole) if NamedNodeRef::new(&whole).is_ok() => Ok(whole.into()),
        Some(_) => Err(format!("{iri:.200?} is no IRI ({error})")),
        None => Err(format!("{iri:.200?} is no IRI ({error}), and the mapping has no @base")),
    }
}

fn check_language(tag: &str) -> Result<(), String> {
    let checked = Literal::new_language_tagged_literal("", tag);
    checked.map(drop).map_err(|_| format!("{tag:.200?} is no language tag"))
}

/// With a `T`, and with the minutes of its zone, which SQL leaves out.
fn date_time(text: &str) -> Option<(String, DateTime)> {
    let text = text.replacen(' ', "T", 1);
    let has_short_zone = matches!(text.as_bytes(), [.., b'+' | b'-', _, _]);
    let text = if has_short_zone { text + ":00" } else { text };
    text.parse().ok().map(|time| (text, time))
}

/// The spelling that XML Schema has for a `value` of this datatype, if there can be no doubt about it.
/// A value whose `own` datatype is known leaves less doubt than text, in which `1.000` may be a thousand, and `1.2E+11` what a spreadsheet has rounded.
fn spelling<'a>(value: &'a str, own: &str, datatype: &str) -> Result<Cow<'a, str>, String> {
    let (Some(name), text) = (datatype.strip_prefix(XSD), value.trim()) else { return Ok(value.into()) };
    let checked = |is_valid: bool| is_valid.then_some(Cow::from(text));
    let by_value =
        || matches!(own, "double" | "decimal").then(|| plain_number(text)).flatten().map(Cow::from);
    // pandas writes so the integers of a column that has gaps.
    let whole = || by_value().unwrap_or(text.strip_suffix(".0").unwrap_or(text).into());
    let spelt = match name {
        "decimal" => checked(is_exact(text)).or_else(by_value),
        "double" | "float" => checked(is_double(text)),
        "boolean" => {
            ["true", "false", "1", "0"].into_iter().find(|it| it.eq_ignore_ascii_case(text)).map(Cow::from)
        }
        // pandas has no type for dates.
        "date" if own == "dateTime" => text.strip_suffix("T00:00:00").map(Cow::from),
        "date" => checked(text.parse::<Date>().is_ok()),
        "time" => checked(text.parse::<Time>().is_ok()),
        "dateTime" => date_time(text).map(|it| it.0.into()),
        "dateTimeStamp" => {
            date_time(text).filter(|it| it.1.timezone_offset().is_some()).map(|it| it.0.into())
        }
        "gYear" => Some(whole()).filter(|it| it.parse::<GYear>().is_ok()),
        "gYearMonth" => checked(text.parse::<GYearMonth>().is_ok()),
        "gMonth" => checked(text.parse::<GMonth>().is_ok()),
        "gMonthDay" => checked(text.parse::<GMonthDay>().is_ok()),
        "gDay" => checked(text.parse::<GDay>().is_ok()),
        "duration" => checked(text.parse::<Duration>().is_ok()),
        "dayTimeDuration" => checked(text.parse::<DayTimeDuration>().is_ok()),
        "yearMonthDuration" => checked(text.parse::<YearMonthDuration>().is_ok()),
        _ if let Some(range) = integer_range(name) => Some(whole()).filter(|it| is_integer_in(it, &range)),
        _ => Some(value.into()),
    };
    spelt.ok_or_else(|| {
        let advice = match name {
            _ if text.is_empty() => "If it means that there is no value, give its source rml:null \"\"",
            "date" | "dateTime" | "time" => "Save dates as 2024-12-31, and times as 23:59:59",
            "dateTimeStamp" => "Save it with its zone, as 2024-12-31T23:59:59Z",
            "boolean" => "Save it as true or false",
            _ if name.starts_with('g') || name.ends_with("uration") => "Save it as XML Schema spells that datatype",
            _ if is_exact(text) => "Give it a datatype that has this number",
            _ => "Save numbers as 1234.5. A word that means that there is no value is an rml:null of its source",
        };
        format!("{value:.200?} is no xsd:{name}. {advice}")
    })
}

fn push_literal(value: &str, suffix: [&str; 3], out: &mut Texts) {
    if value.bytes().any(|byte| byte < b' ' || byte == b'"' || byte == b'\\' || byte == 0x7f) {
        _ = write!(out.text, "{}", LiteralRef::new_simple_literal(value));
    } else {
        out.text.extend(["\"", value, "\""]);
    }
    out.text.extend(suffix);
    out.end();
}

impl TermMap {
    pub fn new(
        expression: Expression,
        term_type: TermType,
        language_and_datatype: (Option<Expression>, Option<Expression>),
        base: Option<String>,
    ) -> Result<Self> {
        let literal = |expression, suffix| Ok(Self::Literal { expression, suffix });
        match (term_type, language_and_datatype) {
            (TermType::BlankNode, _) => Ok(Self::Blank(expression)),
            (TermType::Literal, (Some(Expression::Constant(tag)), _))
                if let Err(why) = check_language(&tag) =>
            {
                bad(why)
            }
            (TermType::Literal, (Some(language), _)) => literal(expression, Suffix::Language(language)),
            (TermType::Literal, (_, Some(Expression::Constant(iri)))) => {
                match absolute(&iri, base.as_deref()) {
                    Ok(iri) => literal(expression, Suffix::Datatype(Expression::Constant(iri.into()), None)),
                    Err(why) => bad(why),
                }
            }
            (TermType::Literal, (_, Some(datatype))) => literal(expression, Suffix::Datatype(datatype, base)),
            (TermType::Literal, _) => literal(expression, Suffix::Natural),
            _ => {
                let is_safe = term_type != TermType::UnsafeIri && expression.is_safe_iri();
                Ok(Self::Iri { expression, term_type, base, is_safe })
            }
        }
    }

    /// Adds its terms for `row` to `out`.
    pub fn add_to(&self, out: &mut Texts, row: &Row, [values, others]: &mut Spare) -> Result<(), Fault> {
        match self {
            Self::Constant(term) => out.push(term),
            Self::OfRow(start) => out.push(&format!("{start}{}", row.number)),
            Self::Blank(expression) => {
                expression.evaluate(row, TermType::BlankNode, values)?;
                for value in values.iter() {
                    out.text.push_str("_:v");
                    for byte in value.bytes() {
                        _ = if byte.is_ascii_alphanumeric() {
                            out.text.write_char(byte.into())
                        } else {
                            write!(out.text, "_{byte:02x}")
                        };
                    }
                    out.end();
                }
            }
            Self::Iri { expression, term_type, base, is_safe } => {
                expression.evaluate(row, *term_type, values)?;
                for value in values.iter() {
                    let iri = if *is_safe { Ok(value.into()) } else { absolute(value, base.as_deref()) };
                    out.text.extend(["<", &iri.map_err(|why| expression.fault(why))?, ">"]);
                    out.end();
                }
            }
            Self::Literal { expression: Expression::Reference(reference), suffix: Suffix::Natural } => {
                for at in row.of(*reference) {
                    match row.datatypes[at] {
                        "" => push_literal(row.values.get(at), [""; 3], out),
                        name => push_literal(
                            row.values.get(at),
                            ["^^<http://www.w3.org/2001/XMLSchema#", name, ">"],
                            out,
                        ),
                    }
                }
            }
            Self::Literal { expression, suffix } => {
                expression.evaluate(row, TermType::Literal, values)?;
                for (at, value) in values.iter().enumerate() {
                    suffix.add_to(out, (expression, value, expression.datatype_of(at, row)), row, others)?;
                }
            }
        }
        Ok(())
    }
}

impl Suffix {
    fn add_to(
        &self,
        out: &mut Texts,
        (origin, value, own): (&Expression, &str, &str),
        row: &Row,
        spare: &mut Texts,
    ) -> Result<(), Fault> {
        match self {
            Self::Natural => push_literal(value, [""; 3], out),
            Self::Language(Expression::Constant(tag)) => push_literal(value, ["@", tag, ""], out),
            Self::Language(tags) => {
                tags.evaluate(row, TermType::Literal, spare)?;
                for tag in spare.iter() {
                    check_language(tag).map_err(|why| tags.fault(why))?;
                    push_literal(value, ["@", tag, ""], out);
                }
            }
            Self::Datatype(datatypes, base) => {
                datatypes.evaluate(row, TermType::Iri, spare)?;
                for iri in spare.iter() {
                    let is_checked = matches!(datatypes, Expression::Constant(_));
                    let iri = if is_checked { Ok(iri.into()) } else { absolute(iri, base.as_deref()) };
                    let iri = iri.map_err(|why| datatypes.fault(why))?;
                    push_literal(
                        &spelling(value, own, &iri).map_err(|why| origin.fault(why))?,
                        ["^^<", &iri, ">"],
                        out,
                    );
                }
            }
        }
        Ok(())
    }
}
