//! Runs one plan at one partition, depth first.
//!
//! Triggers come sorted by the key that the next atom is looked up by, so the look-ups only move forward
//! and amount to a merge join.

use tessera_rdf::Kind;
use tessera_rules::Test;
use tessera_store::{Entry, Flags, Id};

use super::{
    lookup::{Lookup, Route, Site, Wanted, wanted},
    output::{Output, Stage},
    product::Product,
};
use crate::plan::{Plan, Probe, Step};

/// Fills in the atom's variables from `entry`, if it agrees with those that are set.
#[inline(always)]
fn bind(probe: &Probe, entry: Entry, registers: &mut [Id]) -> bool {
    let predicate = entry.predicate().helper_argument().map_or(entry.predicate(), |(_, argument)| argument);
    for (column, id) in [predicate, entry.key(), entry.value()].into_iter().enumerate() {
        let register = &mut registers[probe.registers[column]];
        if probe.checked[column] && *register != id {
            return false;
        }
        *register = id;
    }
    true
}

/// Whether other trigger entries with the same key could still match.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Key {
    Open,
    Exhausted,
}

/// One plan at one partition.
pub(super) struct Matcher<'a> {
    search: Search<'a>,
    /// One for each step.
    lookups: Vec<Lookup<'a>>,
    /// A key that needs no more trigger entries, which may go on in the next stretch.
    finished_key: Option<Id>,
}

/// The match being built. It is apart from the look-ups, so that each step can borrow its own.
struct Search<'a> {
    number: usize,
    plan: &'a Plan,
    site: &'a Site<'a>,
    registers: Vec<Id>,
    /// Present if the plan has a factor.
    product: Option<Product>,
}

impl<'a> Matcher<'a> {
    pub fn new(number: usize, plan: &'a Plan, site: &'a Site<'a>) -> Self {
        let lookups = plan.steps.iter().map(|_| Lookup::default()).collect();
        Self {
            search: Search {
                number,
                plan,
                site,
                registers: plan.registers.clone(),
                product: Product::of(number, plan),
            },
            lookups,
            finished_key: None,
        }
    }

    /// For a rule with an empty body.
    pub fn conclude_unconditionally(&mut self, output: &mut Output) {
        self.search.conclude(output);
    }

    /// Starts from the next of one predicate's live entries.
    pub fn trigger(&mut self, entries: &[Entry], output: &mut Output) {
        let plan = self.search.plan;
        let trigger = plan.trigger.as_ref().expect("only plans with a trigger are triggered");
        for entries in entries.chunk_by(|a, b| trigger.factor.is_some() && a.key() == b.key()) {
            let entry = entries[0];
            if let Some(product) = self.search.product.as_mut().filter(|_| trigger.factor.is_some()) {
                product.multiply(output);
                product.restart(entries);
            }
            if Some(entry.key()) != self.finished_key
                && entry.flags().has(trigger.flags)
                && bind(trigger, entry, &mut self.search.registers)
                && (self.search.extend(&mut self.lookups, output) == Key::Exhausted || plan.once_per_key)
            {
                self.finished_key = Some(entry.key());
            }
        }
        self.search.multiply(output);
    }

    /// Goes on with rows that were shipped here for `step`.
    pub fn resume(&mut self, step: usize, rows: &[&[Id]], output: &mut Output) {
        let Step::Data(probe) = &self.search.plan.steps[step].0 else { unreachable!("only probes defer") };
        let (lookup, later) = self.lookups[step..].split_first_mut().expect("a look-up for each step");
        if self.search.trigger_factor().is_some() {
            self.search.product = None;
        }
        if let [false, true, _] = probe.given {
            lookup.prefetch(
                self.search.site,
                probe,
                rows.iter().map(|row| row[probe.registers[1]]).collect(),
            );
        }
        self.search.site.count(rows.len());
        for row in rows {
            self.search.registers.copy_from_slice(row);
            let wanted = wanted(probe, row);
            if lookup.wanted != Some(wanted) {
                self.search.look_up(lookup, probe, wanted, Route::Here, output);
            }
            if !lookup.matches.is_empty() {
                self.search.try_each(probe, &lookup.matches, later, output);
            }
        }
        self.search.multiply(output);
    }
}

impl<'a> Search<'a> {
    /// Carries out the remaining steps, which are those that `lookups` belong to.
    #[inline]
    fn extend(&mut self, lookups: &mut [Lookup<'a>], output: &mut Output) -> Key {
        if lookups.is_empty() {
            self.conclude(output);
            return Key::Open;
        }
        self.step(lookups, output)
    }

    fn step(&mut self, lookups: &mut [Lookup<'a>], output: &mut Output) -> Key {
        let position = self.plan.steps.len() - lookups.len();
        let (lookup, later) = lookups.split_first_mut().expect("a step is left");
        let (step, keyed) = &self.plan.steps[position];
        let nothing = if *keyed { Key::Exhausted } else { Key::Open };
        match step {
            Step::Schema(index) => {
                lookup.rows = index.find(&self.registers, lookup.rows.clone());
                let mut key = if lookup.rows.is_empty() { nothing } else { Key::Open };
                for row in lookup.rows.clone() {
                    index.fill(row, &mut self.registers);
                    key = self.extend(later, output);
                }
                key
            }
            Step::Data(probe) => {
                let wanted = wanted(probe, &self.registers);
                if lookup.wanted != Some(wanted) {
                    self.look_up(lookup, probe, wanted, self.site.route(probe, wanted), output);
                }
                let stage = Stage { plan: self.number, step: position };
                match lookup.route {
                    Route::Away(partition) => {
                        self.defer(stage, partition, output);
                        Key::Open
                    }
                    Route::Ends(ends) => {
                        ends.into_iter().for_each(|end| self.defer(stage, Some(end), output));
                        Key::Open
                    }
                    _ if lookup.matches.is_empty() => nothing,
                    _ => self.try_each(probe, &lookup.matches, later, output),
                }
            }
        }
    }

    /// The register that stands for all values of the trigger's key, if one does.
    fn trigger_factor(&self) -> Option<usize> {
        self.plan
            .trigger
            .as_ref()
            .filter(|trigger| trigger.factor.is_some())
            .map(|trigger| trigger.registers[2])
    }

    /// A shipped row stands only for itself, so there may have to be one for each value of the trigger's key.
    fn defer(&mut self, stage: Stage, partition: Option<usize>, output: &mut Output) {
        let Some((register, product)) = self.trigger_factor().zip(self.product.as_ref()) else {
            return output.defer(stage, partition, &self.registers);
        };
        for &value in &product.found {
            self.registers[register] = value;
            output.defer(stage, partition, &self.registers);
        }
    }

    /// Fetches the matches. If they are a factor, the product so far is derived first, and a new one begun.
    fn look_up(
        &mut self,
        lookup: &mut Lookup<'a>,
        probe: &Probe,
        wanted: Wanted,
        route: Route,
        output: &mut Output,
    ) {
        let Some(product) = self.product.as_mut().filter(|_| probe.factor.is_some()) else {
            return lookup.fetch(self.site, probe, wanted, route);
        };
        product.multiply(output);
        if product.leaps && output.leap_credit <= 0 {
            product.leaps = false;
            lookup.require(Flags::DIRECT, self.site, probe);
        }
        lookup.fetch(self.site, probe, wanted, route);
        product.restart(&lookup.matches);
    }

    fn multiply(&mut self, output: &mut Output) {
        self.product.iter_mut().for_each(|product| product.multiply(output));
    }

    /// Goes on with each of `matches`, of which there are some.
    #[inline]
    fn try_each(
        &mut self,
        probe: &Probe,
        matches: &[Entry],
        later: &mut [Lookup<'a>],
        output: &mut Output,
    ) -> Key {
        for &entry in if probe.once || probe.factor.is_some() { &matches[..1] } else { matches } {
            if bind(probe, entry, &mut self.registers) {
                self.extend(later, output);
            }
        }
        Key::Open
    }

    #[inline]
    fn conclude(&mut self, output: &mut Output) {
        let registers = &self.registers;
        let holds = |test: &Test| match *test {
            Test::Resource(variable) => registers[variable].is_resource(),
            Test::Iri(variable) => registers[variable].kind() == Kind::Iri,
            Test::Blank(variable) => registers[variable].kind() == Kind::Blank,
            Test::Different(left, right) => registers[left] != registers[right],
            Test::Values(_) => unreachable!("refused by `run`"),
        };
        if self.plan.tests.iter().all(holds) {
            for (atom, predicate) in self.plan.head.iter().zip(&self.plan.head_predicates) {
                let Some(predicate) = predicate.stored(registers[atom[1]]) else { continue };
                let (subject, object) = (registers[atom[0]], registers[atom[2]]);
                if let Some(product) = &mut self.product {
                    product.add(subject, predicate, object, output);
                } else if subject.is_resource() {
                    output.derive(
                        self.number,
                        Entry::new(predicate, subject, object).with(self.plan.head_flags),
                    );
                }
            }
        }
    }
}

/// Cuts `cells` into rows, and sorts them by what they look up at `step`.
///
/// Of the rows for a shared key only the least is kept. It is the same at every partition, so it links
/// all their matches together.
pub(super) fn in_probe_order<'c>(plan: &Plan, step: usize, cells: &'c [Id]) -> Vec<&'c [Id]> {
    let Step::Data(probe) = &plan.steps[step].0 else { unreachable!("only probes defer") };
    let keyed = |row: &'c [Id]| {
        let [predicate, key, value] = wanted(probe, row);
        (Entry::new(predicate.unwrap_or_default(), key.unwrap_or_default(), value.unwrap_or_default()), row)
    };
    let mut rows: Vec<_> = cells.chunks_exact(plan.registers.len()).map(keyed).collect();
    if plan.shared_key {
        rows.sort_unstable();
        rows.dedup_by_key(|(key, _)| *key);
    } else {
        rows.sort_unstable_by_key(|(key, _)| *key);
    }
    rows.into_iter().map(|(_, row)| row).collect()
}
