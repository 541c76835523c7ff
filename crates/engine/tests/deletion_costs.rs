//! Deletions that are easy to make dear. Each counts its work against that of building the closure.

#[path = "deletion_costs/hierarchies.rs"]
mod hierarchies;

use std::sync::Mutex;

use tessera_conformance::turtle;
use tessera_engine::{Error, Statistics, StoredClosure, Tuning};
use tessera_rdf::{Action, BadLines, Chunk, ChunkBuilder, Source};
use tessera_rules::{RuleFile, RuleSet};

struct Outcome {
    gave_way: bool,
    /// Of the rounds that were finished.
    statistics: Statistics,
    share_of_build: f64,
}

fn extend(
    rules: &RuleSet,
    closure: StoredClosure,
    chunks: Vec<Chunk>,
) -> (Result<StoredClosure, Error>, Statistics) {
    let (input, mut all) = (Mutex::new(chunks), Statistics::default());
    let report = |_, workers: &[Statistics], _: &StoredClosure| workers.iter().for_each(|it| all.add(it));
    (closure.extend(rules, 2, Tuning::default(), || Ok(input.lock().unwrap().pop()), report), all)
}

fn fingerprint(closure: StoredClosure) -> String {
    let closure = tessera_query::Closure::local(closure.header.layout, closure.partitions);
    closure.fingerprint(&closure.all_partitions(), 2).unwrap().to_string()
}

/// Builds the closure of the `input`, deletes the triples that `is_deleted` picks, and holds the outcome against a rebuild.
fn delete(rules: &[RuleFile], input: Vec<Chunk>, mut is_deleted: impl FnMut([&[u8]; 3]) -> bool) -> Outcome {
    let (rules, [mut patch, mut rest]) =
        (RuleSet::parse(rules).unwrap(), [(); 2].map(|()| ChunkBuilder::default()));
    for triple in input.iter().flat_map(Chunk::iter) {
        match is_deleted(triple) {
            true => patch.push(Action::Delete, None, triple),
            false => rest.push(Action::Add, None, triple),
        }
    }
    let (closure, build) = extend(&rules, StoredClosure::empty(4), input);
    let (closure, statistics) = extend(&rules, closure.unwrap(), vec![patch.finish()]);
    let gave_way = matches!(closure, Err(Error::NeedsRebuild));
    if !gave_way {
        let (rebuilt, _) = extend(&rules, StoredClosure::empty(4), vec![rest.finish()]);
        assert_eq!(fingerprint(closure.unwrap()), fingerprint(rebuilt.unwrap()));
    }
    let share_of_build = statistics.work as f64 / build.work as f64;
    println!("{share_of_build:.3} of the build's work, with {} retired", statistics.retired);
    Outcome { gave_way, statistics, share_of_build }
}

/// The same for statements in Turtle, each with whether it is deleted.
fn delete_among(
    rules: &[RuleFile],
    schema: &str,
    statements: impl Iterator<Item = (String, bool)>,
) -> Outcome {
    let (deleted, staying): (Vec<_>, Vec<_>) = statements.partition(|&(_, is_deleted)| is_deleted);
    let text = |list: Vec<(String, bool)>| String::from_iter(list.into_iter().map(|(it, _)| it + " .\n"));
    let [deleted, staying] =
        [text(deleted), format!("{schema}\n{}", text(staying))].map(|it| turtle(it.trim()));
    let mut count = deleted.triples.len();
    delete(rules, vec![deleted, staying], |_| count.checked_sub(1).map(|less| count = less).is_some())
}

fn owl_horst() -> Vec<RuleFile> {
    RuleFile::resolve("owl-horst").unwrap()
}

#[track_caller]
fn assert_at_most(share: f64, outcome: &Outcome) {
    assert!(!outcome.gave_way && outcome.share_of_build <= share, "{}", outcome.share_of_build);
}

/// Each start reaches 300 nodes, and loses one in each of ten rounds.
#[test]
fn cutting_paths_near_their_ends_does_not_follow_them_again() {
    let text = "{ ?x <x:reaches> ?y . ?y <x:edge> ?z } => { ?x <x:reaches> ?z } .".to_owned();
    let edge = |path, step| (format!(":p{path}_{step} :edge :p{path}_{}", step + 1), step == 290);
    let starts = String::from_iter((0..100).map(|path| format!(":s{path} :reaches :p{path}_0 .")));
    let edges = (0..100).flat_map(|path| (0..300).map(move |step| edge(path, step)));
    assert_at_most(0.15, &delete_among(&[RuleFile { name: "paths.n3".into(), text }], &starts, edges));
}

/// As in SKOS. The root loses a few of its 20,000 descendants.
#[test]
fn a_hierarchy_that_is_transitive_both_ways_loses_only_what_lay_below() {
    let schema =
        ":broader rdfs:subPropertyOf :above . :above owl:inverseOf :below ; a owl:TransitiveProperty .
                  :below a owl:TransitiveProperty ; rdfs:domain :Concept .";
    let edges = (1..20_000).map(|it| (format!(":c{it} :broader :c{}", it / 4), it % 500 == 499));
    assert_at_most(0.2, &delete_among(&owl_horst(), schema, edges));
}

#[test]
fn a_transitive_path_is_rederived_from_its_edges() {
    let edges = (0..800).map(|it| (format!(":a{it} :to :a{}", it + 1), it == 10));
    assert_at_most(0.25, &delete_among(&owl_horst(), ":to a owl:TransitiveProperty .", edges));
}

/// Each thing loses 21 classes, and keeps two direct ones.
#[test]
fn inherited_classes_are_rederived_once_for_each_subject() {
    let classes = (0..20).map(|it| format!(":C{it} rdfs:subClassOf :C{} .", it + 1));
    let kinds = (0..3000).map(|it| format!(":K{it} rdfs:subClassOf :C20 . :L{it} rdfs:subClassOf :K{it} ."));
    let things = (0..1000).map(|it| (format!(":t{it} a :K{it}, :L{}", it + 1000), false));
    let lost = (0..1000).map(|it| (format!(":t{it} a :C0"), true));
    let outcome = delete_among(&owl_horst(), &String::from_iter(classes.chain(kinds)), things.chain(lost));
    assert!(!outcome.gave_way && outcome.statistics.rows_shipped < 4000, "{:?}", outcome.statistics);
}

#[test]
fn a_component_of_an_equivalence_is_not_joined_with_itself() {
    let edges = (0..150).map(|it| (format!(":a{it} :like :a{}", it + 1), it == 75));
    let outcome =
        delete_among(&owl_horst(), ":like a owl:TransitiveProperty, owl:SymmetricProperty .", edges);
    assert!(!outcome.gave_way && outcome.statistics.work < 30 * 150 * 150, "{:?}", outcome.statistics);
}

/// Layers of 2,000 nodes, each with 20 edges from the layer before.
fn flood(is_deleted: impl Fn(u32, u32) -> bool) -> Outcome {
    // Most of these have no edges. They make the classes too many to be broadcast.
    let sources = String::from_iter((0..40_000).map(|node| format!(":n0_{node} a :K .")));
    let edge = |layer, number| {
        let (to, from) = (number / 20, (number / 20 * 7 + number % 20 * 97) % 2000);
        (format!(":n{layer}_{from} :to :n{}_{to}", layer + 1), is_deleted(layer, number))
    };
    let edges = (0..6).flat_map(|layer| (0..40_000).map(move |number| edge(layer, number)));
    delete_among(&owl_horst(), &format!(":K owl:onProperty :to ; owl:allValuesFrom :K . {sources}"), edges)
}

#[test]
fn a_flood_with_one_class_on_each_edge_loses_only_edges() {
    let outcome = flood(|_, number| number % 199 == 0);
    assert_at_most(0.06, &outcome);
    assert_eq!(outcome.statistics.retired, 6 * 202);
}

/// Every node has lost an edge, and has 19 other reasons.
#[test]
fn of_many_reasons_that_lie_elsewhere_one_is_tried_first() {
    let outcome = flood(|_, number| number % 20 == 0);
    assert!(!outcome.gave_way && outcome.statistics.rows_shipped < 12_000, "{:?}", outcome.statistics);
}

/// Three layers of 200 nodes have 20 edges each from the layer before, and lose all their 30 classes.
#[test]
fn a_node_asks_each_neighbour_once_about_all_its_classes() {
    let classes = (0..30)
        .map(|it| format!(":K{it} owl:onProperty :to ; owl:allValuesFrom :K{it} . :source a :K{it} ."));
    let edge =
        |layer, it| format!(":n{layer}_{} :to :n{}_{}", (it / 20 + it % 20 * 7) % 200, layer + 1, it / 20);
    let edges = (0..3).flat_map(|layer| (0..4000).map(move |number| edge(layer, number)));
    // These make the classes too many to be broadcast.
    let others = (0..200)
        .map(|it| format!(":relay :to :n0_{it}"))
        .chain((0..200_000).map(|it| format!(":t{it} a :T")));
    let statements =
        edges.chain(others).map(|it| (it, false)).chain([(":source :to :relay".to_owned(), true)]);
    let Outcome { gave_way, statistics, .. } =
        delete_among(&owl_horst(), &String::from_iter(classes), statements);
    assert!(
        !gave_way && statistics.retired == 1 + 801 * 30 && statistics.rows_shipped < 14_000,
        "{statistics:?}"
    );
}

/// `:human` is a hub with an alias. It loses one of its reasons for being a taxon, and its things stay organisms.
#[test]
fn a_hub_with_an_alias_does_not_take_its_class_with_it() {
    let schema = ":human = :sapiens . :of rdfs:range :Taxon . :Organism owl:onProperty :of ; owl:someValuesFrom :Taxon .";
    let things = (0..40_000).map(|it| (format!(":t{it} :of :human"), it == 7));
    let outcome = delete_among(&owl_horst(), schema, things);
    assert!(!outcome.gave_way && outcome.statistics.retired == 2, "{:?}", outcome.statistics);
}

/// Each clique has 3,000 members with a label each, and one of them loses its bond. That one is a blank node, and so is not the representative.
#[test]
fn a_member_that_leaves_a_clique_takes_only_its_own_triples() {
    let schema = ":match rdfs:subPropertyOf owl:sameAs . :label rdfs:subPropertyOf :name .
                  :key a owl:InverseFunctionalProperty . :topic a owl:FunctionalProperty .";
    let member = |it| if it == 2500 { "_:leaver".to_owned() } else { format!(":m{it}") };
    // The last has so many triples that it is a hub.
    for (bond, uses) in
        [("@ = :m0", 0), (":m0 :match @", 0), ("@ :key 1", 0), (":page :topic @", 0), ("@ = :m0", 40_000)]
    {
        let bonds = (0..3000).map(|it| (bond.replace('@', &member(it)), it == 2500));
        let labels = (0..3000)
            .map(|it| format!("{} :label {it}", member(it)))
            .chain((0..uses).map(|it| format!(":t{it} :of :m0")));
        let Outcome { gave_way, statistics, .. } =
            delete_among(&owl_horst(), schema, bonds.chain(labels.map(|it| (it, false))));
        assert!(
            !gave_way && (3..8).contains(&statistics.retired) && statistics.merged == 0,
            "{bond}: {statistics:?}"
        );
    }
}

/// The class has all instances as their hub, and 20,000 superclasses that no row needs to know.
#[test]
fn one_triple_does_not_fetch_what_hubs_have() {
    let things = (0..20_000).map(|it| (format!(":t{it} :in :big . :big :has :v{it}"), false));
    let text = "{ ?x <x:seen> ?y . ?y <x:has> ?z } => { ?x <x:saw> ?z } .".to_owned();
    let statements = things.chain([(":a :seen :b".to_owned(), true)]);
    let outcome = delete_among(&[RuleFile { name: "hub.n3".into(), text }], ":b :has :c .", statements);
    assert!(!outcome.gave_way && outcome.statistics.work < 1000, "{:?}", outcome.statistics);
}

#[test]
fn a_thousandth_of_the_gene_ontology() {
    let Some(path) = tessera_testkit::shared("data/go/go-2013-logical.nt.gz") else { return };
    let source = Source::open(&[path], BadLines::Refuse).unwrap();
    let (input, mut number) = (std::iter::from_fn(|| source.next_chunk().unwrap()).collect(), 0);
    let one_in_a_thousand = |_: [&[u8]; 3]| {
        number += 1;
        number % 1000 == 0
    };
    assert_at_most(0.3, &delete(&RuleFile::resolve("owl-el").unwrap(), input, one_in_a_thousand));
}

/// One link gives 2,000 things 300 classes each, and the members of one clique have 600,000 triples. Nearly all would go in one round.
#[test]
fn a_deletion_gives_way_before_it_retires_most_of_the_closure() {
    let things = (0..2000).map(|it| format!(":t{it} a :Kind"));
    let classes = things.chain((0..300).map(|it| format!(":Link rdfs:subClassOf :C{it}")));
    let clique = (0..600_000).map(|it| format!(":m{} :has {it}", it % 8));
    let cases = [
        (Vec::from_iter(classes), ":Kind rdfs:subClassOf :Link"),
        (clique.collect(), ":m0 = :m1, :m2, :m3, :m4, :m5, :m6, :m7"),
    ];
    for (staying, deleted) in cases {
        let statements = staying.into_iter().map(|it| (it, false)).chain([(deleted.to_owned(), true)]);
        let outcome = delete_among(&owl_horst(), "", statements);
        assert!(outcome.gave_way && outcome.share_of_build < 0.05, "{deleted}: {}", outcome.share_of_build);
    }
}

/// It retires few triples, but each has 30,000 ways to be derived, and none of them holds. To try them all is 3 billion look-ups.
#[test]
fn a_deletion_whose_searches_are_dear_gives_way() {
    let text = "{ ?x <x:in> ?g . ?g <x:to> ?y . ?y <x:on> ?z } => { ?x <x:sees> ?z } .".to_owned();
    let ways = (0..30_000).map(|it| format!(":g :to :y{it} . :w{it} :on :z . :h{it} :to :w{it} ."));
    let members = (0..100_000).map(|it| (format!(":x{it} :in :g"), false));
    let statements = members.chain([(":y0 :on :z".to_owned(), true)]);
    let outcome =
        delete_among(&[RuleFile { name: "ways.n3".into(), text }], &String::from_iter(ways), statements);
    assert!(outcome.gave_way || outcome.share_of_build < 1.0, "{:?}", outcome.statistics);
}

/// One triple lets 1,500 people see 1,500 others.
#[test]
fn the_upper_layer_gives_way_before_it_retires_most_of_its_facts() {
    let text =
        "PREFIX : <x:> RULE { ?a :sees ?b } WHERE { ?a :in ?room . ?room :faces ?other . ?b :in ?other }";
    let people = (0..3000).map(|it| (format!(":p{it} :in :room{}", it % 2), false));
    let statements = people.chain([(":room0 :faces :room1".to_owned(), true)]);
    let outcome = delete_among(&[RuleFile { name: "rooms.srl".into(), text: text.into() }], "", statements);
    assert!(outcome.gave_way && outcome.share_of_build < 0.05, "{}", outcome.share_of_build);
}

/// The retired triple could have been written with any of 3,000 predicates, and any of 3,000 subjects.
#[test]
fn a_deletion_does_not_try_every_spelling_of_a_triple_in_a_large_clique() {
    for are_predicates in [false, true] {
        let member = |it| {
            format!(":m{it} = :note . :a {} 1", if are_predicates { format!(":m{it}") } else { ":p".into() })
        };
        let members = (0..3000).map(|it| (member(it), false));
        let outcome = delete_among(&owl_horst(), "", members.chain([(":m5 :m6 'gone'".to_owned(), true)]));
        assert!(
            outcome.gave_way == are_predicates && outcome.statistics.work < 100_000,
            "{:?}",
            outcome.statistics
        );
    }
}

/// One student in twenty makes a course advanced, and each course loses such a student.
#[test]
fn a_reason_about_a_hub_is_found_without_trying_all_its_triples() {
    let schema = ":Doctoral owl:allValuesFrom :Advanced ; owl:onProperty :takes .";
    let takes = (0..60_000).map(|it| (format!(":s{it} :takes :c{}", it / 1500), it % 1500 == 19));
    let doctoral = (0..3000).map(|it| (format!(":s{} a :Doctoral", 20 * it + 19), false));
    // So many further suspects make a first, quick search worth its exchanges.
    let others =
        (0..600).flat_map(|it| [(format!(":d :takes :e{it}"), true), (":d a :Doctoral".into(), false)]);
    assert_at_most(0.16, &delete_among(&owl_horst(), schema, takes.chain(doctoral).chain(others)));
}

/// Between machines a small change costs what its exchanges do.
#[test]
fn one_triple_takes_few_exchanges() {
    let rules = RuleSet::parse(&owl_horst()).unwrap();
    let (lost, others) = (turtle(":x a :A ."), turtle(":A rdfs:subClassOf :B . :y owl:sameAs :z ."));
    let mut patch = ChunkBuilder::default();
    lost.iter().for_each(|triple| patch.push(Action::Delete, None, triple));
    let closure = extend(&rules, StoredClosure::empty(4), vec![lost, others]).0.unwrap();

    let (patch, mut rounds) = (Mutex::new(Some(patch.finish())), Vec::new());
    let report = |_, workers: &[Statistics], _: &StoredClosure| {
        rounds.push((workers.iter().map(|it| it.retired).sum::<u64>(), workers[0].exchanges));
    };
    closure.extend(&rules, 2, Tuning::default(), || Ok(patch.lock().unwrap().take()), report).unwrap();
    let (retired, exchanges): (Vec<u64>, Vec<u64>) = rounds.into_iter().unzip();
    assert_eq!(retired, [1, 1, 0]);
    assert!(exchanges.iter().sum::<u64>() <= 26, "{exchanges:?}");
}

/// A path of 40 steps is cut at its start, and mended again. Each step also leads to 300 nodes that have nine other reasons.
#[test]
fn a_thin_round_deletes_in_three_exchanges_and_adds_in_one() {
    count_exchanges_of_thin_rounds(0, 30);
}

/// The hierarchy is too large for every worker to hold, so they first have to learn which class the rounds ask about.
#[test]
fn a_class_that_recurs_in_thin_rounds_costs_no_exchange() {
    count_exchanges_of_thin_rounds(2000, 25);
}

fn count_exchanges_of_thin_rounds(other_classes: usize, thin_rounds_min: usize) {
    let rules = RuleSet::parse(&owl_horst()).unwrap();
    let others = (0..9).map(|it| format!(":source{it} a :K ."));
    let path = (0..40).map(|step| format!(":s{step} :to :s{} .", step + 1));
    let sides = (0..40 * 300).map(|it| {
        let sources = String::from_iter((0..9).map(|source| format!(":source{source} :to :n{it} .")));
        format!(":s{} :to :n{it} . {sources}", it / 300)
    });
    let schema = ":K owl:onProperty :to ; owl:allValuesFrom :K . :K rdfs:subClassOf :L .".to_owned();
    let schema =
        schema + &String::from_iter((0..other_classes).map(|it| format!(":C{it} rdfs:subClassOf :D{it} .")));
    let (start, rest) =
        (turtle(":s0 a :K ."), turtle(&String::from_iter(others.chain(path).chain(sides).chain([schema]))));
    let mut patch = ChunkBuilder::default();
    start.iter().for_each(|triple| patch.push(Action::Delete, None, triple));
    let mut closure = extend(&rules, StoredClosure::empty(4), vec![start.clone(), rest]).0.unwrap();
    let whole = fingerprint(closure.clone());

    let tuning = Tuning { round_cost_triples: 4000, deletion_work_max: f64::INFINITY, ..Tuning::default() };
    for (change, usual) in [(patch.finish(), 3), (start, 1)] {
        let (change, mut exchanges) = (Mutex::new(Some(change)), Vec::new());
        let report = |_, workers: &[Statistics], _: &StoredClosure| exchanges.push(workers[0].exchanges);
        closure =
            closure.extend(&rules, 2, tuning.clone(), || Ok(change.lock().unwrap().take()), report).unwrap();
        assert!(exchanges.iter().filter(|&&it| it <= usual).count() >= thin_rounds_min, "{exchanges:?}");
    }
    assert_eq!(fingerprint(closure), whole);
}

/// The last suspect has too many possible reasons for a first search, and has lost them all. Or else one that is younger is left.
#[test]
fn a_suspect_that_a_thin_round_leaves_undecided_is_settled() {
    for younger in ["", ":t0 a :K . :t20 :to :last ."] {
        let path = |name| (0..12).map(move |step| format!(":{name}{step} :to :{name}{}", step + 1));
        let longer = (12..20).map(|step| format!(":t{step} :to :t{}", step + 1));
        let sides = (0..12 * 600).map(|it| format!(":s{} :to :n{it} . :source :to :n{it}", it / 600));
        let ways = (0..4).map(|it| format!(":s11 :to :way{it} . :way{it} :to :last"));
        let staying = path('s').chain(path('t')).chain(longer).chain(sides).chain(ways).map(|it| (it, false));
        let schema = format!(":K owl:onProperty :to ; owl:allValuesFrom :K . :source a :K . {younger}");
        let outcome = delete_among(&owl_horst(), &schema, staying.chain([(":s0 a :K".to_owned(), true)]));
        assert!(!outcome.gave_way && outcome.statistics.retired == 13 + 4 + 1, "{:?}", outcome.statistics);
    }
}

/// A freezer has 5,000 boxes, and is the end of 30 paths that lose their class from the head on. Its oldest reason stays.
#[test]
fn a_hub_that_loses_a_reason_in_every_round_is_not_searched_in_each() {
    const BOXES: u64 = 5000;
    let path = |length: u32| {
        let links = (1..length).map(|it| format!(":p{length}_{} :to :p{length}_{it} . ", it - 1));
        format!("{} :p{length}_{} :to :freezer . ", String::from_iter(links), length - 1)
    };
    let mut staying =
        ":Cold owl:onProperty :to ; owl:allValuesFrom :Cold . :freezer :to :behind . ".to_owned();
    staying.extend((1..=30).map(path));
    staying.extend((0..BOXES).map(|it| format!(":crate{it} :to :box{it} . :box{it} :to :freezer . ")));
    staying.extend((0..BOXES).map(|it| format!(":crate{it} a :Cold . ")));
    staying += ":oldest a :Cold ; :to :freezer .";
    let heads = (1..=30).map(|it| (format!(":p{it}_0 a :Cold"), true));
    let Outcome { gave_way, statistics, .. } = delete_among(&owl_horst(), &staying, heads);
    assert!(!gave_way && statistics.work < 16 * BOXES, "{statistics:?}");
}

/// The freezer is the only suspect, and each of its other 300,000 boxes is a reason.
#[test]
fn one_lost_link_of_a_hub_does_not_list_the_others() {
    const BOXES: u64 = 300_000;
    let boxes = (0..BOXES).map(|it| (format!(":box{it} a :Cold ; :to :freezer"), it == 7));
    let Outcome { gave_way, statistics, .. } =
        delete_among(&owl_horst(), ":Cold owl:onProperty :to ; owl:allValuesFrom :Cold .", boxes);
    assert!(!gave_way && statistics.work < BOXES, "{statistics:?}");
}

/// The freezer is spared when it loses one link, and is put off when its other reason goes too. Then it must go, with what is behind it.
#[test]
fn a_suspect_that_was_put_off_is_retired_in_the_end() {
    let mut staying =
        ":Cold owl:onProperty :to ; owl:allValuesFrom :Cold . :freezer :to :behind . ".to_owned();
    staying.extend((0..5000).map(|it| format!(":box{it} :to :freezer . ")));
    staying += ":a0 :to :a1 . :a1 :to :a2 . :a2 :to :freezer . :b0 :to :b1 . :b1 :to :b2 .";
    let lost = [":a0 a :Cold", ":b0 a :Cold", ":b2 :to :freezer"].map(|it| (it.to_owned(), true));
    let Outcome { gave_way, statistics, .. } = delete_among(&owl_horst(), &staying, lost.into_iter());
    assert!(!gave_way && statistics.retired == 3 + 4 + 2, "{statistics:?}");
}

/// Nothing that is asserted joins the records, so their clique is dissolved. They must be merged again before the chain pairs them.
#[test]
fn a_dissolved_clique_is_not_paired_before_it_is_merged_again() {
    const RECORDS: u64 = 3000;
    let rules = RuleFile::resolve("owl-rl").unwrap();
    for key in
        [":Person owl:hasKey (:email) .", ":email rdfs:subPropertyOf [ a owl:InverseFunctionalProperty ] ."]
    {
        let schema = format!("{key} :colleagueOf owl:propertyChainAxiom (:worksFor :employs) .");
        let jobs = (0..RECORDS)
            .map(|it| (format!(":r{it} a :Person ; :worksFor :acme . :acme :employs :r{it}"), false));
        let keys = (0..RECORDS).map(|it| (format!(":r{it} :email 'ada'"), it == 4));
        let Outcome { gave_way, statistics, .. } = delete_among(&rules, &schema, jobs.chain(keys));
        assert!(!gave_way && statistics.work < 500 * RECORDS, "{key} {statistics:?}");
    }
}
