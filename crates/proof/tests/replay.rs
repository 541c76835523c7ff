//! Every proof is replayed against the rules, by code that knows nothing of how it was found.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, check_random_cases, chunk, naive, turtle};
use tessera_generate::{Graph, Part};
use tessera_proof::{Fact, Proof, Prover, Reason, Verdict};
use tessera_query::{Closure, Error, Form, LocalShards, Reply, Request, Shards};
use tessera_rdf::{Format, parse_document};
use tessera_rules::{Rule, RuleFile, RuleSet, SAME_AS, Slot, Test};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

#[test]
fn every_fact_of_a_random_closure_has_a_proof() {
    check_proofs(0..500, Case::clone);
}

/// In this case a predicate becomes the same as `owl:sameAs` while rules about that are being applied.
#[test]
fn no_link_rests_on_itself() {
    check_proofs(800_227..800_228, Case::clone);
}

/// In this case a long body has very many matches among the spellings of a few facts.
#[test]
#[ignore = "takes a minute"]
fn a_long_body_among_large_cliques_keeps_no_fact_from_its_proof() {
    check_proofs(801_923..801_924, Case::clone);
}

#[test]
fn facts_from_tests_on_values_have_proofs() {
    check_proofs(0..150, Case::with_value_tests);
}

#[test]
fn facts_from_lists_have_proofs() {
    check_proofs(0..200, |case| Case::random_owl(case.seed));
}

#[test]
fn facts_from_owl_thing_and_from_data_ranges_have_proofs() {
    check_proofs(0..60, |case| Case::random_with_thing(case.seed));
    check_proofs(0..40, |case| Case::random_data_ranges(case.seed));
}

#[test]
fn facts_from_helper_relations_have_proofs() {
    check_proofs(0..100, |case| if case.triples().len() < 12 { case.with_helpers() } else { case.clone() });
    check_proofs(0..60, |case| Case::random_wide(case.seed));
}

#[test]
fn a_proof_names_the_axiom_and_the_rule_of_the_standard() {
    let graph = turtle(":p owl:propertyChainAxiom (:q :r :s) . :a :q :b . :b :r :c . :c :s :d");
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    let closure = Setting::usual(1).finish(&rules, &Checkpoint::empty(1), &[vec![graph]]).unwrap().closure();
    let verdict = Prover::new(&closure, &rules).unwrap().prove(&fact("<x:a> <x:p> <x:d> .")).unwrap();
    let Verdict::Proved(Proof { steps }) = verdict else { panic!("{verdict:?}") };
    // The axiom, two triples for each cell, and the three links.
    assert_eq!(steps[10].reason, Reason::Rule { name: "prp-spo2".into(), premises: (0..10).collect() });
    assert!(steps[0].fact[1].ends_with("#propertyChainAxiom>"));
}

/// The search takes 2,000 steps at most in which it chooses.
#[test]
fn the_last_member_of_a_very_long_list_has_a_proof() {
    let members = Vec::from_iter((0..2500).map(|member| format!(":A{member}"))).join(" ");
    let graph = turtle(&format!(":C owl:intersectionOf ({members})"));
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    let closure = Setting::usual(1).finish(&rules, &Checkpoint::empty(1), &[vec![graph]]).unwrap().closure();
    let goal = fact("<x:C> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:A2499> .");
    let verdict = Prover::new(&closure, &rules).unwrap().prove(&goal).unwrap();
    let Verdict::Proved(proof) = verdict else { panic!("{verdict:?}") };
    assert_eq!(proof.leaves().count(), 1 + 2 * 2500);
}

#[test]
fn pairs_and_edges_between_classes_have_proofs() {
    let Some(path) = tessera_testkit::shared("data/real/go-nucleus.nt.gz") else { return };
    let source = tessera_rdf::Source::open(&[path], tessera_rdf::BadLines::Refuse).unwrap();
    let chunks = Vec::from_iter(std::iter::from_fn(|| source.next_chunk().unwrap()));
    let as_fact = |triple: [&[u8]; 3]| triple.map(|term| String::from_utf8_lossy(term).into_owned());
    let triples = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.iter()).map(as_fact));
    let rules = RuleSet::parse(&RuleFile::resolve("owl-el").unwrap()).unwrap();
    let closure = Setting::usual(2).finish(&rules, &Checkpoint::empty(3), &[chunks]).unwrap();
    let mut judge = Judge::new(&closure, &rules, &triples);
    let mut derived = Vec::from_iter(closure.sorted_lines(Form::Expanded).iter().map(|line| fact(line)));
    derived.retain(|fact| !judge.asserted.contains(fact));
    assert!(derived.len() > 1000);
    let prove = |fact| judge.prove(fact).unwrap_or_else(|reason| panic!("{fact:?}: {reason}")).steps.len();
    let steps: usize = derived.iter().step_by(derived.len() / 100).map(prove).sum();
    // Each round trip serves all the rules, of which there are nearly 200.
    let round_trips = judge.shards.round_trips.load(Relaxed);
    assert!(round_trips < 10 * steps, "{round_trips} round trips for {steps} steps");
}

fn check_proofs(seeds: std::ops::Range<u64>, vary: fn(&Case) -> Case) {
    check_random_cases(seeds, |case| {
        let case = &vary(case);
        // Where nearly every triple follows from every other, a search takes seconds.
        if case.closure().count(tessera_reference::Form::Canonical) > 500 {
            return Ok(());
        }
        let mut rng = fastrand::Rng::with_seed(!case.seed);
        let (rules, triples) = (case.rule_set(), case.triples());
        let closure =
            Setting::cramped(2, &mut rng).finish(&rules, &Checkpoint::empty(3), &[vec![chunk(&triples)]])?;
        let mut lines = case.closure().sorted_lines(tessera_reference::Form::Expanded);
        rng.shuffle(&mut lines);
        let mut judge = Judge::new(&closure, &rules, &triples);
        for fact in lines.iter().take(40).map(|line| fact(line)) {
            judge.prove(&fact).map_err(|reason| format!("{}: {reason}", fact.join(" ")))?;
            let reversed = [2, 1, 0].map(|position| fact[position].clone());
            let is_absent = matches!(judge.prover.prove(&reversed).unwrap(), Verdict::Absent);
            assert_eq!(is_absent, !lines.contains(&(reversed.join(" ") + " .")));
        }
        Ok(())
    });
}

#[test]
fn generated_facts_have_proofs_even_forty_rounds_deep() {
    let mut text = Vec::new();
    Graph::new(200_000, 1).write(0, Part::WHOLE, &mut text).unwrap();
    let graph = parse_document(text, Format::NTriples).unwrap();
    let triples: Vec<Fact> =
        graph.iter().map(|triple| triple.map(|term| String::from_utf8_lossy(term).into())).collect();
    let rounds = Setting::usual(2).run(&owl_horst(), &Checkpoint::empty(4), &[vec![graph]]).unwrap();
    let closure = &rounds[rounds.len() - 1];
    let early: HashSet<String> = rounds[rounds.len() - 4].sorted_lines(Form::Canonical).into_iter().collect();
    let (early, late): (Vec<_>, Vec<_>) =
        closure.sorted_lines(Form::Canonical).into_iter().partition(|line| early.contains(line));

    let mut judge = Judge::new(closure, &owl_horst(), &triples);
    let mut longest_proof = |lines: &[String], sample| {
        let sample = lines.iter().step_by(lines.len() / sample + 1);
        sample.map(|line| judge.prove(&fact(line)).expect(line).steps.len()).max().unwrap()
    };
    longest_proof(&early, 500);
    assert!(longest_proof(&late, 10) > 40);
}

#[test]
fn equality_is_shown_by_just_the_links_between_two_terms() {
    let term = |number: usize| format!("<x:{number}>");
    let key = "<x:key>".to_owned();
    let chain = (0..20_000).map(|number| [term(number), SAME_AS.into(), term(number + 1)]);
    let keyed = (20_000..40_000).map(|number| [term(number), key.clone(), "\"1\"".into()]);
    let unique = "<http://www.w3.org/2002/07/owl#InverseFunctionalProperty>";
    let triples: Vec<Fact> = chain.chain(keyed).chain([[key.clone(), TYPE.into(), unique.into()]]).collect();
    let closure =
        Setting::usual(2).finish(&owl_horst(), &Checkpoint::empty(4), &[vec![chunk(&triples)]]).unwrap();
    let mut judge = Judge::new(&closure, &owl_horst(), &triples);
    // (from, to, the most leaves that it takes: the links, and perhaps a go-between's key and the schema)
    for (from, to, leaves) in [(107, 100, 7), (0, 20_000, 20_000), (25_000, 35_000, 4), (19_990, 39_999, 14)]
    {
        let proof = judge.prove(&[term(from), SAME_AS.into(), term(to)]).unwrap();
        assert!(proof.leaves().count() <= leaves, "{from} to {to}: {}", proof.leaves().count());
    }
}

/// Taken in full, this join has a million million matches.
#[test]
fn a_product_in_a_rule_does_not_keep_a_proof_waiting() {
    let body = String::from_iter((0..8).map(|n| format!("?s{n} <x:p> <x:o> . ")));
    let triples = Vec::from_iter((0..32).map(|n| [format!("<x:{n}>"), "<x:p>".into(), "<x:o>".into()]));
    let text = format!("{{ {body} }} => {{ ?s0 <x:q> <x:o> }} .");
    let rules = RuleSet::parse(&[RuleFile { name: "product".into(), text }]).unwrap();
    let closure = Setting::usual(1).finish(&rules, &Checkpoint::empty(1), &[vec![chunk(&triples)]]).unwrap();
    for subject in ["<x:0>", "<x:31>"] {
        Judge::new(&closure, &rules, &triples).prove(&[subject, "<x:q>", "<x:o>"].map(String::from)).unwrap();
    }
}

#[test]
fn cycles_and_a_wide_fan_in_do_not_hide_a_deep_proof() {
    let (layers, width, mut rng) = (40, 200, fastrand::Rng::with_seed(1));
    let step = |layer: usize, place: usize| format!("<x:{layer}/{place}>");
    let owl = |name| format!("<http://www.w3.org/2002/07/owl#{name}>");
    let marked = |step| [step, TYPE.into(), "<x:Marked>".into()];
    let mut triples: Vec<Fact> = (0..width).map(|place| marked(step(0, place))).collect();
    triples.push(["<x:Marked>".into(), owl("allValuesFrom"), "<x:Marked>".into()]);
    triples.push(["<x:Marked>".into(), owl("onProperty"), "<x:next>".into()]);
    for (layer, place) in (1..=layers).flat_map(|layer| (0..width).map(move |place| (layer, place))) {
        let sources = [layer - 1; 20].into_iter().chain([layer, layers.min(layer + 1)].repeat(5));
        triples.extend(
            sources.map(|from| [step(from, rng.usize(..width)), "<x:next>".into(), step(layer, place)]),
        );
    }
    let closure =
        Setting::usual(2).finish(&owl_horst(), &Checkpoint::empty(4), &[vec![chunk(&triples)]]).unwrap();
    let proof = Judge::new(&closure, &owl_horst(), &triples).prove(&marked(step(layers, 0))).unwrap();
    assert!(proof.leaves().count() > layers);
}

fn owl_horst() -> RuleSet {
    RuleSet::parse(&RuleFile::resolve("owl-horst").unwrap()).unwrap()
}

fn fact(line: &str) -> Fact {
    naive::terms(line).map(String::from)
}

struct CountingShards {
    shards: LocalShards,
    round_trips: AtomicUsize,
}

impl Shards for CountingShards {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        self.round_trips.fetch_add(1, Relaxed);
        self.shards.ask(requests)
    }
}

struct Judge<'a> {
    shards: Arc<CountingShards>,
    prover: Prover,
    rules: Vec<Rule>,
    asserted: HashSet<&'a Fact>,
}

impl<'a> Judge<'a> {
    fn new(closure: &Checkpoint, rules: &RuleSet, asserted: &'a [Fact]) -> Self {
        let equality = if rules.equality { Rule::equality() } else { Vec::new() };
        let (layout, partitions) = (closure.header.layout.clone(), closure.partitions.clone());
        let shards = LocalShards { layout: layout.clone(), partitions };
        let shards = Arc::new(CountingShards { shards, round_trips: AtomicUsize::new(0) });
        Self {
            prover: Prover::new(&Closure::new(layout, shards.clone()), rules).unwrap(),
            shards,
            rules: [rules.rules.clone(), equality].concat(),
            asserted: asserted.iter().collect(),
        }
    }

    fn prove(&mut self, fact: &Fact) -> Result<Proof, String> {
        let proof = match self.prover.prove(fact) {
            Ok(Verdict::Proved(proof)) => proof,
            other => return Err(format!("{other:?}")),
        };
        assert_eq!(&proof.steps[proof.steps.len() - 1].fact, fact);
        for (number, step) in proof.steps.iter().enumerate() {
            let holds = match &step.reason {
                Reason::Asserted => self.asserted.contains(&step.fact),
                Reason::Rule { name, premises } => {
                    let premises: Vec<_> =
                        premises.iter().map(|&step| &proof.steps[..number][step].fact).collect();
                    let mut named = self.rules.iter().filter(|rule| rule.name == *name);
                    named.any(|rule| {
                        if rule.body.iter().any(is_helper) {
                            self.concludes_with_helpers(rule, &premises, &step.fact)
                        } else {
                            concludes(rule, &premises, &step.fact)
                        }
                    })
                }
            };
            if !holds {
                return Err(format!("{step:?} does not hold"));
            }
        }
        Ok(proof)
    }

    /// Whether it follows by `rule`, equality and the rules that derive helper facts.
    fn concludes_with_helpers(&self, rule: &Rule, premises: &[&Fact], conclusion: &Fact) -> bool {
        let helps = |other: &&Rule| *other == rule || other.head.iter().any(is_helper);
        let equality = self.rules.ends_with(&Rule::equality());
        let premises = chunk(&Vec::from_iter(premises.iter().copied().cloned()));
        // A conclusion with a blank predicate is not among the lines, so a last rule shows it.
        let [subject, predicate, object] = conclusion.clone().map(Slot::Constant);
        let shown = ["<x:it>", "<x:does>", "<x:follow>"];
        let head = vec![shown.map(|term| Slot::Constant(term.into()))];
        let show = Rule {
            body: vec![[subject, predicate, object]],
            head,
            tests: vec![],
            variables: vec![],
            name: String::new(),
        };
        let rules = RuleSet {
            rules: self.rules.iter().filter(helps).cloned().chain([show]).collect(),
            equality,
            ..RuleSet::default()
        };
        let closure = tessera_reference::ReferenceClosure::of(&rules, [&premises]);
        closure.sorted_lines(tessera_reference::Form::Expanded).contains(&(shown.join(" ") + " ."))
    }
}

fn is_helper(atom: &[Slot; 3]) -> bool {
    matches!(atom[1], Slot::Helper { .. })
}

fn concludes(rule: &Rule, premises: &[&Fact], conclusion: &Fact) -> bool {
    let mut values = vec![""; rule.variables.len()];
    for (slot, term) in rule.body.iter().flatten().zip(premises.iter().copied().flatten()) {
        if let Slot::Variable(variable) = slot {
            values[*variable] = term;
        }
    }
    let fact = |atom: &[Slot; 3]| {
        atom.each_ref().map(|slot| match slot {
            Slot::Variable(variable) => values[*variable].to_owned(),
            Slot::Constant(text) => text.clone(),
            Slot::Helper { .. } => String::new(),
        })
    };
    let holds = |test: &Test| match *test {
        Test::Resource(x) => !values[x].starts_with('"'),
        Test::Iri(x) => values[x].starts_with('<'),
        Test::Blank(x) => values[x].starts_with('_'),
        Test::Different(x, y) => values[x] != values[y],
        Test::Values(ref test) => test.holds_for(|x| values[x].as_bytes()).unwrap(),
    };
    rule.body.iter().map(fact).eq(premises.iter().copied().cloned())
        && rule.tests.iter().all(holds)
        && rule.head.iter().any(|atom| fact(atom) == *conclusion)
        && !conclusion[..2].iter().any(|term| term.starts_with('"'))
}
