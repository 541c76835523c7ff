//! Builds one join order from a given start, a step at a time, and adds up its cost.

use std::rc::Rc;

use tessera_store::Order;

use super::{
    rows::TermCounts,
    stages::{Access, JoinOrder, Operation, Stage},
};
use crate::{
    execution::Execution,
    plan::{
        Planner, Task,
        estimate::Estimate,
        instance::{DeltaRule, Instance, Source},
        template::{Atom, Register, Shape},
    },
    state::Age,
};

/// Costs, in units of one look-up that needs no message.
const SCAN: f64 = 0.3;
pub(super) const SHIP: f64 = 5.0;
const DERIVE: f64 = 3.0;
/// For a triple that is derived as part of a set, or a value that is shipped as part of one.
const IN_SET: f64 = 0.2;
/// Smaller sets are shipped value by value.
const SET_SIZE_MIN: f64 = 4.0;
/// The estimate of how many rows are duplicates can be far off. So rows that may have some are gathered anyway, if the rest
/// of the plan costs this many times more than gathering does.
const GATHERING_MARGIN: f64 = 8.0;
/// An index is built in full, while look-ups end at the first match that is enough. So it must seem this many times cheaper.
const INDEX_MARGIN: f64 = 4.0;
/// The share of rows that a test on values is supposed to let through.
pub(super) const COMPARISON_SELECTIVITY: f64 = 0.3;

/// A join order that is being built.
#[derive(Clone)]
pub(super) struct Search<'a> {
    pub instance: &'a Instance,
    pub delta_rule: &'a DeltaRule,
    pub estimates: &'a [Estimate],
    pub execution: &'a Execution,
    pub range_indexes: &'a [u64],
    pub order: JoinOrder,
    /// For each data atom, whether it is [connected to the head](Instance::connected_to_head).
    is_connected: Rc<[bool]>,
    pub atoms_left: Vec<usize>,
    pub comparisons_left: Vec<usize>,
    /// The set variable, and how many of its values the steps treat at once.
    pub set: Option<Register>,
    pub set_size: f64,
    pub bound: Vec<Option<TermCounts>>,
    /// The variables that rows carry.
    pub carried: Vec<Register>,
    pub may_repeat: bool,
    /// The variable in whose partition the rows are.
    pub here: Option<Register>,
    pub rows: f64,
    /// If the last look-up gives values that only the head uses: their variable, and how many there are for a row.
    pub last_list: Option<(Register, f64)>,
}

impl<'a> Search<'a> {
    pub fn start(
        Task { instance, delta_rule }: &'a Task,
        estimates: &'a [Estimate],
        Planner { execution, range_indexes, .. }: Planner<'a>,
        start: Access,
    ) -> Self {
        let ((atom, order), template) = (start, &instance.template);
        let [key, value] = template.data[atom].ends(order);
        let mut search = Self {
            instance,
            delta_rule,
            estimates,
            execution,
            range_indexes,
            order: JoinOrder { start, stages: Vec::new(), peak_cells: 0.0, cost: 0.0 },
            is_connected: instance.connected_to_head().into(),
            atoms_left: (0..template.data.len()).filter(|&other| other != atom).collect(),
            comparisons_left: (0..template.comparisons.len()).collect(),
            set: None,
            set_size: 1.0,
            bound: vec![None; instance.sources.len()],
            carried: Vec::new(),
            may_repeat: false,
            here: Some(key),
            rows: 1.0,
            last_list: None,
        };
        let (estimate, is_keyed) = (&estimates[atom], instance.sources[key] != Source::Data);
        search.rows = search.matches(atom);
        search.order.cost = SCAN * if is_keyed { search.rows } else { estimate.triples };
        let keys = search.rows.min(estimate.ends[order as usize].keys);
        if !search.is_needed(value) && instance.sources[value] == Source::Data {
            search.rows = keys;
        } else if search.is_only_for_head(atom, value) && !search.atoms_left.is_empty() {
            (search.set, search.set_size) = (Some(value), (search.rows / keys).max(1.0));
        }
        search.order.cost += search.rows / search.set_size;
        search.bind(atom);
        search
    }

    pub fn finish(mut self) -> JoinOrder {
        let mut with_index = Vec::new();
        loop {
            with_index.extend(self.with_index());
            let outcomes = self.operations_due().into_iter().map(|operation| self.clone().then(operation));
            let outlook = |search: &Self| {
                search.order.cost + search.shipping() * (search.distinct_rows() / search.rows).min(1.0)
            };
            match outcomes.min_by(|a, b| outlook(a).total_cmp(&outlook(b))) {
                Some(best) => self = best,
                None => break,
            }
        }
        let head = self.instance.template.head.first();
        let sets = [self.last_list, self.set.map(|set| (set, self.set_size))].into_iter().flatten();
        let objects = sets
            .filter(|set| Some(set.0) == head.map(|head| head.object))
            .map(|set| set.1)
            .next()
            .unwrap_or(1.0);
        let each = if objects < SET_SIZE_MIN { DERIVE } else { DERIVE / objects + IN_SET };
        let each = each * if head.map(|head| head.subject) == self.here { 0.9 } else { 1.0 };
        let cost = self.order.cost + each * self.rows;
        for stage in &mut self.order.stages {
            stage.gathers |= stage.gathers_beyond.is_some_and(|limit| cost > limit);
        }
        let others =
            with_index.into_iter().filter(|other| INDEX_MARGIN * other.order.cost < cost).map(Self::finish);
        others.fold(
            JoinOrder { cost, ..self.order },
            |best, other| if other.cost < best.cost { other } else { best },
        )
    }

    /// What may come next.
    pub fn operations_due(&self) -> Vec<Operation> {
        let (template, is_connected) = (&self.instance.template, &self.is_connected);
        // Match first any part of the body that is not connected to the head. It leaves one row, and later it would be
        // matched for each row.
        let has_separate_part = self.atoms_due().any(|atom| !is_connected[atom]);
        let may_wait = |atom: usize| {
            is_connected[atom] && !template.data[atom].registers().iter().any(|&it| self.is_joined(it))
        };
        let atoms = self.atoms_due().filter(|&atom| !(has_separate_part && may_wait(atom)));
        let lookups = atoms.map(|atom| self.operation(atom));
        let is_ready = |&&it: &&usize| {
            self.instance.template.comparisons[it].sides.iter().flatten().all(|&side| self.is_known(side))
        };
        let is_last = |&it: &usize| template.comparisons[it].may_exceed_limits();
        let is_all_matched = self.atoms_left.is_empty() && self.comparisons_left.iter().all(is_last);
        let comparisons =
            self.comparisons_left.iter().filter(is_ready).filter(|it| is_all_matched || !is_last(it));
        let comparisons = comparisons.map(|&it| Operation::Compare(it));
        let mut due = Vec::from_iter(lookups.chain(comparisons));
        let urgency = due.iter().filter_map(|it| self.urgency(it)).min();
        due.retain(|it| has_separate_part || self.urgency(it) == urgency);
        due
    }

    /// The atoms that may come next.
    fn atoms_due(&self) -> impl Iterator<Item = usize> {
        let is_leading = |atom: &usize| *atom < self.instance.template.leading_atoms();
        let any_leading = self.atoms_left.iter().any(is_leading)
            || self.comparisons_left.iter().any(|&it| self.instance.template.is_leading_comparison(it));
        self.atoms_left.iter().copied().filter(move |atom| is_leading(atom) == any_leading)
    }

    /// The order in which to look `atom` up. A variable is a better key than a constant, which all rows share. The best is
    /// the variable in whose partition the rows are.
    pub fn access(&self, atom: usize) -> Access {
        let Atom { subject, object, .. } = self.instance.template.data[atom];
        let merit =
            |key| (self.is_joined(key), Some(key) == self.here && self.is_joined(key), self.is_known(key));
        (atom, if merit(object) > merit(subject) { Order::ByObject } else { Order::BySubject })
    }

    /// The look-up of `atom`, or the intersection that it is part of.
    ///
    /// A delta is never part of one. An intersection takes a hub's list to be long without counting it. So an old list would
    /// be chosen to propose, and be read again in every round.
    fn operation(&self, atom: usize) -> Operation {
        let data = &self.instance.template.data;
        let proposes = |(atom, order): Access| {
            let ([key, value], predicate) = (data[atom].ends(order), data[atom].predicate);
            let has_predicate = self.is_joined(predicate) || self.instance.is_fixed(predicate);
            let is_delta = self.delta_rule.ages[atom] == Age::Delta;
            (self.is_joined(key) && has_predicate && !self.is_known(value) && !is_delta).then_some(value)
        };
        let own = self.access(atom);
        let others = self.atoms_due().map(|other| self.access(other));
        let mut group: Vec<Access> =
            others.filter(|&other| proposes(own).is_some() && proposes(other) == proposes(own)).collect();
        let key = |&(atom, order): &Access| data[atom].ends(order)[0];
        let has_long_lists = |&(atom, order): &Access| {
            let (estimate, end) = (&self.estimates[atom], self.estimates[atom].ends[order as usize]);
            estimate.triples / end.keys * end.skew > self.execution.tuning.plain_matches_max
        };
        if group.iter().all(|access| key(access) == key(&own)) || !group.iter().all(has_long_lists) {
            return Operation::Lookup(own);
        }
        group.sort_by_key(|access| (Some(key(access)) != self.here, key(access)));
        Operation::Intersect(group)
    }

    /// What it would cost to ship the rows.
    fn shipping(&self) -> f64 {
        self.rows * if self.set_size < SET_SIZE_MIN { SHIP } else { SHIP / self.set_size + IN_SET }
    }

    /// Ships the rows. Duplicates then meet, and so do rows that differ only in the set variable.
    fn ship(&mut self) {
        self.order.cost += self.shipping();
        let (shipped, may_repeat) =
            (self.rows / if self.set_size < SET_SIZE_MIN { 1.0 } else { self.set_size }, self.may_repeat);
        if std::mem::take(&mut self.may_repeat) {
            self.rows = self.rows.min(self.distinct_rows());
        }
        if let Some(set) = self.set.and_then(|set| self.bound[set]) {
            let groups = (self.distinct_rows() / set.distinct).min(shipped).max(1.0);
            self.set_size = (self.rows / groups).max(1.0);
            self.order.peak_cells =
                self.order.peak_cells.max(if may_repeat { shipped + self.rows / 2.0 } else { 0.0 });
        }
    }

    /// Adds a stage for `operation`, and what it costs to get the rows there.
    pub fn arrive(&mut self, operation: Operation) {
        let data = &self.instance.template.data;
        let key = match &operation {
            Operation::Lookup((atom, order)) => {
                self.is_known(data[*atom].predicate).then(|| data[*atom].ends(*order)[0])
            }
            _ => None,
        };
        if matches!(operation, Operation::Compare(_)) {
            self.rows *= self.rules_per_row();
        }
        let is_local = key.is_some() && key == self.here;
        let gathers = self.may_repeat && 4.0 * self.distinct_rows() < self.rows;
        let may_gather = matches!(operation, Operation::Lookup(_))
            && self.atoms_left.len() > 1
            && self.instance.template.shape == Shape::Plain
            && !self.rows_are_alternatives();
        let may_collect = may_gather && !is_local && self.set.is_none();
        let collects = self.carried.iter().copied().find(|&it| may_collect && self.is_left_to_head(it));
        self.set = self.set.or(collects);
        let gathers_beyond = (may_gather && (self.may_repeat || collects.is_some()))
            .then(|| self.order.cost + GATHERING_MARGIN * self.shipping());
        self.order.stages.push(Stage {
            collects,
            gathers_beyond,
            operation,
            rows: self.rows,
            shipments: if is_local { 0.0 } else { self.rows },
            is_local,
            may_repeat: self.may_repeat,
            gathers,
        });
        if gathers || !is_local {
            self.ship();
        } else {
            self.order.cost += self.rows / self.set_size;
        }
        self.last_list = None;
    }

    fn then(mut self, operation: Operation) -> Self {
        self.arrive(operation.clone());
        match operation {
            Operation::SearchIndex(_) | Operation::Seek(..) => {
                unreachable!("an index is never the greedy choice")
            }
            Operation::Lookup(access) => self.look_up(access),
            Operation::Intersect(group) => self.intersect(&group),
            Operation::Compare(comparison) => {
                self.comparisons_left.retain(|&other| other != comparison);
                (self.rows, self.here) = (self.rows * COMPARISON_SELECTIVITY, None);
                self.project();
            }
        }
        self
    }

    pub fn look_up(&mut self, (atom, order): Access) {
        let data = self.instance.template.data[atom];
        let ([key, value], matches) = (data.ends(order), self.matches(atom));
        self.atoms_left.retain(|&other| other != atom);
        let is_open = |register| !self.is_joined(register) && !self.instance.is_fixed(register);
        let multiplies =
            data.registers().iter().any(|&register| is_open(register) && self.is_needed(register));
        if !self.is_known(key) {
            self.order.cost += self.estimates[atom].triples * SCAN;
        }
        let is_list = self.is_known(key) && self.is_only_for_head(atom, value);
        self.last_list = (is_list && self.atoms_left.is_empty()).then_some((value, matches));
        self.rows *= if multiplies { matches } else { matches.min(1.0) };
        if is_list && self.set.is_none() && self.last_list.is_none() {
            (self.set, self.set_size) = (Some(value), matches.max(1.0));
        }
        self.order.cost += if self.last_list.is_some() { 0.0 } else { self.rows / self.set_size };
        self.here = Some(key);
        self.bind(atom);
    }

    fn intersect(&mut self, group: &[Access]) {
        let mean = |&(atom, order): &Access| {
            self.matches(atom) / self.estimates[atom].ends[order as usize].skew.sqrt()
        };
        let fewest = group.iter().min_by(|a, b| mean(a).total_cmp(&mean(b))).expect("two atoms or more");
        let proposals = self.rows * mean(fewest);
        let hops = (group.len() - 1) as f64 + mean(fewest);
        self.order.cost += self.shipping() * hops;
        self.order.stages.last_mut().expect("it has been pushed").shipments += self.rows * hops;
        self.rows = proposals;
        self.bind(fewest.0);
        for &(atom, _) in group.iter().filter(|&access| access != fewest) {
            self.rows *= self.matches(atom).min(1.0);
        }
        self.atoms_left.retain(|atom| group.iter().all(|access| access.0 != *atom));
        self.here = None;
        self.project();
    }
}
