//! Extends one partial match through the steps of a plan, depth first.

use tessera_store::{Entry, Flags, Id};

use super::{
    head::Conclusions,
    index,
    lookup::{Lookup, Route, Site, wanted},
    sink::{Sink, StepId},
    texts, tuples,
};
use crate::{
    exchange::Address,
    plan::{Comparison, IndexKey, Operator, Plan, Probe, Side, Step},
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
pub(super) struct PartialMatch<'a> {
    pub number: usize,
    pub plan: &'a Plan,
    pub site: &'a Site<'a>,
    pub registers: Vec<Id>,
    pub head: Conclusions<'a>,
}

impl<'a> PartialMatch<'a> {
    /// Carries out the steps from `position` on, which are those that `lookups` belong to.
    #[inline(always)]
    pub(super) fn extend(
        &mut self,
        position: usize,
        lookups: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        if lookups.is_empty() {
            self.head.conclude(&self.registers, sink);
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
        let (nothing, at) = (if step.is_per_key { SKIP_KEY } else { position }, (position, has_arrived));
        match &step.operator {
            Operator::Lookup(probe) => self.look_up(at, probe, lookup, sink, |this, lookup, sink| {
                this.try_each(position, (probe, lookup), lookup.matches().iter(), later, sink)
            }),
            Operator::LookupAllowed(probe, table) => {
                self.look_up(at, probe, lookup, sink, |this, lookup, sink| {
                    table.find(&this.registers, &mut lookup.group);
                    let allowed = having(lookup.matches(), table.cells(lookup.group.rows.clone()));
                    this.try_each(position, (probe, lookup), allowed, later, sink)
                })
            }
            Operator::LookupSet(probe, side) => {
                self.look_up(at, probe, lookup, sink, |this, lookup, sink| {
                    this.try_as_set(position, *side, lookup, later, sink)
                })
            }
            Operator::DoublePaths(probe, side) => {
                if *sink.doubling_credit() <= 0 {
                    lookup.require(Flags::DIRECT);
                }
                self.look_up(at, probe, lookup, sink, |this, lookup, sink| {
                    let ends = this.head.sets[1 - *side as usize].members().len().max(1);
                    let paths =
                        if lookup.requires(Flags::DIRECT) { 0 } else { lookup.matches().len() * ends };
                    *sink.doubling_credit() -= paths as i64;
                    this.try_as_set(position, *side, lookup, later, sink)
                })
            }
            Operator::Collect(register, side) => {
                let is_in_bucket = self.replace_set(*side, [self.registers[*register]].into_iter(), sink);
                if is_in_bucket { self.extend(step.next, later, sink) } else { position }
            }
            Operator::Table(index) => {
                index.find(&self.registers, &mut lookup.group);
                let go_on = |row: usize| {
                    let outputs = index.outputs.iter().zip(index.cells(row..row + 1));
                    outputs.for_each(|(&register, &id)| self.registers[register] = id);
                    self.extend(step.next, later, sink)
                };
                let rows = lookup.group.rows.clone();
                if rows.is_empty() { nothing } else { until_enough(step, position, rows.map(go_on)) }
            }
            Operator::Filter(condition) if condition.holds(&self.registers) => {
                self.extend(step.next, later, sink)
            }
            Operator::Filter(_) => nothing,
            Operator::Intersect { probes, after } => {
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
            Operator::Count { probe, branch, fewest } => {
                let Some(matches) = self.count(position, probe, lookup, has_arrived, sink) else {
                    return position;
                };
                let noted = Id::from_bits(matches << BRANCH_BITS | *branch as u64);
                self.registers[*fewest] =
                    if *branch == 0 { noted } else { noted.min(self.registers[*fewest]) };
                if matches == 0 { nothing } else { self.extend(step.next, later, sink) }
            }
            Operator::Branch { fewest, steps } => {
                let next = steps[self.registers[*fewest].bits() as usize % (1 << BRANCH_BITS)];
                self.extend(next, &mut later[next - position - 1..], sink)
            }
            Operator::Compare { comparison, rule } => {
                match self.compare(position, comparison, *rule, lookup, sink) {
                    Some(true) => self.extend(step.next, later, sink),
                    Some(false) => nothing,
                    None => position,
                }
            }
            Operator::SearchIndex { key, outputs } if has_arrived => {
                self.search_index(position, (key, outputs), lookup, later, sink)
            }
            Operator::MakeTuple { columns, rule } if has_arrived => {
                tuples::assert_columns(columns, *rule, &self.registers, sink);
                self.extend(step.next, later, sink)
            }
            Operator::AddToIndex { .. } | Operator::SearchIndex { .. } | Operator::MakeTuple { .. } => {
                self.ship(position, self.destination(step), sink);
                position
            }
        }
    }

    /// Where a step that reads no triples is carried out.
    fn destination(&self, step: &Step) -> Address {
        let (store, registers) = (self.site.store, &self.registers);
        match (&step.operator, step.row.texts.first()) {
            (Operator::MakeTuple { columns, .. }, _) => tuples::owner(columns, registers, store),
            (Operator::AddToIndex { key, .. } | Operator::SearchIndex { key, .. }, _)
                if !key.is_replicated =>
            {
                index::owner(key, registers, store.layout.partitions)
            }
            (Operator::AddToIndex { .. }, _) => Address::Everyone,
            (_, literal) => {
                Address::Partition(literal.map_or(self.site.partition.index, |&it| registers[it].partition()))
            }
        }
    }

    /// Whether the comparison holds, unless the row had to be shipped.
    fn compare(
        &mut self,
        position: usize,
        comparison: &Comparison,
        rule: usize,
        lookup: &mut Lookup,
        sink: &mut impl Sink,
    ) -> Option<bool> {
        let ([left, right], rule) =
            (comparison.sides.map(|side| side.map(|it| self.registers[it])), self.registers[rule]);
        let terms = [left, right, Some(rule)];
        if lookup.compared.is_none_or(|latest| latest.0 != terms) {
            let holds = texts::compare(comparison, rule.bits() as usize, &self.registers, |it| sink.text(it));
            lookup.compared = holds.map(|holds| (terms, holds));
        }
        if lookup.compared.is_none() {
            self.ship(position, self.destination(&self.plan.steps[position]), sink);
        }
        Some(lookup.compared?.1)
    }

    fn search_index(
        &mut self,
        position: usize,
        (key, outputs): (&IndexKey, &[usize]),
        lookup: &mut Lookup<'a>,
        later: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        let (step, text) =
            (&self.plan.steps[position], |literal| sink.text(literal).expect("it came with the row"));
        sink.index().search(key, &self.registers, text, &mut lookup.found);
        self.site.count(lookup.found.len());
        let go_on = |&row: &usize| {
            let found = outputs.iter().zip(sink.index().outputs(row, outputs.len()));
            found.for_each(|(&register, &id)| self.registers[register] = id);
            self.extend(step.next, later, sink)
        };
        until_enough(step, position, lookup.found.iter().map(go_on))
    }

    /// Has `go_on` go on with the matches of `probe`, a portion at a time, or else ships the row to where they are.
    #[inline(always)]
    fn look_up<S: Sink>(
        &mut self,
        (position, has_arrived): (usize, bool),
        probe: &Probe,
        lookup: &mut Lookup<'a>,
        sink: &mut S,
        mut go_on: impl FnMut(&mut Self, &mut Lookup<'a>, &mut S) -> Reached,
    ) -> Reached {
        let Some(wanted) = wanted(probe, &self.registers) else { return position };
        if !lookup.is_for(wanted) {
            lookup.aim(self.site, probe, wanted, has_arrived);
            if probe.gathers && !has_arrived && matches!(lookup.route, Route::Here) {
                lookup.route = Route::Away(Address::Partition(self.site.partition.index));
            }
            lookup.fetch(self.site, probe);
        }
        let (step, mut furthest) = (&self.plan.steps[position], position);
        match lookup.route {
            Route::Away(address) => self.ship(position, address, sink),
            Route::Ends(ends) => {
                ends.into_iter().for_each(|end| self.ship(position, Address::Partition(end), sink))
            }
            Route::Here | Route::Broadcast(_) if lookup.matches().is_empty() => {
                furthest = if step.is_per_key { SKIP_KEY } else { position };
            }
            Route::Here | Route::Broadcast(_) => loop {
                furthest = furthest.max(go_on(self, lookup, sink));
                if furthest >= step.enough || !lookup.has_more() {
                    break;
                }
                lookup.fetch_more(self.site, probe);
            },
        }
        furthest
    }

    #[inline(always)]
    fn try_each<'e>(
        &mut self,
        position: usize,
        (probe, lookup): (&Probe, &Lookup<'a>),
        matches: impl Iterator<Item = &'e Entry>,
        later: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        let step = &self.plan.steps[position];
        let later = &mut later[step.next - position - 1..];
        let go_on = |&entry| {
            let limit = probe.born_before.map(|register| self.registers[register]);
            let fits = bind(probe, entry, &mut self.registers)
                && limit.is_none_or(|limit| lookup.is_older(entry, limit, self.site, probe.order));
            fits.then(|| self.extend(step.next, later, sink))
        };
        until_enough(step, position, matches.filter_map(go_on))
    }

    /// Rows come sorted, so the set is often the one that the last row left.
    #[inline(always)]
    fn try_as_set(
        &mut self,
        position: usize,
        side: Side,
        lookup: &mut Lookup<'a>,
        later: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        if lookup.set_version != Some(self.head.sets[side as usize].version) {
            self.replace_set(side, lookup.values(), sink);
            lookup.set_version = Some(self.head.sets[side as usize].version);
        }
        if self.head.sets[side as usize].is_empty() {
            position
        } else {
            self.extend(position + 1, later, sink)
        }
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

    #[inline]
    fn ship(&mut self, step: usize, to: Address, sink: &mut impl Sink) {
        let carried = &mut self.head.sets[self.plan.carried_set.unwrap_or(Side::Subject) as usize];
        sink.ship(StepId { plan: self.number, step }, to, &mut self.registers, carried);
    }

    /// Returns false if that leaves the set empty, because none of the sorted `values` is in the present bucket.
    #[inline]
    pub(super) fn replace_set(
        &mut self,
        side: Side,
        values: impl Iterator<Item = Id>,
        sink: &mut impl Sink,
    ) -> bool {
        let (bucket, is_split) =
            (self.site.bucket.get(), self.plan.buckets > 1.0 && self.plan.carried_set == Some(side));
        let set = self.head.set_to_change(side, sink);
        if is_split {
            set.replace(values.filter(|&value| bucket.has(value)))
        } else {
            set.replace(values)
        }
        !set.is_empty()
    }
}

/// Those of the `matches` that have one of the `values`. Both are sorted, and the longer is searched.
#[inline(always)]
fn having<'e>(matches: &'e [Entry], values: &'e [Id]) -> impl Iterator<Item = &'e Entry> {
    let (few_values, few_matches) =
        if values.len() < matches.len() { (values, &[][..]) } else { (&[][..], matches) };
    let find = |value| Some(&matches[matches.binary_search_by_key(value, |entry| entry.value()).ok()?]);
    few_values
        .iter()
        .filter_map(find)
        .chain(few_matches.iter().filter(|it| values.binary_search(&it.value()).is_ok()))
}
