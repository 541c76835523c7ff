//! Carries out a plan that reads only its trigger and its rule's table, such as that for subproperties or for inverses.
//!
//! If the table is asked only by the predicate, it gives the same rows for all the trigger's entries. So it is asked once, and each
//! conclusion is then a copy of an entry's key and value into a triple that is otherwise known.

use tessera_store::{Entry, Id};

use super::{
    partial::{PartialMatch, bind},
    sink::Sink,
};
use crate::plan::{Atom, Grouping, Head, Operator, Step, Trigger};

const ENTRIES_AT_ONCE: usize = 512;

impl PartialMatch<'_> {
    /// Derives all that follows from some `entries` of one predicate. Returns false instead if the plan is not of this kind.
    pub(super) fn project(&mut self, trigger: &Trigger, entries: &[Entry], sink: &mut impl Sink) -> bool {
        let (plan, probe) = (self.plan, &trigger.probe);
        let is_end = |register: &usize| probe.registers[1..].contains(register);
        let table = match &plan.steps[..] {
            [] => None,
            [Step { operator: Operator::Table(table), .. }]
                if !table.inputs.iter().chain(&table.outputs).any(is_end) =>
            {
                Some(table)
            }
            _ => return false,
        };
        let (Head::Triples(atoms), Grouping::Each, None, [_, false, false], [first, _, ..]) =
            (&plan.head, trigger.grouping, trigger.birth, probe.checked, entries)
        else {
            return false;
        };
        if atoms.iter().any(|atom| is_end(&atom.predicate)) {
            return false;
        }
        self.site.count(entries.len());
        if !bind(probe, *first, &mut self.registers) {
            return true;
        }
        for row in table.map_or(0..1, |table| table.find(&self.registers)) {
            table.inspect(|table| self.set(&table.outputs, table.outputs_of(row)));
            atoms.iter().for_each(|&atom| self.project_onto(atom, trigger, entries, sink));
        }
        true
    }

    fn project_onto(
        &self,
        atom: Atom,
        Trigger { probe, .. }: &Trigger,
        entries: &[Entry],
        sink: &mut impl Sink,
    ) {
        let Some(predicate) = atom.kind.stored(self.registers[atom.predicate]) else { return };
        let (rule, flags) = (self.registers[self.plan.rule].bits() as usize, self.plan.head_flags);
        // For each end: which bits it takes of the key and of the value, and those that it has anyway.
        let [subject, object] = [atom.subject, atom.object].map(|register| match probe.registers {
            [_, key, _] if register == key => [u64::MAX, 0, 0],
            [_, _, value] if register == value => [0, u64::MAX, 0],
            _ => [0, 0, self.registers[register].bits()],
        });
        let mut derived = Vec::with_capacity(entries.len().min(ENTRIES_AT_ONCE));
        for entries in entries.chunks(ENTRIES_AT_ONCE) {
            for entry in entries {
                let end = |[of_key, of_value, own]: [u64; 3]| {
                    Id::from_bits(entry.key().bits() & of_key | entry.value().bits() & of_value | own)
                };
                if entry.flags().has(probe.flags) && predicate.admits_subject(end(subject)) {
                    derived.push(Entry::new(predicate, end(subject), end(object)).with(flags));
                }
            }
            sink.derive_each(rule, &derived);
            derived.clear();
        }
    }
}
