//! Computes the aggregates of groups while their members stream by.

use hashbrown::{HashMap, HashSet};
use tessera_expression::{Accumulator, Aggregate as Function, Value};
use tessera_query::{Error, Names};
use tessera_rdf::Kind;
use tessera_rules::{Aggregate, Group};

use super::solve::only;
use super::{Placed, Term, Upper, Values, terms};

/// A group with so many members is remembered.
const LARGE: u64 = 1 << 10;

/// The keys and aggregates of a group, and how many members it has.
#[derive(Clone)]
pub(super) struct Summary {
    pub values: Values,
    pub members: u64,
}

/// By the address of a `GROUP`, and the keys that were given.
pub(super) type LargeGroups = HashMap<(*const Group, Values), Vec<Summary>>;

impl<'a> Upper<'a> {
    /// For each of `starts`, which bind only keys, the groups that agree with it and have no error.
    pub(super) fn groups(
        &self,
        placed: Placed<'a>,
        group: &Group,
        starts: &[Values],
    ) -> Result<Vec<Vec<Summary>>, Error> {
        let key = |start: &Values| (std::ptr::from_ref(group), start.clone());
        let known =
            Vec::from_iter(starts.iter().map(|start| self.large_groups.borrow().get(&key(start)).cloned()));
        let unknown = Vec::from_iter((0..starts.len()).filter(|&start| known[start].is_none()));
        let mut tallies = HashMap::<(usize, Values), Tally>::new();
        if group.keys.is_empty() {
            tallies.extend(unknown.iter().map(|&start| ((start, starts[start].clone()), Tally::new(group))));
        }
        let argument =
            |(_, aggregate): &(usize, Aggregate)| function(*aggregate).map(|(_, variable)| variable);
        let arguments = Vec::from_iter(group.aggregates.iter().filter_map(argument));
        let asked = unknown.iter().map(|&start| starts[start].clone());
        self.solve(placed, (placed.rule.reads, &group.body), asked, &mut |rows, _| {
            let names =
                self.names(rows.iter().flat_map(|row| arguments.iter().flat_map(|&at| &row.values[at])))?;
            for row in rows {
                let tally = tallies.entry((unknown[row.start], only(&row.values, &group.keys)));
                tally.or_insert_with(|| Tally::new(group)).add(group, &row.values, &names);
            }
            Ok(())
        })?;

        let finish = |((start, values), tally): (_, Tally)| {
            Some((start, Summary { values, members: tally.members }, tally.results(group)?))
        };
        let finished = Vec::from_iter(tallies.into_iter().filter_map(finish));
        let mut results =
            terms(self.closure, &Vec::from_iter(finished.iter().flat_map(|it| &it.2)))?.into_iter();
        let mut groups = Vec::from_iter(known.into_iter().map(Option::unwrap_or_default));
        for (start, mut summary, _) in finished {
            group.aggregates.iter().for_each(|(variable, _)| summary.values[*variable] = results.next());
            groups[start].push(summary);
        }
        for start in unknown.into_iter().filter(|&start| groups[start].iter().any(|it| it.members >= LARGE)) {
            self.large_groups.borrow_mut().insert(key(&starts[start]), groups[start].clone());
        }
        Ok(groups)
    }
}

/// The members of one group so far.
struct Tally {
    members: u64,
    /// For each aggregate. Those that count use only the set.
    parts: Vec<(HashSet<Term>, Option<Accumulator>)>,
}

impl Tally {
    fn new(group: &Group) -> Self {
        let part = |(_, aggregate): &(_, _)| {
            (HashSet::new(), function(*aggregate).map(|it| Accumulator::new(&it.0)))
        };
        Self { members: 0, parts: group.aggregates.iter().map(part).collect() }
    }

    fn add(&mut self, group: &Group, member: &Values, names: &Names) {
        self.members += 1;
        for ((seen, accumulator), (_, aggregate)) in self.parts.iter_mut().zip(&group.aggregates) {
            if let Aggregate::CountDistinct(variable) = *aggregate {
                seen.extend(member[variable].clone());
            } else if let Some((accumulator, (_, variable))) = accumulator.as_mut().zip(function(*aggregate))
            {
                let term = member[variable].as_ref().filter(|term| term.kind() != Kind::Blank);
                accumulator.add(term.map(|term| Value::parse(term.text(names))).as_ref(), 1);
            }
        }
    }

    /// The text of each aggregate, unless one is an error.
    fn results(&self, group: &Group) -> Option<Vec<Vec<u8>>> {
        let result =
            |((seen, accumulator), (_, aggregate)): (&(HashSet<_>, Option<Accumulator>), &(_, _))| {
                match accumulator {
                    Some(accumulator) => Some(accumulator.result()?.to_text()),
                    None if *aggregate == Aggregate::Count => {
                        Some(Value::Integer(self.members as i64).to_text())
                    }
                    None => Some(Value::Integer(seen.len() as i64).to_text()),
                }
            };
        self.parts.iter().zip(&group.aggregates).map(result).collect()
    }
}

/// What an aggregate that is no count computes, and of which variable.
fn function(aggregate: Aggregate) -> Option<(Function, usize)> {
    match aggregate {
        Aggregate::Count | Aggregate::CountDistinct(_) => None,
        Aggregate::Sum(variable) => Some((Function::Sum, variable)),
        Aggregate::Min(variable) => Some((Function::Min, variable)),
        Aggregate::Max(variable) => Some((Function::Max, variable)),
    }
}
