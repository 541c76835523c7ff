//! Patches between versions, held against the difference of their exports.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use tessera_query::{Closure, Error, Form, LocalShards, Reply, Request, Shards, VersionPair, View, answer};
use tessera_store::Segment;

use crate::fixture::{LIMITS, Metered, ask, chunk};

/// One of some versions that extend each other, as a node holds them.
struct Held {
    versions: Arc<Vec<LocalShards>>,
    number: usize,
    work: Arc<AtomicUsize>,
}

impl Shards for Held {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let partition = |version: usize, index: usize| &self.versions[version].partitions[index];
        let reply = |(index, request): (usize, Request)| {
            let other = request.compared().map(|(it, _)| partition(it as usize, index));
            let reply = answer(
                &self.versions[self.number].layout,
                partition(self.number, index),
                other,
                &Default::default(),
                &request,
            )?;
            self.work.fetch_add(1 + reply.work(), Relaxed);
            Ok(reply)
        };
        requests.into_iter().map(reply).collect()
    }
}

/// A version for each night. With `merged`, the segments of the last are merged into one for each partition.
fn versions(
    nights: &[String],
    hub_entries_min: usize,
    merged: bool,
    work: &Arc<AtomicUsize>,
) -> Vec<Closure> {
    let mut versions =
        Metered::versions(&Vec::from_iter(nights.iter().map(|it| chunk(it))), 3, hub_entries_min);
    for partition in versions.last_mut().unwrap().partitions.iter_mut().filter(|_| merged) {
        partition.segments = vec![Arc::new(Segment::merge(&partition.segments, u64::MAX, "".as_ref()))];
    }
    let versions = Arc::new(versions);
    let held = |number| Arc::new(Held { versions: versions.clone(), number, work: work.clone() });
    (0..nights.len()).map(|number| Closure::new(versions[number].layout.clone(), held(number))).collect()
}

fn sorted_lines(write: impl FnOnce(&mut Vec<u8>) -> Result<u64, Error>) -> Vec<String> {
    let mut text = Vec::new();
    let count = write(&mut text).unwrap();
    let mut lines = Vec::from_iter(String::from_utf8(text).unwrap().lines().map(str::to_owned));
    assert_eq!(lines.len() as u64, count);
    lines.sort();
    lines
}

fn check(comparison: VersionPair, case: &str) {
    for form in [Form::Expanded, Form::Canonical] {
        let [before, after] = [comparison.from, comparison.to]
            .map(|(_, closure)| BTreeSet::from_iter(sorted_lines(|out| closure.export(form, 1, out))));
        let added = after.difference(&before).map(|line| format!("A {line}"));
        let expected = Vec::from_iter(added.chain(before.difference(&after).map(|line| format!("D {line}"))));
        assert_eq!(sorted_lines(|out| comparison.patch(form, 2, out)), expected, "{case}, {form:?}");
        if form == Form::Canonical {
            let removed = before.difference(&after).count() as u64;
            assert_eq!(comparison.changes(None).unwrap().removed, removed, "{case}");
        }
    }
}

/// The quads of a closure, each as its triple and the name of its graph.
fn quads(closure: &Closure) -> BTreeSet<(String, String)> {
    let query =
        "SELECT ?s ?p ?o ?g { { GRAPH ?g { ?s ?p ?o } } UNION { GRAPH <urn:tessera:unnamed> { ?s ?p ?o } } }";
    let quad = |row: &String| {
        let full = |term: &str| match term.parse::<u8>() {
            Ok(number) => format!("\"{number}\"^^<http://www.w3.org/2001/XMLSchema#integer>"),
            Err(_) => term.to_owned(),
        };
        let terms = Vec::from_iter(row.split('\t').map(full));
        (terms[..3].join(" "), terms[3].clone())
    };
    ask(closure, View::Asserted, LIMITS, query).unwrap().iter().map(quad).collect()
}

/// Holds the two parts of a patch against what queries and exports say of each version.
fn check_parts(comparison: VersionPair, case: &str) {
    let (mut asserted, mut inferred) = (Vec::new(), Vec::new());
    let sides = [comparison.from.1, comparison.to.1].map(|closure| {
        let quads = quads(closure);
        let lines = BTreeSet::from_iter(quads.iter().map(|(triple, _)| format!("{triple} .")));
        (quads, lines, BTreeSet::from_iter(sorted_lines(|out| closure.export(Form::Expanded, 1, out))))
    });
    let words = [("D", "still", "follows", " <urn:tessera:unnamed>"), ("A", "already", "followed", "")];
    for (side, (code, when, follows, unnamed)) in words.into_iter().enumerate() {
        let ((quads, stated, facts), (other_quads, other_stated, other_facts)) =
            (&sides[side], &sides[1 - side]);
        for (triple, graph) in quads.difference(other_quads) {
            let remark = match format!("{triple} .") {
                line if other_stated.contains(&line) => format!(" # {when} asserted in another graph"),
                line if other_facts.contains(&line) => format!(" # {when} {follows}"),
                _ => String::new(),
            };
            let graph = if graph.is_empty() { unnamed.to_owned() } else { format!(" {graph}") };
            asserted.push(format!("{code} {triple}{graph} .{remark}"));
        }
        inferred.extend(
            facts.difference(other_facts).filter(|it| !stated.contains(*it)).map(|it| format!("{code} {it}")),
        );
    }
    [&mut asserted, &mut inferred].into_iter().for_each(|rows| rows.sort());
    assert_eq!(sorted_lines(|out| comparison.asserted_patch(2, out)), asserted, "{case}");
    assert_eq!(sorted_lines(|out| comparison.inferred_patch(2, out)), inferred, "{case}");
}

#[test]
fn the_asserted_rows_are_as_they_were_written_and_the_inferred_ones_are_the_rest() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let [first, second] = [(); 2].map(|()| random_night(&mut random));
        let nights = [
            format!("{first} GRAPH :g {{ {second} }}"),
            format!("{second} GRAPH :h {{ {first} }}"),
            random_night(&mut random),
        ];
        let hub_entries_min = if random.bool() { 3 } else { usize::MAX };
        let versions = versions(&nights, hub_entries_min, random.bool(), &Arc::default());
        let names_bytes = if seed % 5 == 0 { 16 } else { 1 << 20 };
        let versions = Vec::from_iter(versions.iter().map(|closure| closure.naming_within(names_bytes)));
        let version = |number: usize| (number as u64, &versions[number]);
        for (from, to) in [(0, 1), (1, 2), (2, 0)] {
            let case = format!("seed {seed}, {from} to {to}");
            check_parts(VersionPair { from: version(from), to: version(to), same_ids: true }, &case);
        }
        let rebuilt = Metered::build(&[chunk(&nights[2]), chunk(&nights[0])], 2, hub_entries_min).reader();
        check_parts(
            VersionPair { from: version(1), to: (9, &rebuilt), same_ids: false },
            &format!("seed {seed}"),
        );
    }
}

#[test]
fn the_asserted_rows_cost_what_has_changed_and_go_on_from_page_to_page() {
    let graphs = (0..20_000).map(|it| format!("GRAPH :g{it} {{ :s :p :o }} :s{it} :p :o . ")).collect();
    let work = Arc::<AtomicUsize>::default();
    let versions =
        versions(&[":a :b :c .".into(), graphs, "GRAPH :g { :s7 :p :o }".into()], usize::MAX, false, &work);
    let rows = |to: usize| {
        let pair = VersionPair {
            from: (to as u64 - 1, &versions[to - 1]),
            to: (to as u64, &versions[to]),
            same_ids: true,
        };
        BTreeSet::from_iter(sorted_lines(|out| pair.asserted_patch(2, out))).len()
    };
    assert_eq!(rows(2), 1);
    assert!(work.load(Relaxed) < 100, "{work:?}");
    assert_eq!(rows(1), 40_000);
}

fn random_night(random: &mut fastrand::Rng) -> String {
    let term = |random: &mut fastrand::Rng| match random.u8(..40) {
        0 => "owl:sameAs".to_owned(),
        1..5 => format!("_:b{}", random.u8(..4)),
        _ => format!(":t{}", random.u8(..24)),
    };
    let triple = |_| match (random.u8(..8), term(random), term(random), random.u8(..6)) {
        (0..2, subject, object, _) => format!("{subject} owl:sameAs {object} . "),
        (2, subject, _, number) => format!("{subject} :t{} {number} . ", random.u8(..6)),
        (_, subject, object, predicate) => format!("{subject} :t{predicate} {object} . "),
    };
    (0..12).map(triple).collect()
}

#[test]
fn a_patch_is_the_difference_of_the_exports() {
    for seed in 0..60 {
        let mut random = fastrand::Rng::with_seed(seed);
        let nights = [(); 3].map(|()| random_night(&mut random));
        let hub_entries_min = if random.bool() { 3 } else { usize::MAX };
        // Without room for names, no clique that changed can be remembered either.
        let names_bytes = if seed % 5 == 0 { 16 } else { 1 << 20 };
        let versions = versions(&nights, hub_entries_min, random.bool(), &Arc::default());
        let versions = Vec::from_iter(
            versions
                .iter()
                .map(|closure| closure.naming_within(names_bytes).ordering_blank_nodes(seed % 2 == 0)),
        );
        let version = |number: usize| (number as u64, &versions[number]);
        for (from, to) in [(0, 1), (1, 2), (2, 0)] {
            let case = format!("seed {seed}, {from} to {to}");
            check(VersionPair { from: version(from), to: version(to), same_ids: true }, &case);
        }
        let rebuilt = Metered::build(&[chunk(&nights[2]), chunk(&nights[0])], 2, hub_entries_min).reader();
        check(VersionPair { from: version(1), to: (9, &rebuilt), same_ids: false }, &format!("seed {seed}"));
    }
}

#[test]
fn cliques_that_are_not_held_whole_give_the_same_lines() {
    for seed in 0..30 {
        let mut random = fastrand::Rng::with_seed(seed);
        let nights = [(); 2].map(|()| random_night(&mut random));
        let [whole, bounded] = [usize::MAX, 0].map(|bytes| {
            let versions =
                versions(&nights, if seed % 2 == 0 { 3 } else { usize::MAX }, false, &Arc::default());
            let [earlier, later] = [0, 1].map(|number| versions[number].holding_at_most(bytes));
            let pair = VersionPair { from: (0, &earlier), to: (1, &later), same_ids: true };
            let mut text = Vec::new();
            for form in [Form::Expanded, Form::Canonical] {
                later.export(form, 1, &mut text).and_then(|_| pair.patch(form, 1, &mut text)).unwrap();
            }
            let mut lines = Vec::from_iter(String::from_utf8(text).unwrap().lines().map(str::to_owned));
            lines.sort();
            (lines, pair.changes(None).unwrap())
        });
        assert_eq!(whole, bounded, "seed {seed}");
    }
}

#[test]
fn the_cost_follows_the_change() {
    let facts: String = (0..30_000).map(|n| format!(":s{n} :p :o{} . ", n % 100)).collect();
    let clique: String = (1..500).map(|n| format!(":m0 owl:sameAs :m{n} . ")).collect();
    // (night, rows of the expanded form, of the canonical one, and the most work for either)
    let cases = [
        (":s1 :q :o1 .", 1, 1, 100),
        (":s7 owl:sameAs :a .", 5, 4, 300),
        // The clique stands for 250,000 lines.
        (":m3 owl:sameAs :new .", 1001, 1, 20_000),
    ];
    for (night, expanded, canonical, work_max) in cases {
        let work = Arc::default();
        let versions = versions(&[format!("{facts}{clique}"), night.to_owned()], usize::MAX, false, &work);
        let comparison = VersionPair { from: (0, &versions[0]), to: (1, &versions[1]), same_ids: true };
        for (form, rows) in [(Form::Expanded, expanded), (Form::Canonical, canonical)] {
            assert_eq!(comparison.patch(form, 1, &mut Vec::new()).unwrap(), rows, "{night}");
            let work = work.swap(0, Relaxed);
            assert!(work < work_max, "{night} {form:?}: {work}");
        }
    }
}

#[test]
fn a_report_costs_what_has_changed() {
    let giant = (1..6_000).map(|n| format!(":m0 owl:sameAs :m{n} . "));
    let pairs = (0..3_000).map(|n| format!(":k{n} owl:sameAs :l{n} . :k{n} :p :m7 . "));
    let base = String::from_iter(giant.chain(pairs));
    // (night, lines removed, the most work)
    let cases = [
        (":x :q :y .", 0, 200),
        (":m3 owl:sameAs :new .", 0, 300),
        // The pair's three lines have another subject or object.
        (":k5 owl:sameAs :a .", 3, 300),
        // So have all lines of the giant, though the first few thousand members do not show that.
        (":m3 owl:sameAs :m .", 9_000, 50_000),
        (":k5 owl:sameAs :m9 .", 9_000, 50_000),
    ];
    for (night, removed, work_max) in cases {
        let work = Arc::default();
        let versions = versions(&[String::new(), base.clone(), night.to_owned()], usize::MAX, false, &work);
        let pair = |to: usize| VersionPair {
            from: (to as u64 - 1, &versions[to - 1]),
            to: (to as u64, &versions[to]),
            same_ids: true,
        };
        let earlier_report = pair(1).changes(None).unwrap();
        work.store(0, Relaxed);
        let report = pair(2).changes(Some(&earlier_report)).unwrap();
        assert!(work.load(Relaxed) < work_max, "{night}: {work:?}");
        assert_eq!(report.removed, removed, "{night}");
        assert_eq!(report, VersionPair { same_ids: false, ..pair(2) }.changes(None).unwrap(), "{night}");
    }
}

#[test]
fn a_report_looks_only_at_the_predicates_that_may_have_changed() {
    let base = String::from_iter((0..2_000).map(|n| format!(":s :p{n} :o . ")));
    let grown = |amount: fn(usize) -> usize| {
        String::from_iter((0..120).flat_map(|n| (0..amount(n)).map(move |it| format!(":s{it} :p{n} :o . "))))
    };
    // (night, predicates that differ, the most work)
    let cases = [
        (":x :p7 :y .".to_owned(), 1, 200),
        // More than are named, of which the last have a tie.
        (grown(|n| n / 7), 113, 5_000),
        (grown(|_| 1), 120, 5_000),
        // One gets another name, though it has no new triple.
        (":p7 owl:sameAs :a .".to_owned(), 3, 10_000),
        (grown(|n| n) + ":p1500 owl:sameAs :p1501, :a . :p119 owl:sameAs :b .", 124, 30_000),
    ];
    for (night, changed, work_max) in cases {
        let work = Arc::default();
        let versions = versions(&[base.clone(), night], usize::MAX, false, &work);
        let pair = VersionPair { from: (0, &versions[0]), to: (1, &versions[1]), same_ids: true };
        let report = pair.changes(None).unwrap();
        assert!(work.load(Relaxed) < work_max, "{changed}: {work:?}");
        assert_eq!(report, VersionPair { same_ids: false, ..pair }.changes(None).unwrap());
        assert_eq!(report.predicates_changed, changed);
    }
}

#[test]
fn what_a_large_rebuild_removed_is_estimated() {
    let [earlier, later] = [0..500_000, 100_000..500_000].map(|numbers| {
        let facts: String = numbers.map(|n| format!(":s{} :p :o{} . ", n / 500, n % 500)).collect();
        Metered::build(&[chunk(&facts)], 2, usize::MAX).reader()
    });
    let found = VersionPair { from: (1, &earlier), to: (2, &later), same_ids: false }.changes(None).unwrap();
    assert!(found.removed_is_estimate && (95_000..105_000).contains(&found.removed), "{found:?}");
}

#[test]
fn a_run_with_too_many_moves_is_estimated_from_few_texts() {
    let base = (0..60_000).map(|n| format!(":k{n} :p :o1, :o2, :o3, :o4 . ")).collect();
    // One in three of the things that gain a name gets a lesser one, and so loses its four lines.
    let name = |n: u64| if fastrand::Rng::with_seed(n).u8(..3) == 0 { "a" } else { "z" };
    let night = (0..30_000).map(|n| format!(":k{n} owl:sameAs :{}{n} . ", name(n))).collect();
    let work = Arc::default();
    let versions = versions(&[base, night], usize::MAX, false, &work);
    let [earlier, later] = [0, 1].map(|number| versions[number].holding_at_most(1 << 20));
    let found = VersionPair { from: (0, &earlier), to: (1, &later), same_ids: true }.changes(None).unwrap();
    assert!(found.removed_is_estimate && (36_000..44_000).contains(&found.removed), "{found:?}");
    assert!(work.load(Relaxed) < 300_000, "{work:?}");
}

/// A purge's changes are taken to be empty, so its rebuild must not rename a clique.
#[test]
fn the_canonical_form_does_not_depend_on_the_way_to_a_closure() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut line = |n| format!("_:b{} owl:sameAs _:b{} ; :p {n} . ", random.u8(..40), random.u8(..40));
        let nights = [(); 3].map(|()| String::from_iter((0..8).map(&mut line)));
        let versions = versions(&nights, usize::MAX, false, &Arc::default());
        let rebuilt = Metered::build(&[chunk(&nights.concat())], 5, usize::MAX).reader();
        let [grown, at_once] =
            [&versions[2], &rebuilt].map(|it| sorted_lines(|out| it.export(Form::Canonical, 1, out)));
        assert_eq!(grown, at_once, "seed {seed}");
        check(VersionPair { from: (1, &versions[1]), to: (2, &versions[2]), same_ids: true }, "a night");
    }
}
