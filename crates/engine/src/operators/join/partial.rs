//! Extends one partial match through the steps of a plan, depth first.

use std::ops::Range;

use tessera_store::{Entry, Id};

use super::{
    functions::{self, Outcome},
    head::Conclusions,
    index,
    lookup::{Lookup, Route, Site, TRIED_LIST_MAX, wanted},
    seek,
    sink::{Sink, StepId},
    texts, tuples,
};
use crate::{
    dataflow::Address,
    plan::{Comparison, Index, Operator, Plan, Probe, Side, Step, Take},
    state::DIRECT,
};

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

/// The last step that a match has reached, here or by being shipped.
pub(super) type Reached = usize;
/// Says that nothing else under the trigger's present key can match. It is beyond every step, and so ends all their loops.
pub(super) const SKIP_KEY: Reached = usize::MAX;

/// Goes on with one match after the other, until one has got [far enough](Step::enough).
#[inline(always)]
pub(super) fn until_enough(
    step: &Step,
    mut furthest: Reached,
    matches: impl Iterator<Item = Reached>,
) -> Reached {
    for reached in matches {
        furthest = furthest.max(reached);
        if furthest >= step.enough {
            break;
        }
    }
    furthest
}

/// A look-up that [tries few](Probe::tries_few) of its matches tries all if they are no more than this.
const FEW_MATCHES: usize = 2;

/// With how many of its `matches` a look-up goes on if it [tries few](Probe::tries_few). A failure has all of them tried later, so a
/// long list is worth more tries.
fn tries_among(matches: usize) -> usize {
    const SHORT_LIST_MAX: usize = 32;
    1 + matches.min(TRIED_LIST_MAX).saturating_sub(SHORT_LIST_MAX) / 4
}

/// How far through its plan a match is.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub step: usize,
    /// As in a [`StepId`].
    pub visit: usize,
    /// Whether it was shipped here for this very step and visit.
    pub has_arrived: bool,
}

/// The match being built. It is apart from the look-ups, so that each step can borrow its own.
pub(super) struct PartialMatch<'a> {
    pub number: usize,
    pub plan: &'a Plan,
    pub site: &'a Site<'a>,
    pub registers: Vec<Id>,
    pub head: Conclusions<'a>,
    /// The matches that an [`Operator::Bundle`] holds back: the registers of its row, end to end.
    pub bundled: Vec<Id>,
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
        let at = Position { step: position, visit: 0, has_arrived: false };
        match &self.plan.steps[position].operator {
            Operator::Table(table) => self.consult(at, table, lookups, sink),
            _ => self.step(at, lookups, sink),
        }
    }

    /// Goes on with each row of a `table`. Most matches end here, so it spares them the call of [`PartialMatch::step`].
    #[inline(always)]
    fn consult(
        &mut self,
        at: Position,
        table: &Index,
        lookups: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        let rows = table.find(&self.registers);
        if rows.is_empty() {
            self.nothing_at(at)
        } else {
            self.take_rows(at.step, (table, rows), &mut lookups[1..], sink)
        }
    }

    #[inline(never)]
    fn take_rows(
        &mut self,
        position: usize,
        (table, rows): (&Index, Range<usize>),
        later: &mut [Lookup<'a>],
        sink: &mut impl Sink,
    ) -> Reached {
        let step = &self.plan.steps[position];
        let try_row = |row: usize| {
            self.set(&table.outputs, table.outputs_of(row));
            self.extend(position + 1, later, sink)
        };
        until_enough(step, position, rows.map(try_row))
    }

    pub(super) fn step<S: Sink>(
        &mut self,
        at: Position,
        lookups: &mut [Lookup<'a>],
        sink: &mut S,
    ) -> Reached {
        let (step, nothing) = (&self.plan.steps[at.step], self.nothing_at(at));
        let (lookup, later) = lookups.split_first_mut().expect("a step is left");
        let mut go_on = |this: &mut Self, sink: &mut S| this.extend(at.step + 1, later, sink);
        match &step.operator {
            Operator::Lookup(probe, take) => self.look_up(at, (probe, take), lookup, sink, go_on),
            Operator::Intersect(intersection) => self.intersect(at, intersection, lookup, later, sink),
            Operator::Table(table) => self.consult(at, table, lookups, sink),
            Operator::Filter(condition) if condition.holds(&self.registers) => go_on(self, sink),
            Operator::Filter(_) => nothing,
            Operator::Compare { comparison, rule } => match self.compare(comparison, *rule, lookup, sink) {
                Some(true) => go_on(self, sink),
                Some(false) => nothing,
                None => self.ship(at, self.destination(step), sink),
            },
            Operator::Collect(register, side) => {
                let is_in_bucket = self.replace_set(*side, [self.registers[*register]].into_iter(), sink);
                if is_in_bucket { go_on(self, sink) } else { at.step }
            }
            Operator::Bundle(_) => {
                self.bundled.extend(step.row.registers.iter().map(|&register| self.registers[register]));
                at.step
            }
            Operator::Gather(_) if at.has_arrived => go_on(self, sink),
            Operator::SearchIndex { key, outputs } if at.has_arrived => {
                self.search_index(at.step, (key, outputs), &mut lookup.found, sink, go_on)
            }
            Operator::Seek(probe, seek) if at.has_arrived => {
                let text = |literal| sink.text(literal).expect("it came with the row");
                let bounds = seek.bounds.map(|bound| text(self.registers[bound.given]));
                let keys = seek::keys(self.site, probe, seek, &self.registers, bounds);
                let try_key = |key| {
                    self.registers[probe.registers[1]] = key;
                    go_on(self, sink)
                };
                until_enough(step, at.step, keys.map(try_key))
            }
            Operator::MakeTuple { columns, rule } if at.has_arrived => {
                if self.plan.head_flags.is_live() {
                    tuples::assert_columns(columns, *rule, &self.registers, sink);
                }
                go_on(self, sink)
            }
            Operator::AbsentIfLoop(it) if self.registers[it.subject] != self.registers[it.object] => {
                go_on(self, sink)
            }
            Operator::Absent(_)
            | Operator::AbsentIfLoop(_)
            | Operator::Replace(_)
            | Operator::Evaluate(_) => match self.apply(at, lookup, sink) {
                Outcome::Holds => go_on(self, sink),
                Outcome::Fails => nothing,
                Outcome::Elsewhere(partition) => self.ship(at, Address::Partition(partition), sink),
            },
            Operator::Reduce(reduction) => {
                sink.reduce(reduction, &self.registers);
                at.step
            }
            Operator::Gather(_)
            | Operator::AddToIndex { .. }
            | Operator::SearchIndex { .. }
            | Operator::Seek(..)
            | Operator::MakeTuple { .. } => self.ship(at, self.destination(step), sink),
        }
    }

    /// Carries out one of the [`functions`].
    #[inline(never)]
    fn apply(&mut self, at: Position, lookup: &mut Lookup<'a>, sink: &impl Sink) -> Outcome {
        let (finder, registers, site) =
            (lookup.finder.get_or_insert_default(), &mut self.registers, self.site);
        match &self.plan.steps[at.step].operator {
            &(Operator::Absent(atom) | Operator::AbsentIfLoop(atom)) => {
                finder.absent(atom, registers, site, at.has_arrived)
            }
            &Operator::Replace(atom) => finder.replace(atom, registers, site, at.has_arrived),
            Operator::Evaluate(it) => {
                functions::evaluate(it, registers, (site, at.has_arrived), |it| Some(sink.text(it)?))
            }
            _ => unreachable!("it is no function"),
        }
    }

    /// What a step returns if it finds nothing.
    #[inline(always)]
    fn nothing_at(&self, at: Position) -> Reached {
        if self.plan.steps[at.step].is_per_key && at.visit == 0 { SKIP_KEY } else { at.step }
    }

    #[inline(always)]
    pub(super) fn set(&mut self, registers: &[usize], values: &[Id]) {
        registers.iter().zip(values).for_each(|(&register, &id)| self.registers[register] = id);
    }

    /// Where a step that reads no triples is carried out.
    fn destination(&self, step: &Step) -> Address {
        let (store, registers) = (self.site.store, &self.registers);
        match (&step.operator, step.row.texts.first()) {
            (Operator::Gather(probe), _) => Address::Partition(registers[probe.registers[1]].partition()),
            (Operator::MakeTuple { columns, .. }, _) => tuples::owner(columns, registers, store),
            (Operator::AddToIndex { key, .. } | Operator::SearchIndex { key, .. }, _)
                if !key.is_replicated =>
            {
                index::owner(key, registers, store.layout.partitions)
            }
            (Operator::AddToIndex { .. } | Operator::Seek(..), _) => Address::Everyone,
            (_, literal) => {
                Address::Partition(literal.map_or(self.site.partition.index, |&it| registers[it].partition()))
            }
        }
    }

    /// Whether the comparison holds, unless a text is not at hand.
    fn compare(
        &self,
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
            lookup.compared = holds.map(|holds| (terms, functions::within_limits(holds, self.site.store)));
        }
        Some(lookup.compared?.1)
    }

    /// Calls `go_on` for the matches of `probe`, a portion at a time. If they lie elsewhere, it ships the row there.
    #[inline(always)]
    pub(super) fn look_up<S: Sink>(
        &mut self,
        at: Position,
        (probe, take): (&Probe, &Take),
        lookup: &mut Lookup<'a>,
        sink: &mut S,
        mut go_on: impl FnMut(&mut Self, &mut S) -> Reached,
    ) -> Reached {
        let Some(wanted) = wanted(probe, &self.registers) else { return at.step };
        if S::HAS_FINDS && !at.has_arrived {
            self.take_finds((probe, take), wanted, sink, &mut go_on);
        }
        if matches!(take, Take::DoubledPaths(_)) && *sink.doubling_credit() <= 0 {
            lookup.require(DIRECT);
        }
        if let (Take::Thinned(_), 1) = (take, at.visit)
            && let Some(reached) = self.take_thinned(at, (probe, wanted), sink, &mut go_on)
        {
            return reached;
        }
        if !lookup.is_for(wanted) {
            if sink.is_exhausted() {
                return SKIP_KEY;
            }
            lookup.aim(self.site, probe, wanted, at.has_arrived);
            lookup.fetch(self.site, probe);
        }
        if let (Take::Thinned(thinning), 0) = (take, at.visit)
            && let Some(reached) = self.ship_if_long(at.step, (probe, thinning), lookup, sink)
        {
            return reached;
        }
        let mut furthest = at.step;
        match lookup.route {
            Route::Away(address) => self.ship(at, address, sink),
            Route::Ends([subject, object]) => {
                self.ship(at, Address::Partition(subject), sink);
                self.ship(at, Address::Partition(object), sink)
            }
            Route::Here | Route::Broadcast(_) if lookup.matches().is_empty() => self.nothing_at(at),
            Route::Here | Route::Broadcast(_) => loop {
                furthest = furthest.max(self.take(at.step, (probe, take), lookup, sink, &mut go_on));
                if furthest >= self.plan.steps[at.step].enough || !lookup.has_more() || probe.tries_few {
                    return furthest;
                }
                lookup.fetch_more(self.site, probe);
            },
        }
    }

    /// Goes on with one portion of a look-up's matches.
    #[inline(always)]
    fn take<S: Sink>(
        &mut self,
        position: usize,
        (probe, take): (&Probe, &Take),
        lookup: &mut Lookup<'a>,
        sink: &mut S,
        go_on: &mut impl FnMut(&mut Self, &mut S) -> Reached,
    ) -> Reached {
        let is_cut_short = probe.tries_few && (lookup.matches().len() > FEW_MATCHES || lookup.has_more());
        if is_cut_short {
            self.mark_as_cut_short(position, sink);
        }
        let step = &self.plan.steps[position];
        let try_match = |&entry: &Entry| bind(probe, entry, &mut self.registers).then(|| go_on(self, sink));
        let matches = lookup.matches().iter();
        let tries = if is_cut_short { tries_among(matches.len()) } else { usize::MAX };
        match take {
            Take::Each | Take::Thinned(_) => {
                until_enough(step, position, matches.filter_map(try_match).take(tries))
            }
            &Take::Older(birth) => {
                let mut wants_younger = !is_cut_short;
                let try_match = |&entry: &Entry| {
                    let go_on = |this: &mut Self| go_on(this, sink);
                    self.take_by_age(position, (probe, entry, birth), lookup, &mut wants_younger, go_on)
                };
                until_enough(step, position, matches.map(try_match).filter(|&it| it > position).take(tries))
            }
            Take::Paired { table, member, birth } => {
                self.take_paired(position, (probe, table, *member, *birth), lookup, |this| go_on(this, sink))
            }
            &Take::AsSet(side) | &Take::DoubledPaths(side) => {
                if matches!(take, Take::DoubledPaths(_)) && !lookup.requires(DIRECT) {
                    let ends = self.head.sets[1 - side as usize].members().len().max(1);
                    *sink.doubling_credit() -= (matches.len() * ends) as i64;
                }
                // Rows come sorted, so the set is often the one that the last row left.
                if lookup.set_version != Some(self.head.sets[side as usize].version) {
                    self.replace_set(side, lookup.values(), sink);
                    lookup.set_version = Some(self.head.sets[side as usize].version);
                }
                if self.head.sets[side as usize].is_empty() { position } else { go_on(self, sink) }
            }
        }
    }

    /// Goes on with a match if it is older than the `birth`, or if the plan takes younger ones and the step still `wants` one.
    /// However far a younger one gets, it is never enough.
    #[inline(always)]
    pub(super) fn take_by_age(
        &mut self,
        position: usize,
        (probe, entry, birth): (&Probe, Entry, usize),
        lookup: &Lookup<'a>,
        wants: &mut bool,
        go_on: impl FnOnce(&mut Self) -> Reached,
    ) -> Reached {
        let limit = self.registers[birth];
        let is_younger = limit != Id::MIN && !lookup.is_older(entry, limit, self.site, probe.order);
        let is_wanted =
            !is_younger || (*wants && self.plan.trigger.as_ref().is_some_and(|it| it.takes_younger));
        if !is_wanted || !bind(probe, entry, &mut self.registers) {
            return position;
        }
        self.registers[birth] = if is_younger { Id::MIN } else { limit };
        let reached = go_on(self);
        self.registers[birth] = limit;
        *wants &= reached < self.plan.steps[position].enough;
        if is_younger && reached != SKIP_KEY { position } else { reached }
    }

    /// Ships the match as a row.
    #[inline]
    pub(super) fn ship(
        &mut self,
        Position { step, visit, .. }: Position,
        to: Address,
        sink: &mut impl Sink,
    ) -> Reached {
        let carried = &mut self.head.sets[self.plan.carried_set.unwrap_or(Side::Subject) as usize];
        sink.ship(StepId { plan: self.number, step, visit }, to, &mut self.registers, carried);
        step
    }

    /// Makes a set of the sorted `values` that are in the present bucket. Returns false if none is.
    #[inline]
    pub(super) fn replace_set(
        &mut self,
        side: Side,
        values: impl Iterator<Item = Id>,
        sink: &mut impl Sink,
    ) -> bool {
        let (bucket, is_split) =
            (self.site.progress.bucket.get(), self.plan.buckets > 1.0 && self.plan.carried_set == Some(side));
        let set = self.head.set_to_change(side, sink);
        if is_split {
            set.replace(values.filter(|&value| bucket.has(value)))
        } else {
            set.replace(values)
        }
        !set.is_empty()
    }
}
