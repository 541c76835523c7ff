//! Bounds what some changes can do to a closure, without a run.
//!
//! Invariant: each triple that the changes could add to or take from the closure, or from a graph, matches one of the patterns that
//! an [`Influence`] holds. Such a triple is changed directly, or concluded by a rule from a triple that is. The rule's other premises
//! hold before or after the changes, so each is in the closure or matches a pattern too. So rules are applied to the patterns, over the
//! closure and the patterns together, until they give no new ones.
//!
//! Every short cut widens the bound: a condition that is not tested holds, and a term that is not looked up is any term. Terms stand for their
//! cliques, so it gives up if a clique might change. It does the same when a graph is cleared, and when it has done too much work.

use std::iter::zip;

use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tessera_rdf::{Chunk, Kind};
use tessera_rules::{Element, Rule, RuleSet, SAME_AS, Slot, Test, UpperRule};
use tessera_store::Id;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Result;
use crate::{Closure, Error, View};

/// A pattern with so many matches is taken to match anything.
const MATCHES_MAX: usize = 64;
/// Of comparing two patterns. A round trip to the partitions counts as many.
const STEPS_MAX: usize = 20_000_000;
const STEPS_PER_ROUND_TRIP: usize = 2_000;
const STEPS_PER_BINDING: usize = 100;
/// Bounds the memory of the patterns, and of what has been looked up.
const PATTERNS_MAX: usize = 50_000;

/// A term of the closure or of the changes, or the relation of an atom.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Term {
    /// The representative of its clique.
    Stored(Id),
    /// The hash of a term that the closure lacks, and whether it is a literal.
    New(u64, bool),
    /// A helper relation, and whether it has arguments. Those are left out, so its facts cannot be looked up.
    Helper(u32, bool),
}

impl Term {
    fn is_literal(self) -> bool {
        matches!(self, Self::Stored(id) if id.kind() == Kind::Literal) || matches!(self, Self::New(_, true))
    }
}

/// `None` is any term, but no helper relation.
type Pattern = [Option<Term>; 3];
type Binding = Vec<Option<Term>>;

/// One position of an atom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place<T> {
    Variable(usize),
    Constant(T),
}

type Atom<T> = [Place<T>; 3];

/// Atoms that are matched together, in a rule or a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Body<T> {
    /// It matters if the matches of one of these change.
    pub watched: Vec<Atom<T>>,
    /// But only where these hold too.
    pub context: Vec<Atom<T>>,
    pub variables: usize,
}

/// All that a query reads. Its answer stays the same unless the solutions of one of these bodies change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint(pub(crate) Vec<Body<String>>);

struct Clause {
    body: Body<Term>,
    /// The variables that must not be literals.
    resources: Vec<usize>,
    head: Vec<Atom<Term>>,
}

/// What the changes that have been noted can do to one closure. Every method must be given that closure.
pub struct Influence {
    clauses: Vec<Clause>,
    /// `owl:sameAs`, if it makes cliques.
    same_as: Option<Term>,
    search: Search,
    is_unbounded: bool,
}

/// Solves bodies over the closure and the patterns.
#[derive(Default)]
struct Search {
    /// The patterns, by their predicate.
    changed: HashMap<Option<Term>, Vec<Pattern>>,
    /// The closure's matches of the patterns that have been looked up, unless they are too many.
    stored: HashMap<Pattern, Option<Vec<Pattern>>>,
    steps: usize,
    patterns: usize,
}

impl Influence {
    /// That of no change to `closure`, which follows `rules`.
    pub fn new(closure: &Closure, rules: &RuleSet) -> Result<Self> {
        let (lower, upper) = (rules.rules.iter(), rules.upper.rules());
        let lower_slots = lower.clone().flat_map(|rule| rule.body.iter().chain(&rule.head)).flatten();
        let texts = lower_slots.filter_map(Slot::constant).chain(rules.upper.constants()).chain([SAME_AS]);
        let terms = terms_by_text(closure, texts)?;
        let mut clauses = Vec::from_iter(lower.map(|rule| Clause::of_lower(rule, &terms)));
        upper.for_each(|(_, rule)| Clause::of_upper(rule, &rule.body, Vec::new(), &terms, &mut clauses));
        let same_as = rules.equality.then(|| terms[SAME_AS]);
        Ok(Self { clauses, same_as, search: Search::default(), is_unbounded: false })
    }

    /// Whether `other` rules, applied to some of its graphs, may equate terms that `closure` keeps apart. That follows `rules`.
    /// A rule that both have concludes nothing new from its triples, so the changes begin with the heads of the rest.
    pub fn may_equate_more(closure: &Closure, rules: &RuleSet, other: &RuleSet) -> Result<bool> {
        if !other.equality || !rules.equality {
            return Ok(other.equality);
        }
        let is_common = |rule: &Rule| rules.rules.contains(rule) && !rule.tells_terms_apart();
        let heads = other.rules.iter().filter(|rule| !is_common(rule)).flat_map(|rule| &rule.head);
        let terms = terms_by_text(closure, heads.clone().flatten().filter_map(Slot::constant))?;
        let constant = |place| if let Place::Constant(term) = place { Some(term) } else { None };
        let patterns = atoms(heads, &terms).into_iter().map(|atom| atom.map(constant)).collect();
        Ok(unless_too_costly(Self::new(closure, other)?.follow(closure, patterns))? != Some(true))
    }

    /// Notes the changes of some `chunks` of batches. Whether a triple is added or deleted makes no difference.
    pub fn note(&mut self, closure: &Closure, chunks: &[Chunk]) -> Result<()> {
        if self.is_unbounded || chunks.iter().flat_map(Chunk::changes).any(|(action, ..)| action.empties()) {
            self.is_unbounded = true;
            return Ok(());
        }
        // Until it has succeeded, the patterns are too few.
        self.is_unbounded = true;
        let texts =
            Vec::from_iter(HashSet::<_>::from_iter(chunks.iter().flat_map(|chunk| chunk.terms.iter())));
        let (terms, mut triples) =
            (HashMap::<_, _>::from_iter(zip(texts.clone(), terms(closure, &texts)?)), Vec::new());
        for chunk in chunks {
            let own = Vec::from_iter(chunk.terms.iter().map(|text| terms[text]));
            triples.extend(chunk.triples.iter().map(|triple| triple.map(|at| Some(own[at as usize]))));
        }
        self.is_unbounded = !unless_too_costly(self.follow(closure, triples))?.unwrap_or(false);
        Ok(())
    }

    /// Adds `unseen` to the patterns, with all that follows. Returns false if a clique may change.
    fn follow(&mut self, closure: &Closure, mut unseen: Vec<Pattern>) -> Result<bool> {
        while let Some(pattern @ [subject, predicate, object]) = unseen.pop() {
            let is_literal = |term: Option<Term>| term.is_some_and(Term::is_literal);
            let covers = |wider: &Pattern| (0..3).all(|at| wider[at].is_none() || wider[at] == pattern[at]);
            if is_literal(subject)
                || is_literal(predicate)
                || self.search.changed(pattern)?.iter().any(covers)
            {
                continue;
            }
            if self.same_as.is_some()
                && (predicate.is_none() || predicate == self.same_as)
                && !is_literal(object)
            {
                return Ok(false);
            }
            self.search.patterns += 1;
            self.search.changed.entry(predicate).or_default().push(pattern);
            for Clause { body, resources, head } in &self.clauses {
                let wanted = Vec::from_iter(variables(head).chain(resources.iter().copied()));
                for binding in self.search.solutions_with(closure, body, pattern, &wanted)? {
                    if !resources.iter().any(|&variable| is_literal(binding[variable])) {
                        self.search.spend(head.len() * STEPS_PER_BINDING)?;
                        unseen.extend(head.iter().map(|atom| instance(atom, &binding)));
                    }
                }
            }
        }
        Ok(true)
    }

    /// Whether the changes may give a query with this `footprint` another answer.
    pub fn may_reach(&mut self, closure: &Closure, Footprint(bodies): &Footprint) -> Result<bool> {
        if self.is_unbounded {
            return Ok(true);
        }
        let places = bodies.iter().flat_map(|body| body.watched.iter().chain(&body.context)).flatten();
        let texts =
            places.filter_map(|place| if let Place::Constant(text) = place { Some(&**text) } else { None });
        let (terms, steps) = (terms_by_text(closure, texts)?, self.search.steps);
        let atoms = |atoms: &[Atom<String>]| {
            let place = |place: &Place<String>| match place {
                Place::Variable(variable) => Place::Variable(*variable),
                Place::Constant(text) => Place::Constant(terms[&**text]),
            };
            atoms.iter().map(|atom| atom.each_ref().map(place)).collect()
        };
        let changed = Vec::from_iter(self.search.changed.values().flatten().copied());
        let mut reaches = || {
            for Body { watched, context, variables } in bodies {
                let body = Body { watched: atoms(watched), context: atoms(context), variables: *variables };
                for &pattern in &changed {
                    if !self.search.solutions_with(closure, &body, pattern, &[])?.is_empty() {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        };
        let reaches = unless_too_costly(reaches());
        // One costly query must not use up the steps of the others.
        self.search.steps = steps;
        Ok(reaches?.unwrap_or(true))
    }
}

fn unless_too_costly<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::OverLimit(_)) => Ok(None),
        other => other.map(Some),
    }
}

impl Clause {
    fn of_lower(rule: &Rule, terms: &HashMap<&str, Term>) -> Self {
        let (watched, variables) = (atoms(&rule.body, terms), rule.variables.len());
        let resources = rule.tests.iter().filter_map(|test| match *test {
            Test::Resource(variable) => Some(variable),
            _ => None,
        });
        let body = Body { watched, context: Vec::new(), variables };
        Self { body, resources: resources.collect(), head: atoms(&rule.head, terms) }
    }

    /// Adds one for the atoms among `elements`, and one for each `NOT` or `GROUP`, whose matches count only beside the atoms around it.
    fn of_upper(
        rule: &UpperRule,
        elements: &[Element],
        context: Vec<Atom<Term>>,
        terms: &HashMap<&str, Term>,
        clauses: &mut Vec<Self>,
    ) {
        let own =
            elements.iter().filter_map(|it| if let Element::Atom(atom) = it { Some(atom) } else { None });
        let watched = atoms(own, terms);
        for element in elements {
            let inner = match element {
                Element::Not(_, inner) => inner,
                Element::Group(group) => &group.body,
                _ => continue,
            };
            Self::of_upper(rule, inner, [&context[..], &watched].concat(), terms, clauses);
        }
        let body = Body { watched, context, variables: rule.variables.len() };
        clauses.push(Self { body, resources: Vec::new(), head: atoms(&rule.head, terms) });
    }
}

impl Search {
    fn spend(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        let is_within = self.steps <= STEPS_MAX && self.patterns <= PATTERNS_MAX;
        if is_within { Ok(()) } else { Err(Error::OverLimit("the changes reach too far".into())) }
    }

    /// The patterns that have a triple in common with `pattern`.
    fn changed(&mut self, pattern: Pattern) -> Result<Vec<Pattern>> {
        let alike = self.changed.iter().filter(|(predicate, _)| may_be_same(**predicate, pattern[1]));
        let alike = Vec::from_iter(alike.flat_map(|(_, patterns)| patterns).copied());
        self.spend(1 + self.changed.len() + alike.len())?;
        Ok(alike
            .into_iter()
            .filter(|it| [0, 2].into_iter().all(|at| may_be_same(it[at], pattern[at])))
            .collect())
    }

    /// For each of `patterns`, all that may match it before or after the changes, unless that is too much.
    fn matches(&mut self, closure: &Closure, patterns: &[Pattern]) -> Result<Vec<Option<Vec<Pattern>>>> {
        let (mut asked, mut ids) = (Vec::new(), Vec::new());
        for &pattern in patterns {
            let known = match pattern {
                _ if self.stored.contains_key(&pattern) => continue,
                [None, None, None] | [_, Some(Term::Helper(_, true)), _] => None,
                _ if pattern.iter().any(|term| matches!(term, Some(Term::New(..)))) => Some(Vec::new()),
                _ if pattern[..2].iter().flatten().any(|term| term.is_literal()) => Some(Vec::new()),
                _ => {
                    asked.push(pattern);
                    ids.push(pattern.map(|term| match term? {
                        Term::Stored(id) => Some(id),
                        Term::Helper(relation, _) => Some(Id::helper(relation)),
                        Term::New(..) => unreachable!("it has no matches"),
                    }));
                    continue;
                }
            };
            self.patterns += 1;
            self.stored.insert(pattern, known);
        }
        if !asked.is_empty() {
            self.spend(STEPS_PER_ROUND_TRIP)?;
            for (pattern, found) in
                asked.into_iter().zip(closure.triples(View::Stored, &ids, Some(MATCHES_MAX))?)
            {
                self.patterns += 1 + found.len();
                let filled = |ids: &[Id; 3]| [0, 1, 2].map(|at| pattern[at].or(Some(Term::Stored(ids[at]))));
                self.stored
                    .insert(pattern, (found.len() < MATCHES_MAX).then(|| found.iter().map(filled).collect()));
            }
        }
        let all = |pattern: &Pattern| match self.stored[pattern].clone() {
            Some(stored) => Ok(Some([stored, self.changed(*pattern)?].concat())),
            None => Ok(None),
        };
        patterns.iter().map(all).collect()
    }

    /// The solutions of `body` in which a watched atom matches `pattern`. Of those that agree on the `wanted` variables, one may do.
    fn solutions_with(
        &mut self,
        closure: &Closure,
        body: &Body<Term>,
        pattern: Pattern,
        wanted: &[usize],
    ) -> Result<Vec<Binding>> {
        let (unbound, mut solutions) = (vec![None; body.variables], Vec::new());
        self.spend(body.variables + body.watched.len())?;
        for (position, atom) in body.watched.iter().enumerate() {
            let Some(binding) = matching(atom, &unbound, pattern) else { continue };
            let rest = [&body.watched[..position], &body.watched[position + 1..], &body.context].concat();
            // Most rules are about a kind of axiom that the closure lacks. That is found out once, and not for each term.
            let general = Vec::from_iter(rest.iter().map(|atom| instance(atom, &unbound)));
            if !self.matches(closure, &general)?.iter().flatten().any(Vec::is_empty) {
                self.solve(closure, &rest, binding, wanted, &mut solutions)?;
            }
        }
        Ok(solutions)
    }

    fn solve(
        &mut self,
        closure: &Closure,
        atoms: &[Atom<Term>],
        binding: Binding,
        wanted: &[usize],
        solutions: &mut Vec<Binding>,
    ) -> Result<()> {
        self.spend(STEPS_PER_BINDING + binding.len())?;
        let patterns = Vec::from_iter(atoms.iter().map(|atom| instance(atom, &binding)));
        let listed = self.matches(closure, &patterns)?.into_iter().enumerate();
        let fewest = listed.filter_map(|(at, matches)| Some((at, matches?))).min_by_key(|(_, it)| it.len());
        let Some((position, matches)) = fewest else {
            solutions.push(binding);
            return Ok(());
        };
        let rest = [&atoms[..position], &atoms[position + 1..]].concat();
        let (before, one_will_do) = (solutions.len(), wanted.iter().all(|&it| binding[it].is_some()));
        for extended in matches.into_iter().filter_map(|it| matching(&atoms[position], &binding, it)) {
            self.solve(closure, &rest, extended, wanted, solutions)?;
            if one_will_do && solutions.len() > before {
                break;
            }
        }
        Ok(())
    }
}

fn may_be_same(one: Option<Term>, other: Option<Term>) -> bool {
    match (one, other) {
        (Some(one), Some(other)) => one == other,
        (only, None) | (None, only) => !matches!(only, Some(Term::Helper(..))),
    }
}

fn instance(atom: &Atom<Term>, binding: &Binding) -> Pattern {
    atom.map(|place| match place {
        Place::Variable(variable) => binding[variable],
        Place::Constant(term) => Some(term),
    })
}

/// `binding`, extended so that `atom` has a triple in common with `pattern`, if it can be.
fn matching(atom: &Atom<Term>, binding: &Binding, pattern: Pattern) -> Option<Binding> {
    let mut binding = binding.clone();
    for at in 0..3 {
        may_be_same(instance(atom, &binding)[at], pattern[at]).then_some(())?;
        if let Place::Variable(variable) = atom[at] {
            binding[variable] = binding[variable].or(pattern[at]);
        }
    }
    Some(binding)
}

fn variables(atoms: &[Atom<Term>]) -> impl Iterator<Item = usize> {
    atoms.iter().flatten().filter_map(|place| if let Place::Variable(it) = place { Some(*it) } else { None })
}

fn atoms<'a>(
    atoms: impl IntoIterator<Item = &'a tessera_rules::Atom>,
    terms: &HashMap<&str, Term>,
) -> Vec<Atom<Term>> {
    let place = |slot: &Slot| match slot {
        Slot::Constant(text) => Place::Constant(terms[&**text]),
        Slot::Helper { relation, arguments } if !slot.is_asserted() => {
            Place::Constant(Term::Helper(*relation, !arguments.is_empty()))
        }
        // What is asserted is in the closure too.
        _ => Place::Variable(slot.variables()[0]),
    };
    atoms.into_iter().map(|atom| atom.each_ref().map(place)).collect()
}

fn terms(closure: &Closure, texts: &[&[u8]]) -> Result<Vec<Term>> {
    let new = |text: &[u8]| Term::New(xxh3_64(text), Kind::of(text) == Kind::Literal);
    let keys = closure.keys(View::Stored, texts)?.into_iter().zip(texts);
    Ok(keys.map(|(key, text)| key.map_or_else(|| new(text), Term::Stored)).collect())
}

fn terms_by_text<'a>(
    closure: &Closure,
    texts: impl Iterator<Item = &'a str>,
) -> Result<HashMap<&'a str, Term>> {
    let texts = Vec::from_iter(HashSet::<&str>::from_iter(texts));
    let terms = terms(closure, &Vec::from_iter(texts.iter().map(|text| text.as_bytes())))?;
    Ok(texts.into_iter().zip(terms).collect())
}
