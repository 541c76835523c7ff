//! Any function of any literals is an error, or a term that reads back as itself.
#![no_main]

use std::sync::LazyLock;

use tessera_query::{Closure, Error};
use tessera_rdf::{Format, parse_document};

const DATATYPES: &str = "string integer decimal double float boolean byte unsignedLong dateTime date time gYear \
    gYearMonth gMonthDay gMonth gDay duration dayTimeDuration yearMonthDuration";
const EXPRESSIONS: &str = "?a+?b ?a-?b ?a*?b ?a/?b -?a ?a=?b ?a>?b !?a ABS(?a) ROUND(?a) CEIL(?a) FLOOR(?a) \
    SUBSTR(?a,?b) SUBSTR(?a,?b,?c) REGEX(?a,?b,?c) REPLACE(?a,?b,?c) STRAFTER(?a,?b) STRBEFORE(?a,?b) UCASE(?a) \
    ENCODE_FOR_URI(?a) LANGMATCHES(?a,?b) STRLANG(?a,?b) STRDT(?a,IRI(?b)) IRI(?a) STR(?a) YEAR(?a) MONTH(?a) DAY(?a) \
    HOURS(?a) MINUTES(?a) SECONDS(?a) TIMEZONE(?a) TZ(?a) ADJUST(?a,?b) SUM(?each) AVG(?each) MIN(?each) MAX(?each)";

static CLOSURE: LazyLock<Closure> = LazyLock::new(|| tessera_fuzz::close(&Default::default()).closure());

// The first byte picks an expression or a cast. Each line after it is a byte for a datatype, and a lexical form.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&choice, lines)) = bytes.split_first() else { return };
    let datatypes = Vec::from_iter(DATATYPES.split(' '));
    let casts = datatypes.iter().map(|datatype| format!("xsd:{datatype}(?a)"));
    let expressions = Vec::from_iter(EXPRESSIONS.split(' ').map(String::from).chain(casts));
    let literal = |(&datatype, form): (&u8, &[u8])| {
        let form =
            String::from_utf8_lossy(form).replace('\\', r"\\").replace('"', r#"\""#).replace('\r', r"\r");
        format!("\"{form}\"^^xsd:{}", datatypes[usize::from(datatype) % datatypes.len()])
    };
    let mut literals = lines.split(|&byte| byte == b'\n').filter_map(<[u8]>::split_first).map(literal);
    let [a, b, c] = [(); 3].map(|()| literals.next().unwrap_or("UNDEF".into()));
    let query = format!(
        "CONSTRUCT {{ :s :p ?value }} {{ SELECT ({} AS ?value) {{ VALUES (?a ?b ?c) {{ ({a} {b} {c}) }} VALUES ?each {{ {a} {b} {c} }} }} }}",
        expressions[usize::from(choice) % expressions.len()]
    );
    match tessera_fuzz::ask(&CLOSURE, &query) {
        Ok(triples) => drop(parse_document(&triples, Format::NTriples).expect(&triples)),
        Err(error) => {
            assert!(matches!(error, Error::BadQuery(_) | Error::OverLimit(_) | Error::Cancelled), "{error}")
        }
    }
});
