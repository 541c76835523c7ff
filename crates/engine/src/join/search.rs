//! Extends one partial match through the steps of a plan, depth first.

use tessera_store::{Entry, Flags, Id};

use super::{
    index,
    lookup::{Lookup, Route, Site, wanted},
    product::Product,
    sink::{Sink, Stage},
    texts, tuples,
    values::SetValues,
};
use crate::{
    exchange::Address,
    plan::{Action, Plan, Probe, Side, Step},
};

/// The register of an intersection holds a number of matches, followed by this many bits for the branch that has them.
const BRANCH_BITS: u32 = 8;
/// The number of matches that a hub is supposed to have.
const MANY: u64 = 1 << 32;

/// Fills in the atom's variables from `entry`, if it agrees with those that are set.
#[inline(always)]
pub(super) fn bind(probe: &Probe, entry: Entry, registers: &mut [Id]) -> bool {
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

/// The furthest position that a match has got to, here or by being shipped there.
pub(super) type Reached = usize;
/// In place of that: nothing else with the trigger's present key can match. It ends the loops of all steps.
pub(super) const SKIP_KEY: Reached = usize::MAX;

/// Goes on with one match after the other, until one has got [far enough](Step::enough).
#[inline(always)]
fn until_enough(step: &Step, mut furthest: Reached, matches: impl Iterator<Item = Reached>) -> Reached {
    for reached in matches {
        furthest = furthest.max(reached);
        if furthest >= step.enough {
            break;
        }
    }
    furthest
}

/// The match being built. It is apart from the look-ups, so that each step can borrow its own.
pub(super) struct Search<'a> {
    pub number: usize,
    pub plan: &'a Plan,
    pub site: &'a Site<'a>,
    pub registers: Vec<Id>,
    pub values: SetValues,
    /// The version of `values` that is the product's factor, if they are.
    pub factor_version: u64,
    pub product: Option<Product>,
}

impl<'a> Search<'a> {
    /// Carries out the steps from `position` on, which are those that `lookups` belong to.
    #[inline(always)]
    pub(super) fn extend(
        &mut self,
        position: usize,
        lookups: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        if lookups.is_empty() {
            self.conclude(sink);
            return position;
        }
        self.step(position, lookups, false, sink)
    }

    pub(super) fn step(
        &mut self,
        position: usize,
        lookups: &mut [Lookup<'a>],
        has_arrived: bool,
        sink: &mut impl Sink,
    ) -> Reached {
        let step = &self.plan.steps[position];
        let (lookup, later) = lookups.split_first_mut().expect("a step is left");
        let nothing = if step.is_per_key { SKIP_KEY } else { position };
        match &step.action {
            Action::Lookup(probe) => {
                if step.collects && !has_arrived && !self.collect() {
                    return position;
                }
                if !self.prepare(position, probe, lookup, has_arrived, sink) {
                    return position;
                }
                let later = &mut later[step.next - position - 1..];
                if lookup.matches().is_empty() {
                    nothing
                } else {
                    self.try_all(position, probe, lookup, later, sink)
                }
            }
            Action::Table(index) => {
                index.find(&self.registers, &mut lookup.group);
                let go_on = |row: usize| {
                    let outputs = index.outputs.iter().zip(index.cells(row..row + 1));
                    outputs.for_each(|(&register, &id)| self.registers[register] = id);
                    self.extend(step.next, later, sink)
                };
                let rows = lookup.group.rows.clone();
                if rows.is_empty() { nothing } else { until_enough(step, position, rows.map(go_on)) }
            }
            Action::Test(condition) if condition.holds(&self.registers) => {
                self.extend(step.next, later, sink)
            }
            Action::Test(_) => nothing,
            Action::Intersect { probes, after } => {
                if !lookup.intersect(self.site, probes, &self.registers) {
                    return self.extend(step.next, later, sink);
                }
                let later = &mut later[after - position - 1..];
                let go_on = |value| {
                    self.registers[probes[0].registers[2]] = value;
                    self.extend(*after, later, sink)
                };
                until_enough(step, position, lookup.values().map(go_on))
            }
            Action::Count { probe, branch, fewest } => {
                let Some(matches) = self.count(position, probe, lookup, has_arrived, sink) else {
                    return position;
                };
                let noted = Id::from_bits(matches << BRANCH_BITS | *branch as u64);
                self.registers[*fewest] =
                    if *branch == 0 { noted } else { noted.min(self.registers[*fewest]) };
                if matches == 0 { nothing } else { self.extend(step.next, later, sink) }
            }
            Action::Branch { fewest, steps } => {
                let next = steps[self.registers[*fewest].bits() as usize % (1 << BRANCH_BITS)];
                self.extend(next, &mut later[next - position - 1..], sink)
            }
            Action::MakeTuple { columns, .. } if !has_arrived => {
                self.ship(position, tuples::owner(columns, &self.registers, self.site.store), sink);
                position
            }
            Action::MakeTuple { columns, rule } => {
                for column in columns {
                    let [tuple, relation, term] = column.registers().map(|it| self.registers[it]);
                    let asserted = Entry::new(relation, tuple, term).with(Flags::ASSERTED | Flags::DIRECT);
                    sink.derive(self.registers[*rule].bits() as usize, asserted);
                }
                self.extend(step.next, later, sink)
            }
            Action::AddToIndex { key, .. } => {
                let address = index::address(key, &self.registers, self.site.store.layout.partitions);
                self.ship(position, address.unwrap_or(Address::Everyone), sink);
                position
            }
            Action::SearchIndex { key, .. } if !has_arrived => {
                let owner = || {
                    Address::Partition(
                        step.texts
                            .first()
                            .map_or(self.site.partition.index, |&it| self.registers[it].partition()),
                    )
                };
                let address = index::address(key, &self.registers, self.site.store.layout.partitions);
                self.ship(position, address.unwrap_or_else(owner), sink);
                position
            }
            Action::SearchIndex { key, outputs } => {
                let text = |literal| sink.text(literal).expect("it came with the row");
                sink.index().search(key, &self.registers, text, &mut lookup.found);
                self.site.count(lookup.found.len());
                let go_on = |&row: &usize| {
                    let found = outputs.iter().zip(sink.index().outputs(row, outputs.len()));
                    found.for_each(|(&register, &id)| self.registers[register] = id);
                    self.extend(step.next, later, sink)
                };
                until_enough(step, position, lookup.found.iter().map(go_on))
            }
            Action::Compare { comparison, rule } => {
                let [left, right] = comparison.sides.map(|side| side.map(|it| self.registers[it]));
                let (terms, rule) =
                    ([left, right, Some(self.registers[*rule])], self.registers[*rule].bits() as usize);
                let known = lookup.compared.filter(|latest| latest.0 == terms).map(|latest| latest.1);
                let Some(holds) =
                    known.or_else(|| texts::compare(comparison, rule, &self.registers, |it| sink.text(it)))
                else {
                    let last = right.or(left).expect("a comparison has a variable");
                    self.ship(position, Address::Partition(last.partition()), sink);
                    return position;
                };
                lookup.compared = Some((terms, holds));
                if holds { self.extend(step.next, later, sink) } else { nothing }
            }
        }
    }

    /// Makes `lookup` hold the first matches and returns true, or else ships the row to where they are.
    #[inline(always)]
    fn prepare(
        &mut self,
        position: usize,
        probe: &Probe,
        lookup: &mut Lookup<'a>,
        has_arrived: bool,
        sink: &mut impl Sink,
    ) -> bool {
        let Some(wanted) = wanted(probe, &self.registers) else { return false };
        if !lookup.is_for(wanted) {
            let mut product = self.product.as_mut().filter(|_| probe.is_factor);
            if let Some(product) = product.as_mut().filter(|product| product.doubles) {
                product.multiply(sink);
                if *sink.doubling_credit() <= 0 {
                    product.doubles = false;
                    lookup.require(Flags::DIRECT);
                }
            }
            lookup.aim(self.site, probe, wanted, has_arrived);
            if probe.gathers && !has_arrived && matches!(lookup.route, Route::Here) {
                lookup.route = Route::Away(Address::Partition(self.site.partition.index));
            }
            lookup.fetch(self.site, probe);
            product.into_iter().for_each(|product| product.restart(lookup.values(), sink));
        }
        match lookup.route {
            Route::Here | Route::Broadcast(_) => return true,
            Route::Away(address) => self.ship(position, address, sink),
            Route::Ends(ends) => {
                ends.into_iter().for_each(|end| self.ship(position, Address::Partition(end), sink))
            }
        }
        false
    }

    /// The number of matches, unless the row had to be shipped. Those of a hub are not worth a visit to every partition.
    fn count(
        &mut self,
        position: usize,
        probe: &Probe,
        lookup: &mut Lookup<'a>,
        has_arrived: bool,
        sink: &mut impl Sink,
    ) -> Option<u64> {
        let count = lookup.count(self.site, probe, wanted(probe, &self.registers)?, has_arrived);
        match lookup.route {
            Route::Away(Address::Everyone) => Some(MANY),
            Route::Away(address) => {
                self.ship(position, address, sink);
                None
            }
            _ => Some(count as u64),
        }
    }

    /// Goes on with each of the matches of `lookup`, of which there are some.
    #[inline(always)]
    fn try_all(
        &mut self,
        position: usize,
        probe: &Probe,
        lookup: &mut Lookup<'a>,
        later: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        let allowed = probe.allowed.as_ref().map(|index| {
            index.find(&self.registers, &mut lookup.group);
            index.cells(lookup.group.rows.clone())
        });
        let (step, mut furthest) = (&self.plan.steps[position], position);
        loop {
            if probe.is_set {
                self.replace_values(lookup.values());
            }
            let is_empty_set = probe.is_set && self.values.is_empty();
            let mut go_on = |entry: &Entry| {
                let limit = probe.born_before.map(|register| self.registers[register]);
                if bind(probe, *entry, &mut self.registers)
                    && limit.is_none_or(|limit| lookup.is_older(*entry, limit, self.site, probe.order))
                {
                    furthest = furthest.max(self.extend(step.next, later, sink));
                }
                (furthest >= step.enough).then_some(())
            };
            let matches = lookup.matches();
            let end = match allowed {
                None if is_empty_set => None,
                None if probe.is_factor || probe.is_set => matches.first().and_then(go_on),
                None => matches.iter().find_map(go_on),
                Some(values) if values.len() < matches.len() => values.iter().find_map(|value| {
                    go_on(&matches[matches.binary_search_by_key(value, |entry| entry.value()).ok()?])
                }),
                Some(values) => {
                    matches.iter().filter(|it| values.binary_search(&it.value()).is_ok()).find_map(go_on)
                }
            };
            if end.is_some() || !lookup.has_more() {
                return furthest;
            }
            lookup.fetch_more(self.site, probe);
            self.product
                .iter_mut()
                .filter(|_| probe.is_factor)
                .for_each(|it| it.restart(lookup.values(), sink));
        }
    }

    #[inline]
    fn ship(&mut self, step: usize, to: Address, sink: &mut impl Sink) {
        sink.ship(Stage { plan: self.number, step }, to, &mut self.registers, &mut self.values);
    }

    /// Makes the set variable's one value a set. Returns false if it is not in the slice.
    fn collect(&mut self) -> bool {
        let value = self.plan.set.map(|(variable, _)| self.registers[variable]);
        self.replace_values(value.into_iter());
        !self.values.is_empty()
    }

    #[inline]
    pub(super) fn replace_values(&mut self, values: impl Iterator<Item = Id>) {
        let slice = self.site.slice.get();
        if self.plan.slices > 1.0 {
            self.values.replace(values.filter(|&value| slice.has(value)));
        } else {
            self.values.replace(values);
        }
    }

    #[inline(always)]
    fn conclude(&mut self, sink: &mut impl Sink) {
        let (plan, registers) = (self.plan, &self.registers);
        let rule = registers[plan.rule].bits() as usize;
        for atom in &plan.head {
            let Some(predicate) = atom.kind.stored(registers[atom.predicate]) else { continue };
            let (subject, object) = (registers[atom.subject], registers[atom.object]);
            match &mut self.product {
                Some(product) if plan.factor.is_some() && plan.set.is_some() => {
                    product.add(rule, predicate, self.values.members(), sink);
                }
                Some(product) => {
                    if plan.set.is_some() && self.factor_version != self.values.version {
                        self.factor_version = self.values.version;
                        product.restart(self.values.members().iter().copied(), sink);
                    }
                    product.add(
                        rule,
                        predicate,
                        &[if product.side == Side::Subject { object } else { subject }],
                        sink,
                    );
                }
                None if subject.is_resource() => {
                    sink.derive(rule, Entry::new(predicate, subject, object).with(plan.head_flags))
                }
                None => {}
            }
        }
    }
}
