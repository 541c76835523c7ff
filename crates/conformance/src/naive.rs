//! The definition of a closure, executed as it stands: every rule on every combination of facts, over and over.
//! Equality is four rules like any other. This is what the reference reasoner is held against.

use std::collections::{BTreeMap, BTreeSet};

use tessera_rules::{ASSERTED, Rule, SAME_AS, Slot, Test};

use crate::Triple;

/// Each with its helper relation, if it is of one. Its arguments then stand between subject and object.
type Facts<'a> = BTreeSet<(Option<u32>, Vec<&'a str>)>;

/// The lines of the expanded closure in order, or `None` once it has more than `facts_max` facts.
pub fn closure(rules: &[Rule], triples: &[Triple], facts_max: usize) -> Option<Vec<String>> {
    let mut facts: Facts =
        triples.iter().map(|triple| (None, triple.iter().map(String::as_str).collect())).collect();
    if rules.iter().flat_map(|rule| &rule.body).any(|atom| atom[1].is_asserted()) {
        facts.extend(facts.clone().into_iter().map(|(_, triple)| (Some(ASSERTED), triple)));
    }
    loop {
        let before = facts.clone();
        for rule in rules {
            apply(rule, 0, &vec![None; rule.variables.len()], &before, &mut facts);
        }
        if facts.len() > facts_max {
            return None;
        } else if facts == before {
            let visible =
                facts.into_iter().filter(|(helper, fact)| helper.is_none() && fact[1].starts_with('<'));
            return Some(lines(visible.map(|(_, fact)| [fact[0], fact[1], fact[2]])));
        }
    }
}

/// The canonical form of an expanded closure under equality. A clique without an IRI takes its least label.
pub fn canonical(expanded: &[String]) -> Vec<String> {
    let facts = || expanded.iter().map(|line| terms(line));
    let mut least = BTreeMap::new();
    for [x, _, y] in facts().filter(|&[_, predicate, y]| predicate == SAME_AS && !is_literal(y)) {
        let known = least.entry(x).or_insert(y);
        *known = std::cmp::min_by_key(*known, y, |term| term.trim_end_matches('>'));
    }
    let members = least.iter().filter(|(x, y)| x != y).map(|(&x, &y)| [x, SAME_AS, y]);
    let renamed = facts().map(|fact| fact.map(|term| *least.get(term).unwrap_or(&term)));
    lines(renamed.chain(members).collect::<BTreeSet<_>>())
}

/// The terms of a line of canonical N-Triples.
pub fn terms(line: &str) -> [&str; 3] {
    let mut terms = line.strip_suffix(" .").expect("a whole line").splitn(3, ' ');
    [(); 3].map(|()| terms.next().expect("three terms"))
}

/// Facts as lines of N-Triples, in order.
pub fn lines<'a>(facts: impl IntoIterator<Item = [&'a str; 3]>) -> Vec<String> {
    let mut lines: Vec<String> = facts.into_iter().map(|fact| fact.join(" ") + " .").collect();
    lines.sort_unstable();
    lines
}

/// Matches the body from atom `next` on.
fn apply<'a>(
    rule: &'a Rule,
    next: usize,
    values: &[Option<&'a str>],
    facts: &Facts<'a>,
    into: &mut Facts<'a>,
) {
    // A constant, or else a variable. A binary helper relation has an empty constant in the middle.
    let places = |atom: &'a [Slot; 3]| {
        atom.iter().flat_map(|slot| match slot {
            Slot::Constant(text) => vec![Ok(text.as_str())],
            _ if slot.variables().is_empty() => vec![Ok("")],
            _ => slot.variables().iter().copied().map(Err).collect(),
        })
    };
    let helper =
        |atom: &[Slot; 3]| if let Slot::Helper { relation, .. } = atom[1] { Some(relation) } else { None };
    let Some(atom) = rule.body.get(next) else {
        let holds = |test: &Test| match *test {
            Test::Resource(x) => !values[x].is_some_and(is_literal),
            Test::Iri(x) => values[x].is_some_and(|term| term.starts_with('<')),
            Test::Blank(x) => values[x].is_some_and(|term| term.starts_with('_')),
            Test::Different(x, y) => values[x] != values[y],
            Test::Values(ref test) => test
                .holds_for(|x| values[x].expect("a safe rule").as_bytes())
                .expect("data within the limits"),
        };
        let value = |place: Result<&'a str, usize>| place.unwrap_or_else(|x| values[x].expect("a safe rule"));
        let heads = rule.head.iter().map(|atom| (helper(atom), Vec::from_iter(places(atom).map(value))));
        let is_fact = |fact: &[&str]| !is_literal(fact[0]) && !is_literal(fact[1]);
        return into.extend(heads.filter(|(_, fact)| rule.tests.iter().all(holds) && is_fact(fact)));
    };
    let (places, mut extended) = (Vec::from_iter(places(atom)), values.to_vec());
    for (_, fact) in facts.iter().filter(|(relation, _)| *relation == helper(atom)) {
        extended.copy_from_slice(values);
        let binds = |(place, &term): (&Result<&str, usize>, &&'a str)| {
            place.unwrap_or_else(|x| extended[x].get_or_insert(term)) == term
        };
        if places.iter().zip(fact).all(binds) {
            apply(rule, next + 1, &extended, facts, into);
        }
    }
}

fn is_literal(term: &str) -> bool {
    term.starts_with('"')
}
