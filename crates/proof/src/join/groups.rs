//! Computes the aggregates of groups while their members stream by.

use hashbrown::{HashMap, HashSet};
use tessera_expression::{Accumulator, Aggregate, Value};
use tessera_query::Error;
use tessera_rdf::Kind;
use tessera_rules::Aggregation;
use tessera_store::Id;

use super::filters::distinct;
use super::{BodyJoin, Row};
use crate::atom::{Binding, project, unite};
use crate::rules::{GroupResult, NumberedGroup};
use crate::terms::TermTexts;

/// The result of a group with so many members is cached.
const CACHED_MEMBERS_MIN: u64 = 1 << 10;

impl BodyJoin<'_> {
    /// Each of `rows` with the keys and aggregates of each group that agrees with it.
    pub(super) fn join_groups(
        &self,
        group: &NumberedGroup,
        rows: Vec<Row>,
    ) -> Result<impl Iterator<Item = Row>, Error> {
        let (starts, numbers) = distinct(&rows, &group.keys);
        let results = self.groups(group, &starts)?;
        Ok(rows.into_iter().zip(numbers).flat_map(move |(Row { start, binding }, number)| {
            let bindings = results[number].iter().filter_map(|result| unite(&binding, &result.binding));
            Vec::from_iter(bindings.map(|binding| Row { start, binding }))
        }))
    }

    /// For each of `starts`, which bind only keys, the groups that agree with it and have no error.
    pub fn groups(&self, group: &NumberedGroup, starts: &[Binding]) -> Result<Vec<Vec<GroupResult>>, Error> {
        let cached = Vec::from_iter(starts.iter().map(|start| group.cache.borrow().get(start).cloned()));
        let unknown = Vec::from_iter((0..starts.len()).filter(|&start| cached[start].is_none()));
        let mut groups = HashMap::<(usize, Binding), PartialGroup>::new();
        if group.keys.is_empty() {
            groups.extend(
                unknown.iter().map(|&start| ((start, starts[start].clone()), PartialGroup::new(group))),
            );
        }
        let uses_values = group.aggregations.iter().filter(|it| it.function != Aggregate::Count);
        let arguments = Vec::from_iter(uses_values.filter_map(|it| it.argument));
        self.nested().solve(
            &group.body,
            unknown.iter().map(|&start| starts[start].clone()),
            &mut |members| {
                let values =
                    members.iter().flat_map(|member| arguments.iter().filter_map(|&it| member.binding[it]));
                let texts = self.lookups.terms.texts(values)?;
                for Row { start, binding } in members {
                    let partial = groups.entry((unknown[start], project(&binding, &group.keys)));
                    partial.or_insert_with(|| PartialGroup::new(group)).add(group, &binding, &texts);
                }
                Ok(())
            },
        )?;

        let finish = |((start, binding), partial): (_, PartialGroup)| {
            Some((start, GroupResult { binding, members: partial.members }, partial.results()?))
        };
        let finished = Vec::from_iter(groups.into_iter().filter_map(finish));
        let texts = Vec::from_iter(finished.iter().flat_map(|(.., texts)| texts));
        let mut ids = self.lookups.terms.ids(&texts)?.into_iter();
        let mut results = Vec::from_iter(cached.into_iter().map(Option::unwrap_or_default));
        for (start, mut result, _) in finished {
            group.aggregations.iter().for_each(|it| result.binding[it.result] = ids.next());
            results[start].push(result);
        }
        let is_large = |&start: &usize| results[start].iter().any(|it| it.members >= CACHED_MEMBERS_MIN);
        let large = unknown.into_iter().filter(is_large);
        group.cache.borrow_mut().extend(large.map(|start| (starts[start].clone(), results[start].clone())));
        Ok(results)
    }
}

/// The members of one group so far.
struct PartialGroup {
    members: u64,
    /// For each aggregation, with the terms that a `COUNT(DISTINCT ?x)` has met.
    accumulators: Vec<(Accumulator, HashSet<Id>)>,
}

impl PartialGroup {
    fn new(group: &NumberedGroup) -> Self {
        let empty = |it: &Aggregation| (Accumulator::new(&it.function), HashSet::new());
        Self { members: 0, accumulators: group.aggregations.iter().map(empty).collect() }
    }

    fn add(&mut self, group: &NumberedGroup, member: &Binding, texts: &TermTexts) {
        self.members += 1;
        for ((accumulator, met), aggregation) in self.accumulators.iter_mut().zip(&group.aggregations) {
            let argument = aggregation.argument.and_then(|variable| member[variable]);
            if aggregation.function != Aggregate::Count {
                let text = argument.map(|id| texts.get(id)).filter(|text| Kind::of(text) != Kind::Blank);
                accumulator.add(text.map(Value::parse).as_ref(), 1);
            } else if argument.is_none_or(|id| met.insert(id)) {
                accumulator.add(Some(&Value::Boolean(true)), 1);
            }
        }
    }

    /// The text of each aggregate, unless one is an error.
    fn results(&self) -> Option<Vec<Vec<u8>>> {
        self.accumulators.iter().map(|(accumulator, _)| Some(accumulator.result()?.to_text())).collect()
    }
}
