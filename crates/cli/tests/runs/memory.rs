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

pub fn long_run(site: &Site) -> Run {
    await_long_run(site, site.start_run(false))
}

/// Reasoning has a low priority, and may get little of a busy machine. So the usual wait is for each second of its work, and it
/// has as many of those as that wait has.
pub fn await_long_run(site: &Site, run: u64) -> Run {
    let has_ended = || site.report(run).state != RunState::Running;
    let ticks = || site.family(0)[1..].iter().map(|child| child.cpu_ticks).sum::<u64>();
    for _ in 0..120 {
        let before = ticks();
        wait_until("the run has ended, or worked on", || has_ended() || ticks().abs_diff(before) >= 100);
        if has_ended() {
            return site.await_publication(run);
        }
    }
    panic!("the run works without end");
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
        let peak = long_run(&site).peak_memory_bytes >> 20;
        assert_eq!(site.ask("GET", "/versions/1", &[])["triples"], lines, "{case}");
        assert!(peak < 192, "{case}: {peak} MiB");
    }
}

/// Runs each of the `batches` under one file of `rules`, with so many `workers`, and counts the `lines` of the last closure.
#[track_caller]
fn keeps_to_its_share(
    (name, rules): (&str, &str),
    workers: &str,
    batches: &[&dyn Fn() -> String],
    lines: u64,
) {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_MEMORY", "384MiB"), ("TESSERA_WORKERS", workers)]);
    let path = site.directory().join(name);
    fs::write(&path, rules).unwrap();
    site.tessera(&["admin", "rules", if rules.is_empty() { name } else { path.to_str().unwrap() }]);
    for (number, batch) in batches.iter().enumerate() {
        site.ask("PUT", &format!("/batches/{number}"), batch().as_bytes());
        let peak = long_run(&site).peak_memory_bytes >> 20;
        assert!(peak < 192, "batch {number} under {name} {rules}: {peak} MiB");
    }
    assert_eq!(site.ask("GET", "/versions/latest", &[])["triples"], lines, "{rules}");
}

const STRING: &str = "@prefix string: <http://www.w3.org/2000/10/swap/string#> .";

#[test]
fn a_symmetric_and_transitive_property_is_closed_in_portions() {
    const PAIRS: u64 = 1_000_000;
    let rules = "{ ?a <e:p> ?b } => { ?b <e:p> ?a } . { ?a <e:p> ?b . ?b <e:p> ?c } => { ?a <e:p> ?c } .";
    let pairs = || text(PAIRS, |n| format!("<e:a{n}> <e:p> <e:b{n}> ."));
    let thirds = || text(PAIRS / 2, |n| format!("<e:c{n}> <e:p> <e:a{n}> ."));
    keeps_to_its_share(("match.n3", rules), "1", &[&pairs, &thirds], (4 + 9) * PAIRS / 2);
}

#[test]
fn the_literals_of_one_component_are_taken_in_portions() {
    const LITERALS: u64 = 1_500_000;
    let rules = "{ ?a <e:p> ?b } => { ?b <e:p> ?a } . { ?a <e:p> ?b . ?b <e:p> ?c } => { ?a <e:p> ?c } .";
    let literals = || text(LITERALS, |n| format!("<e:a> <e:p> \"{n}\" ."));
    let link = |other: &str| format!("<e:a> <e:p> <e:{other}> .");
    keeps_to_its_share(
        ("match.n3", rules),
        "1",
        &[&|| literals() + &link("b"), &|| link("c")],
        3 * LITERALS + 9,
    );
}

#[test]
fn long_texts_are_compared_a_few_at_a_time() {
    let long = "ACGT".repeat(15_000);
    let genes = || text(2500, |n| format!("<e:g{n}> <e:p> \"{n}{long}\" .\n<e:g{n}> <e:q> \"{n}{long}A\" ."));
    let rules = |body: &str| format!("{STRING} {{ {body} }} => {{ ?a <e:in> ?b }} .");
    let either_way = ["?y string:contains ?x", "?x string:contains ?y"];
    let together = either_way
        .map(|test| rules(&format!("?a <e:p> ?x ; <e:q> ?y . {test}")).replace("?b", "?a"))
        .concat();
    keeps_to_its_share(("together.n3", &together), "2", &[&genes], 7500);
    let indexed = rules("?a <e:p> ?x . ?b <e:q> ?y . ?y string:startsWith ?x");
    keeps_to_its_share(("indexed.n3", &indexed), "1", &[&genes], 7500);
}

#[test]
fn long_texts_are_computed_with_a_few_at_a_time() {
    let long = "lorem ipsum ".repeat(5000);
    let abstracts = || text(5000, |n| format!("<e:s{n}> <e:p> \"{n}{long}\" ."));
    let rules = |body: &str| format!("RULE {{ ?s <e:q> ?n }} WHERE {{ {body} }}");
    keeps_to_its_share(("set.srl", &rules("?s <e:p> ?t SET(?n := STRLEN(?t))")), "1", &[&abstracts], 10_000);
    // Each group gains a short text, and is aggregated afresh.
    let short = || text(5000, |n| format!("<e:s{n}> <e:p> \"\" ."));
    let greatest = rules("GROUP BY ?s { ?s <e:p> ?t } [ ?n := MAX(?t) ]");
    keeps_to_its_share(("max.srl", &greatest), "1", &[&abstracts, &short], 15_000);
}

#[test]
fn many_groups_are_aggregated_in_buckets() {
    const GROUPS: u64 = 1_200_000;
    let rules = "RULE { ?s <e:total> ?sum } WHERE { GROUP BY ?s { ?s <e:p> ?v } [ ?sum := SUM(?v) ] }";
    let number = |n: u64| format!("\"{}\"^^<http://www.w3.org/2001/XMLSchema#integer>", n % 100);
    let volumes = |first: u64| text(GROUPS, |n| format!("<e:s{}> <e:p> {} .", first + n, number(n)));
    keeps_to_its_share(("sum.srl", rules), "1", &[&|| volumes(0), &|| volumes(GROUPS)], 4 * GROUPS);
}

#[test]
fn a_join_keeps_no_reader_for_each_of_many_predicates() {
    const STATEMENTS: u64 = 250_000;
    let below = "<http://www.w3.org/2000/01/rdf-schema#subPropertyOf>";
    let statement = |n| format!("<e:a{n}> <e:p{n}> <e:b{n}> .\n<e:p{n}> {below} <e:q{}> .", n % 10);
    keeps_to_its_share(("rdfs", ""), "1", &[&|| text(STATEMENTS, statement)], 3 * STATEMENTS);
}

/// The tables of contents and the counts of so many predicates would take more than the share. The night opens those tables,
/// and goes through all predicates for a merge.
#[test]
fn a_million_predicates_are_listed_and_counted_in_files() {
    const PREDICATES: u64 = 1_000_000;
    let all = || text(PREDICATES, |n| format!("<e:s{}> <e:p{n}> <e:o> .", n % 1000));
    let night = || format!("<e:p1> <{OWL}sameAs> <e:p1002> .\n<e:p7> <{OWL}inverseOf> <e:q> .");
    keeps_to_its_share(("owl-horst", ""), "1", &[&all, &night], PREDICATES + 4);
}

#[test]
fn the_triples_of_known_subjects_are_read_a_few_at_a_time() {
    const SIDE: u64 = 6000;
    let rules = "{ ?a a <e:A> . ?b a <e:B> } => { ?a <e:p> ?b } .
        { ?x <e:marks> ?a . ?a ?p ?b . ?b <e:is> ?x } => { ?p <e:leadsTo> ?b } .";
    let kind = oxrdf::vocab::rdf::TYPE.as_str();
    let sides = || {
        text(SIDE, |n| {
            format!("<e:a{n}> <{kind}> <e:A> .\n<e:b{n}> <{kind}> <e:B> .\n<e:b{n}> <e:is> <e:x> .")
        })
    };
    let marks = || text(SIDE, |n| format!("<e:x> <e:marks> <e:a{n}> ."));
    keeps_to_its_share(("marks.n3", rules), "1", &[&sides, &marks], SIDE * SIDE + 5 * SIDE);
}

#[test]
fn patterns_from_the_data_take_little_memory() {
    let patterns = |count, pattern: &dyn Fn(u64) -> String| {
        text(count, |n| format!("<e:s{n}> <e:text> \"a\" .\n<e:s{n}> <e:pattern> \"{}\" .", pattern(n)))
    };
    // The unknown class makes it invalid, so that it matches nothing.
    let spelt_out = || patterns(2, &|n| format!(r"{}\\p{{Unknown{n}}}", r"\\W".repeat(32_000)));
    let lower = "{ ?s <e:text> ?t ; <e:pattern> ?p . ?t string:matches ?p } => { ?s a <e:Hit> } .";
    keeps_to_its_share(("match.n3", &format!("{STRING} {lower}")), "1", &[&spelt_out], 4);
    let upper = "RULE { ?s a <e:Hit> } WHERE { ?s <e:text> ?t ; <e:pattern> ?p FILTER(REGEX(?t, ?p)) }";
    let many_large = || patterns(20, &|n| format!(r"a|\\w{{190}}{n}"));
    keeps_to_its_share(("match.srl", upper), "1", &[&many_large], 60);
}

#[test]
fn a_giant_clique_is_exported_and_audited_without_being_held() {
    const MEMBERS: u64 = 200_000;
    let (site, padding) = (small_site(), "x".repeat(500));
    let links = text(MEMBERS - 1, |n| format!("<e:a> <{OWL}sameAs> <e:m{n}{padding}> ."));
    site.ask("PUT", "/batches/all", links.as_bytes());
    long_run(&site);
    std::thread::scope(|scope| {
        scope.spawn(|| site.tessera(&["verify", "--fingerprint-only"]));
        for _ in 0..3 {
            scope.spawn(|| assert_eq!(site.export(1).len() as u64, MEMBERS));
        }
    });
    let peak = site.peak_memory_bytes(0) >> 20;
    assert!(peak < 192, "{peak} MiB");
}

#[test]
fn the_allocator_is_built_without_large_pages_whatever_cargo_is_told() {
    let mut command = std::process::Command::new(crate::TESSERA);
    let said = command.arg("--version").env("MIMALLOC_VERBOSE", "1").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("no_large_pages"));
}
