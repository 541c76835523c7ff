//! What the comparison with Oxigraph cannot show: forms of literals, and the cases in which the two differ.

use tessera_expression::{CompileError, CompileOptions, Formula, Needs, OrderKey, OverLimit, Value};

use crate::{constant, formula, parse};

#[test]
#[allow(clippy::too_many_lines, reason = "one table")]
fn results_are_these_very_terms() {
    // (expression, result; empty for an error)
    let cases = [
        // A computed literal has its canonical form, and any other keeps its own.
        (r#""01"^^xsd:int + 1"#, "2"),
        ("1.50 + 1", "2.5"),
        ("1e0 + 999", "1.0E3"),
        ("1e0 / 8", "1.25E-1"),
        ("-1e0 / 0", r#""-INF"^^xsd:double"#),
        (r#"xsd:float("0.1")"#, r#""1.0E-1"^^xsd:float"#),
        ("xsd:string(1e3)", r#""1000""#),
        (r#"STR(COALESCE(1/0, IF(true, "01"^^xsd:int, 0)))"#, r#""01""#),
        (r#"DATATYPE("1"^^xsd:int)"#, "xsd:int"),
        (r#"STRDT("01", xsd:int)"#, r#""01"^^xsd:int"#),
        (r#"STRDT("01", xsd:int) + 1"#, "2"),
        (r#"sameTerm(STRDT("1", xsd:integer), 1)"#, "true"),
        (r#"sameTerm(STRDT("a", xsd:string), "a")"#, "true"),
        (r#"STRLANG("a", "EN")"#, r#""a"@en"#),
        // Errors
        ("1 / 0", ""),
        (r#"IRI("a b:c")"#, ""),
        (r#"IRI("relative")"#, ""),
        ("1/0 IN ()", "false"),
        // Nothing overflows, and only zero comes out as zero.
        ("9223372036854775807 + 1", "9223372036854775808"),
        ("-9223372036854775807 - 2", "-9223372036854775809"),
        ("4294967296 * 4294967296", "18446744073709551616"),
        ("ABS(-9223372036854775807 - 1)", "9223372036854775808"),
        ("100000000000000000000.5 * 10.1", "1010000000000000000005.05"),
        ("xsd:integer(1e20)", "100000000000000000000"),
        ("xsd:unsignedLong(9223372036854775807 + 1)", r#""9223372036854775808"^^xsd:unsignedLong"#),
        ("xsd:long(9223372036854775807 + 1)", ""),
        ("0.0000000001 * 0.0000000001", "0.00000000000000000001"),
        ("1 / 3000000000000000000000", "0.000000000000000000000333333333333333333"),
        ("xsd:decimal(1e-30) > 0", "true"),
        // Decimals are cut off, and do not fail, where they have too many places.
        ("(1/3) * 0.5", "0.166666666666666666"),
        ("-1000.5 / (1/3)", "-3001.500000000000003001"),
        ("0 / 0.5", r#""0"^^xsd:decimal"#),
        ("ROUND(-2.5e0)", "-2.0E0"),
        // Comparisons
        ("false < true", "true"),
        (r#""NaN"^^xsd:double <= "NaN"^^xsd:double"#, "false"),
        (r#"1 < "NaN"^^xsd:double"#, "false"),
        (r#"sameTerm("NaN"^^xsd:double, 0e0 / 0)"#, "true"),
        (r#""2020-02-29"^^xsd:date = "2020-02-29Z"^^xsd:date"#, "true"),
        (r#""2020-02-29"^^xsd:date < "2020-02-29-01:00"^^xsd:date"#, "true"),
        (r#""11:00:00"^^xsd:time < "12:00:00Z"^^xsd:time"#, "true"),
        (r#""11:00:00"^^xsd:time > "12:00:00+02:00"^^xsd:time"#, "true"),
        (r#""2020-02-29T11:00:00"^^xsd:dateTime < "2020-02-29T12:00:00Z"^^xsd:dateTimeStamp"#, "true"),
        (r#""2020-02-29T11:00:00"^^xsd:dateTime IN ("2020-02-29T12:00:00+01:00"^^xsd:dateTime)"#, "true"),
        (r#""1969"^^xsd:gYear < "1970"^^xsd:gYear"#, "true"),
        (r#""1969"^^xsd:gYear != "1970"^^xsd:gYear"#, "true"),
        (r#""1970-11Z"^^xsd:gYearMonth <= "1970-02Z"^^xsd:gYearMonth"#, "false"),
        (r#""1970-13"^^xsd:gYearMonth > "1970-02"^^xsd:gYearMonth"#, ""),
        (r#""10000"^^xsd:gYear < "1970"^^xsd:gYear"#, "false"),
        (r#""-1200"^^xsd:gYear < "-0030"^^xsd:gYear"#, "true"),
        (r#""-0030-02"^^xsd:gYearMonth < "-0030-11"^^xsd:gYearMonth"#, "true"),
        (r#""1969Z"^^xsd:gYear < "1970"^^xsd:gYear"#, "true"),
        // Casts and patterns
        (r#"xsd:int("012")"#, r#""12"^^xsd:int"#),
        ("xsd:byte(128)", ""),
        (r#"xsd:integer(" 12\n")"#, "12"),
        (r#"xsd:dayTimeDuration("P0M"^^xsd:yearMonthDuration)"#, r#""PT0S"^^xsd:dayTimeDuration"#),
        (r#"SUBSTR("abc", 2, 99999999999999999999)"#, r#""bc""#),
        (r#"SUBSTR("abc", -99999999999999999999)"#, r#""abc""#),
        (r#"SUBSTR("abc", 2, 9223372036854775807)"#, r#""bc""#),
        (r#"REGEX("abcdefghijklmnopqrstuvwxyzabcd", "^\\w{30}$")"#, "true"),
        (r#"REPLACE("ab", "(a)", "$1x$12\\$\\\\")"#, r#""axa2$\\b""#),
        (r#"REPLACE("a.b", ".", "$0", "q")"#, r#""a$0b""#),
        (r#"REPLACE("a\né\n", "\n^", "-", "m")"#, r#""a-é\n""#),
        (r#"REPLACE("a\n\n", "\n$", "-", "m")"#, r#""a-\n""#),
        (r#"REPLACE("a\n", "[^a]+", "-", "m")"#, r#""a-""#),
        // Conversions
        ("xsd:integer(2365e0)", "2365"),
        ("xsd:decimal(1e15)", r#""1000000000000000"^^xsd:decimal"#),
        (r#"xsd:decimal("0.1"^^xsd:float)"#, "0.100000001490116119"),
        ("92.73611768364579 = 92.73611768364579e0", "true"),
        (r#"xsd:double("infinity")"#, ""),
        // Long numbers
        ("0.33333333333333333333 > 0.333333333333333333", "true"),
        ("-100000000000000000000 < 5", "true"),
        ("0.00000000000000000000012 * 1000000", "0.00000000000000012"),
        ("100000000000000000000 + 1", "100000000000000000001"),
        (r#"xsd:integer("100000000000000000000")"#, "100000000000000000000"),
        (r#"isNumeric("18446744073709551615"^^xsd:unsignedLong)"#, "true"),
        (r#"isNumeric("18446744073709551616"^^xsd:unsignedLong)"#, "false"),
        // Truth, and forms that are not valid
        (r#"IF("Berlin"@de, 1, 0)"#, "1"),
        (r#"IF(""@de, 1, 0)"#, "0"),
        (r#"IF("n/a"^^xsd:integer, 1, 0)"#, "0"),
        (r#"IF("1200"^^xsd:byte, 1, 0)"#, "0"),
        (r#"!"no"^^xsd:boolean"#, "true"),
        (r#"!"no"^^xsd:date"#, ""),
        (r#"xsd:boolean("no"^^xsd:boolean)"#, ""),
        (r#"isNumeric("-1"^^xsd:nonNegativeInteger)"#, "false"),
        (r#"isNumeric("1.0"^^xsd:integer)"#, "false"),
        // Without a time zone, it is UTC.
        (r#""2020-03-01-01:00"^^xsd:date - "2020-02-28"^^xsd:date"#, r#""P2DT1H"^^xsd:dayTimeDuration"#),
        (r#""01:00:00"^^xsd:time - "01:00:00+02:00"^^xsd:time"#, r#""PT2H"^^xsd:dayTimeDuration"#),
        (
            r#""2020-03-01T00:00:00Z"^^xsd:dateTime - "2020-03-02T00:00:00"^^xsd:dateTime"#,
            r#""-P1D"^^xsd:dayTimeDuration"#,
        ),
        // An age
        (r#""2020-03-01"^^xsd:date - "2020-02-28"^^xsd:date"#, r#""P2D"^^xsd:dayTimeDuration"#),
        (
            r#"xsd:integer(("2020-06-01"^^xsd:date - "1969-07-20"^^xsd:date) / "P365DT6H"^^xsd:dayTimeDuration)"#,
            "50",
        ),
    ];
    for (expression, result) in cases {
        let expected = (!result.is_empty()).then(|| constant(result).expect(result).to_string());
        assert_eq!(constant(expression).map(|it| it.to_string()), expected, "{expression}");
    }
}

#[test]
fn a_constant_with_which_a_pattern_has_no_value_is_refused() {
    // (call, the constant, a part of the refusal)
    let cases = [
        ("REGEX('a', #)", "'(?!0)'", "look-around"),
        ("REGEX('a', #, 'i')", "'[a'", "unclosed"),
        ("REGEX('a', #)", r"'\\p{Nothing}'", "not one of XPath"),
        ("REGEX('a', #)", "'a'@en", "without a language"),
        ("REGEX('a', ?p, #)", "'g'", "only the flags"),
        ("REPLACE('ab', #, '-')", "'(?<=a)b'", "look-around"),
        ("REPLACE('ab', #, '-')", "'x*'", "empty string"),
        ("REPLACE('ab', #, '-', 'q')", "''", "empty string"),
        ("REPLACE('ab', 'a', #)", "'$x'", "escapes nothing"),
        ("REPLACE('ab', 'x', #)", r"'\\n'", "escapes nothing"),
    ];
    for (call, wrong, why) in cases {
        for is_limited in [false, true] {
            let options = CompileOptions { is_limited, ..CompileOptions::default() };
            let refusal = Formula::compile(&parse(&call.replace('#', wrong)), &options).unwrap_err();
            assert!(refusal.to_string().contains(why), "{call}: {refusal}");
        }
        // From the data it is an error of that one row.
        let call = formula(&call.replace("?p", "'a'").replace('#', "?wrong"));
        assert_eq!(call.evaluate(&[constant(wrong)]), Ok(None), "{call}");
    }
    assert_eq!(constant("REGEX('(', '(', IF(true, 'q', ''))"), Some(Value::Boolean(true)));
}

#[test]
fn a_number_that_is_too_long_to_compute_with_is_over_a_limit() {
    for long in ["7".repeat(1200), format!("0.{}7", "0".repeat(1200))] {
        assert_eq!(formula("?a * 2").evaluate(&[constant(&long)]), Err(OverLimit::Number));
    }
}

#[test]
fn a_formula_tells_what_it_needs() {
    let test = formula("isBlank(?s) || BOUND(?p) && isIRI(COALESCE(?g, ?o)) && STRLEN(?o) > 1");
    assert_eq!(test.variables(), ["s", "p", "g", "o"]);
    let reads = [0, 1, 2, 3].map(|position| test.reads(position));
    assert_eq!(reads, [Needs::Kinds, Needs::Literality, Needs::Kinds, Needs::Values]);
    assert_eq!(test.volatile_function(), None);
    assert_eq!(formula("(?a + ?b) * -ABS(?c)").to_string(), "((?a + ?b) * -(ABS(?c)))");
    assert_ne!(formula("(?a + ?b) * ?c"), formula("?a + ?b * ?c"));
    let volatile = formula("CONCAT(STRUUID(), STR(1))");
    assert_eq!(volatile.volatile_function(), Some("STRUUID"));
    assert_ne!(volatile.evaluate(&[]), volatile.evaluate(&[]));
    let refusal = |text| Formula::compile(&parse(text), &CompileOptions::default()).unwrap_err();
    assert_eq!(refusal("NOW()"), CompileError::Now);
    assert_eq!(refusal("EXISTS {}"), CompileError::Exists);
    assert!(matches!(refusal("xsd:STR(1)"), CompileError::UnknownFunction(_)));
    assert!(matches!(refusal("xsd:integer(1, 2)"), CompileError::WrongArity { .. }));
}

#[test]
fn terms_are_ranked_by_class_and_then_by_value() {
    // Terms in one list tie.
    let ascending: &[&[&str]] = &[
        &["1/0"],
        &[r#"BNODE("b")"#],
        &["<http://example.org/a>"],
        &["-1e30"],
        &["0", "-0e0", "0.0"],
        &["0.1", "0.1e0"],
        &["0.100000000000000001"],
        &["2", "02", "2e0", r#""2"^^xsd:float"#],
        &["9007199254740992"],
        &["9007199254740993"],
        &["0e0 / 0", r#""NaN"^^xsd:float"#],
        &["false"],
        &[r#""2020-01-01T01:00:00+02:00"^^xsd:dateTime"#],
        &[r#""2020-01-01"^^xsd:date"#],
        &[r#""P9D"^^xsd:dayTimeDuration"#],
        &[r#""P10D"^^xsd:dayTimeDuration"#, r#""PT240H"^^xsd:duration"#],
        &[r#""a""#],
        &[r#""b"@en"#],
    ];
    let rank = |text: &str| OrderKey::of(constant(text).as_ref());
    for ties in ascending {
        assert!(ties.iter().all(|text| rank(text) == rank(ties[0])), "{ties:?}");
    }
    for pair in ascending.windows(2) {
        assert!(rank(pair[0][0]) < rank(pair[1][0]), "{pair:?}");
    }
}

#[test]
fn a_limited_formula_stops_at_a_text_of_over_16_mib() {
    let options = CompileOptions { is_limited: true, ..CompileOptions::default() };
    let arguments = [Some(Value::string("a".repeat(8000)))];
    let long = "REPLACE(?t, '.{4}', ?t)";
    let cases = [
        (format!("STRLEN({long})"), Ok(Some(Value::Integer(16_000_000)))),
        ("STRLEN(REPLACE(?t, '.', ?t))".to_owned(), Err(OverLimit::Text)),
        (format!("CONCAT({long}, {long})"), Err(OverLimit::Text)),
    ];
    for (text, expected) in cases {
        let formula = Formula::compile(&parse(&text), &options).unwrap();
        assert!(formula.evaluate(&arguments) == expected, "{text}");
    }
}

#[test]
fn a_pattern_that_is_too_deep_is_over_a_limit_even_without_limits() {
    let formula = Formula::compile(&parse("REGEX('a', ?p)"), &CompileOptions::default()).unwrap();
    let deep = Value::string(format!("{}a{}", "(".repeat(300), ")".repeat(300)));
    assert!(matches!(formula.holds(&[Some(deep)]), Err(OverLimit::Pattern(_))));
}

#[test]
fn a_pattern_whose_classes_are_too_many_is_not_given_to_the_library() {
    use tessera_expression::{PatternError, compile_within};
    let cases = [
        (r"\W".repeat(2000), Err(PatternError::TooLarge)),
        (r"[a\pL]".repeat(2000), Err(PatternError::TooLarge)),
        ("(?i)".to_owned() + &"[ -\u{1E943}]".repeat(2000), Err(PatternError::TooLarge)),
        (format!("(?i:{})", "[[^a]b]".repeat(2000)), Err(PatternError::TooLarge)),
        (r"\W".repeat(2000) + r"\p{Unknown}", Err(PatternError::Invalid)),
        (r"\W".repeat(300), Ok(())),
        ("(?i)".to_owned() + &r"[a-z]\d[^,]".repeat(2000), Ok(())),
    ];
    for (pattern, expected) in cases {
        let outcome = compile_within(&pattern, false, 1 << 20, |_, _| Ok(()));
        assert_eq!(outcome.map(drop), expected, "{pattern:.20}");
    }
}

#[test]
fn patterns_are_those_of_xpath() {
    // (pattern, flags, a text that it matches, and one that it does not)
    let cases = [
        ("^[a-z-[aeiou]]$", "", "b", "e"),
        ("^[^a-z-[0-9]]$", "", "A", "1"),
        ("^[a-z-[a-f-[c]]]$", "", "c", "d"),
        (r"^\p{IsBasicLatin}+\P{IsGreek}$", "", "abé", "abα"),
        (r"^\i\c*$", "", "a-1", "1a"),
        (r"^[\I][\C]$", "", "1 ", "11"),
        ("[a&&b]", "", "&", "c"),
        ("[a~~b]", "", "~", "c"),
        ("^[+--]$", "", ",", "a"),
        (r"^[-a][a-][\--/][\[-\]]$", "", r"--.\", r"-b.\"),
        (r"^\w+$", "", "C++", "a_b"),
        (r"^[\W]$", "", "_", "+"),
        (r"\s", "", "\t", "\u{a0}"),
        ("a.b", "", "a b", "a\rb"),
        ("a.b", "s", "a\rb", "ab"),
        ("a #c[ ]", "x", "a#c ", "a#b "),
        ("a b", "qx", "a b", "ab"),
        (r"a\p{Lu}", "i", "AB", "Ab"),
        (r"\\1", "", r"\1", "1"),
        ("^[:alpha:]$", "", ":", "b"),
        (r"^[\i-[:]]$", "", "a", ":"),
        ("^$", "m", "a\n\n", "a\n"),
        ("^a*$", "m", "", "b\n"),
        (r"\n^", "m", "a\né", "a\n"),
        (r"\n$", "m", "a\n\nb", "a\n"),
        ("^é$", "m", "a\né\n", "aé\n"),
        // These are not XPath's, but mean what they do elsewhere.
        (r"(?is)\bA.[[:digit:]]", "", "a\n1", "ba\n1"),
        ("^[]a]$", "", "]", "b"),
    ];
    let test = formula("REGEX(?text, ?pattern, ?flags)");
    let evaluate = |texts: [&str; 3]| {
        test.evaluate(&texts.map(|it| Some(Value::string(it)))).map(|it| it.map(Value::into_owned))
    };
    for (pattern, flags, matched, other) in cases {
        let found = [matched, other].map(|text| evaluate([text, pattern, flags]));
        assert_eq!(found, [true, false].map(|it| Ok(Some(Value::Boolean(it)))), "{pattern}");
    }
    for (pattern, flags) in [(r"(CAG)\1", ""), (r"\p{IsOgham}", ""), (r"[\p{Lu}]", "i")] {
        assert!(evaluate(["", pattern, flags]).is_err(), "{pattern}");
        let constant = parse(&format!("REGEX(?text, {pattern:?}, {flags:?})"));
        assert!(Formula::compile(&constant, &CompileOptions::default()).is_err(), "{pattern}");
    }
}

#[test]
fn years_are_sorted_by_their_values() {
    let key = |year| {
        let term = format!("\"{year}\"^^<http://www.w3.org/2001/XMLSchema#gYear>");
        tessera_expression::OrderKey::of(Some(&tessera_expression::Value::parse(term.as_bytes())))
    };
    assert!(["-1200", "-0450", "-0030", "0079", "1970+01:00", "1970", "10000"].map(key).is_sorted());
}
