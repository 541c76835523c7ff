//! Applies a rule that compares a value of the anchor's subject with a value of something else, without trying every pair.
//!
//! The matches of the atoms about that subject are sorted by their [ranges](Operator::range). The other atoms are matched once
//! for all that agree on the variables in common, and each of their matches finds its partners by a search.

use hashbrown::HashMap;
use tessera_query::{Closure, Error, Names};
use tessera_rules::{Operator, Slot, SortKey};
use tessera_store::Id;

use crate::Triple;
use crate::matches::Matches;
use crate::rules::{Atom, Rule, Values, texts};

const MATCHES_MAX: usize = 1 << 18;

/// A test between the variable on one `side` of it, which is the subject's `own`, and an `other`.
#[derive(Clone, Copy)]
struct Bound {
    operator: Operator,
    side: usize,
    own: usize,
    other: usize,
}

struct Ranged {
    start: SortKey,
    end: SortKey,
    /// The latest end of this match and of all that are sorted before it.
    latest_end: SortKey,
    values: Values,
}

pub(crate) struct Ranges {
    /// The slots that both groups of atoms have.
    common: Vec<usize>,
    /// By the first, an own range must start no later than the other ends. By the second, it must end no sooner than that starts.
    bounds: [Option<Bound>; 2],
    /// By the values in the common slots, and then sorted by their starts.
    matches: HashMap<Vec<Option<Id>>, Vec<Ranged>>,
}

impl Ranges {
    /// If the `rule` has such a test, matches `anchor` to `triples`, and with it those of `atoms` that have the same subject.
    /// These are taken out.
    pub fn split_off(
        (rule, values): (&Rule, &Values),
        atoms: &mut Vec<Atom>,
        (anchor, triples): (Atom, &[Triple]),
        matches: &mut Matches,
        closure: &Closure,
    ) -> Result<Option<Self>, Error> {
        let is_own = |atom: &&Atom| atom.slots[0] == anchor.slots[0] && values.can_look_up(**atom);
        let (own, others): (Vec<Atom>, Vec<Atom>) = atoms.iter().partition(is_own);
        let binds = |slot: &usize| own.iter().chain([&anchor]).any(|atom| atom.slots.contains(slot));
        let bounds = bounds(rule, binds);
        if bounds.iter().all(Option::is_none) {
            return Ok(None);
        }
        let starts = triples.iter().filter_map(|&triple| values.matching(anchor, triple)).collect();
        let Some(mut solutions) = matches.solve(starts, &own, MATCHES_MAX)? else { return Ok(None) };
        let compared = |it: &Values| bounds.map(|bound| it.slots()[bound?.own]).into_iter().flatten();
        solutions.retain(|it| compared(it).all(|term| !term.is_resource()));
        let literals = texts(closure, solutions.iter().flat_map(compared))?;

        let common = others.iter().flat_map(|atom| atom.slots).filter(binds).collect();
        let mut ranges = Self { common, bounds, matches: HashMap::new() };
        for values in solutions {
            let [start, end] = [0, 1].map(|end| {
                bounds[end].map_or_else(SortKey::new, |it| {
                    limit(it.operator, it.side, values.get(it.own), end, &literals)
                })
            });
            let key = ranges.key(&values);
            ranges.matches.entry(key).or_default().push(Ranged {
                start,
                end,
                latest_end: SortKey::new(),
                values,
            });
        }
        for alike in ranges.matches.values_mut() {
            alike.sort_unstable_by(|a, b| a.start.cmp(&b.start));
            let mut latest_end = SortKey::new();
            for ranged in alike {
                latest_end = latest_end.max(ranged.end.clone());
                ranged.latest_end.clone_from(&latest_end);
            }
        }
        *atoms = others;
        Ok(Some(ranges))
    }

    fn key(&self, values: &Values) -> Vec<Option<Id>> {
        self.common.iter().map(|&slot| values.slots()[slot]).collect()
    }

    /// The slots of `values` with each choice for the common ones, end to end. The other atoms are matched from these.
    pub fn rows(&self, values: &Values) -> Vec<Option<Id>> {
        let row = |key: &Vec<Option<Id>>| {
            let mut slots = values.slots().to_vec();
            self.common.iter().zip(key).for_each(|(&slot, &term)| slots[slot] = term);
            slots
        };
        self.matches.keys().flat_map(row).collect()
    }

    /// The terms in a match of the other atoms that [`Ranges::candidates`] goes by. They must be literals.
    pub fn compared(&self, values: &Values) -> impl Iterator<Item = Id> {
        self.bounds.iter().flatten().map(|bound| values.get(bound.other))
    }

    /// The own matches that may pass the tests together with `values`, which match the other atoms.
    pub fn candidates(&self, values: &Values, literals: &Names) -> impl Iterator<Item = &Values> {
        let [latest, earliest] = [0, 1].map(|end| {
            self.bounds[end].map_or_else(SortKey::new, |it| {
                limit(it.operator, 1 - it.side, values.get(it.other), 1 - end, literals)
            })
        });
        let alike = &self.matches[&self.key(values)];
        let started = &alike[..alike.partition_point(|it| it.start <= latest)];
        let unended = &started[started.partition_point(|it| it.latest_end < earliest)..];
        unended.iter().filter(move |it| it.end >= earliest).map(|it| &it.values)
    }
}

/// The start (0) or the `end` (1) of a literal's range.
fn limit(operator: Operator, side: usize, literal: Id, end: usize, literals: &Names) -> SortKey {
    std::mem::take(&mut operator.range(side, &literals.one(literal).into())[end])
}

fn bounds(rule: &Rule, is_own: impl Fn(&usize) -> bool) -> [Option<Bound>; 2] {
    let mut bounds = [None; 2];
    for test in rule.value_tests() {
        let (&Slot::Variable(left), &Slot::Variable(right)) = (&test.left, &test.right) else { continue };
        let (operator, side) = (test.operator, usize::from(is_own(&right)));
        let bound = Bound { operator, side, own: [left, right][side], other: [right, left][side] };
        for (known, first) in bounds.iter_mut().zip([side, 1 - side]) {
            if is_own(&left) != is_own(&right) && operator.starts_first()[first] {
                known.get_or_insert(bound);
            }
        }
    }
    bounds
}
