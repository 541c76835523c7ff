//! More of what `costly` tries. Each request may be answered or refused, as long as the node stays well.

use serde_json::json;
use tessera_testkit::cluster::retried;

use crate::costly::{NAMESPACES, QUERY, nested, numbered, withstands};

fn send_all(method: &str, path: impl Fn(usize) -> String, requests: &[(&str, String)]) {
    withstands(|cluster| {
        for (case, (kind, text)) in requests.iter().enumerate() {
            let answer = retried(|| cluster.send(0, method, &path(case), kind, text));
            let is_orderly = matches!(answer.status, 200 | 201 | 400 | 422) && !answer.text.contains("a bug");
            assert!(is_orderly, "case {case}: {}, {:.300}", answer.status, answer.text);
        }
    });
}

#[test]
fn queries() {
    let (filter, long) = (|test: String| format!("ASK {{ FILTER({test}) }}"), "x".repeat(100_000));
    let texts = [
        filter(format!("1<{}&&2>1", nested("(", "2", ")", 100_000))),
        filter(format!("{}1", "!".repeat(49_000))),
        filter(format!("1<1{}&&2>1", "+1".repeat(400_000))),
        filter(format!("true{}", "-true".repeat(100_000))),
        filter(nested("true-REGEX(", "1", ", 1)", 40)),
        filter(format!("COALESCE(true{})", ", REGEX('a', 'b')".repeat(10_000))),
        filter(format!("REGEX('a', LCASE('{long}'))")),
        filter(format!("REGEX('{long}', 'x{{ 9000 }}z', 'x')")),
        format!("ASK {{ ?s <x:p> ({}) }}", "1 ".repeat(100_000)),
        format!("ASK {{ ?s <x:p>{} ?o }}", "/<x:p>".repeat(49_000)),
        format!("PREFIX p: <e:{long}> ASK {{ VALUES ?x {{ {} }} }}", "p: ".repeat(2000)),
    ];
    send_all("POST", |_| "/sparql?timeout=0.5".into(), &texts.map(|text| (QUERY, text)));
}

#[test]
fn documents() {
    let (turtle, xml, json) = ("text/turtle", "application/rdf+xml", "application/ld+json");
    let long = "a".repeat(1 << 20);
    let blanks = format!("<!DOCTYPE r [<!ENTITY e '{}'>]>", " ".repeat(60_000));
    let root = format!("<e:C {NAMESPACES} xml:base='e:/{long}/'>");
    let within =
        |context: &str, values: String| format!(r#"{{"@context": {{{context}}}, "e:p": [{values} 1]}}"#);
    let terms = numbered(2000, |n| format!(r#""t{n}": "e://{n}","#)) + r#""t": "e://t""#;
    let growing = format!(r#""@vocab": "e:", "T": {{"@context": {{"@vocab": "{long:.10000}"}}}}"#);
    let documents = [
        (turtle, format!("<e:s> <e:p> {}", format!("[ <e:{long}> ").repeat(130))),
        (xml, format!("{blanks}<e:a {NAMESPACES}>{}", "&e;<e:p/>".repeat(20_000))),
        (xml, format!("<e:C {NAMESPACES} r:about='e:{long}'{}/>", numbered(300, |n| format!(" e:p{n}=''")))),
        (xml, format!("{root}{}", "<e:p><e:C>".repeat(2000))),
        (xml, format!("{root}<e:p r:parseType='Collection'>{}", "<r:Description r:about='a'/>".repeat(200))),
        (
            "text/owl-functional",
            format!("Prefix(:=<e:{long:.8000}>) Ontology(DisjointClasses({}))", ": ".repeat(100_000)),
        ),
        ("text/obo", format!("format-version: 1.2\nremark: {}", long.repeat(40))),
        (json, nested(r#"{"e:p":"#, "1", "}", 100_000)),
        (json, within(&format!(r#""a": "e://{long}/""#), r#"{"@id": "a:b"},"#.repeat(1000))),
        (json, within(&terms, r#"{"@context": {}},"#.repeat(10_000))),
        (json, within(&growing, format!(r#"{{"@type": [{} "T"]}},"#, r#""T","#.repeat(10_000)))),
    ];
    send_all("PUT", |case| format!("/batches/{case}"), &documents);
}

#[test]
fn rule_files() {
    let long = "a".repeat(100_000);
    let texts = [
        "{".repeat(100_000),
        format!("<x:s> <x:p> {}", "(".repeat(100_000)),
        format!("@base <x:/{long}/>. <> <> {}", "[ <> ".repeat(2000)),
        format!("<x:{long}> <x:p> {} 1.", "1,".repeat(2000)),
        format!("{{ ?a <x:p> '{long}' }} => {} {{ ?a <x:q> 1 }}.", "{ ?a <x:q> 1 },".repeat(2000)),
        format!("<x:s> <x:p> '''{}'''.", "\n".repeat(20_000)),
    ];
    let requests = texts.map(|text| ("application/json", json!([{"name": "a", "text": text}]).to_string()));
    send_all("PUT", |_| "/admin/rules".into(), &requests);
}
