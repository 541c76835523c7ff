//! Tables as people have them give the same triples as clean ones, or a message that names the cause.

use std::collections::BTreeSet;
use std::io::Write;

use tessera_tables::{Error, Findings, Mapping, ParquetWriter, Rows, Settings};

use crate::XSD;

const PREFIXES: &str = "PREFIX : <x:> PREFIX rr: <http://www.w3.org/ns/r2rml#> PREFIX old: <http://semweb.mmlab.be/ns/rml#>
    PREFIX ql: <http://semweb.mmlab.be/ns/ql#> PREFIX rml: <http://w3id.org/rml/> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>";
/// In the older vocabulary.
const PEOPLE: &str = r#":People old:logicalSource [ SOURCE ] ; rr:subjectMap [ rr:template "x:p/{id}" ] ;
    rr:predicateObjectMap [ rr:predicate :name ; rr:objectMap [ old:reference "name" ] ],
        [ rr:predicate :weight ; rr:objectMap [ old:reference "weight" ; rr:datatype xsd:decimal ] ] ."#;
pub const ONE_THREAD: Settings = Settings { threads: 1, limit: None, compress: false };

pub fn mapped(
    mapping: &str,
    tables: &[(&str, &[u8])],
    settings: Settings,
) -> Result<(String, Vec<String>), Error> {
    let (folder, mut lines) = (tempfile::tempdir()?, Vec::new());
    let mapping = format!("{PREFIXES}\n{mapping}");
    for (name, content) in tables.iter().chain([&("mapping.ttl", mapping.as_bytes())]) {
        std::fs::write(folder.path().join(name), content)?;
    }
    let mapping = Mapping::read(&folder.path().join("mapping.ttl"))?;
    let files = Vec::from_iter(mapping.places(Some(folder.path())).into_iter().map(|it| vec![it]));
    let Findings { mut notices, empty } = mapping.apply(&files, settings, &mut lines)?;
    notices.extend(empty.iter().map(|name| format!("{name} has no rows")));
    Ok((String::from_utf8(lines).unwrap(), notices))
}

fn people(name: &str, content: &[u8]) -> Result<String, String> {
    let formulation = match name.split('.').nth(1) {
        Some("json") => r#"ql:JSONPath ; old:iterator "$.all.people[*]""#,
        Some("jsonl") => "ql:JSONPath",
        _ => "ql:CSV",
    };
    let source = format!("old:source {name:?} ; old:referenceFormulation {formulation}");
    match mapped(&PEOPLE.replace("SOURCE", &source), &[(name, content)], ONE_THREAD) {
        Err(Error::Io(error)) => panic!("{name} is bad input, and not {error}"),
        outcome => outcome.map(|it| it.0).map_err(|it| it.to_string()),
    }
}

pub fn parquet(answer: &str) -> Vec<u8> {
    let mut writer = ParquetWriter::new(Rows::Solutions, Vec::new()).unwrap();
    writer.write_all(answer.replace("^^<", &format!("^^<{XSD}")).as_bytes()).unwrap();
    writer.finish().unwrap()
}

#[test]
fn each_form_of_a_table_gives_the_same_triples() {
    let clean = "id,name,weight\n007,\"Zoë, \"\"Z\"\"\",70.5\n8,,\n";
    let expected =
        format!("<x:p/007> <x:name> \"Zoë, \\\"Z\\\"\" .\n<x:p/007> <x:weight> \"70.5\"^^<{XSD}decimal> .\n");
    let (first, second) =
        (r#"{"id": "007", "name": ["Zoë, \"Z\""], "weight": 70.5}"#, r#"{"id": 8, "name": null}"#);
    let utf_16 = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    for (name, content) in [
        ("a.csv", clean.into()),
        ("a.csv", format!("\u{feff}{}", clean.replace('\n', "\r\n").trim_end()).into()),
        ("a.csv", clean.replace('\n', "\r").into()),
        ("a.csv", utf_16),
        ("a.csv", "ID| Name| WEIGHT\n007| Zoë, \"Z\"| 70.5\n8| | \n".into()),
        ("a.csv", "sep=;\nPeople;;\n;;\n weight ;id;name;\n 70.5;007;\"Zoë, \"\"Z\"\"\";\n;;;\n\n".into()),
        ("a.tsv", "id\tname\tweight\n007\tZoë, \"Z\"\t70.5\n".into()),
        ("a.csv.zst", zstd::encode_all(clean.as_bytes(), 1).unwrap()),
        ("a.json", format!(r#"{{"x": [1], "all": {{"people": [{first}, {second}], "y": {{}}}}}}"#).into()),
        ("a.jsonl", format!("{first}\r\n\n{second}").into()),
        (
            "a.parquet",
            parquet("?x\t?weight\t?name\t?id\n1\t70.5\t\"Zoë, \\\"Z\\\"\"\t\"007\"\n1\t\t\t\"8\"\n"),
        ),
    ] {
        assert_eq!(people(name, &content), Ok(expected.clone()), "{}", String::from_utf8_lossy(&content));
    }
}

#[test]
fn an_error_names_the_file_the_row_and_the_column() {
    let cut = zstd::encode_all(&b"id,name,weight\n1,a,2\n"[..], 1).unwrap();
    let cases: [(&str, &[u8], &str); 14] = [
        (
            "a.csv",
            b"id,name,weight\n1,\"a\nb\",2\n\n2,b,\"3,5\"\n",
            "a.csv: line 5: column \"weight\": \"3,5\" is no xsd:decimal",
        ),
        ("a.csv", b"id,name,weight\r\n1,a,2\r\n\r\n2,b,NA", "a.csv: line 4: column \"weight\""),
        ("a.csv", b"id,name,weight\n1,Zo\xeb,2\n", "line 2: column \"name\": it is not UTF-8"),
        ("a.csv", b"id,name,weight\n1,a,2\n2,b\n", "line 3: it has 2 fields"),
        ("a.csv", b"id,weight,name\n1,2,\"a\n2,3,b\n", "line 2: a field begins with a quote"),
        ("a.tsv", b"id\tname\tweight\n1\t\"a\t2\n2\t\"b\t3\n", "line 2: a field begins with a quote"),
        ("a.csv", b"id;names;weight\n", "no column \"name\", but only \"id\", \"names\", \"weight\""),
        ("a.csv", b"id,name,weight,name\n", "several columns \"name\""),
        ("a.csv", b"", "it is empty"),
        ("a.csv.zst", &cut[..cut.len() - 2], "cut short"),
        ("a.json", br#"{"all": {"people": [{"id": 1}, {"id": 2"#, "a.json: EOF"),
        ("a.jsonl", b"{}\n{\"id\": {}}", "line 2: column \"id\": it is an object"),
        (
            "a.parquet",
            &parquet("?id\t?name\t?weight\n1\t\t1\n2\t\t\"x\"\n"),
            "a.parquet: row 2: column \"weight\"",
        ),
        ("a.parquet", b"id,name", "a.parquet: "),
    ];
    for (name, content, message) in cases {
        let outcome = people(name, content);
        assert!(outcome.as_ref().is_err_and(|it| it.contains(message)), "{message}: {outcome:?}");
    }
    let with_function = PEOPLE
        .replace("SOURCE", "old:source \"a.csv\"")
        .replace("old:reference \"name\"", "rml:functionExecution []");
    assert!(mapped(&with_function, &[], ONE_THREAD).unwrap_err().to_string().contains("does not apply"));
}

#[test]
fn the_values_of_parquet_keep_their_types() {
    let terms = [
        "\"-7\"^^<integer>",
        "\"-0.50\"^^<decimal>",
        "\"1e300\"^^<double>",
        "\"true\"^^<boolean>",
        "\"1969-12-31\"^^<date>",
        "\"2024-01-02T03:04:05.250Z\"^^<dateTime>",
        "\"2024-01-02T03:04:05\"^^<dateTime>",
        "\"00088222033\"",
    ];
    for term in terms {
        let mapping = r#"[] rml:logicalSource [ rml:source [ rml:path "a.parquet" ] ] ; rml:subject :s ;
            rml:predicateObjectMap [ rml:predicate :p ; rml:objectMap [ rml:reference "v" ] ] ."#;
        let lines =
            mapped(mapping, &[("a.parquet", &parquet(&format!("?v\n{term}\n")))], ONE_THREAD).unwrap().0;
        assert_eq!(lines.replace(XSD, ""), format!("<x:s> <x:p> {term} .\n"));
    }
}

#[test]
fn a_join_that_spills_is_exact_and_the_same_on_any_number_of_threads() {
    let mapping = r#":Visits old:logicalSource [ old:source "visits.csv" ] ; rr:subjectMap [ rr:termType rr:BlankNode ] ;
        rr:predicateObjectMap [ rr:predicate :of ; rr:objectMap [ rr:parentTriplesMap :People ;
            rr:joinCondition [ rr:child "site" ; rr:parent "site" ], [ rr:child "number" ; rr:parent "number" ] ] ] .
        :People old:logicalSource [ old:source "people.csv" ] ; rr:subjectMap [ rr:template "x:{id}" ] ."#;
    // Two people have each key, and half of the visits are of the first key.
    let key = |it: u32| format!("{},{}", it % 20, it / 20);
    let key_of_visit = |it: u32| if it.is_multiple_of(2) { 0 } else { it };
    let people = String::from_iter((0..60_000).map(|it| format!("{it},{}\n", key(it / 2))));
    let visits = String::from_iter((0..40_000).map(|it| key(key_of_visit(it)) + "\n"));
    let (people, visits) = (format!("id,site,number\n{people}"), format!("site,number\n{visits},1\n"));
    let lines = |threads, limit| {
        let tables = [("people.csv", people.as_bytes()), ("visits.csv", visits.as_bytes())];
        let (lines, notices) =
            mapped(mapping, &tables, Settings { threads, limit, compress: false }).unwrap();
        assert_eq!(notices.concat().starts_with("5000 keys of joins match no parent"), limit.is_none());
        lines
    };
    let pairs =
        |lines: String| Vec::from_iter(lines.lines().map(|it| it.split_once('r').unwrap().1.to_owned()));
    let expected = |count| {
        let visits = (0..count).map(|it| (it, key_of_visit(it))).filter(|it| it.1 < 30_000);
        BTreeSet::from_iter(
            visits.flat_map(|(it, key)| [0, 1].map(|one| format!("{it} <x:of> <x:{}> .", 2 * key + one))),
        )
    };
    assert!(lines(1, None) == lines(5, None));
    for (limit, count) in [(None, 40_000), (Some(10), 10)] {
        let found = pairs(lines(3, limit));
        assert!(found.len() == expected(count).len() && BTreeSet::from_iter(found) == expected(count));
    }
}

#[test]
fn what_may_be_a_mistake_is_told() {
    let mapping = PEOPLE.replace("SOURCE", "old:source \"a.csv\"");
    let notices = |content: &[u8]| mapped(&mapping, &[("a.csv", content)], ONE_THREAD).unwrap().1.join("; ");
    assert_eq!(notices(b"id,name,weight\n"), "a.csv has no rows");
    assert!(
        notices(b"People\nid,name,weight\n1,a,\n")
            .ends_with("above its header are left out; a.csv: no row has a value for \"weight\"")
    );
}
