//! Draws stratified programs that negate, count and compute, and data with cliques for them.
//!
//! Each rule has a *level*, and concludes only that level's predicates. Whatever must be finished before it runs is
//! of a lower one. Each is written twice, so that a SPARQL engine can say what it should conclude.

use fastrand::Rng;
use tessera_rules::{RuleSet, SAME_AS};

use crate::{Case, Triple};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
const LEVELS: usize = 4;

/// A rule, in both languages.
#[derive(Clone, Debug)]
pub struct DrawnRule {
    /// In SPARQL-RL.
    pub text: String,
    /// As a `CONSTRUCT`, over the graphs `<g:base>`, `<g:lower>` and `<g:all>`, and with a function `<f:canonical>`.
    pub query: String,
    /// From 1. The data's predicates are of level 0.
    pub level: usize,
    /// Whether it may read what its own level concludes.
    pub repeats: bool,
}

impl Case {
    /// A case with an upper layer, for whatever evaluates one. For odd seeds anything goes: the data equates
    /// predicates, rules have variables in their place, and literals are of many types.
    pub fn random_stratified(seed: u64) -> Self {
        Self::draw_stratified(seed, seed % 2 == 1).0
    }

    /// The same, with words of its rules replaced, dropped or added for as long as they stay valid. That gives shapes that
    /// nobody would write, such as an empty `NOT`, a literal for a subject, or a key that its group never uses.
    pub fn random_garbled(seed: u64) -> Self {
        let (mut case, mut rng) = (Self::random_stratified(seed), Rng::with_seed(!seed));
        let odd =
            ["[]", "1", "'a'", "a", "?new", "GROUND", "NOT { }", "GROUP { } [ ]", "FILTER(false)", "( 1 )"];
        for _ in 0..100 {
            let (mut changed, rule) = (case.clone(), rng.usize(..case.rules.len().max(1)));
            let Some(text) = case.rules.get(rule).filter(|text| text.starts_with("RULE")) else { continue };
            let mut words = Vec::from_iter(text.split(' '));
            let (at, other) = (rng.usize(1..words.len()), words[rng.usize(..words.len())]);
            match rng.usize(..8) {
                0 => words[at] = odd[rng.usize(..odd.len())],
                1 => words.insert(at, odd[rng.usize(..odd.len())]),
                2 => drop(words.drain(at..words.len().min(at + rng.usize(1..=4)))),
                _ => words[at] = other,
            }
            changed.rules[rule] = words.join(" ");
            if RuleSet::parse(&changed.rule_files()).is_ok() {
                case = changed;
            }
        }
        case
    }

    /// A case of [`Case::random_stratified`], with its rules. Unless it `is_wild`, the levels are a stratification that no equality upsets.
    pub fn draw_stratified(seed: u64, is_wild: bool) -> (Self, Vec<DrawnRule>) {
        let mut rng = Rng::with_seed(seed);
        let lower =
            [None, Some("rdfs"), Some("equality"), Some("equality"), Some("owl-horst")][rng.usize(..5)];
        let mut generator = ProgramGenerator { nodes: rng.usize(3..9), rng, is_wild, variables: 0 };
        let mut case = Self { seed, rules: Vec::from_iter(lower.map(String::from)), increments: Vec::new() };
        let mut rules = Vec::new();
        for level in 1..=generator.rng.usize(1..=LEVELS) {
            for _ in 0..generator.rng.usize(1..=3) {
                let rule = generator.rule(level);
                case.rules.push(rule.text.clone());
                if is_wild && RuleSet::parse(&case.rule_files()).is_err() {
                    case.rules.pop();
                } else {
                    rules.push(rule);
                }
            }
        }
        if generator.one_in(4) {
            case.rules.push(format!("DATA {{ <a:n0> {} {} }}", generator.predicate('l', 2), generator.iri()));
        }
        generator.rng.shuffle(&mut case.rules);
        case.increments = vec![Vec::new(); generator.rng.usize(1..=4)];
        for _ in 0..generator.rng.usize(10..60) {
            let increment = generator.rng.usize(..case.increments.len());
            case.increments[increment].push(generator.triple());
        }
        (case, rules)
    }
}

/// Part of a body, and the variables that are bound after it.
#[derive(Clone, Default)]
struct Body {
    text: String,
    query: String,
    nodes: Vec<String>,
    values: Vec<String>,
}

impl Body {
    fn push(&mut self, text: &str, query: &str) {
        self.text += &format!("{text} . ");
        self.query += &format!("{query} ");
        // A filter is for its whole group, where a later atom could still bind the variable.
        if query.contains("BOUND") {
            self.query = format!("{{ {}}} ", self.query);
        }
    }

    fn push_atom(&mut self, atom: Triple, source: Source) {
        self.push(&atom.join(" "), &format!("GRAPH {} {{ {} }}", source.graph, atom.join(" ")));
    }

    /// An empty one, in which those of its variables are bound that are `kept`.
    fn inner(&self, kept: impl Fn(&&String) -> bool) -> Self {
        let keep = |variables: &[String]| variables.iter().filter(&kept).cloned().collect();
        Self { nodes: keep(&self.nodes), values: keep(&self.values), ..Self::default() }
    }

    fn variables(&self) -> Vec<String> {
        [&self.nodes[..], &self.values].concat()
    }
}

/// What atoms match: a graph, and the predicates of the levels before `levels`.
#[derive(Clone, Copy)]
struct Source {
    graph: &'static str,
    levels: usize,
}

const GROUND: Source = Source { graph: "<g:base>", levels: LEVELS };

struct ProgramGenerator {
    rng: Rng,
    is_wild: bool,
    nodes: usize,
    variables: usize,
}

impl ProgramGenerator {
    fn one_in(&mut self, times: usize) -> bool {
        self.rng.usize(..times) == 0
    }

    fn wildly(&mut self, one_in: usize) -> bool {
        self.is_wild && self.one_in(one_in)
    }

    fn iri(&mut self) -> String {
        let number = self.rng.usize(..self.nodes);
        format!("<{}:n{number}>", ["a", "z"][number % 2])
    }

    /// There is one blank node, as any member could be the canonical one of a clique of several.
    fn node(&mut self) -> String {
        if self.one_in(12) { "_:b".to_owned() } else { self.iri() }
    }

    fn literal(&mut self) -> String {
        let odd =
            [("01", "integer"), ("1.0", "decimal"), ("0.1", "double"), ("1e16", "double"), ("x", "integer")];
        match self.rng.choice(odd).filter(|_| self.wildly(5)) {
            Some((text, datatype)) => format!("\"{text}\"^^<{XSD}{datatype}>"),
            None if self.wildly(10) => "\"a\"".to_owned(),
            None => format!("\"{}\"^^<{XSD}integer>", self.rng.usize(..5)),
        }
    }

    /// A link (`l`), a property with values (`v`) or a class (`c`), of a level before `levels`.
    fn predicate(&mut self, kind: char, levels: usize) -> String {
        let level = if self.one_in(3) { 0 } else { self.rng.usize(..levels) };
        format!("<p:{kind}{level}{}>", if level == 0 && self.one_in(4) { "b" } else { "" })
    }

    fn triple(&mut self) -> Triple {
        // Now and then the data has what rules conclude too.
        let levels = if self.one_in(6) { LEVELS } else { 1 };
        let [link, other, value, class] = ['l', 'l', 'v', 'c'].map(|kind| self.predicate(kind, levels));
        let owl = |name: &str| format!("<http://www.w3.org/2002/07/owl#{name}Property>");
        match self.rng.usize(..40) {
            0 if self.is_wild => [link, SAME_AS.into(), if self.one_in(6) { SAME_AS.into() } else { other }],
            1 if self.is_wild => [class, SAME_AS.into(), self.predicate('c', LEVELS)],
            2 if self.is_wild => [self.node(), other, link],
            3 => [link, TYPE.into(), owl(["Functional", "Transitive", "Symmetric"][self.rng.usize(..3)])],
            4 => [link, "<http://www.w3.org/2000/01/rdf-schema#range>".into(), class],
            5..8 => [self.node(), SAME_AS.into(), self.node()],
            8..14 => [self.node(), TYPE.into(), class],
            14..23 => [self.node(), value, self.literal()],
            _ => [self.node(), link, self.node()],
        }
    }

    fn fresh(&mut self, bound: &mut Vec<String>) -> String {
        self.variables += 1;
        bound.push_mut(format!("?v{}", self.variables)).clone()
    }

    /// One of the `bound` variables, or else a constant.
    fn known(&mut self, bound: &[String], constant: fn(&mut Self) -> String) -> String {
        self.rng.choice(bound).cloned().unwrap_or_else(|| constant(self))
    }

    fn any(&mut self, bound: &mut Vec<String>, constant: fn(&mut Self) -> String) -> String {
        match self.rng.usize(..10) {
            0 => constant(self),
            1 | 2 => self.known(bound, constant),
            _ => self.fresh(bound),
        }
    }

    fn atom(&mut self, body: &mut Body, source: Source) {
        let is_apart = body.nodes.is_empty() || self.one_in(15);
        let from = if is_apart { self.fresh(&mut body.nodes) } else { self.known(&body.nodes, Self::iri) };
        let mut atom = match self.rng.usize(..6) {
            0 => [from, TYPE.into(), self.predicate('c', source.levels)],
            1 | 2 => [from, self.predicate('v', source.levels), self.any(&mut body.values, Self::literal)],
            3 => [self.any(&mut body.nodes, Self::iri), self.predicate('l', source.levels), from],
            _ => [from, self.predicate('l', source.levels), self.any(&mut body.nodes, Self::iri)],
        };
        if self.wildly(12) {
            atom[1] = if self.one_in(4) { SAME_AS.into() } else { self.any(&mut body.nodes, Self::iri) };
        }
        body.push_atom(atom, source);
    }

    fn filter(&mut self, body: &mut Body) {
        let [x, y] = [(); 2].map(|()| self.known(&body.nodes, Self::iri));
        let [a, b] = [(); 2].map(|()| self.known(&body.values, Self::literal));
        let condition = match self.rng.usize(..8) {
            0 | 1 => format!("{x} != {}", if x == y { self.iri() } else { y }),
            2 => format!("{x} IN ({}, {}) || isBlank({y})", self.iri(), self.iri()),
            3 => format!("STR({x}) <= STR({y})"),
            4 => format!("{a} > 2 || {x} != IRI(CONCAT(\"z:n\", STR({b})))"),
            5 => format!("6 / {a} >= 2"),
            _ => format!(
                "{a} {} {}",
                ["<", ">=", "!="][self.rng.usize(..3)],
                if a == b { self.literal() } else { b }
            ),
        };
        body.push(&format!("FILTER({condition})"), &format!("FILTER({})", in_sparql(&condition)));
    }

    fn set(&mut self, body: &mut Body) {
        let x = self.known(&body.nodes, Self::iri);
        let [a, b] = [(); 2].map(|()| self.known(&body.values, Self::literal));
        let (value, bound) = match self.rng.usize(..7) {
            0 => (format!("IRI(CONCAT(STR({x}), \"-\"))"), &mut body.nodes),
            1 => (format!("IRI(CONCAT(\"z:n\", STR({a})))"), &mut body.nodes),
            2 => (format!("IF({a} < 2, {x}, {})", self.iri()), &mut body.nodes),
            3 => (format!("STRLEN(STR({x})) - {a} - 1"), &mut body.values),
            4 => (format!("<{XSD}integer>(12 / {a})"), &mut body.values),
            _ => (format!("{a} * 2 + {b}"), &mut body.values),
        };
        let variable = self.fresh(bound);
        let query = format!("BIND({} AS {variable}) FILTER(BOUND({variable}))", in_sparql(&value));
        body.push(&format!("SET({variable} := {value})"), &query);
    }

    fn not(&mut self, body: &mut Body, lower: Source) {
        let is_ground = self.one_in(5);
        let mut inner = body.inner(|_| true);
        for _ in 0..[1, 1, 1, 2][self.rng.usize(..4)] {
            self.atom(&mut inner, if is_ground { GROUND } else { lower });
        }
        if self.one_in(4) {
            self.filter(&mut inner);
        }
        let text = format!("NOT {}{{ {}}}", if is_ground { "GROUND " } else { "" }, inner.text);
        body.push(&text, &format!("FILTER NOT EXISTS {{ {}}}", inner.query));
    }

    fn group(&mut self, body: &mut Body, source: Source) {
        let mut keys = Vec::from_iter(self.rng.choice(body.nodes.clone()).filter(|_| !self.one_in(5)));
        keys.extend(self.rng.choice(body.values.clone()).filter(|_| self.one_in(4)));
        let mut inner = body.inner(|variable| keys.contains(variable));
        if !keys.is_empty() {
            inner.query = format!("{{ SELECT DISTINCT {} {{ {}}} }} ", keys.join(" "), body.query);
        }
        self.atom(&mut inner, source);
        if self.one_in(3) {
            self.atom(&mut inner, source);
        } else if inner.values.is_empty() && self.rng.bool() {
            let subject = self.known(&inner.nodes, Self::iri);
            let atom = [subject, self.predicate('v', source.levels), self.fresh(&mut inner.values)];
            inner.push_atom(atom, source);
        }
        match self.rng.usize(..6) {
            0 => self.filter(&mut inner),
            1 => self.set(&mut inner),
            _ => {}
        }
        for (local, bound) in [(&inner.nodes, &mut body.nodes), (&inner.values, &mut body.values)] {
            let key =
                self.rng.choice(local).filter(|key| !keys.contains(key) && self.one_in(2 + 3 * keys.len()));
            keys.extend(key.cloned());
            bound.extend(key.cloned());
        }
        let (mut assigned, mut selected, mut checks) = (Vec::new(), String::new(), String::new());
        for _ in 0..[1, 1, 1, 2][self.rng.usize(..4)] {
            let [any, value] = [inner.variables(), inner.values.clone()].map(|from| self.rng.choice(from));
            let name = ["SUM", "MIN", "MAX"][self.rng.usize(..3)];
            let function = match (self.rng.usize(..6), any, value) {
                (0, Some(any), _) => format!("COUNT(DISTINCT {any})"),
                (1, Some(any), _) if self.is_wild => format!("{name}({any})"),
                (2.., _, Some(value)) => format!("{name}({value})"),
                _ => "COUNT(*)".to_owned(),
            };
            let variable = self.fresh(&mut body.values);
            assigned.push(format!("{variable} := {function}"));
            selected += &format!("({function} AS {variable}) ");
            checks += &format!("FILTER(BOUND({variable})) ");
        }
        let keys = keys.join(" ");
        let by = if keys.is_empty() { String::new() } else { format!("BY {keys} ") };
        let grouping = if keys.is_empty() { String::new() } else { format!("GROUP {by}") };
        let text = format!("GROUP {by}{{ {}}} [ {} ]", inner.text, assigned.join(", "));
        body.push(&text, &format!("{{ SELECT {keys} {selected}{{ {}}} {grouping}}} {checks}", inner.query));
    }

    fn rule(&mut self, level: usize) -> DrawnRule {
        let (is_ground, runs_once) = (self.one_in(8), self.rng.bool());
        let lower = if is_ground { GROUND } else { Source { graph: "<g:lower>", levels: level } };
        let repeats = !is_ground && !runs_once;
        let source = if repeats { Source { graph: "<g:all>", levels: level + 1 } } else { lower };
        let mut body = Body::default();
        (0..[0, 1, 1, 1, 1, 2, 2, 2][self.rng.usize(..8)]).for_each(|_| self.atom(&mut body, source));
        let own = format!("<p:l{level}>");
        if repeats && self.one_in(2) {
            let [from, to] = [self.known(&body.nodes, Self::iri), self.fresh(&mut body.nodes)];
            body.push_atom([from, own.clone(), to], source);
        }
        for _ in 0..self.rng.usize(usize::from(runs_once)..=2) {
            match self.rng.usize(..if runs_once { 11 } else { 5 }) {
                0 => self.atom(&mut body, source),
                1 => self.filter(&mut body),
                2..5 => self.not(&mut body, lower),
                5..7 => self.set(&mut body),
                _ => self.group(&mut body, source),
            }
        }
        let has_blank_node = runs_once && self.one_in(5);
        let mut head = String::new();
        for _ in 0..[1, 1, 2][self.rng.usize(..3)] {
            let constant = if self.is_wild { Self::iri } else { |_: &mut Self| "<a:all>".to_owned() };
            let subject = if has_blank_node { "_:new".to_owned() } else { self.known(&body.nodes, constant) };
            let (predicate, object) = match (self.rng.usize(..6), body.nodes.last(), body.values.last()) {
                _ if self.wildly(10) => {
                    (self.known(&body.variables(), constant), self.known(&body.nodes, constant))
                }
                (2.., _, Some(value)) if runs_once || self.rng.bool() => {
                    (format!("<p:v{level}>"), value.clone())
                }
                (1.., Some(node), _) => (own.clone(), node.clone()),
                _ => (TYPE.to_owned(), format!("<p:c{level}>")),
            };
            head += &format!("{subject} {predicate} {object} . ");
        }
        DrawnRule {
            text: format!(
                "RULE {{ {head}}} WHERE {}{{ {}}}",
                if is_ground { "GROUND " } else { "" },
                body.text
            ),
            query: format!("CONSTRUCT {{ {head}}} WHERE {{ {}}}", body.query),
            level,
            repeats,
        }
    }
}

/// SPARQL knows nothing of canonical members. Every call of `IRI` here ends an expression.
fn in_sparql(expression: &str) -> String {
    match expression.split_once("IRI(") {
        Some((before, after)) => format!("{before}<f:canonical>(IRI({after})"),
        None => expression.to_owned(),
    }
}
