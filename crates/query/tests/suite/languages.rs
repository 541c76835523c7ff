//! Case makes no difference in a language tag.

use tessera_query::sparql::{PlanDetail, Query};
use tessera_query::{Error, View};

use crate::fixture::{LIMITS, Metered, PREFIXES, ask, chunk};

#[test]
fn a_tag_is_found_however_it_is_written() {
    let data =
        ":uk :label 'tumour'@en-GB ; :speaks 'en-GB' . :us :label 'tumor'@en-US . :odd :code 'en-GB' .";
    let closure = Metered::build(&[chunk(data)], 2, 1000).reader();
    let rows = |query: &str| ask(&closure, View::Expanded, LIMITS, query).unwrap();
    let british = rows("SELECT ?s { ?s :label 'tumour'@en-GB }");
    assert!(british.concat().contains("uk"));
    for pattern in [
        "FILTER(LANG(?l) = $TAG)",
        "FILTER(!($TAG != STR(LANG(?l))))",
        "FILTER(sameTerm(LANG(?l), $TAG))",
        "FILTER(LANG(?l) IN ('de', $TAG, 1))",
        "FILTER($TAG IN ('de', LANG(?l)))",
        "FILTER(STRSTARTS(LANG(?l), $TAG) && REGEX(LANG(?l), $TAG) && STRAFTER(LANG(?l), '-') = SUBSTR($TAG, 4))",
        "FILTER(?l = STRLANG('tumour', $TAG))",
        "FILTER(!(CONCAT('@', LANG(?l)) != CONCAT('@', $TAG)))",
        "FILTER(REPLACE(LANG(?l), '-', '_') = REPLACE($TAG, '-', '_') && ENCODE_FOR_URI(LANG(?l)) = $TAG)",
        "FILTER(REPLACE(LANG(?l), $TAG, 'x') = 'x' && STRBEFORE(LANG(?l), SUBSTR($TAG, 3)) = 'en')",
        "FILTER(<http://www.w3.org/2001/XMLSchema#string>(LANG(?l)) = $TAG)",
        "FILTER(LANG(?l) >= $TAG && LANG(?l) <= $TAG)",
        "{ SELECT ?s (GROUP_CONCAT(LANG(?l)) AS ?t) { ?s :label ?l } GROUP BY ?s } FILTER(?t = $TAG)",
        "VALUES ?t { $TAG } FILTER(LANG(?l) = ?t)",
        "BIND(COALESCE(LANG(?l), '') AS ?t) BIND(?t AS ?u) FILTER(?u = $TAG)",
        "BIND(LANG(?l) AS ?t) FILTER EXISTS { FILTER(?t = $TAG) }",
        "FILTER(REGEX($TAG, LANG(?l)) && REPLACE($TAG, LANG(?l), '') = '')",
        "{ SELECT ?s { ?s :label ?l } GROUP BY ?s (LANG(?l) AS ?t) HAVING(?t = $TAG) }",
    ] {
        for tag in ["'en-GB'", "'en-gb'"] {
            let query = format!("SELECT ?s {{ ?s :label ?l {} }}", pattern.replace("$TAG", tag));
            assert_eq!(rows(&query), british, "{query}");
        }
    }
    // Other strings keep their case.
    for (pattern, expected) in [
        (
            "{ ?s :code ?t } UNION { ?s :label ?l BIND(LANG(?l) AS ?t) } FILTER(?s = :odd && ?t != 'en-gb')",
            "'en-GB'",
        ),
        (":uk :label ?l BIND(CONCAT(?l, '@', LANG(?l)) AS ?t) FILTER(?t = 'tumour@en-gb')", "'tumour@en-gb'"),
    ] {
        assert_eq!(
            rows(&format!("SELECT ?t {{ {pattern} }}")),
            rows(&format!("SELECT ({expected} AS ?t) {{}}")),
            "{pattern}"
        );
    }
}

#[test]
fn a_tag_is_joined_in_any_case_or_else_refused() {
    let caseless = [
        "BIND(LANG(?l) AS ?t) VALUES ?t { $TAG 'de' }",
        "BIND(LANG(?l) AS ?t) ?who :speaks ?t . :odd :code ?t",
        "BIND(LANG(?l) AS ?t) ?s :speaks ?t FILTER(?t = 'EN-gb')",
        "BIND(LANG(?l) AS ?t) FILTER EXISTS { ?s :speaks ?t }",
        "BIND(LANG(?l) AS ?t) FILTER(!NOT EXISTS { ?who :speaks ?t FILTER(?who = ?s) })",
        "BIND(LANG(?l) AS ?t) OPTIONAL { ?who :speaks ?t } FILTER BOUND(?who)",
        "BIND(LANG(?l) AS ?t) OPTIONAL { :us :speaks ?t } OPTIONAL { ?who :speaks ?t } FILTER BOUND(?who)",
        "BIND(LANG(?l) AS ?t) MINUS { VALUES ?t { $OTHER } }",
        "VALUES ?t { $TAG } FILTER EXISTS { ?s :label ?other BIND(LANG(?other) AS ?t) }",
        "VALUES ?t { $TAG } { SELECT ?s (MIN(LANG(?l)) AS ?t) { ?s :label ?l } GROUP BY ?s }",
        "BIND(LANG(?l) AS ?t) ?s :speaks|:signs ?t",
        "BIND(LANG(?l) AS ?t) GRAPH ?g { ?s :writes ?t }",
        "BIND(LANG(?l) AS ?t) OPTIONAL { :us :writes ?t } FILTER(?t = 'en-gb') ?s :speaks ?t",
        ". ?s :speaks ?t MINUS { :us :label ?m BIND(LANG(?m) AS ?t) }",
    ];
    let refused = [
        "BIND(CONCAT('@', LANG(?l)) AS ?t) { SELECT (CONCAT('@', $TAG) AS ?t) {} }",
        "BIND(LANG(?l) AS ?t) FILTER EXISTS { ?s :label ?m FILTER EXISTS { :odd :code ?t } }",
        "BIND(LANG(?l) AS ?t) FILTER NOT EXISTS { FILTER NOT EXISTS { :odd :code ?t } }",
        "VALUES ?t { $TAG } FILTER EXISTS { FILTER EXISTS { ?s :label ?m BIND(LANG(?m) AS ?t) } }",
        "BIND(LANG(?l) AS ?t) { ?s :speaks ?spoken BIND(STR(?spoken) AS ?t) }",
        "BIND(LANG(?l) AS ?t) { SELECT ?s (MIN(?spoken) AS ?t) { ?s :speaks ?spoken } GROUP BY ?s }",
        "BIND(LANG(?l) AS ?t) { BIND(COALESCE(LANG(?none), $TAG) AS ?t) }",
        "BIND(IRI(CONCAT('x:', LANG(?l))) AS ?t) FILTER EXISTS { ?t :is :language }",
    ];
    for (tag, other) in [("en-gb", "en-us"), ("en-GB", "en-US")] {
        let data = format!(
            ":uk :label 'tumour'@en-GB ; :speaks '{tag}' . :us :label 'tumor'@en-US . :odd :code '{tag}', :EN . \
             <x:{tag}> :is :language . :odd :name 'Odd' . :g {{ :uk :writes '{tag}' }}"
        );
        let closure = Metered::build(&[chunk(&data)], 2, 1000).reader();
        for pattern in caseless.iter().chain(&refused) {
            let filled =
                pattern.replace("$TAG", &format!("'{tag}'")).replace("$OTHER", &format!("'{other}'"));
            let answer =
                ask(&closure, View::Expanded, LIMITS, &format!("SELECT ?s {{ ?s :label ?l {filled} }}"));
            match (answer, tag == "en-GB" && refused.contains(pattern)) {
                (Ok(rows), false) => assert_eq!(rows, ["<http://e/uk>"], "{filled}"),
                (Err(Error::BadQuery(why)), true) if why.contains("write LCASE(LANG(...))") => {}
                (other, _) => panic!("{pattern} with {tag}: {other:?}"),
            }
        }
    }
}

#[test]
fn a_value_that_is_joined_with_a_tag_keeps_its_spelling() {
    let data = ":uk :label 'tumour'@en-GB ; :speaks 'en-GB', 'EN-GB', 'Ann' .";
    let closure = Metered::build(&[chunk(data)], 2, 1000).reader();
    for (pattern, expected) in [
        ("$TAG ?s :speaks ?t", &["EN-GB", "en-GB"][..]),
        ("?s :speaks ?t $TAG", &["EN-GB", "en-GB"]),
        ("?s :speaks ?t OPTIONAL $TAG", &["Ann", "EN-GB", "en-GB"]),
        ("?s :speaks ?t MINUS $TAG", &["Ann"]),
        ("?s :speaks ?t FILTER NOT EXISTS { ?s :label ?l BIND(LANG(?l) AS ?t) }", &["Ann"]),
        ("$TAG OPTIONAL { ?s :speaks ?t }", &["en-gb", "en-gb"]),
        ("{ BIND(LANG(?none) AS ?t) } OPTIONAL { ?s :speaks ?t }", &["Ann", "EN-GB", "en-GB"]),
    ] {
        let pattern = pattern.replace("$TAG", "{ ?s :label ?l BIND(LANG(?l) AS ?t) }");
        let rows = ask(&closure, View::Expanded, LIMITS, &format!("SELECT ?t {{ {pattern} }} ORDER BY ?t"));
        assert_eq!(
            Vec::from_iter(rows.unwrap().iter().map(|it| it.trim_matches('"'))),
            expected,
            "{pattern}"
        );
    }
}

#[test]
fn a_join_on_a_tag_has_the_plan_of_any_other() {
    let data =
        String::from_iter((0..300).map(|n| format!(":s{n} :label 'a'@x-{n} . :c{n} :code 'x-{n}' . ")));
    let closure = Metered::build(&[chunk(&data)], 2, 1000).reader();
    for rest in
        ["?c :code ?t", "OPTIONAL { ?c :code ?t }", "MINUS { ?c :code ?t }", "FILTER EXISTS { ?c :code ?t }"]
    {
        let [of_tag, of_text] = ["LANG(?l)", "LCASE(LANG(?l))"].map(|value| {
            let text = format!("{PREFIXES} SELECT * {{ ?s :label ?l BIND({value} AS ?t) {rest} }}");
            let query =
                Query { text: &text, base_iri: None, view: View::Expanded, dataset: &Default::default() };
            query.plan(&closure, LIMITS, PlanDetail::Found).unwrap().replace(value, "")
        });
        assert_eq!(of_tag, of_text);
    }
}

/// Its letters have a case, and the tag's have none. So beside capitals, the query has to say which case the tag is to have.
#[test]
fn other_text_with_a_tag_meets_capitals_only_once_the_tag_has_a_case() {
    let data = ":uk :label 'tumour'@en-GB ; :key 'tumour@en-gb' . :us :label 'tumor'@en-US .";
    let [closure, with_capitals] =
        [data, &data.replace("@en-gb", "@en-GB")].map(|it| Metered::build(&[chunk(it)], 2, 1000).reader());
    let refusal = |query: &str| ask(&with_capitals, View::Expanded, LIMITS, query).expect_err(query);
    let ask = |query: &str| ask(&closure, View::Expanded, LIMITS, query);
    let british = ask("SELECT ?s { ?s :label 'tumour'@en-GB }").unwrap();
    for pattern in [
        "FILTER(CONCAT(STR(?l), '@', LANG(?l)) IN ('x', CONCAT('tumour@', $TAG)))",
        "FILTER(IRI(CONCAT('x:', LANG(?l))) = IRI(CONCAT('x:', $TAG)) && MD5(LANG(?l)) = MD5($TAG))",
        "FILTER(IF(isLiteral(?l), LANG(?l), STR(?l)) = $TAG)",
        "BIND(CONCAT(?l, '@', LANG(?l)) AS ?t) BIND(CONCAT(?t, '!') AS ?u) FILTER(CONTAINS(?u, $TAG) && REGEX(?t, $TAG))",
        "{ SELECT ?s (CONCAT('in ', MIN(LANG(?l))) AS ?t) { ?s :label ?l } GROUP BY ?s HAVING(CONCAT('in ', MIN(LANG(?l))) = CONCAT('in ', $TAG)) }",
        "BIND($KEY AS ?k) ?s :key ?k",
        "BIND($KEY AS ?k) VALUES ?k { 'tumour@en-gb' $TAG }",
        "BIND($KEY AS ?k) MINUS { VALUES ?k { 'tumor@en-us' $TAG } }",
        "BIND($KEY AS ?k) OPTIONAL { ?who :key ?k } FILTER BOUND(?who)",
        "BIND($KEY AS ?k) FILTER EXISTS { ?s :key ?k }",
        "BIND($KEY AS ?k) FILTER EXISTS { FILTER(STRENDS(?k, STR($TAG))) }",
        ". ?s :key ?k { SELECT DISTINCT ($KEY AS ?k) { ?other :label ?l } }",
        "{ SELECT ?s (SAMPLE($KEY) AS ?k) { ?s :label ?l } GROUP BY ?s } FILTER(CONTAINS(?k, STR($TAG)))",
        "{ SELECT ?s (GROUP_CONCAT(LANG(?l); SEPARATOR='and') AS ?k) { ?s :label ?l } GROUP BY ?s } FILTER(?k = STR($TAG))",
        "{ ?s :none ?t } UNION { ?s :label ?l BIND(LANG(?l) AS ?t) } FILTER(?t = STR($TAG))",
        "FILTER(STRBEFORE(CONCAT('@', $TAG), LANG(?l)) = '@')",
        "BIND(LANG(?l) AS ?t) FILTER NOT EXISTS { ?s :label ?m MINUS { ?s :label ?m VALUES ?t { $TAG } } }",
        "FILTER(STRLEN(STRBEFORE($KEY, STR($TAG))) > 0)",
    ] {
        let pattern = pattern.replace("$KEY", "CONCAT(STR(?l), '@', LANG(?l))");
        let query = format!("SELECT ?s {{ ?s :label ?l {pattern} }}");
        let refusal = refusal(&query.replace("$TAG", "'en-GB'"));
        assert!(refusal.to_string().contains("write LCASE(LANG(...))"), "{query}: {refusal}");
        for tag in ["LANG(?l)", "LCASE(LANG(?l))"] {
            let query = query.replace("LANG(?l)", tag).replace("$TAG", "'en-gb'");
            assert_eq!(ask(&query).unwrap(), british, "{query}");
        }
    }
    // It may be shown, sorted and counted.
    let shown = "SELECT (CONCAT(?l, '@', LANG(?l)) AS ?k) { ?s :label ?l } GROUP BY ?l ORDER BY ?k";
    assert_eq!(ask(shown).unwrap(), ["\"tumor@en-us\"", "\"tumour@en-gb\""]);
}
