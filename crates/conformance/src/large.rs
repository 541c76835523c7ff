//! Draws cases for the planner and the joins: bodies of up to ten atoms and hundreds of rules, on graphs with hubs.
//!
//! A case has recursive rules of known shapes, long rules, families of rules that differ only in their constants, and
//! idle rules. A match of each long body is planted in the graph. Most long rules conclude a predicate of their own, so
//! that no other rule can hide a triple that they miss.

use fastrand::Rng;
use tessera_reference::Reasoner;
use tessera_rules::{RuleSet, SAME_AS};

use crate::{Case, Triple, chunk, values};

const ATOMS_MAX: usize = 10;
/// The reference reasoner lists every match, so a rule is left out if it would have to try more facts than this.
const TRIES_MAX: u64 = 20_000;

/// The predicates between nodes. The first ones are drawn most often.
const EDGES: [&str; 8] = ["<p:0>", "<p:1>", "<p:2>", "<p:like>", "<p:to>", "<p:3>", "<p:reach>", "<p:next>"];
const HELPER: &str = "<urn:tessera:helper:binary>";
const TERNARY_HELPER: &str = "<urn:tessera:helper:ternary>";

/// Bodies and heads. A case has most of these.
const RECURSIVE_RULES: [(&str, &str); 16] = [
    ("?x <p:like> ?y", "?y <p:like> ?x"),
    ("?x <p:like> ?y . ?y <p:like> ?z", "?x <p:like> ?z"),
    ("?p <s:is> <s:Symmetric> . ?x ?p ?y", "?y ?p ?x"),
    ("?p <s:is> <s:Transitive> . ?x ?p ?y . ?y ?p ?z", "?x ?p ?z"),
    ("?p <s:implies> ?q . ?x ?p ?y", "?x ?q ?y"),
    ("?p <s:willBe> ?c . ?x <p:reach> ?y . ?y <p:last> ?y", "?p <s:is> ?c"),
    ("?x <p:to> ?y . ?y <p:to> ?z", "?x <p:to> ?z"),
    ("?x <p:3> ?y . ?y <p:to> ?z", "?x <p:3> ?z"),
    ("?x <p:reach> ?y . ?y <p:next> ?z", "?x <p:reach> ?z"),
    ("?x <p:reach> ?y . ?y <p:next> ?z . ?z <p:2> ?u", "?z <p:like> ?u"),
    ("?x <p:reach> ?y . ?y <p:next> ?z . ?z <p:0> ?u . ?u a ?c", "?y a ?c"),
    ("?x a <c:0> . ?x <p:next> ?y", "?y a <c:0>"),
    ("?x a ?c . ?c <s:below> ?d", "?x a ?d"),
    ("?x <p:key> ?k . ?y <p:key> ?k", "?x = ?y"),
    ("?x <p:2> ?k . ?x a ?c . ?y <p:2> ?k . ?y a ?c", "?x = ?y"),
    ("?x <p:0> ?k . ?x <p:1> ?l . ?y <p:0> ?k . ?y <p:1> ?l . ?y a <c:0>", "?x <o:alike> ?y"),
];

/// In each rule of a family, `C`, `D` and `E` become classes, `N` a node and `P` a predicate.
const FAMILIES: [(&str, &str); 9] = [
    ("?x a C", "?x a D"),
    ("?x a C . ?x a D", "?x a E"),
    ("?x <p:0> ?y . ?y a C", "?x a D"),
    ("?x a C . ?x <p:1> ?y . ?y a D", "?y P ?x"),
    ("N <p:0> ?y . ?y <p:1> ?z", "?z P C"),
    ("?x <p:1> N . ?x a C . ?y <p:2> ?x", "?y P ?x . ?y a D"),
    ("?x <p:0> ?y . ?y <p:1> ?z . ?z <p:0> ?x . ?z a C", "?x P ?y"),
    ("?x <p:2> ?y . ?y a C . ?y <p:0> ?z . ?z <p:1> ?u", "?x P ?u"),
    ("?x a C . ?y a D", "?x P ?y"),
];

impl Case {
    /// A case with long bodies and many rules. The same for the same seed.
    pub fn random_large(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (nodes, classes, has_equality) = (rng.usize(12..80), rng.usize(4..60), rng.bool());
        let mut draft =
            CaseDraft { rng, nodes, classes, has_equality, rules: Vec::new(), triples: Vec::new() };
        draft.add_graph();
        draft.add_recursive_rules();
        draft.add_dense_paths();
        (0..draft.rng.usize(6..20)).for_each(|number| draft.add_long_rule(number));
        (0..draft.rng.usize(1..=4)).for_each(|_| draft.add_family());
        (0..draft.rng.usize(20..100)).for_each(|number| draft.add_idle_rule(number));

        let CaseDraft { mut rng, mut rules, triples, .. } = draft;
        rng.shuffle(&mut rules);
        let mut increments = vec![Vec::new(); rng.usize(1..=4)];
        // Sometimes the later increments are small, as nights are.
        let share_of_first = [0.0, 0.5, 0.95][rng.usize(..3)];
        for triple in triples {
            let increment = if rng.f64() < share_of_first { 0 } else { rng.usize(..increments.len()) };
            increments[increment].push(triple);
        }
        let mut case = Self { seed, rules, increments };
        // Fewer rules or triples may merge fewer terms, which makes more matches.
        while (1..=case.increments.len()).rev().any(|count| case.drop_costly_rules(count, has_equality)) {}
        case.rules.extend(has_equality.then(|| "equality".to_owned()));
        case
    }

    /// Drops the rules that are too costly for the reference on the first `increments`. Returns whether there were any.
    fn drop_costly_rules(&mut self, increments: usize, equality: bool) -> bool {
        let rules =
            RuleSet { rules: self.rule_file().rules().expect("valid rules"), equality, ..RuleSet::default() };
        let mut reasoner = Reasoner::new(&rules);
        reasoner.load(&chunk(&self.increments[..increments].concat()));
        let mut costly = reasoner.costly_rules(TRIES_MAX).into_iter();
        self.rules.retain(|_| costly.next() == Some(false));
        self.rules.len() < rules.rules.len()
    }
}

struct CaseDraft {
    rng: Rng,
    nodes: usize,
    classes: usize,
    has_equality: bool,
    rules: Vec<String>,
    triples: Vec<Triple>,
}

impl CaseDraft {
    fn chance(&mut self, probability: f64) -> bool {
        self.rng.f64() < probability
    }

    /// A number below `end`, and most often a low one.
    fn skewed(&mut self, end: usize) -> usize {
        (self.rng.f64() * self.rng.f64() * end as f64) as usize
    }

    /// The first two are hubs.
    fn node(&mut self) -> String {
        let end = if self.chance(0.15) { 2 } else { self.nodes };
        format!("<n:{}>", self.rng.usize(..end))
    }

    fn class(&mut self) -> String {
        format!("<c:{}>", self.skewed(self.classes))
    }

    fn edge(&mut self) -> String {
        EDGES[self.skewed(EDGES.len())].to_owned()
    }

    fn add(&mut self, subject: &str, predicate: &str, object: &str) {
        let predicate =
            if predicate == "a" { "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>" } else { predicate };
        self.triples.push([subject, predicate, object].map(String::from));
    }

    fn add_rule(&mut self, body: &str, head: &str) {
        self.rules.push(format!("{{ {body} }} => {{ {head} }} ."));
    }

    fn add_graph(&mut self) {
        let edges_per_node = [1.5, 1.0, 0.3, 0.3, 0.3, 0.2, 0.05];
        for (predicate, edges) in EDGES.into_iter().zip(edges_per_node) {
            for _ in 0..=(2.0 * self.rng.f64() * edges * self.nodes as f64) as usize {
                let object = if self.chance(0.08) { values::literal(&mut self.rng) } else { self.node() };
                let subject = self.node();
                self.add(&subject, predicate, &object);
            }
        }
        for _ in 0..self.nodes {
            let (nodes, class, value) =
                ([self.node(), self.node()], self.class(), values::literal(&mut self.rng));
            self.add(&nodes[0], "a", &class);
            self.add(&nodes[1], "<p:value>", &value);
        }
        // A path that takes many rounds. Some of the schema is derived only when its end is reached.
        let path =
            Vec::from_iter((2..self.nodes.min(self.rng.usize(6..24))).map(|node| format!("<n:{node}>")));
        path.windows(2).for_each(|step| self.add(&step[0], "<p:next>", &step[1]));
        self.add(&path[1], "<p:reach>", &path[0]);
        self.add(&path[path.len() - 1], "<p:last>", &path[path.len() - 1]);
        for predicate in ["<p:2>", "<p:to>", "<p:like>"] {
            for class in ["<s:Symmetric>", "<s:Transitive>"] {
                if let Some(verb) = ["<s:is>", "<s:willBe>"].get(self.rng.usize(..3)) {
                    self.add(predicate, verb, class);
                }
            }
        }
        for _ in 0..self.rng.usize(..4) {
            let [class, wider, node, other] = [self.class(), self.class(), self.node(), self.node()];
            self.add(&class, "<s:below>", &wider);
            let (predicate, implied) = (EDGES[self.rng.usize(2..7)], EDGES[self.rng.usize(..7)]);
            match self.rng.usize(..8) {
                0 => self.add(predicate, SAME_AS, implied),
                1 => self.add(&class, SAME_AS, &wider),
                2 | 3 => self.add(&node, SAME_AS, &other),
                4 | 5 => [node, other].iter().for_each(|node| self.add(node, "<p:key>", &class)),
                _ => self.add(predicate, "<s:implies>", implied),
            }
        }
    }

    fn add_recursive_rules(&mut self) {
        for (body, head) in RECURSIVE_RULES {
            if self.chance(0.75) {
                self.add_rule(body, head);
            }
        }
        self.add_rule("?x <p:1> ?y", &format!("?x {HELPER} ?y"));
        self.add_rule("?x <p:2> ?y . ?x <p:0> ?z", &format!("?x ({TERNARY_HELPER} ?z) ?y"));
    }

    /// These have so many partial matches that at low limits they are joined in slices.
    fn add_dense_paths(&mut self) {
        self.add_rule("?x <p:0> ?a . ?a <p:0> ?b . ?b <p:1> ?y", "?x <o:near> ?y");
        self.add_rule("?x <p:1> ?a . ?b <p:0> ?a . ?b <p:1> ?c . ?c <p:0> ?y", "?y <o:far> ?x");
        // The body uses both ends twice, so neither is left to the head at once.
        self.add_rule("?x <p:2> ?u . ?x <p:0> ?a . ?a <p:0> ?b . ?b <p:1> ?y . ?y a ?c", "?x <o:typed> ?y");
    }

    /// The atoms of a body, each as the two variables that it connects.
    fn shape(&mut self) -> Vec<(usize, usize)> {
        let atoms = 3 + self.skewed(ATOMS_MAX + 2).min(ATOMS_MAX - 3);
        let clique = (1..5).flat_map(|to| (0..to).map(move |from| (from, to)));
        match self.rng.usize(..7) {
            0 | 1 => (0..atoms).map(|from| (from, from + 1)).collect(),
            2 => (0..atoms).map(|from| (from, (from + 1) % atoms)).collect(),
            3 => clique.take(atoms).collect(),
            4 => (1..=atoms).map(|ray| (0, ray)).collect(),
            5 => (1..=atoms).map(|leaf| (self.rng.usize(..leaf), leaf)).collect(),
            // This gives loops, parallel atoms and parts that are not connected.
            _ => (0..atoms).map(|_| (self.rng.usize(..=atoms), self.rng.usize(..=atoms))).collect(),
        }
    }

    fn add_long_rule(&mut self, number: usize) {
        let shape = self.shape();
        let planted = Vec::from_iter((0..=ATOMS_MAX).map(|_| self.node()));
        let oddness = [0.0, 0.1, 0.25][self.rng.usize(..3)];
        let name = |variable: usize| if variable == 0 { "?x".to_owned() } else { format!("?x{variable}") };
        let slots = Vec::from_iter(
            (0..=ATOMS_MAX)
                .map(|it| if it > 0 && self.chance(oddness) { planted[it].clone() } else { name(it) }),
        );
        let mut body = Vec::new();
        for &(from, to) in &shape {
            let (from, to) = if self.chance(0.3) { (to, from) } else { (from, to) };
            let mut predicate = self.edge();
            self.add(&planted[from], &predicate, &planted[to]);
            if self.chance(oddness) {
                // An atom of another kind must bind the argument, and the first one does.
                let argument = &slots[shape[0].0];
                predicate = match self.rng.usize(..6) {
                    0 => HELPER.to_owned(),
                    1 if argument.starts_with('?') && !body.is_empty() => {
                        format!("({TERNARY_HELPER} {argument})")
                    }
                    2 => "?q".to_owned(),
                    _ => "?p".to_owned(),
                };
            }
            body.push(format!("{} {predicate} {}", slots[from], slots[to]));
        }
        let words = Vec::from_iter(body.iter().flat_map(|atom| atom.split([' ', ')'])).map(String::from));
        let mut variables = Vec::from_iter(words.iter().filter(|word| word.starts_with("?x")).cloned());
        if variables.is_empty() {
            return;
        }
        let has_predicate_variable = words.iter().any(|word| word == "?p");
        let [first, last] = [&variables[0], &variables[variables.len() - 1]].map(String::clone);
        let mut tests = String::new();
        if body.len() + 2 <= ATOMS_MAX {
            match self.rng.usize(..8) {
                0 => body.push(format!("{last} a {}", self.class())),
                1 => body.push(format!("{first} a ?c . {last} a ?c")),
                2 | 3 if has_predicate_variable => body.push("?p <s:is> ?kind".to_owned()),
                4 | 5 => {
                    body.push(format!("{first} <p:value> ?v . {last} <p:value> ?w"));
                    tests = values::test("?v ?w", &mut self.rng).replace("?x", &first);
                    variables.push("?w".to_owned());
                }
                6 => tests = format!(" . {last} a <urn:tessera:Resource>"),
                _ => {}
            }
        }
        self.rng.shuffle(&mut body);

        let mut head = Vec::new();
        for _ in 0..[1, 1, 1, 1, 3][self.rng.usize(..5)] {
            let drawn = [(); 2].map(|()| variables[self.rng.usize(..variables.len())].clone());
            let [subject, object] = if self.chance(0.5) { [first.clone(), last.clone()] } else { drawn };
            head.push(match self.rng.usize(..20) {
                0 | 1 => format!("{subject} {} {object}", self.edge()),
                2 => format!("{subject} {HELPER} {object}"),
                3 if has_predicate_variable => format!("{subject} ?p {object}"),
                4 if self.has_equality => format!("{subject} <p:key> <n:{number}>"),
                5..8 => format!("{subject} <o:{number}> <c:0>"),
                8..12 => format!("{object} <o:{number}> {subject}"),
                _ => format!("{subject} <o:{number}> {object}"),
            });
        }
        self.add_rule(&(body.join(" . ") + &tests), &head.join(" . "));
    }

    fn add_family(&mut self) {
        let (body, head) = FAMILIES[self.rng.usize(..FAMILIES.len())];
        for _ in 0..self.rng.usize(20..100) {
            let mut constant = |word: &str| match word {
                // Half of these have no members until a rule gives them some.
                "C" | "D" | "E" => format!("<c:{}>", self.rng.usize(..2 * self.classes)),
                "N" => self.node(),
                "P" => format!("<f:{}>", self.rng.usize(..20)),
                other => other.to_owned(),
            };
            let [body, head] =
                [body, head].map(|text| Vec::from_iter(text.split(' ').map(&mut constant)).join(" "));
            self.add_rule(&body, &head);
        }
    }

    /// One atom has a predicate that has no triples, or now and then a single one.
    fn add_idle_rule(&mut self, number: usize) {
        let (idle, edge, other) = (format!("<i:{number}>"), self.edge(), self.edge());
        self.add_rule(
            &format!("?x {edge} ?y . ?y {idle} ?z . ?z {other} ?u"),
            &format!("?x <j:{number}> ?u"),
        );
        if self.chance(0.05) {
            let [subject, object] = [self.node(), self.node()];
            self.add(&subject, &idle, &object);
        }
    }
}
