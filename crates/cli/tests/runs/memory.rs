//! Shapes that would take several times the budget if they were held whole.

use std::fmt::Write;

use super::*;

const OWL: &str = "http://www.w3.org/2002/07/owl#";

fn text(count: u64, line: impl Fn(u64) -> String) -> String {
    (0..count).fold(String::new(), |mut text, n| {
        writeln!(text, "{}", line(n)).unwrap();
        text
    })
}

/// One node of 384 MiB, which leaves 192 for reasoning.
fn small_site() -> Site {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_MEMORY", "384MiB"), ("TESSERA_WORKERS", "1")]);
    site
}

#[test]
fn reasoning_keeps_to_its_share() {
    let restriction = |n| {
        let (schema, p) = (format!("<e:r{n}> <{OWL}someValuesFrom> <e:c{n}> ."), n % 5);
        let instance = format!(
            "<e:s{n}> <e:p{p}> <e:o{n}> .\n<e:o{n}> <{}> <e:c{n}> .",
            oxrdf::vocab::rdf::TYPE.as_str()
        );
        format!(
            "{schema}\n<e:r{n}> <{OWL}onProperty> <e:p{p}> .\n{}",
            if n % 10 == 0 { &instance } else { "" }
        )
    };
    let long = "x".repeat(100_000);
    // (case, input, lines of the canonical form)
    let cases: [(_, &dyn Fn() -> String, _); 3] = [
        ("a huge schema", &|| text(600_000, restriction), 1_380_000),
        ("many links", &|| text(1_500_000, |n| format!("<e:a{n}> <{OWL}sameAs> <e:b{n}> .")), 3_000_000),
        ("long literals", &|| text(4_000, |n| format!("<e:s> <e:p> \"{n}{long}\" .")), 4_000),
    ];
    for (case, input, lines) in cases {
        let site = small_site();
        site.ask("PUT", "/batches/all", input().as_bytes());
        let peak = site.run(false).peak_memory_bytes >> 20;
        assert_eq!(site.ask("GET", "/versions/1", &[])["triples"], lines, "{case}");
        assert!(peak < 192, "{case}: {peak} MiB");
    }
}

#[test]
fn a_giant_clique_is_exported_and_audited_without_being_held() {
    const MEMBERS: u64 = 200_000;
    let (site, padding) = (small_site(), "x".repeat(500));
    let links = text(MEMBERS - 1, |n| format!("<e:a> <{OWL}sameAs> <e:m{n}{padding}> ."));
    site.ask("PUT", "/batches/all", links.as_bytes());
    site.run(false);
    std::thread::scope(|scope| {
        scope.spawn(|| site.tessera(&["verify", "--fingerprint-only"]));
        for _ in 0..3 {
            scope.spawn(|| assert_eq!(site.export(1).len() as u64, MEMBERS));
        }
    });
    let peak = site.peak_memory_bytes(0) >> 20;
    assert!(peak < 192, "{peak} MiB");
}
