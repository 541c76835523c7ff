//! Runs one plan at one partition: starts a [`PartialMatch`] from each trigger and each shipped row.
//!
//! Triggers and shipped rows come sorted by the key that the next atom is looked up by, so the look-ups only move forward
//! and amount to a merge join.

use tessera_store::{Births, Entry, Flags, Id, Order, Reader, Span, gallop};

use super::{
    head::Conclusions,
    lookup::{Lookup, Site},
    partial::{PartialMatch, Position, bind},
    prefetch::Prefetched,
    sink::{Sink, StepId},
    values::SetValues,
};
use crate::{
    plan::{Grouping, Merge, Operator, Plan, Probe},
    state::Age,
};

pub(super) struct Matcher<'a> {
    partial: PartialMatch<'a>,
    /// One for each step.
    lookups: Vec<Lookup<'a>>,
    /// The trigger's entries before this one need not be looked at.
    pub done_before: Entry,
    old_triggers: Option<Reader<'a>>,
    /// The births of the given triples.
    births: Option<Births<'a>>,
}

impl<'a> Matcher<'a> {
    pub fn new(number: usize, plan: &'a Plan, site: &'a Site<'a>) -> Self {
        let head = Conclusions::new(plan, site.store.layout.partitions);
        Self {
            partial: PartialMatch {
                number,
                plan,
                site,
                registers: plan.registers.clone(),
                head,
                bundled: Vec::new(),
            },
            lookups: plan.steps.iter().map(|_| Lookup::default()).collect(),
            done_before: Entry::default(),
            old_triggers: None,
            births: None,
        }
    }

    /// For a rule with an empty body.
    pub fn run_once(&mut self, sink: &mut impl Sink) {
        self.partial.extend(0, &mut self.lookups, sink);
    }

    /// Starts from some of one predicate's live entries, which are sorted.
    pub fn trigger(&mut self, mut entries: &[Entry], sink: &mut impl Sink) {
        let plan = self.partial.plan;
        let trigger = plan.trigger.as_ref().expect("only plans with a trigger are triggered");
        if self.partial.project(trigger, entries, sink) {
            return;
        }
        let has_flags = |entry: &&Entry| entry.flags().has(trigger.probe.flags);
        while let Some(&entry) = entries.first() {
            let (key, mut taken) = (Span::key(entry.predicate(), entry.key()), 1);
            if entry < self.done_before {
                taken = gallop(1, entries.len(), |it| entries[it] < self.done_before);
            } else if has_flags(&&entry) && bind(&trigger.probe, entry, &mut self.partial.registers) {
                if let Some(register) = trigger.birth {
                    self.partial.registers[register] = self.birth(entry);
                }
                let mut is_due =
                    trigger.grouping != Grouping::OncePerNewKey || !self.was_triggered(&trigger.probe, key);
                match trigger.grouping {
                    Grouping::Each => {}
                    Grouping::OncePerKey | Grouping::OncePerNewKey => self.done_before = key.end,
                    Grouping::Once => self.done_before = Span::predicate(entry.predicate()).end,
                    Grouping::SetPerKey(side) => {
                        taken = gallop(1, entries.len(), |it| entries[it] < key.end);
                        let (same, value) = (entries[..taken].iter(), |entry: &Entry| entry.value());
                        is_due = match trigger.probe.flags {
                            Flags::NONE => self.partial.replace_set(side, same.map(value), sink),
                            _ => self.partial.replace_set(side, same.filter(has_flags).map(value), sink),
                        };
                    }
                }
                // Skip the rest of the key if one match was enough, or if the steps found that nothing under it can match.
                if is_due && self.partial.extend(0, &mut self.lookups, sink) >= trigger.enough {
                    self.done_before = self.done_before.max(key.end);
                }
            }
            self.partial.site.count(1);
            entries = &entries[taken..];
        }
        self.partial.release_bundles(&mut self.lookups, sink);
        self.finish(sink);
    }

    fn birth(&mut self, given: Entry) -> Id {
        let new = || Births::new(self.partial.site.given.expect("triples were given"), Order::BySubject);
        Id::from_bits(self.births.get_or_insert_with(new).get(given).expect("with their births").into())
    }

    /// Whether this partition had a triple under `key` before the delta.
    fn was_triggered(&mut self, probe: &Probe, key: Span) -> bool {
        let old = self.old_triggers.get_or_insert_with(|| self.partial.site.reader(probe.order, Age::Old));
        let first = old.first_from(key.start).filter(|&first| first < key.end);
        first.and_then(|first| old.get(first)).is_some_and(Entry::is_live)
    }

    /// Tells the look-up of `step` which keys the next rows will have, in order. It needs that if it has no predicate.
    pub fn expect_keys(&mut self, step: usize, keys: impl FnOnce() -> Vec<Id>) {
        if let Operator::Lookup(probe @ Probe { given: [false, true, _], .. }, _) =
            &self.partial.plan.steps[step].operator
        {
            let [_, key, _] = probe.registers;
            let keys = match self.partial.plan.steps[step].row.registers.first() {
                Some(&first) if first == key => keys(),
                _ => vec![self.partial.registers[key]],
            };
            self.lookups[step].wanted = None;
            self.lookups[step].prefetched = Prefetched::new(keys);
        }
    }

    /// Goes on with a row that was shipped here.
    #[inline]
    pub fn resume(
        &mut self,
        StepId { step, visit, .. }: StepId,
        fill: impl FnOnce(&mut [Id]),
        fill_set: impl FnOnce(&mut SetValues),
        sink: &mut impl Sink,
    ) {
        let plan = self.partial.plan;
        fill(&mut self.partial.registers);
        if let Some(side) = plan.carried_set.filter(|_| plan.steps[step].row_for(visit).merge == Merge::Unite)
        {
            fill_set(self.partial.head.set_to_change(side, sink));
        }
        self.partial.step(Position { step, visit, has_arrived: true }, &mut self.lookups[step..], sink);
    }

    /// Derives what is still held back.
    pub fn finish(&mut self, sink: &mut impl Sink) {
        self.partial.head.flush(sink);
    }
}
