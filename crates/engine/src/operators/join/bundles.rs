//! Lets matches that differ only in one column of the rule's table share their look-ups and their rows, up to the look-up that the
//! table ties to that column.

use tessera_store::{Entry, Id};

use super::{
    lookup::Lookup,
    partial::{PartialMatch, Reached, bind},
    sink::Sink,
};
use crate::plan::{CUT_SHORT, Index, Operator, Probe, Side, Step, Take};

const BUNDLE: Side = Side::Object;

/// What a table pairs with the latest bundle, which the next row is likely to have too.
#[derive(Default)]
pub(super) struct Pairs {
    members: Vec<Id>,
    /// The table's other inputs.
    inputs: Vec<Id>,
    /// Each value with a member. Sorted.
    pairs: Vec<(Id, Id)>,
}

impl Pairs {
    #[inline]
    fn update(&mut self, members: &[Id], (table, member): (&Index, usize), registers: &mut [Id]) {
        let inputs = table.inputs.iter().filter(|&&it| it != member).map(|&it| registers[it]);
        if self.members == members && inputs.clone().eq(self.inputs.iter().copied()) {
            return;
        }
        members.clone_into(&mut self.members);
        self.inputs.splice(.., inputs);
        self.pairs.clear();
        for &value in members {
            registers[member] = value;
            self.pairs.extend(table.find(registers).map(|row| (table.outputs_of(row)[0], value)));
        }
        self.pairs.sort_unstable();
    }
}

impl<'a> PartialMatch<'a> {
    /// Goes on with the matches that were held back.
    pub(super) fn release_bundles(&mut self, lookups: &mut [Lookup<'a>], sink: &mut impl Sink) {
        if self.bundled.is_empty() {
            return;
        }
        let (bundled, steps) = (std::mem::take(&mut self.bundled), &self.plan.steps);
        let position =
            steps.iter().position(|it| matches!(it.operator, Operator::Bundle(_))).expect("it held them");
        let (_, shared) = steps[position].row.registers.split_last().expect("the member is the last");
        let mut rows = Vec::from_iter(bundled.chunks_exact(shared.len() + 1));
        rows.sort_unstable();
        rows.dedup();
        for rows in rows.chunk_by(|a, b| a[..shared.len()] == b[..shared.len()]) {
            shared.iter().zip(rows[0]).for_each(|(&register, &id)| self.registers[register] = id);
            if self.replace_set(BUNDLE, rows.iter().map(|row| row[shared.len()]), sink) {
                self.extend(position + 1, &mut lookups[position + 1..], sink);
            }
        }
    }

    /// Marks the given triple that the match at `position` has started from, or all those of its bundle.
    pub(super) fn mark_as_cut_short(&mut self, position: usize, sink: &mut impl Sink) {
        let given = &self.plan.trigger.as_ref().expect("it starts from the given triples").probe;
        let [predicate, subject, object] = given.registers.map(|it| self.registers[it]);
        let predicate = given.kind.stored(predicate).expect("it is stored");
        let pairs = |step: &Step| matches!(step.operator, Operator::Lookup(_, Take::Paired { .. }));
        let is_bundled = self.plan.steps[position..].iter().any(pairs);
        for &object in
            if is_bundled { self.head.sets[BUNDLE as usize].members() } else { std::slice::from_ref(&object) }
        {
            sink.derive(self.plan.rules[0], Entry::new(predicate, subject, object).with(CUT_SHORT));
        }
    }

    /// Carries out [`Take::Paired`], in time that follows the shorter of the matches and the pairs.
    pub(super) fn take_paired(
        &mut self,
        position: usize,
        (probe, table, member, birth): (&Probe, &Index, usize, Option<usize>),
        lookup: &mut Lookup<'a>,
        mut go_on: impl FnMut(&mut Self) -> Reached,
    ) -> Reached {
        lookup.pairs.update(self.head.sets[BUNDLE as usize].members(), (table, member), &mut self.registers);
        let (mut pairs, mut matches) = (&lookup.pairs.pairs[..], lookup.matches());
        while let (Some(&(value, paired)), Some(&entry)) = (pairs.first(), matches.first()) {
            if value < entry.value() {
                pairs = &pairs[pairs.partition_point(|it| it.0 < entry.value())..];
            } else if value > entry.value() {
                matches = &matches[matches.partition_point(|it| it.value() < value)..];
            } else {
                (pairs, self.registers[member]) = (&pairs[1..], paired);
                if let Some(birth) = birth {
                    self.take_by_age(position, (probe, entry, birth), lookup, &mut true, &mut go_on);
                } else if bind(probe, entry, &mut self.registers) {
                    go_on(self);
                }
            }
        }
        position
    }
}
