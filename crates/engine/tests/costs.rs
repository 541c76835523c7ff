//! Shapes that are quadratic, slow or lopsided when handled plainly. Costs are counted, never timed.

mod common;

use std::sync::Mutex;

use common::{assert_exact, owl_horst, turtle};
use tessera_engine::{Statistics, StoredClosure, Tuning};
use tessera_rdf::Chunk;
use tessera_rules::{RuleFile, RuleSet};
use tessera_store::Span;

const MEMBERS: u64 = 50_000;

/// Extends `closure`, and returns it with the statistics of each round.
fn extend(closure: StoredClosure, chunk: &Chunk, tuning: Tuning) -> (StoredClosure, Vec<Statistics>) {
    extend_by(&owl_horst(), closure, chunk, tuning)
}

fn extend_by(
    rules: &RuleSet,
    closure: StoredClosure,
    chunk: &Chunk,
    tuning: Tuning,
) -> (StoredClosure, Vec<Statistics>) {
    let (input, mut rounds) = (Mutex::new(Some(chunk.clone())), Vec::new());
    let report = |_, workers: &[Statistics], _: &StoredClosure| {
        let mut round = Statistics::default();
        workers.iter().for_each(|worker| round.add(worker));
        rounds.push(round);
    };
    (closure.extend(rules, 4, tuning, || Ok(input.lock().unwrap().take()), report).unwrap(), rounds)
}

fn entries_by_partition(closure: &StoredClosure) -> Vec<u64> {
    let entries =
        |segment: &std::sync::Arc<tessera_store::Segment>| segment.by_subject.len() + segment.by_object.len();
    closure.partitions.iter().map(|partition| partition.segments.iter().map(entries).sum()).collect()
}

fn sum(rounds: &[Statistics], figure: fn(&Statistics) -> u64) -> u64 {
    rounds.iter().map(figure).sum()
}

/// Visits every number below [`MEMBERS`], far from in order.
fn shuffled(step: u64, multiplier: u64) -> u64 {
    step * multiplier % MEMBERS
}

#[test]
fn a_giant_clique_takes_linear_space_and_few_rounds() {
    let link = |step| format!(":m{} owl:sameAs :m{} .\n", shuffled(step, 7919), shuffled(step + 1, 7919));
    let chain =
        turtle((0..MEMBERS).map(|line| shuffled(line, 10_007)).filter(|step| step + 1 < MEMBERS).map(link));
    let star = turtle((1..MEMBERS).map(|member| format!(":m0 owl:sameAs :m{member} .\n")));
    let schema = ":key a owl:InverseFunctionalProperty .".to_owned();
    let shared_key = turtle((0..MEMBERS).map(|member| format!(":m{member} :key 'k' .\n")).chain([schema]));

    for (case, chunk) in [("chain", chain), ("star", star), ("shared key", shared_key)] {
        for shared_links_max in [0, usize::MAX] {
            let tuning = Tuning { shared_links_max, ..Tuning::default() };
            let (closure, rounds) = extend(StoredClosure::empty(16), &chunk, tuning);
            assert_exact(&closure, std::slice::from_ref(&chunk), case);
            assert_eq!(sum(&rounds, |round| round.merged), MEMBERS - 1, "{case}");
            assert!(rounds.len() <= 4, "{case}: {} rounds", rounds.len());
            assert!(sum(&rounds, |round| round.exchanges) < 150, "{case}: {rounds:?}");
            assert!(sum(&rounds, |round| round.derived) < 3 * MEMBERS, "{case}: {rounds:?}");
            assert!(entries_by_partition(&closure).iter().sum::<u64>() < 12 * MEMBERS, "{case}");
        }
    }
}

#[test]
fn a_chain_of_dependent_equalities_is_merged_at_once() {
    let step =
        |n| format!(":a{n} :next :a{0} . :b{n} :next :b{0} . :c{0} :up :c{n} . :d{0} :up :d{n} .\n", n + 1);
    let start = ":next a owl:FunctionalProperty . :up a owl:InverseFunctionalProperty .
        :a0 owl:sameAs :b0 . :c0 owl:sameAs :d0 .";
    let chunk = turtle((0..20).map(step).chain([start.to_owned()]));
    let (closure, rounds) = extend(StoredClosure::empty(16), &chunk, Tuning::default());
    assert_exact(&closure, &[chunk], "equalities that depend on each other");
    assert!(rounds[0].merged == 42 && rounds[0].exchanges < 2 * 20 + 12 && rounds.len() <= 3, "{rounds:?}");

    // Walking two cycles side by side would meet all 101 * 103 pairs.
    let cycle =
        |name, length| (0..length).map(move |n| format!(":{name}{n} :next :{name}{} .\n", (n + 1) % length));
    let chunk = turtle(cycle("a", 101).chain(cycle("b", 103)).chain([start.to_owned()]));
    let (closure, rounds) = extend(StoredClosure::empty(16), &chunk, Tuning::default());
    assert_exact(&closure, &[chunk], "two cycles");
    assert!(sum(&rounds, |round| round.exchanges) < 500, "{rounds:?}");
}

/// Some terms are replaced in a row and others far apart, so their triples are read in both ways.
#[test]
fn terms_that_share_a_key_are_merged_before_anything_is_derived_for_them() {
    let schema = ":key a owl:InverseFunctionalProperty ; rdfs:domain :Thing .".to_owned();
    let key = |n: u32| if n < 20_000 || n % 100 < 2 { n / 2 } else { n };
    let record = |n| format!(":t{n} :key {} ; :cites :t{} .\n", key(n), n * 7 % 40_000);
    let chunk = turtle((0..40_000).map(record).chain([schema]));
    let (closure, rounds) = extend(StoredClosure::empty(4), &chunk, Tuning::default());
    assert_exact(&closure, &[chunk], "shared keys");
    assert_eq!((rounds[0].merged, sum(&rounds, |round| round.merged)), (10_200, 10_200));
}

#[test]
fn a_small_merge_adds_three_exchanges_to_a_round() {
    let rule = "{ ?u <t:next> ?v . ?u <t:other> ?w } => { ?v = ?w } .";
    let files =
        [RuleFile::resolve("equality").unwrap(), vec![RuleFile { name: "mine".into(), text: rule.into() }]];
    let step = |n| format!(":a{n} <t:next> :a{0} . :b{n} <t:other> :b{0} .\n", n + 1);
    let chunk = turtle((0..20).map(step).chain([":a0 owl:sameAs :b0 .".to_owned()]));
    let rules = RuleSet::parse(&files.concat()).unwrap();
    let (_, rounds) = extend_by(&rules, StoredClosure::empty(16), &chunk, Tuning::default());
    assert!(rounds[3..=20].iter().all(|round| (round.merged, round.exchanges) == (1, 5)), "{rounds:?}");
}

#[test]
fn many_small_cliques_are_merged_without_a_search() {
    let pair_and_star = |n| format!(":p{n} owl:sameAs :q{n} . :s{n} owl:sameAs :t{n}, :u{n} .\n");
    let chain = ":w owl:sameAs :x . :x owl:sameAs :y . :y owl:sameAs :z .".to_owned();
    let chunk = turtle((0..1000).map(pair_and_star).chain([chain]));
    let [few, many] = [usize::MAX, 100].map(|shared_links_max| {
        let (closure, rounds) =
            extend(StoredClosure::empty(16), &chunk, Tuning { shared_links_max, ..Tuning::default() });
        assert_exact(&closure, std::slice::from_ref(&chunk), "pairs, stars and a chain");
        sum(&rounds, |round| round.exchanges)
    });
    assert_eq!(many, few + 3);
}

#[test]
fn a_merge_moves_the_smaller_side() {
    let old =
        turtle((1..2000).map(|member| format!(":m0 owl:sameAs :m{member} . :m{member} :p {member} .\n")));
    let (before, _) = extend(StoredClosure::empty(16), &old, Tuning::default());
    let night = turtle([":a owl:sameAs :m7 . :a :p 0 .".to_owned()]);
    let (after, _) = extend(before.clone(), &night, Tuning::default());
    assert_exact(&after, &[old, night], "one more member");
    let [before, after] = [before, after].map(|closure| entries_by_partition(&closure).iter().sum::<u64>());
    assert!(after - before < 20, "{before} entries became {after}");
}

#[test]
fn a_hierarchy_is_not_applied_to_its_own_output() {
    let classes = (0..30).map(|class| format!(":c{class} rdfs:subClassOf :c{} .\n", class + 1));
    let chunk = turtle(classes.chain((0..500).map(|instance| format!(":i{instance} a :c0 .\n"))));
    let in_steps = Tuning { rounds_before_doubling: u64::MAX, ..Tuning::default() };
    let (closure, rounds) = extend(StoredClosure::empty(16), &chunk, in_steps);
    assert_exact(&closure, std::slice::from_ref(&chunk), "a deep hierarchy");
    assert_eq!(sum(&rounds, |round| round.derived), sum(&rounds, |round| round.new));

    // Doubling may repeat some of the 465 triples between classes, but none of the 15,000 about instances.
    let (closure, rounds) = extend(StoredClosure::empty(16), &chunk, Tuning::default());
    assert_exact(&closure, &[chunk], "a deep hierarchy, with doubling");
    let repeated = sum(&rounds, |round| round.derived) - sum(&rounds, |round| round.new);
    assert!(repeated <= 465, "{repeated}");
}

#[test]
fn a_giant_class_is_spread_over_all_partitions() {
    let schema = ":Gene rdfs:subClassOf :Locus .".to_owned();
    let chunk = turtle((0..MEMBERS).map(|gene| format!(":g{gene} a :Gene .\n")).chain([schema]));
    let (closure, _) = extend(StoredClosure::empty(16), &chunk, Tuning::default());
    assert_exact(&closure, &[chunk], "a giant class");
    let entries = entries_by_partition(&closure);
    assert!(entries.iter().max().unwrap() * 16 < entries.iter().sum::<u64>() * 11 / 10, "{entries:?}");
}

#[test]
fn a_giant_subject_is_spread_over_all_partitions() {
    let lines = |line: fn(u64) -> String| turtle((0..MEMBERS).map(line));
    let small = turtle((0..50).map(|n| format!(":hub :has :m{n} ; a :Panel . :other :has :m{n} .\n")));
    let schema =
        turtle([":has owl:inverseOf :in . :Panel owl:onProperty :has ; owl:allValuesFrom :Part .".into()]);
    let (has, is_in) = (lines(|n| format!(":hub :has :m{n} .\n")), lines(|n| format!(":m{n} :in :hub .\n")));
    let renamed = [turtle(
        (0..MEMBERS).map(|n| format!("_:hub :has :m{n} .\n")).chain(["_:hub owl:sameAs :hub .".into()]),
    )];
    let transitive = turtle([":has a owl:TransitiveProperty . :whole :has :hub .".into()]);
    let cases: [(_, &[Chunk]); 5] = [
        ("on a transitive predicate", &[transitive, has.clone()]),
        ("from the start", std::slice::from_ref(&has)),
        ("on a later night", &[small.clone(), schema.clone(), has.clone()]),
        ("by derivation", &[small, schema, is_in]),
        ("by a merge", &renamed),
    ];
    for (case, nights) in cases {
        let tuning = Tuning { hub_subject_entries_min: 1000, ..Tuning::default() };
        let mut closure = StoredClosure::empty(64);
        for night in nights {
            let (input, mut work) = (Mutex::new(Some(night.clone())), [0; 16]);
            let report = |_, workers: &[Statistics], _: &StoredClosure| {
                work.iter_mut().zip(workers).for_each(|(sum, worker)| *sum += worker.work - worker.derived);
            };
            let input = || Ok(input.lock().unwrap().take());
            closure = closure.extend(&owl_horst(), 16, tuning.clone(), input, report).unwrap();
            // The one worker that loads the chunk has more to do, but the hub's owner must not.
            work.sort_unstable();
            assert!(work[14] < work[0] * 3 / 2 + 1000, "{case}: {work:?}");
        }
        assert_exact(&closure, nights, case);
        let quads = closure.partitions.iter().map(|it| it.quads().within(Span::ALL).count() as u64);
        for counts in [entries_by_partition(&closure), quads.collect()] {
            assert!(
                counts.iter().max().unwrap() * 64 < counts.iter().sum::<u64>() * 5 / 4,
                "{case}: {counts:?}"
            );
        }
    }
}

#[test]
fn a_budget_bounds_what_is_sorted_at_once_and_what_is_broadcast() {
    const NODES: u64 = 250_000;
    let schema = ":next a owl:TransitiveProperty .".to_owned();
    let chunk = turtle((0..NODES).map(|n| format!(":hub :next :n{n} .\n")).chain([schema]));
    let [free, tight] = [None, Some(4 << 20)].map(|memory_bytes| {
        let tuning =
            Tuning { memory_bytes, hub_subject_entries_min: 1000, wave_bytes: 1 << 16, ..Tuning::default() };
        let (closure, rounds) = extend(StoredClosure::empty(4), &chunk, tuning);
        assert_exact(&closure, std::slice::from_ref(&chunk), "a tight budget");
        (rounds[0].exchanges, sum(&rounds, |round| round.work))
    });
    assert!(tight.0 > free.0 + 10, "too few passes: {tight:?}");
    assert!(tight.1 + 3 * NODES < free.1, "all four workers hold the hub's triples: {tight:?}");
}

#[test]
fn a_users_rule_does_not_multiply_what_is_unrelated_or_unused() {
    const NODES: u64 = 20_000;
    let node =
        |n| format!(":n{n} :uses :next ; :likes :next ; :next :n{} ; :in :all ; :p{n} :own .\n", n + 1);
    let chunk = turtle((0..NODES).map(node));
    // (rule, how many triples it adds). Each body has 400 million matches, or its schema atoms have, or it has
    // that many pairs of a key and a predicate.
    let cases = [
        ("{ ?a :uses ?p . ?b :likes ?q . ?a ?p ?b . ?b ?q ?c } => { ?a :skips ?c }", NODES - 1),
        ("{ ?a :in ?set . ?other :in ?set } => { ?a a :Member }", NODES),
        ("{ ?a :next ?b . ?c :uses ?d } => { ?a a :Member }", NODES),
        ("{ ?a :next ?b . ?b ?p :own } => { ?a a ?p }", NODES - 1),
    ];
    for (rule, added) in cases {
        let file =
            RuleFile { name: String::new(), text: format!("@prefix : <http://example.org/> . {rule} .") };
        let rules = RuleSet::parse(&[file]).unwrap();
        let (_, rounds) = extend_by(&rules, StoredClosure::empty(4), &chunk, Tuning::default());
        assert_eq!(sum(&rounds[1..], |round| round.new), added, "{rule}");
        assert!(sum(&rounds[1..], |round| round.derived) <= 4 * added, "{rule}: {rounds:?}");
    }
}

#[test]
fn a_long_path_takes_few_rounds_and_few_duplicates() {
    let edge = |from: u64| format!(":n{from} :partOf :n{} .\n", from + 1);
    let schema = ":partOf a owl:TransitiveProperty .".to_owned();
    let nights = [
        ("two halves", turtle((0..200).filter(|&from| from != 100).map(edge).chain([schema]))),
        ("the edge between them", turtle([edge(100)])),
        ("one more at the end", turtle([edge(200)])),
    ];
    let (mut closure, mut chunks) = (StoredClosure::empty(16), Vec::new());
    for (night, chunk) in nights {
        let rounds;
        (closure, rounds) = extend(closure, &chunk, Tuning::default());
        chunks.push(chunk);
        assert_exact(&closure, &chunks, night);
        assert!(rounds.len() <= 20, "{night}: {} rounds", rounds.len());
        assert!(sum(&rounds, |round| round.derived) <= 3 * sum(&rounds, |round| round.new), "{night}");
    }
}

#[test]
fn doubling_that_gives_mostly_duplicates_costs_little_more_than_the_linear_join() {
    const NODES: u64 = 400;
    let node = |n| format!(":n{n} :reaches :n{}, :n{} .\n", (n + 1) % NODES, n * 7 % NODES);
    let tangle = turtle((0..NODES).map(node).chain([":reaches a owl:TransitiveProperty .".to_owned()]));
    let (closure, rounds) =
        extend(StoredClosure::empty(16), &tangle, Tuning { round_cost_triples: 0, ..Tuning::default() });
    assert_exact(&closure, &[tangle], "a tangle");
    // Steps alone derive each triple twice.
    let [derived, new] = [sum(&rounds, |round| round.derived), sum(&rounds, |round| round.new)];
    assert!(derived <= 5 * new, "{derived} for {new}");
}

#[test]
fn values_that_travel_along_the_same_edges_are_shipped_as_one_record() {
    let (width, layers) = (600, 3);
    let markers = (0..16).map(|marker| {
        let start: String = (0..width).map(|step| format!(":s0_{step} a :M{marker} .\n")).collect();
        let restrictions = format!("owl:allValuesFrom :M{marker} ; owl:someValuesFrom :M{marker}");
        format!(":M{marker} owl:onProperty :to ; {restrictions} .\n{start}")
    });
    let edges = |n| {
        let (layer, step, next) = (n / width, n % width, n / width + 1);
        format!(":s{layer}_{step} :to :s{next}_{step}, :s{next}_{} .\n", (step + 1) % width)
    };
    let chunk = turtle(markers.chain((0..layers * width).map(edges)));
    let (closure, rounds) = extend(StoredClosure::empty(16), &chunk, Tuning::default());
    assert_exact(&closure, &[chunk], "layers");
    let rounds = &rounds[1..];
    let [derived, shipped] = [sum(rounds, |round| round.derived), sum(rounds, |round| round.shipped)];
    assert!(derived >= 6 * 16 * 2 * width && shipped < derived / 10, "{shipped} for {derived}");
}

#[test]
fn terms_that_share_a_key_or_a_single_valued_property_are_not_compared_in_pairs() {
    const THINGS: u64 = 5000;
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    type Thing = fn(u64) -> String;
    let cases: [(_, Thing); 2] = [
        (":Donor owl:hasKey (:code) .", |n| format!(":d{n} a :Donor ; :code 'same' .\n")),
        (":One owl:maxCardinality 1 ; owl:onProperty :of . :u a :One .", |n| format!(":u :of :d{n} .\n")),
    ];
    // With the others, the schema is too large for a table, or its broadcast tables are dropped.
    let tunings = [
        Tuning::default(),
        Tuning { schema_triples_min: 0, ..Tuning::default() },
        Tuning { memory_bytes: Some(1 << 20), ..Tuning::default() },
    ];
    let other = |n| format!(":C{n} owl:hasKey (:p{n}) ; owl:onProperty :p{n} .\n");
    for (axiom, thing) in cases {
        for (tuning, others) in tunings.iter().zip([0, 500, 500]) {
            let chunk =
                turtle((0..THINGS).map(thing).chain((0..others).map(other)).chain([axiom.to_owned()]));
            let (_, rounds) = extend_by(&rules, StoredClosure::empty(16), &chunk, tuning.clone());
            assert_eq!(sum(&rounds, |round| round.merged), THINGS - 1, "{axiom}");
            assert!(sum(&rounds, |round| round.work) < 100 * THINGS, "{axiom}, {tuning:?}: {rounds:?}");
        }
    }
}

#[test]
fn a_clique_is_merged_before_the_equivalence_that_makes_it_is_closed() {
    const THINGS: u64 = 1500;
    let schema = ":match a owl:SymmetricProperty, owl:TransitiveProperty .";
    let star = |range: std::ops::Range<u64>| range.map(|n| format!(":m{n} :match :m0 .\n"));
    let reasons = [
        ":match rdfs:subPropertyOf owl:sameAs .",
        ":match rdfs:subPropertyOf :close . :close owl:equivalentProperty :same . :same rdfs:subPropertyOf owl:sameAs .",
        ":match rdfs:subPropertyOf :key . :key a owl:InverseFunctionalProperty .",
    ];
    for reason in reasons {
        let schema = || [schema.to_owned(), reason.to_owned()];
        let at_once = vec![turtle(star(1..THINGS).chain(schema()))];
        let in_a_night = vec![turtle(star(1..3).chain(schema())), turtle(star(3..THINGS))];
        for nights in [at_once, in_a_night] {
            let (mut closure, mut rounds) = (StoredClosure::empty(16), Vec::new());
            for night in &nights {
                (closure, rounds) = extend(closure, night, Tuning::default());
            }
            assert!(sum(&rounds, |round| round.work) < 300 * THINGS, "{reason}: {rounds:?}");
            let merged = ":m0 :match :m0 .".to_owned();
            let same = (1..THINGS).map(|n| format!(":m{n} owl:sameAs :m0 .\n"));
            // The reference reasoner would take the square.
            assert_exact(&closure, &[turtle(same.chain(schema()).chain([merged]))], reason);
        }
    }
}
