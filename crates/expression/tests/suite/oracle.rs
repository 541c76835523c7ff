//! Every operator and function on every pair of some awkward terms, compared with `spareval`.

use oxrdf::{Dataset, Term};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::SparqlParser;
use tessera_expression::{OrderKey, Value};

use crate::{constant, formula};

const TERMS: &str = r#"<http://example.org/a> <http://example.org/b> "" "a" "ab" "é日\"\n\u0001" "12" "1.5" "true" "en" "*"
    "ab"@en "a"@en "ab"@en-gb "a"@fr "x"^^<http://example.org/type> "y"^^<http://example.org/type> "x"^^xsd:integer
    true false 0 1 2 -7 9223372036854775807 -9223372036854775808 "01"^^xsd:int 0.0 1.0 2.5 -2.25 0e0 1e0 2.5e0 -1.25e30
    "INF"^^xsd:double "NaN"^^xsd:double "0.1"^^xsd:float "2"^^xsd:float "2020-02-29" "P1D" "12:00:00"
    "2020-02-29T12:30:01.5Z"^^xsd:dateTime "2020-02-29T14:30:01.5+02:00"^^xsd:dateTime "2020-02-29T12:00:00"^^xsd:dateTime
    "2020-02-29"^^xsd:date "2020-02-29-05:00"^^xsd:date "1969-07-20"^^xsd:date "12:00:00"^^xsd:time "01:02:03Z"^^xsd:time
    "P1Y2M"^^xsd:yearMonthDuration "PT2H"^^xsd:dayTimeDuration "-P3D"^^xsd:dayTimeDuration "P1M1D"^^xsd:duration"#;

const UNARY: &str = "! + - isIRI isBlank isLiteral isNumeric LANG IRI STRLEN UCASE LCASE ENCODE_FOR_URI MD5 SHA1 SHA256
    SHA384 SHA512 ABS ROUND CEIL FLOOR YEAR MONTH DAY HOURS MINUTES SECONDS TIMEZONE TZ xsd:string xsd:boolean xsd:integer
    xsd:decimal xsd:float xsd:double xsd:dateTime xsd:date xsd:time xsd:duration xsd:yearMonthDuration xsd:dayTimeDuration";
const OPERATORS: &str = "= != < <= > >= + - * / && ||";
const BINARY: &str = "sameTerm STRSTARTS STRENDS CONTAINS STRBEFORE STRAFTER CONCAT LANGMATCHES STRLANG SUBSTR REGEX ADJUST COALESCE";
const OTHERS: [&str; 5] = [
    "?a IN (?b, 1)",
    "?a NOT IN (?b)",
    "IF(?a, ?b, 3)",
    r#"SUBSTR("abcdefg", ?a, ?b)"#,
    r#"REPLACE(?a, ?b, "[$0]")"#,
];

/// Where `spareval` departs from SPARQL or XPath, or does not have what we add. `examples` has a case of each.
fn may_differ(expression: &str, a: &str, b: &str, theirs: &Option<Term>) -> bool {
    let either = |part: &str| a.contains(part) || b.contains(part);
    let orders = ["<", ">"].iter().any(|operator| expression.contains(operator));
    let computes = ["-", "+", "ABS", "xsd:integer", "xsd:decimal"].iter().any(|it| expression.contains(it));
    (orders && (either("NaN") || either("#boolean")))
        // It cuts a tiny quotient off to zero.
        || (expression == "?a / ?b" && b.contains("922337203685477580") && !a.contains("922337203685477580"))
        // It has no integers beyond 64 bits. `exact` checks ours.
        || (computes && theirs.is_none() && (either("922337203685477580") || either("e30")))
        || (expression.starts_with("sameTerm") && either("NaN"))
        || (theirs.is_none() && (expression.contains(['/', '*']) || expression.starts_with("SUBSTR")))
        || (theirs.is_none() && expression.contains("Duration("))
}

/// Where `spareval` is wrong, but right about other operands in their place: ones that have the same truth, or UTC as their zone.
fn with_stand_ins(expression: &str) -> String {
    let truth = |it| {
        format!(
            r#"IF(isLiteral({it}) && LANG({it}) != "", STR({it}), IF(sameTerm({it}, "x"^^xsd:integer), false, {it}))"#
        )
    };
    let zoned = |it| {
        format!(r#"IF(COALESCE(TZ({it}) = "", false), ADJUST({it}, "PT0S"^^xsd:dayTimeDuration), {it})"#)
    };
    match expression {
        "!(?a)" | "IF(?a, ?b, 3)" => expression.replace("?a", &truth("?a")),
        "?a && ?b" | "?a || ?b" => expression.replace("?a", &truth("?a")).replace("?b", &truth("?b")),
        "?a = ?b" | "?a != ?b" | "?a < ?b" | "?a <= ?b" | "?a > ?b" | "?a >= ?b" | "?a IN (?b, 1)"
        | "?a NOT IN (?b)" => expression.replace("?a", &zoned("?a")).replace("?b", &zoned("?b")),
        "?a - ?b" => format!("COALESCE(?a - ?b, {} - {})", zoned("?a"), zoned("?b")),
        // XPath makes an error of a pattern that matches the empty string.
        _ if expression.starts_with("REPLACE") => format!(r#"IF(REGEX("", ?b), 1/0, {expression})"#),
        "xsd:decimal(?a)" => {
            r#"IF(sameTerm(?a, "0.1"^^xsd:float), 0.100000001490116119, xsd:decimal(?a))"#.into()
        }
        _ => expression.into(),
    }
}

fn expressions() -> impl Iterator<Item = String> {
    (UNARY.split_whitespace().map(|function| format!("{function}(?a)")))
        .chain(OPERATORS.split_whitespace().map(|operator| format!("?a {operator} ?b")))
        .chain(BINARY.split_whitespace().map(|function| format!("{function}(?a, ?b)")))
        .chain(OTHERS.map(str::to_owned))
}

/// Either would stop every run of a rule that meets such data.
#[test]
fn nothing_panics_or_hangs_at_the_ends_of_a_datatype() {
    let mut terms = Vec::from_iter(TERMS.split_whitespace().map(str::to_owned));
    for number in [
        "0",
        "2147483648",
        "5391559471918",
        "170141183460469231731",
        "9223372036854775807",
        "9223372036854775808",
    ] {
        for sign in ["", "-"] {
            terms.extend([
                format!(r#""{sign}{number:0>4}-12-31+14:00"^^xsd:date"#),
                format!(r#""{sign}{number:0>4}-01-01T00:00:00"^^xsd:dateTime"#),
                format!(r#""{sign}P{number}M"^^xsd:yearMonthDuration"#),
                format!(r#""{sign}P1MT{number}S"^^xsd:duration"#),
                format!(r#""{sign}PT{number}.6S"^^xsd:dayTimeDuration"#),
                format!("{sign}{number}.687303715884105727"),
                format!("{sign}{number}e0"),
            ]);
        }
    }
    let values = Vec::from_iter(terms.iter().map(|term| constant(term)));
    let written = |value: Option<Value>| (OrderKey::of(value.as_ref()), value.map(|it| it.to_text()));
    for formula in expressions().map(|text| formula(&text)) {
        for (a, b) in values.iter().flat_map(|a| values.iter().map(move |b| (a, b))) {
            written(formula.evaluate(&[a.clone(), b.clone()]).unwrap());
        }
    }
    for value in values.iter().flatten() {
        let _ = (value.range(), written(Some(value.clone())));
    }
}

#[test]
fn every_function_agrees_with_oxigraph() {
    let (mut differences, mut values) = (Vec::new(), 0);
    for expression in expressions() {
        let second = if expression.contains("?b") { TERMS } else { "0" };
        let for_them = with_stand_ins(&expression);
        let query = format!(
            "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
             SELECT * {{ VALUES ?a {{ {TERMS} }} VALUES ?b {{ {second} }} BIND({for_them} AS ?result) }}"
        );
        let (query, nothing) = (SparqlParser::new().parse_query(&query).unwrap(), Dataset::new());
        let evaluator = QueryEvaluator::new().without_optimizations();
        let QueryResults::Solutions(solutions) = evaluator.prepare(&query).execute(&nothing).unwrap() else {
            unreachable!()
        };
        let formula = formula(&expression);
        for solution in solutions.map(Result::unwrap) {
            let [a, b] = ["a", "b"].map(|name| solution[name].to_string());
            let text_of = |name: &String| if name == "a" { &a } else { &b };
            let row: Vec<_> =
                formula.variables().iter().map(|name| Some(Value::parse(text_of(name).as_bytes()))).collect();
            let (ours, theirs) = (formula.evaluate(&row).unwrap(), solution.get("result").cloned());
            let text = theirs.as_ref().map(Term::to_string);
            let expected = text.as_ref().map(|text| Value::parse(text.as_bytes()).interpreted());
            if ours.clone().map(Value::interpreted) == expected {
                values += usize::from(ours.is_some());
            } else if !may_differ(&expression, &a, &b, &theirs) {
                differences.push(format!("{expression} of {a} and {b}: {ours:?}, and not {text:?}"));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(values > 20_000, "only {values} results were no errors");
}

#[test]
fn decimals_are_read_and_written_as_by_the_library() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..100_000 {
        let length = random.usize(..24);
        let lexical =
            String::from_iter((0..length).map(|_| *random.choice(b"000001234567899999..-").unwrap() as char));
        let typed = Value::Typed {
            lexical: lexical.as_str().into(),
            datatype: oxrdf::vocab::xsd::DECIMAL.as_str().into(),
        };
        let value = Some(typed.interpreted()).filter(Value::is_number);
        // The library refuses a decimal that is too long for it. With all digits made zero, it tells whether the form is valid.
        let read = |text: &str| text.parse::<oxsdatatypes::Decimal>().ok().map(|it| it.to_string());
        let expected = read(&lexical).or_else(|| {
            read(&lexical.replace(|it: char| it.is_ascii_digit(), "0"))?;
            let (sign, digits) = lexical.split_at(usize::from(lexical.starts_with('-')));
            let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
            let plain =
                format!("{sign}{:0>1}.{}", whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
            Some(plain.trim_end_matches('.').to_owned())
        });
        assert_eq!(value.and_then(|it| it.lexical()).as_deref(), expected.as_deref(), "{lexical}");
    }
}

#[test]
fn a_term_is_written_as_it_was_read() {
    for written in TERMS.split_whitespace().chain([r#""\uFFFF\u007F\b\f\t\r\\u0041""#, "+1", "-0", "1e400"]) {
        let spargebra::algebra::Expression::Literal(literal) = crate::parse(written) else { continue };
        let text = literal.to_string();
        let value = Value::parse(text.as_bytes());
        assert_eq!(value.to_string(), text);
        assert_eq!(value.lexical().unwrap(), literal.value());
        assert_eq!(constant(written), Some(value));
    }
}
