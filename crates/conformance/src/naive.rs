//! The definition of a closure, executed as it stands: every rule on every combination of facts, over and over.
//! Equality is four rules like any other. This is what the reference reasoner is held against.

use std::collections::{BTreeMap, BTreeSet};

use tessera_rules::{Rule, SAME_AS, Slot, Test};

use crate::Triple;

/// Each with its helper relation and whether that is ternary, if it is of one. Its predicate is then the argument.
type Facts<'a> = BTreeSet<(Option<(u32, bool)>, [&'a str; 3])>;

/// The lines of the expanded closure in order, or `None` once it has more than `facts_max` facts.
pub fn closure(rules: &[Rule], triples: &[Triple], facts_max: usize) -> Option<Vec<String>> {
    let mut facts: Facts =
        triples.iter().map(|triple| (None, triple.each_ref().map(String::as_str))).collect();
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
            return Some(lines(visible.map(|(_, fact)| fact)));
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
    let value = |slot: &'a Slot| match slot {
        Slot::Variable(variable) | Slot::Helper { argument: Some(variable), .. } => values[*variable],
        Slot::Constant(text) => Some(text.as_str()),
        Slot::Helper { argument: None, .. } => Some(""),
    };
    let helper = |atom: &[Slot; 3]| match atom[1] {
        Slot::Helper { relation, argument } => Some((relation, argument.is_some())),
        _ => None,
    };
    let Some(atom) = rule.body.get(next) else {
        let holds = |test: &Test| match *test {
            Test::Resource(x) => !values[x].is_some_and(is_literal),
            Test::Iri(x) => values[x].is_some_and(|term| term.starts_with('<')),
            Test::Blank(x) => values[x].is_some_and(|term| term.starts_with('_')),
            Test::Different(x, y) => values[x] != values[y],
            Test::Values(ref test) => test.holds_for(|x| values[x].expect("a safe rule").as_bytes()),
        };
        let heads = rule
            .head
            .iter()
            .map(|atom| (helper(atom), atom.each_ref().map(|slot| value(slot).expect("a safe rule"))));
        return into.extend(
            heads.filter(|(_, [s, p, _])| rule.tests.iter().all(holds) && !is_literal(s) && !is_literal(p)),
        );
    };
    for (_, fact) in facts.iter().filter(|(relation, _)| *relation == helper(atom)) {
        if atom.iter().zip(fact).all(|(slot, &term)| value(slot).is_none_or(|value| value == term)) {
            let mut values = values.to_vec();
            let binds = |(slot, &term): (&Slot, &&'a str)| match slot {
                Slot::Variable(variable) | Slot::Helper { argument: Some(variable), .. } => {
                    *values[*variable].get_or_insert(term) == term
                }
                _ => true,
            };
            if atom.iter().zip(fact).all(binds) {
                apply(rule, next + 1, &values, facts, into);
            }
        }
    }
}

fn is_literal(term: &str) -> bool {
    term.starts_with('"')
}
