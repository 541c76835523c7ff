//! Following a version's changes gives what validating all of it gives, and costs what those changes cost.

use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use tessera_query::View;
use tessera_shacl::{Threads, Validation, ValidationResult};

use crate::fixture::{Versions, results, shapes, threads};
use crate::random::Generator;

/// Returns how many versions were validated by their changes alone.
fn check_history(seed: u64, view: View) -> usize {
    let mut generator = Generator { random: fastrand::Rng::with_seed(seed), is_for_oracle: false };
    // A query by itself, since other constraints would hide a node that it fails to reach.
    let turtle = match seed % 3 {
        0 => format!(
            ":S sh:targetSubjectsOf rdf:type ; sh:sparql [ sh:select 'SELECT {}' ] .",
            generator.query()
        ),
        _ => generator.shapes(),
    };
    let (shapes, mut versions) =
        (shapes(&turtle).unwrap(), Versions::new("owl-horst", [4, 1000][seed as usize % 2]));
    let mut triples = Vec::from_iter((0..35).map(|_| generator.triple()));
    let mut earlier = versions.change("", &triples.concat());
    let (mut watched, mut followed) = (threads(&shapes, &earlier, view).validation().failing().unwrap(), 0);
    for since in 1..=12 {
        let deleted = triples.swap_remove(generator.random.usize(..triples.len()));
        triples.push(match generator.random.usize(..24) {
            0 => format!("{} owl:sameAs {} .", generator.class(), generator.class()),
            1 => format!("{} owl:sameAs :a{since} .", generator.predicate()),
            2..6 => format!("{} owl:sameAs {} .", generator.node(), generator.node()),
            6 => {
                format!("{} {} _:b . _:b a {} .", generator.node(), generator.predicate(), generator.class())
            }
            _ => generator.triple(),
        });
        let later = versions.change(&deleted, &triples[triples.len() - 1]);
        let case =
            format!("seed {seed}, {view:?}, since {since}, deleting {deleted}\n{turtle}{}", triples.concat());
        let [before, after] = [&earlier, &later].map(|it| threads(&shapes, it, view));
        let (validation, [old, fresh]) = (after.validation(), [&before, &after].map(|it| results(it, None)));
        let changed = validation.failing_since(since).unwrap().inspect(|_| followed += 1);
        let changed = changed.unwrap_or_else(|| validation.failing().unwrap());
        watched = validation.failing_among(&[&watched[..], &changed].concat()).unwrap();
        assert_eq!(results(&after, Some(&watched)), fresh, "{case}");

        let identities = |results: Vec<ValidationResult>| {
            let bare = |it| ValidationResult { messages: Vec::new(), origins: Vec::new(), ..it };
            Vec::from_iter(results.into_iter().map(bare).sorted())
        };
        let (mut new, mut expected) = (Vec::new(), identities(fresh));
        let mut take = |results| {
            new.extend(results);
            Ok(())
        };
        validation.violations_beyond((before.validation(), None), &changed, &mut take).unwrap();
        for result in identities(old) {
            expected.extract_if(.., |it| *it == result).next();
        }
        assert_eq!(identities(new), expected, "{case}");
        earlier = later;
    }
    followed
}

#[test]
fn reports_that_are_kept_up_equal_fresh_ones() {
    for view in [View::Asserted, View::Canonical] {
        let followed: usize = (0..60).map(|seed| check_history(seed, view)).sum();
        assert!(followed > 60 * 12 * 3 / 4, "only {followed} versions were followed in {view:?}");
    }
}

#[test]
fn a_change_costs_the_same_however_large_the_version() {
    let shapes = shapes(
        ":S sh:targetClass :Sample ; sh:property [ sh:path :from ; sh:class :Patient ; sh:maxCount 1 ] ; \
         sh:sparql [ sh:select 'SELECT $this { $this <http://e/from>/<http://e/consents> false }' ] .",
    )
    .unwrap();
    let work = [100, 10_000].map(|count| {
        let mut versions = Versions::new("owl-horst", 50);
        let sample = |it| format!(":s{it} a :Sample ; :from :p{it} . :p{it} a :Patient ; :consents true .");
        versions.change("", &String::from_iter((0..count).map(sample)));
        let later = versions.change(":p7 a :Patient .", ":p8 :consents false .");
        let failing = threads(&shapes, &later, View::Asserted).validation().failing_since(1).unwrap();
        assert_eq!(failing.unwrap().len(), 2);
        versions.work.load(Relaxed)
    });
    assert!(work[1] < 2 * work[0] && work[1] < 500, "{work:?}");
}

#[test]
fn changes_that_one_job_cannot_hold_are_shared_out_or_else_given_up() {
    let (shapes, mut versions) = (
        shapes(":S sh:targetSubjectsOf :p ; sh:path :p ; sh:minInclusive 7 .").unwrap(),
        Versions::new("rdfs", 1000),
    );
    versions.change("", ":a :p 8 .");
    let later = versions.change("", &String::from_iter((0..900).map(|it| format!(":n{it} :p {it} ."))));
    for (memory_bytes, expected) in [(32 << 10, Some(7)), (8 << 10, None)] {
        let threads = Threads { memory_bytes, ..threads(&shapes, &later, View::Asserted) };
        let failing = Validation { watched_max: 100, ..threads.validation() }.failing_since(1).unwrap();
        assert_eq!(failing.map(|it| it.len()), expected);
    }
}
