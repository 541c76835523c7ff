//! The reference reasoner against Oxigraph's evaluator, which gets each random rule as a query. So the parser, the
//! strata, the joins, the expressions and the aggregates are all another's. Only the lower layer is the reference's own.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use oxrdf::{Dataset, NamedNode, Term, Triple};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::SparqlParser;
use tessera_conformance::{Case, DrawnRule, check_cases, chunk, compare, naive};
use tessera_reference::{Form, ReferenceClosure};
use tessera_rules::{RuleSet, SAME_AS, UpperLayer};

use crate::{relabelled, triple};

/// What is known, in the three graphs that the queries read.
struct Oracle {
    dataset: Dataset,
    canonical: HashMap<String, String>,
    evaluator: QueryEvaluator,
}

#[test]
fn the_reference_concludes_what_oxigraph_does() {
    let kinds = ["NOT", "GROUND", "SET", "GROUP BY", "GROUP {", "SUM", "MIN", "DISTINCT", "_:new", "<g:all>"];
    let fruitful = kinds.map(|_| AtomicUsize::new(0));
    let draw = |seed| Case::draw_stratified(seed, false).0;
    check_cases(draw, 0..2000, |case| {
        let rules = case.rule_set();
        let lower = RuleSet { upper: UpperLayer::default(), ..rules.clone() };
        let lower = ReferenceClosure::of(&lower, [&chunk(&case.triples())]).sorted_lines(Form::Canonical);
        let mut oracle = Oracle::new(&lower, rules.equality);
        for data in case.rules.iter().filter_map(|rule| rule.strip_prefix("DATA { ")) {
            oracle.add("g:all", [triple(&oracle.renamed(&data.replace('}', ".")))]);
        }
        let mut drawn = Case::draw_stratified(case.seed, false).1;
        drawn.retain(|rule| case.rules.contains(&rule.text));
        for level in drawn.chunk_by(|one, other| one.level == other.level) {
            for rule in oracle.run(level) {
                let has = |kind: &str| {
                    rule.text.contains(kind) || rule.query.contains(kind) && kind.starts_with('<')
                };
                kinds
                    .iter()
                    .zip(&fruitful)
                    .for_each(|(kind, count)| _ = count.fetch_add(has(kind).into(), Relaxed));
            }
        }
        let aliases = lower.iter().map(|line| triple(line));
        let found = case.closure().sorted_lines(Form::Canonical);
        let found = relabelled(found.iter().map(|line| triple(line)));
        compare("the reference", &relabelled(oracle.all().into_iter().chain(aliases)), &found)
    });
    for (kind, count) in kinds.iter().zip(fruitful.map(AtomicUsize::into_inner)) {
        assert!(count >= 100, "only {count} rules with {kind} concluded something new");
    }
}

impl Oracle {
    /// Starts from the canonical form of the `lower` layer.
    fn new(lower: &[String], has_equality: bool) -> Self {
        let is_alias = |[s, p, o]: [&str; 3]| has_equality && p == SAME_AS && s != o;
        let (aliases, base): (Vec<_>, Vec<_>) = lower.iter().partition(|line| is_alias(naive::terms(line)));
        let aliases = aliases.into_iter().map(|line| naive::terms(line));
        let canonical: HashMap<_, _> = aliases.map(|[s, _, o]| (s.to_owned(), o.to_owned())).collect();
        let names = canonical.clone();
        let function = move |terms: &[Term]| {
            Some(names.get(&terms[0].to_string()).map_or(terms[0].clone(), |name| name.parse().unwrap()))
        };
        let evaluator =
            QueryEvaluator::new().with_custom_function(NamedNode::new_unchecked("f:canonical"), function);
        let mut oracle = Self { dataset: Dataset::new(), canonical, evaluator };
        for graph in ["g:base", "g:all"] {
            oracle.add(graph, base.iter().map(|line| triple(line)));
        }
        oracle
    }

    /// Runs the rules of one level, and returns those that concluded something new.
    fn run<'a>(&mut self, rules: &'a [DrawnRule]) -> Vec<&'a DrawnRule> {
        self.add("g:lower", self.all());
        let mut fruitful = Vec::from_iter(rules.iter().filter(|rule| self.apply(rule)));
        while let Some(rule) = rules.iter().find(|rule| rule.repeats && self.apply(rule)) {
            fruitful.extend((!fruitful.iter().any(|known| known.text == rule.text)).then_some(rule));
        }
        fruitful
    }

    fn apply(&mut self, rule: &DrawnRule) -> bool {
        let query = SparqlParser::new().parse_query(&self.renamed(&rule.query)).unwrap();
        let Ok(QueryResults::Graph(triples)) = self.evaluator.prepare(&query).execute(&self.dataset) else {
            panic!("{query} fails");
        };
        let triples = Vec::from_iter(triples.map(Result::unwrap));
        self.add("g:all", triples)
    }

    fn renamed(&self, text: &str) -> String {
        let iris = self.canonical.iter().filter(|(alias, _)| alias.starts_with('<'));
        iris.fold(text.to_owned(), |text, (alias, canonical)| text.replace(alias, canonical))
    }

    /// Says whether any is new.
    fn add(&mut self, graph: &str, triples: impl IntoIterator<Item = Triple>) -> bool {
        let before = self.dataset.len();
        self.dataset
            .extend(triples.into_iter().map(|triple| triple.in_graph(NamedNode::new_unchecked(graph))));
        self.dataset.len() > before
    }

    fn all(&self) -> Vec<Triple> {
        self.dataset.graph(&NamedNode::new_unchecked("g:all")).iter().map(Triple::from).collect()
    }
}
