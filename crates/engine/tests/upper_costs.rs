//! A change of one triple costs the upper layer what it changes. Each case counts its work against that of a build.

use std::{ops::Range, sync::Mutex};

use tessera_conformance::turtle;
use tessera_engine::{Statistics, StoredClosure, Tuning};
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use tessera_rules::{RuleFile, RuleSet};
use tessera_store::{Dictionary, PARTITIONS_MAX, Segment};

const SAMPLES: usize = 20_000;

/// The closure, its fingerprint, and the work that extending it took.
fn extend(rules: &RuleSet, closure: StoredClosure, chunks: Vec<Chunk>) -> (StoredClosure, String, u64) {
    let (input, mut work) = (Mutex::new(chunks), 0);
    let report =
        |_, workers: &[Statistics], _: &StoredClosure| work += workers.iter().map(|it| it.work).sum::<u64>();
    let closure =
        closure.extend(rules, 2, Tuning::default(), || Ok(input.lock().unwrap().pop()), report).unwrap();
    let reader = tessera_query::Closure::local(closure.header.layout.clone(), closure.partitions.clone());
    (closure, reader.fingerprint(&reader.all_partitions(), 2).unwrap().to_string(), work)
}

fn rules(upper: &str) -> RuleSet {
    let mut files = RuleFile::resolve("equality").unwrap();
    files.push(RuleFile { name: "upper.srl".into(), text: format!("PREFIX : <x:> {upper}") });
    RuleSet::parse(&files).unwrap()
}

fn statements(text: &str) -> Chunk {
    turtle(format!("@prefix : <x:> . {text}").trim())
}

/// Each donor has five samples, and every tenth sample is taken from the one before.
fn biobank() -> Chunk {
    let sample = |n: usize| {
        let source = if n % 10 == 9 { format!("; :from :s{}", n - 1) } else { String::new() };
        format!(":s{n} a :Sample ; :donor :d{} ; :volume {} {source} .\n", n / 5, n + 10)
    };
    statements(&String::from_iter((0..SAMPLES).map(sample)))
}

#[test]
fn adding_or_deleting_one_triple_costs_little() {
    let usable = "RULE { ?s a :Usable } WHERE { ?s :donor ?d NOT { ?d :withdrew ?when } }";
    let renamed = r#"RULE { ?new :was ?s } WHERE { ?s a :Sample SET(?new := IRI(CONCAT(STR(?s), "-new"))) }"#;
    let of_all = |function| {
        format!("RULE {{ :all :has ?n }} WHERE {{ GROUP {{ ?s :volume ?v }} [ ?n := {function} ] }}")
    };
    let cases = [
        (usable.to_owned(), ":d7 :withdrew 2020"),
        (usable.to_owned(), ":d7 owl:sameAs :d8"),
        (of_all("COUNT(*)"), ":s7 :volume 50"),
        (of_all("COUNT(DISTINCT ?v)"), ":s7 :volume 5"),
        (of_all("SUM(?v)"), ":s7 :volume 0.5"),
        (of_all("MAX(?v)"), ":s7 :volume 5"),
        ("RULE { :all :low ?n } WHERE { GROUP { ?s :volume ?v FILTER(?v < 9) } [ ?n := COUNT(*) ] }".into(), ":s7 :volume 5"),
        ("RULE { ?c :low ?n } WHERE { GROUP BY ?c { ?s a ?c ; :volume ?v FILTER(?v < 15) } [ ?n := SUM(?v) ] }".into(), ":s7 :volume 5"),
        (format!("{usable} RULE {{ ?c :size ?n }} WHERE {{ GROUP BY ?c {{ ?s a ?c }} [ ?n := COUNT(*) ] }}"), ":d7 :withdrew 2020"),
        ("RULE { ?d :least ?n } WHERE { GROUP BY ?d { ?s :donor ?d ; :volume ?v } [ ?n := MIN(?v) ] }".into(), ":s7 :volume 5"),
        (renamed.to_owned(), ":s7 owl:sameAs :a"),
        (renamed.to_owned(), ":s7-new owl:sameAs :a"),
        ("RULE { [] a :Note ; :on ?s } WHERE { ?s :donor ?d }".into(), ":s7 :donor :d9"),
        ("RULE { :all :has ?w } WHERE { ?s :volume ?v SET(?w := ?v * 2) NOT { ?t :volume ?w } }".into(), ":s7 :volume 30000"),
        (
            "RULE { ?s :root ?s } WHERE { ?s a :Sample NOT { ?s :from ?t } } RULE { ?s :root ?r } WHERE { ?s :from ?t . ?t :root ?r }".into(),
            ":s8 :from :s7",
        ),
    ];
    let data = biobank();
    for (upper, triple) in cases {
        let (rules, added, mut deleted) =
            (rules(&upper), statements(&format!("{triple} .")), ChunkBuilder::default());
        added.iter().for_each(|triple| deleted.push(Action::Delete, None, triple));
        let (closure, without, build) = extend(&rules, StoredClosure::empty(4), vec![data.clone()]);
        let (_, with, _) = extend(&rules, StoredClosure::empty(4), vec![data.clone(), added.clone()]);
        let (closure, after_adding, adding) = extend(&rules, closure, vec![added]);
        let (_, after_deleting, deleting) = extend(&rules, closure, vec![deleted.finish()]);
        assert_eq!((after_adding, after_deleting), (with, without), "{upper} {triple}");
        assert!(500 * adding.max(deleting) < build, "{upper} {triple}: {adding} and {deleting} of {build}");
    }
}

#[test]
fn a_filter_that_compares_does_not_try_every_pair() {
    let rules = rules(
        "RULE { ?s :in ?r } WHERE { ?s :volume ?v . ?r :start ?a ; :end ?b FILTER(?a <= ?v && ?v < ?b) }",
    );
    let ranges = (0..SAMPLES / 10).map(|n| format!(":r{n} :start {} ; :end {} .\n", 10 * n, 10 * n + 10));
    let (closure, _, work) =
        extend(&rules, StoredClosure::empty(4), vec![biobank(), statements(&String::from_iter(ranges))]);
    let closure = tessera_query::Closure::local(closure.header.layout, closure.partitions);
    let asserted = 3 * SAMPLES + 3 * SAMPLES / 10;
    assert_eq!(closure.count(tessera_query::Form::Expanded).unwrap() as usize, asserted + SAMPLES - 10);
    assert!(work < 100 * SAMPLES as u64, "{work}");
}

#[test]
fn what_is_still_reached_by_an_older_way_is_not_retired() {
    let rules = rules("RULE { ?t a :Reached } WHERE { ?s a :Reached ; :to ?t NOT { ?s :closed ?when } }");
    let edges =
        (0..4 * SAMPLES).map(|n| format!(":n{} :to :n{} .\n", n / 4, (n * n * n / 1009 + n) % SAMPLES));
    let data = vec![statements(&String::from_iter(edges)), statements(":n1 a :Reached . :n2 a :Reached .")];
    let closing = vec![statements(":n5000 :closed 2020 .")];
    let (closure, _, build) = extend(&rules, StoredClosure::empty(4), data.clone());
    let (_, found, night) = extend(&rules, closure, closing.clone());
    assert_eq!(found, extend(&rules, StoredClosure::empty(4), [data, closing].concat()).1);
    assert!(50 * night < build, "{night} of {build}");
}

/// A link before each of 4,000 chains replaces all 164,000 facts of the recursion. The fault suite relies on that being no rebuild,
/// so it has to fit in two thirds of the allowance.
#[test]
fn replacing_the_facts_of_a_small_closure_is_no_rebuild() {
    let rules = rules(
        "RULE { ?s :first ?s } WHERE { ?s :next [] NOT { [] :next ?s } }
         RULE { ?t :first ?f } WHERE { ?s :first ?f ; :next ?t }
         RULE { ?f :length ?n } WHERE { GROUP BY ?f { [] :first ?f } [ ?n := COUNT(*) ] }",
    );
    let link = |chain, step: i32| format!(":c{chain}_{step} :next :c{chain}_{} .\n", step + 1);
    let links = |steps: Range<i32>| {
        let all = (0..4000).flat_map(|chain| steps.clone().map(move |step| link(chain, step)));
        statements(&String::from_iter(all))
    };
    let (mut closure, before, _) = extend(&rules, StoredClosure::empty(4), vec![links(1..41)]);
    let (added, mut deleted) = (links(0..1), ChunkBuilder::default());
    added.iter().for_each(|triple| deleted.push(Action::Delete, None, triple));
    for change in [added, deleted.finish()] {
        let (input, mut tuning) = (Mutex::new(Some(change)), Tuning::default());
        tuning.deletion_work_max *= 2.0 / 3.0;
        closure =
            closure.extend(&rules, 2, tuning, || Ok(input.lock().unwrap().take()), |_, _, _| ()).unwrap();
    }
    assert_eq!(extend(&rules, closure, Vec::new()).1, before);
}

/// On a node, each segment is a file that is kept open.
#[test]
fn a_night_under_many_rules_leaves_few_segments() {
    let rule =
        |n| format!("RULE {{ ?s :fitFor :study{n} }} WHERE {{ ?s :donor ?d NOT {{ ?d :objects ?use }} }}\n");
    let rules = rules(&String::from_iter((0..100).map(rule)));
    let each = |triple: fn(usize) -> String| statements(&String::from_iter((0..20).map(triple)));
    let (samples, objections) =
        (each(|n| format!(":s{n} :donor :d{n} .\n")), each(|n| format!(":d{n} :objects :this .\n")));
    let mut deleted = ChunkBuilder::default();
    objections.iter().for_each(|triple| deleted.push(Action::Delete, None, triple));
    let (closure, ..) = extend(&rules, StoredClosure::empty(4), vec![samples.clone(), objections]);
    let (closure, found, _) = extend(&rules, closure, vec![deleted.finish()]);
    assert_eq!(found, extend(&rules, StoredClosure::empty(4), vec![samples]).1);
    let heights = Vec::from_iter(closure.partitions.iter().map(|partition| partition.segments.len()));
    assert!(heights.iter().all(|&height| height < 20), "{heights:?}");
}

#[test]
fn a_long_number_that_has_been_deleted_fails_no_later_night() {
    let rules = rules(
        "RULE { ?s :ok true } WHERE { ?s a :Root }
         RULE { ?s :ok true } WHERE { ?p :ok true . ?s :from ?p ; :volume ?v NOT { ?s :used ?w FILTER(?v - ?w < 0) } }",
    );
    let long = statements(&format!(":s9 :volume {} .", "9".repeat(1200)));
    let (root, used) = (statements(":s8 a :Root ."), statements(":s9 :used 2 ."));
    let mut deleted = ChunkBuilder::default();
    long.iter().for_each(|triple| deleted.push(Action::Delete, None, triple));
    let (closure, ..) = extend(&rules, StoredClosure::empty(4), vec![biobank(), root.clone(), long]);
    let (closure, ..) = extend(&rules, closure, vec![deleted.finish()]);
    let (_, found, _) = extend(&rules, closure, vec![used.clone()]);
    assert_eq!(found, extend(&rules, StoredClosure::empty(4), vec![biobank(), root, used]).1);
}

/// Rules that need a predicate of their own for each one in the data.
const SHADOWING: [(&str, &str); 2] = [
    ("upper.srl", "RULE { ?o <x:q> ?s } WHERE { ?s <x:p> ?o }"),
    ("lower.n3", "@prefix : <x:> . { ?s (<urn:tessera:asserted> ?p) ?o } => { ?o :was ?p } ."),
];

fn parse(files: &[(&str, &str)]) -> RuleSet {
    let files = files.iter().map(|&(name, text)| RuleFile { name: name.into(), text: text.into() });
    RuleSet::parse(&Vec::from_iter(files)).unwrap()
}

/// A closure whose partitions have numbered so many terms already.
fn crowded(partitions: usize, terms: u32) -> StoredClosure {
    let mut closure = StoredClosure::empty(partitions);
    for partition in &mut closure.partitions {
        let dictionary = Dictionary::new(terms, &[b"<x:the-latest-term>"], false);
        partition.segments.push(Segment { dictionary, ..Segment::default() }.into());
    }
    closure
}

#[test]
fn a_predicate_may_have_any_place_in_its_partition() {
    let (rules, data) = (parse(&SHADOWING), statements(":a :p :b ."));
    let reference = tessera_reference::ReferenceClosure::of(&rules, [&data]);
    assert_eq!(extend(&rules, crowded(2, 130_000_000), vec![data]).1, reference.fingerprint().to_string());
}

/// Of two predicates, one at least lies beyond the first 512 partitions.
#[test]
fn a_predicate_that_has_no_place_asks_for_more_partitions() {
    for file in SHADOWING {
        let input = Mutex::new(Some(statements(":a :p :b ; :q :c .")));
        let input = || Ok(input.lock().unwrap().take());
        let outcome = crowded(PARTITIONS_MAX, 1 << 24).extend(
            &parse(&[file]),
            2,
            Tuning::default(),
            input,
            |_, _, _| (),
        );
        let error = outcome.expect_err(file.0);
        assert!(matches!(error, tessera_engine::Error::PartitionFull(_)), "{error}");
    }
}
