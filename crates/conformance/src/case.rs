//! One reasoning problem, and the search for a smallest one on which a check fails.

use std::cell::RefCell;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fmt, thread};

use tessera_rdf::{Chunk, Interner};
use tessera_reference::{Reasoner, ReferenceClosure};
use tessera_rules::{RuleFile, RuleSet};

/// Three terms in canonical text.
pub type Triple = [String; 3];

/// Rules, and triples that arrive in increments.
#[derive(Clone, Debug, PartialEq)]
pub struct Case {
    /// What the case was drawn from. Checks draw their further choices from it, so that these survive shrinking.
    pub seed: u64,
    /// Each is one Notation3 statement, one `RULE` or `DATA` of SPARQL-RL, or the name of a built-in set.
    pub rules: Vec<String>,
    /// At least one, though any may be empty.
    pub increments: Vec<Vec<Triple>>,
}

impl Case {
    /// The Notation3 statements as a user would give them.
    pub fn rule_file(&self) -> RuleFile {
        let statements =
            self.rules.iter().filter(|rule| RuleFile::built_in_set(rule).is_none() && !is_upper(rule));
        RuleFile { name: "case.n3".into(), text: Vec::from_iter(statements.cloned()).join("\n") }
    }

    /// The built-in files, and then the statements.
    pub fn rule_files(&self) -> Vec<RuleFile> {
        let text = Vec::from_iter(self.rules.iter().filter(|rule| is_upper(rule)).cloned()).join("\n");
        let upper = (!text.is_empty()).then(|| RuleFile { name: "case.srl".into(), text });
        self.rules
            .iter()
            .filter_map(|rule| RuleFile::built_in_set(rule))
            .flatten()
            .chain([self.rule_file()])
            .chain(upper)
            .collect()
    }

    /// The rules as a reasoner takes them.
    pub fn rule_set(&self) -> RuleSet {
        RuleSet::parse(&self.rule_files()).expect("valid rules")
    }

    /// All the triples.
    pub fn triples(&self) -> Vec<Triple> {
        self.increments.concat()
    }

    /// What the reference reasoner makes of them.
    pub fn closure(&self) -> Rc<ReferenceClosure> {
        // A history asks in turn for the closure of its whole case and for that of the night, which is often last night's.
        thread_local!(static LATEST: RefCell<Vec<(Case, Rc<ReferenceClosure>)>> = RefCell::default());
        LATEST.with_borrow_mut(|latest| {
            let entry = match latest.iter().position(|(case, _)| case == self) {
                Some(position) => latest.remove(position),
                None => (self.clone(), Rc::new(self.close())),
            };
            latest.insert(0, entry);
            latest.truncate(2);
            latest[0].1.clone()
        })
    }

    fn close(&self) -> ReferenceClosure {
        let mut reasoner = Reasoner::for_files(&self.rule_files()).expect("valid rules");
        reasoner.load(&chunk(&self.triples()));
        reasoner.close(|_| ()).expect("data within the limits")
    }

    /// The same case with some more rules, which have helper relations of both kinds.
    pub fn with_helpers(&self) -> Self {
        let (mut case, mut rng) = (self.clone(), fastrand::Rng::with_seed(self.seed));
        let rules = [
            "{ ?x ?p ?y . ?y ?q ?z } => { ?x (helper:a ?y) ?z }",
            "{ ?x ?p ?y } => { ?y (helper:b ?p) ?x . ?x helper:c ?y }",
            "{ ?x ?p ?y . ?x (helper:b ?p) ?z } => { ?y (helper:a ?x) ?z . ?z helper:d ?y }",
            "{ ?x (helper:a ?y) ?z . ?y a ?c } => { ?x <h:one> ?z . ?z (helper:b ?c) ?y }",
            "{ ?x (helper:a ?y) ?z . ?x (helper:b ?p) ?u . ?y ?p ?v } => { ?z <h:two> ?v }",
            "{ ?x helper:c ?y . ?y helper:c ?z } => { ?x helper:c ?z }",
            "{ ?x helper:c ?y . ?y helper:d ?x } => { ?x <h:three> ?y }",
            "{ ?p helper:d ?q . ?x ?p ?y } => { ?x <h:four> ?q }",
            "{ ?x helper:d ?y . ?y helper:c ?y } => { ?x = ?y }",
        ];
        let chosen = rules.into_iter().filter(|_| rng.u8(..4) > 0);
        case.rules.extend(chosen.map(|rule| format!("@prefix helper: <urn:tessera:helper:> . {rule} .")));
        case
    }

    /// A case with helper relations of up to five places. It has few nodes, so that each clique is in many of their facts.
    pub fn random_wide(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let rules = [
            "{ ?x :p ?y . ?y :q ?z } => { ?x (helper:a ?y ?z) ?x . ?y (helper:b ?x) ?z }",
            "{ ?x (helper:a ?y ?z) ?u . ?z :p ?v } => { ?u (helper:a ?z ?v) ?y }",
            "{ ?x (helper:a ?y ?z) ?u . ?y (helper:b ?v) ?z } => { ?x :one ?v . ?u (helper:c ?x ?v ?z) 1 }",
            "{ ?x (helper:c ?y ?y ?z) ?u } => { ?y :two ?z }",
            "{ ?x (helper:a ?y ?z) ?u } => { ?u :three ?z }",
            "{ ?x (helper:b ?y) ?z } => { ?y :four ?z }",
            "{ ?x :q ?y } => { :0 (helper:d ?y ?x) ?y }",
            "{ ?n (helper:d ?y ?x) ?z } => { ?n :five ?x }",
            "{ ?x ?r ?y . ?r :p ?z } => { ?z (helper:e ?r ?y) ?x }",
            "{ ?z (helper:e ?r ?y) ?y } => { ?z :six ?r }",
            "{ ?x (helper:c ?y ?z ?z) ?u } => { ?x = ?y }",
        ];
        let text = |rule| format!("@prefix : <a:> . @prefix helper: <urn:tessera:helper:> . {rule} .");
        let mut rules = Vec::from_iter(rules.into_iter().filter(|_| rng.u8(..6) > 0).map(text));
        rules.extend((rng.u8(..4) > 0).then(|| "equality".to_owned()));
        let mut triple = || {
            let predicates = ["<a:p>", "<a:p>", "<a:q>", "<a:q>", "<a:1>", tessera_rules::SAME_AS];
            let object = if rng.u8(..8) == 0 { "\"a\"".to_owned() } else { format!("<a:{}>", rng.u8(..6)) };
            [format!("<a:{}>", rng.u8(..6)), predicates[rng.usize(..6)].to_owned(), object]
        };
        Self { seed, rules, increments: vec![(0..14).map(|_| triple()).collect()] }
    }

    /// Each case that has one rule, triple or boundary between increments fewer.
    fn smaller(&self) -> Vec<Self> {
        let mut cases = Vec::new();
        let mut change = |change: &dyn Fn(&mut Self)| {
            cases.push(self.clone());
            change(cases.last_mut().expect("just pushed"));
        };
        for rule in 0..self.rules.len() {
            change(&|case| drop(case.rules.remove(rule)));
        }
        for (increment, triples) in self.increments.iter().enumerate() {
            for triple in 0..triples.len() {
                change(&|case| drop(case.increments[increment].remove(triple)));
            }
            if increment > 0 {
                change(&|case| {
                    let later = case.increments.remove(increment);
                    case.increments[increment - 1].extend(later);
                });
            }
        }
        cases
    }
}

fn is_upper(rule: &str) -> bool {
    rule.starts_with("RULE") || rule.starts_with("DATA")
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "# rules\n{}", self.rules.join("\n"))?;
        for (number, triples) in self.increments.iter().enumerate() {
            writeln!(formatter, "# increment {number}")?;
            triples.iter().try_for_each(|triple| writeln!(formatter, "{} .", triple.join(" ")))?;
        }
        Ok(())
    }
}

/// The triples as input for a reasoner.
pub fn chunk(triples: &[Triple]) -> Chunk {
    let mut terms = Interner::default();
    let triples =
        triples.iter().map(|triple| triple.each_ref().map(|term| terms.intern(term.as_bytes()))).collect();
    Chunk { terms: terms.into_terms(), triples, ..Chunk::default() }
}

/// Compares sorted lists of lines, not sets, so that a duplicate is a difference too.
pub fn compare(what: &str, expected: &[String], found: &[String]) -> Result<(), String> {
    if expected == found {
        return Ok(());
    }
    let missing = expected.iter().filter(|line| found.binary_search(line).is_err());
    let extra = found.iter().filter(|line| expected.binary_search(line).is_err());
    let repeated = found.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| &pair[0]);
    let mut report = format!("{what}: {} lines expected, {} found", expected.len(), found.len());
    report.extend(missing.take(8).map(|line| format!("\nmissing: {line}")));
    report.extend(extra.take(8).map(|line| format!("\nextra: {line}")));
    report.extend(repeated.take(8).map(|line| format!("\nrepeated: {line}")));
    Err(report)
}

/// Runs `check` on the cases with the given seeds, or with those in `TESSERA_SEEDS` (`FROM..TO`).
///
/// # Panics
/// With a case that fails, shrunk until nothing more can be taken out.
pub fn check_random_cases(seeds: Range<u64>, check: impl Fn(&Case) -> Result<(), String> + Sync) {
    check_cases(Case::random, seeds, check);
}

/// From one seed of a range to the next that is tried: 1, unless `TESSERA_SEED_STEP` thins them out.
pub fn seed_step() -> u64 {
    std::env::var("TESSERA_SEED_STEP").map_or(1, |step| step.parse().expect("a number of seeds"))
}

/// [`check_random_cases`] with another way to `draw` a case from a seed.
pub fn check_cases(
    draw: fn(u64) -> Case,
    seeds: Range<u64>,
    check: impl Fn(&Case) -> Result<(), String> + Sync,
) {
    let seeds = std::env::var("TESSERA_SEEDS").map_or(seeds, |range| {
        let (from, to) = range.split_once("..").expect("TESSERA_SEEDS=FROM..TO");
        from.parse().expect("a first seed")..to.parse().expect("a seed to stop at")
    });
    let failure = |case: &Case| match catch_unwind(AssertUnwindSafe(|| check(case))) {
        Ok(outcome) => outcome.err(),
        Err(_) => Some("it panicked".to_owned()),
    };
    let (next, failed, step) = (AtomicU64::new(seeds.start), OnceLock::new(), seed_step());
    let work = || {
        while let (seed, None) = (next.fetch_add(step, Relaxed), failed.get())
            && seed < seeds.end
        {
            let case = draw(seed);
            if let Some(reason) = failure(&case) {
                failed.get_or_init(|| (case, reason));
            }
        }
    };
    // The engine's workers mostly wait for each other on inputs this small, so several cases run at once.
    thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(work))));

    let Some((mut case, mut reason)) = failed.into_inner() else { return };
    eprintln!("seed {} fails, and is being shrunk: {reason}", case.seed);
    // Carry on from the last success rather than from the start, until a whole pass has had none.
    let (mut next, mut tried) = (0, 0);
    let mut candidates = case.smaller();
    while tried < candidates.len() {
        next %= candidates.len();
        if let Some(still) = failure(&candidates[next]) {
            (case, reason, tried) = (candidates.swap_remove(next), still, 0);
            candidates = case.smaller();
        } else {
            (next, tried) = (next + 1, tried + 1);
        }
    }
    panic!("TESSERA_SEEDS={}..{} fails, and shrinks to\n{case}\n{reason}", case.seed, case.seed + 1);
}
