//! Documents that are meant to do harm are read or refused within the budget, and on a thread's usual stack.

use peak_alloc::PeakAlloc;
use tessera_rdf::{Budget, Compression, Format, Pieces, Scope};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const BUDGET_BYTES: usize = 32 << 20;

fn numbered(count: usize, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect()
}

/// Each document, with a word of its refusal, or none if it is to be read.
fn owl() -> Vec<(String, &'static str)> {
    let (long, prefix) = ("a".repeat(1 << 20), format!("Prefix(:=<e:{}>)", "a".repeat(8000)));
    let nested = |depth| format!("{}<e:A>{}", "ObjectComplementOf(".repeat(depth), ")".repeat(depth));
    let laughs = numbered(40, |n| format!("<!ENTITY e{} '&e{n};&e{n};'>", n + 1));
    let annotations = "Annotation(<e:p> <e:o>)".repeat(3000);
    let blanks = format!("<!DOCTYPE r [<!ENTITY e '{}'>]>", " ".repeat(60_000));
    vec![
        (format!("Ontology({})", "SubClassOf(<e:A> ObjectHasSelf(<e:p>))".repeat(200_000)), ""),
        (format!("Ontology(SubClassOf(<e:A> {}))", nested(99)), ""),
        (format!("Ontology(SubClassOf(<e:A> {}))", nested(100_000)), "nest"),
        (format!("Ontology(\"{}", long.repeat(17)), "expand"),
        (format!("Prefix(:=<e:{long}>) Ontology()"), "8 KiB"),
        (format!("{prefix} Ontology(DisjointClasses({}))", ": ".repeat(100_000)), "expand"),
        (format!("Ontology(SameIndividual({annotations} {}))", "<e:a> ".repeat(3000)), "expand"),
        (format!("Ontology(Import({}))", "A()".repeat(2_000_000)), "expand"),
        (format!("<Ontology>{}", "<ObjectComplementOf>".repeat(100_000)), "nest"),
        (format!("<Ontology><HasKey>{}", "<A/>".repeat(2_000_000)), "expand"),
        (format!("<!DOCTYPE r [<!ENTITY e0 'ha'>{laughs}]><Ontology/>"), "expand"),
        (
            format!(
                "{blanks}<Ontology>{}",
                "&e;<Declaration><Class IRI='e:a'/></Declaration>".repeat(20_000)
            ),
            "500 times",
        ),
        (
            format!(
                "{blanks}<e:a xmlns:e='e:' xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#'>{}",
                "&e;<e:p/>".repeat(20_000)
            ),
            "500 times",
        ),
        ("<!DOCTYPE r [<!ENTITY e SYSTEM '/etc/passwd'>]><Ontology><Import>&e;</Import>".into(), "entity"),
        (numbered(100_000, |n| format!("[Term]\nid: A:{n}\nis_a: A:0\n")), ""),
        (format!("[Term]\nid: A:{long}\n{}", "is_a: A:0\n".repeat(1000)), "expand"),
        (format!("[Term]\nid: A:1\ndef: \"\" [{}]", "a,".repeat(1_000_000)), "256 MiB"),
        (format!("[Term]\nid: A:1\nname: {}", "{".repeat(1_000_000)), ""),
        (format!("Class: <e:A> SubClassOf: {}", "(not ".repeat(100_000)), "nest"),
        (format!("Class: <e:A> SubClassOf: {}", "Annotations: ".repeat(100_000)), "nest"),
        (format!("Prefix: : <e:{}> DisjointClasses: {} a", "a".repeat(8000), "a,".repeat(100_000)), "expand"),
        (
            format!(
                "Prefix: : <e:> Class: {} a SubClassOf: {} a",
                "not a or ".repeat(3000),
                "a,".repeat(3000)
            ),
            "expand",
        ),
        (numbered(100_000, |n| format!("Class: <e:{n}> SubClassOf: <e:p> some <e:0>\n")), ""),
        (format!("remark: {}", long.repeat(40)), "held whole"),
    ]
}

fn json() -> Vec<(String, &'static str)> {
    let long = "a".repeat(1 << 20);
    let within =
        |context: &str, values: String| format!(r#"{{"@context": {{{context}}}, "e:p": [{values} 1]}}"#);
    let nested = |depth| format!("{}1{}", r#"{"e:p":"#.repeat(depth), "}".repeat(depth));
    let terms = numbered(2000, |n| format!(r#""t{n}": "e://{n}","#)) + r#""t": "e://t""#;
    let chain = numbered(20_000, |n| format!(r#""t{n}": "t{}:x/","#, n + 1)) + r#""t20000": "e://t/""#;
    let growing = format!(r#""@vocab": "e:", "T": {{"@context": {{"@vocab": "{}"}}}}"#, "a".repeat(10_000));
    vec![
        (within(&terms, numbered(3000, |n| format!(r#"{{"@id": "e:{n}", "t": "text"}},"#))), ""),
        (nested(64), ""),
        (nested(100), "nests"),
        (nested(100_000), "held whole"),
        (within("", "1,".repeat(100_000)), "held whole"),
        (within(&chain, String::new()), "by way of each other"),
        (within(&format!(r#""a": "e://{long}/""#), r#"{"@id": "a:b"},"#.repeat(1000)), "expand"),
        (format!(r#"{{"@id": "e:{long}", "e:p": [{} 1]}}"#, "1,".repeat(1000)), "expand"),
        (within(&terms, r#"{"@context": {}},"#.repeat(10_000)), "expand"),
        (within(&growing, format!(r#"{{"@type": [{} "T"]}},"#, r#""T","#.repeat(10_000))), "expand"),
    ]
}

// The only test of this binary, since the heap is counted for the whole process.
#[test]
fn no_document_takes_more_than_its_budget() {
    for (case, (text, refusal)) in owl().into_iter().chain(json()).enumerate() {
        HEAP.reset_peak_usage();
        let (before, budget) = (HEAP.current_usage(), Budget::new(BUDGET_BYTES));
        let mut pieces =
            Pieces::new(text.as_bytes(), Format::RdfXml, Compression::None, Scope::of_file(0), &budget);
        match pieces.try_for_each(|piece| piece?.parse().map(drop)) {
            Ok(()) => assert_eq!(refusal, "", "case {case} was read"),
            Err(error) => {
                let is_expected = !refusal.is_empty() && error.to_string().contains(refusal);
                assert!(error.is_bad_input() && is_expected, "case {case}: {error}");
            }
        }
        let taken = HEAP.peak_usage() - before;
        assert!(taken <= BUDGET_BYTES, "case {case} took {taken} bytes");
    }
}
