//! Chooses the order in which a variant joins its atoms, by estimated cost.
//!
//! From each possible start it goes on greedily with the atom that leaves the fewest rows, and the cheapest outcome
//! wins. Four things shape the cost:
//! - A look-up by the term whose partition the row is in needs no message. Any other is several times dearer.
//! - A variable that nothing later uses is projected away, and rows that then look alike become one.
//! - Rows that differ only in a variable of the head travel as one, with a set of values.
//! - If several atoms constrain the next variable, the body has a cycle. Then each row takes its values from the atom that
//!   has the fewest for it, and the others check them, which keeps the work within the worst-case size of the result.
//!
//! The arithmetic is exactly rounded, so all workers come to the same order.

use tessera_store::Order;

use super::{
    estimate::Estimate,
    form::{Atom, Register, Shape},
    instance::{Instance, Source, Variant},
};
use crate::store::Age;

/// Costs, in units of one look-up that needs no message.
const SCAN: f64 = 0.3;
const SHIP: f64 = 5.0;
const DERIVE: f64 = 3.0;
/// For a triple that is derived as part of a set, or a value that is shipped as part of one.
const IN_SET: f64 = 0.2;
/// Smaller sets are shipped value by value.
const SET_SIZE_MIN: f64 = 4.0;
/// Estimates of how many rows are alike can be wrong by any factor. So rows that may be are gathered if what is left
/// to do costs this many times more than that.
const GATHERING_MARGIN: f64 = 8.0;
/// The share of rows that a test on values is supposed to let through.
const COMPARISON_SELECTIVITY: f64 = 0.3;
/// How many times cheaper a plan must seem in order to start from something other than the delta, whose cost is
/// known best: with and without measured degrees.
const MARGINS: [f64; 2] = [1.5, 16.0];
/// The atoms that are tried as a start: the delta, and this many of the smallest.
const STARTS_MAX: usize = 8;
/// A long body gets fewer, so that their number times its atoms stays within this.
const START_ATOMS_MAX: usize = 96;

/// An atom, and the order in which it is read.
pub(super) type Access = (usize, Order);

#[derive(Clone, Debug)]
pub(super) enum Operation {
    Lookup(Access),
    /// Atoms that each have one end bound, and the same variable at the other.
    Intersect(Vec<Access>),
    /// The comparison at this position.
    Compare(usize),
}

impl Operation {
    pub fn atoms(&self) -> &[Access] {
        match self {
            Self::Lookup(access) => std::slice::from_ref(access),
            Self::Intersect(group) => group,
            Self::Compare(_) => &[],
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Stage {
    pub operation: Operation,
    /// How many rows are expected to come to it.
    pub rows: f64,
    /// How many it is expected to ship, unless its atoms are broadcast.
    pub shipments: f64,
    pub is_local: bool,
    /// Whether a variable has been projected away since rows were last shipped.
    pub may_repeat: bool,
    /// Whether so many rows are expected to be alike that they should be gathered even if the look-up is local.
    pub gathers: bool,
    /// The variable that becomes the set variable here, since only the head needs it from now on.
    pub collects: Option<Register>,
    /// If rows may be alike: beyond what cost of the whole order they are gathered, whatever the estimates say of that.
    gathers_beyond: Option<f64>,
}

#[derive(Clone, Debug)]
pub(super) struct JoinOrder {
    pub start: Access,
    pub stages: Vec<Stage>,
    /// The most cells that rows with a set variable are expected to take, where duplicates should meet.
    pub peak_cells: f64,
    cost: f64,
}

/// `None` if there is no data atom. A cycle is joined like any other body if a key has at most `plain_matches_max`.
pub(super) fn choose(
    instance: &Instance,
    variant: &Variant,
    estimates: &[Estimate],
    plain_matches_max: f64,
) -> Option<JoinOrder> {
    let (form, mut starts) = (&instance.form, Vec::from_iter(0..instance.form.leading_atoms()));
    let matches =
        |atom: &usize| estimates[*atom].ends.iter().fold(estimates[*atom].triples, |n, end| n * end.share);
    starts.sort_by(|a, b| {
        (Some(*a) != variant.delta).cmp(&(Some(*b) != variant.delta)).then(matches(a).total_cmp(&matches(b)))
    });
    starts.truncate(1 + (START_ATOMS_MAX / form.data.len().max(1)).clamp(1, STARTS_MAX));
    if variant.starts_with_delta || matches!(form.shape, Shape::Chain { .. }) {
        starts.retain(|&atom| atom == variant.delta.unwrap_or(0));
    }
    let is_all_new = variant.delta.is_none_or(|delta| variant.ages[delta] == Age::All);
    let mut best: Option<JoinOrder> = None;
    for atom in starts {
        let margin = if is_all_new || Some(atom) == variant.delta {
            1.0
        } else {
            MARGINS[usize::from(estimates.len() <= 2)]
        };
        for order in start_orders(instance, form.data[atom]) {
            let mut found =
                Search::start((instance, variant), estimates, plain_matches_max, (atom, order)).finish();
            found.cost *= margin;
            best = best.filter(|best| best.cost <= found.cost).or(Some(found));
        }
    }
    best
}

/// An atom is read under its constants if it has any, so that it costs only its matches. The exception is a schema's
/// table of objects in a join: such rules are few, and so can afford to scan in order to stay where the subjects are.
fn start_orders(instance: &Instance, atom: Atom) -> Vec<Order> {
    let form = &instance.form;
    let is_listed =
        |register| instance.is_column(register) && (form.schema.is_empty() || form.data.len() == 1);
    match () {
        () if instance.is_fixed(atom.subject) => vec![Order::BySubject],
        () if instance.is_fixed(atom.object) => vec![Order::ByObject],
        () if is_listed(atom.subject) => vec![Order::BySubject],
        () if is_listed(atom.object) => vec![Order::ByObject],
        () => vec![Order::BySubject, Order::ByObject],
    }
}

/// What is expected of a bound variable.
#[derive(Clone, Copy)]
struct TermCounts {
    /// How many terms it was drawn from.
    domain: f64,
    /// How many of those the rows have.
    distinct: f64,
}

/// A join order that is being built.
#[derive(Clone)]
struct Search<'a> {
    instance: &'a Instance,
    variant: &'a Variant,
    estimates: &'a [Estimate],
    plain_matches_max: f64,
    order: JoinOrder,
    atoms_left: Vec<usize>,
    comparisons_left: Vec<usize>,
    /// The set variable, and how many of its values the steps treat at once.
    set: Option<Register>,
    set_size: f64,
    bound: Vec<Option<TermCounts>>,
    /// The variables that rows carry.
    carried: Vec<Register>,
    may_repeat: bool,
    /// The variable in whose partition the rows are.
    here: Option<Register>,
    rows: f64,
    /// If the last look-up gives values that only the head uses: their variable, and how many there are for a row.
    factor: Option<(Register, f64)>,
}

impl<'a> Search<'a> {
    fn start(
        (instance, variant): (&'a Instance, &'a Variant),
        estimates: &'a [Estimate],
        plain_matches_max: f64,
        start: Access,
    ) -> Self {
        let ((atom, order), form) = (start, &instance.form);
        let [key, value] = form.data[atom].ends(order);
        let mut search = Self {
            instance,
            variant,
            estimates,
            plain_matches_max,
            order: JoinOrder { start, stages: Vec::new(), peak_cells: 0.0, cost: 0.0 },
            atoms_left: (0..form.data.len()).filter(|&other| other != atom).collect(),
            comparisons_left: (0..form.comparisons.len()).collect(),
            set: None,
            set_size: 1.0,
            bound: vec![None; instance.sources.len()],
            carried: Vec::new(),
            may_repeat: false,
            here: Some(key),
            rows: 1.0,
            factor: None,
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

    fn finish(mut self) -> JoinOrder {
        let (form, is_connected) = (&self.instance.form, self.instance.connected_to_head());
        loop {
            // A part of the body that only needs a match leaves one row. Later it would be matched for each row of the rest.
            let has_separate_part = self.atoms_due().any(|atom| !is_connected[atom]);
            let may_wait = |atom: usize| {
                is_connected[atom] && !form.data[atom].registers().iter().any(|&it| self.is_joined(it))
            };
            let atoms = self.atoms_due().filter(|&atom| !(has_separate_part && may_wait(atom)));
            let lookups = atoms.map(|atom| self.operation(atom));
            let is_ready = |&&it: &&usize| {
                self.instance.form.comparisons[it].sides.iter().flatten().all(|&side| self.is_known(side))
            };
            let comparisons = self.comparisons_left.iter().filter(is_ready).map(|&it| Operation::Compare(it));
            let outcomes = lookups.chain(comparisons).map(|operation| self.clone().then(operation));
            let outlook = |search: &Self| {
                search.order.cost + search.shipping() * (search.distinct_rows() / search.rows).min(1.0)
            };
            match outcomes.min_by(|a, b| outlook(a).total_cmp(&outlook(b))) {
                Some(best) => self = best,
                None => break,
            }
        }
        let head = self.instance.form.head.first();
        let sets = [self.factor, self.set.map(|set| (set, self.set_size))].into_iter().flatten();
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
        JoinOrder { cost, ..self.order }
    }

    /// The atoms that may come next.
    fn atoms_due(&self) -> impl Iterator<Item = usize> {
        let is_leading = |atom: &usize| *atom < self.instance.form.leading_atoms();
        let any_leading = self.atoms_left.iter().any(is_leading);
        self.atoms_left.iter().copied().filter(move |atom| is_leading(atom) == any_leading)
    }

    fn is_joined(&self, register: Register) -> bool {
        self.bound[register].is_some()
    }

    /// Whether a look-up can have the register's value, if need be from the table.
    fn is_known(&self, register: Register) -> bool {
        self.is_joined(register) || self.instance.sources[register] != Source::Data
    }

    fn is_needed_by_body(&self, register: Register) -> bool {
        let form = &self.instance.form;
        let is_undecided =
            |registers: [Register; 2]| registers.iter().any(|&it| it != register && !self.is_known(it));
        self.atoms_left.iter().any(|&atom| form.data[atom].registers().contains(&register))
            || self.comparisons_left.iter().any(|&it| form.comparisons[it].sides.contains(&Some(register)))
            || form
                .conditions
                .iter()
                .any(|it| it.registers().contains(&register) && is_undecided(it.registers()))
    }

    fn is_needed(&self, register: Register) -> bool {
        self.is_needed_by_body(register)
            || self.instance.is_column(register)
            || self.instance.form.head.iter().any(|atom| atom.registers().contains(&register))
    }

    /// Whether one end of `atom` gives values that only the head uses.
    fn is_only_for_head(&self, atom: usize, value: Register) -> bool {
        let form = &self.instance.form;
        !self.is_known(value)
            && self.is_left_to_head(value)
            && form.data[atom].registers().iter().filter(|&&register| register == value).count() == 1
            && form.conditions.iter().all(|condition| !condition.registers().contains(&value))
    }

    /// Whether all that still needs the variable is one end of the head.
    fn is_left_to_head(&self, variable: Register) -> bool {
        let is_one_end = |head: &Atom| (head.subject == variable) != (head.object == variable);
        self.instance.sources[variable] == Source::Data
            && !self.is_needed_by_body(variable)
            && matches!(&self.instance.form.head[..], [head] if is_one_end(head) && head.predicate != variable)
    }

    /// Whether the head is known, and the rows are alternative ways to it. The first that succeeds then spares the
    /// others, unless they have been shipped.
    fn rows_are_alternatives(&self) -> bool {
        let head = || self.instance.form.head.iter().flat_map(|atom| atom.registers());
        head().all(|it| self.is_known(it))
            && self.carried.iter().any(|&carried| head().all(|it| it != carried))
    }

    /// Better by a variable than by a constant, which all rows would share, and better here than elsewhere.
    fn access(&self, atom: usize) -> Access {
        let Atom { subject, object, .. } = self.instance.form.data[atom];
        let merit =
            |key| (self.is_joined(key), Some(key) == self.here && self.is_joined(key), self.is_known(key));
        (atom, if merit(object) > merit(subject) { Order::ByObject } else { Order::BySubject })
    }

    /// How many matches `atom` is expected to have for one row.
    fn matches(&self, atom: usize) -> f64 {
        let (estimate, data) = (&self.estimates[atom], self.instance.form.data[atom]);
        let mut matches =
            estimate.triples / if self.is_joined(data.predicate) { estimate.predicates } else { 1.0 };
        let mut columns: Vec<Register> =
            self.carried.iter().copied().filter(|&it| self.instance.is_column(it)).collect();
        let (rows_before, mut combinations) = (self.instance.distinct(columns.clone()), 1.0);
        let mut enter = |register, terms: f64| {
            if self.instance.is_column(register) && !columns.contains(&register) {
                columns.push(register);
                combinations *= terms.max(self.instance.distinct(vec![register]));
            }
        };
        enter(data.predicate, 1.0);
        for (end, [this, other]) in
            estimate.ends.iter().zip([Order::BySubject, Order::ByObject].map(|it| data.ends(it)))
        {
            matches *= end.share;
            match self.bound[this] {
                Some(values) if self.is_known(other) => matches /= end.keys.max(values.domain),
                // Frequent terms are often frequent on both sides of a join.
                Some(values) => matches *= end.skew.sqrt() / end.keys.max(values.domain),
                None => enter(this, if end.is_measured { end.keys } else { 1.0 }),
            }
        }
        columns.sort_unstable();
        matches *= (self.instance.distinct(columns) / rows_before / combinations).min(1.0);
        // Two terms that one path connects are far more likely to be connected by another.
        if self.is_joined(data.subject) && self.is_joined(data.object) { matches.sqrt() } else { matches }
    }

    /// The look-up of `atom`, or the intersection that it is part of. A delta is never part of one. Under a hub it is not
    /// counted but taken to be long, so an old list would propose, and be read again in every round.
    fn operation(&self, atom: usize) -> Operation {
        let data = &self.instance.form.data;
        let proposes = |(atom, order): Access| {
            let ([key, value], predicate) = (data[atom].ends(order), data[atom].predicate);
            let has_predicate = self.is_joined(predicate) || self.instance.is_fixed(predicate);
            let is_delta = self.variant.ages[atom] == Age::Delta;
            (self.is_joined(key) && has_predicate && !self.is_known(value) && !is_delta).then_some(value)
        };
        let own = self.access(atom);
        let others = self.atoms_due().map(|other| self.access(other));
        let mut group: Vec<Access> =
            others.filter(|&other| proposes(own).is_some() && proposes(other) == proposes(own)).collect();
        let key = |&(atom, order): &Access| data[atom].ends(order)[0];
        let has_long_lists = |&(atom, order): &Access| {
            let (estimate, end) = (&self.estimates[atom], self.estimates[atom].ends[order as usize]);
            estimate.triples / end.keys * end.skew > self.plain_matches_max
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

    fn distinct_rows(&self) -> f64 {
        self.carried
            .iter()
            .filter_map(|&register| self.bound[register])
            .map(|values| values.distinct)
            .product()
    }

    /// For how many of the rules that share the form a row may still be. Each has its own tests on values.
    fn rules_per_row(&self) -> f64 {
        let columns = Vec::from_iter(self.carried.iter().copied().filter(|&it| self.instance.is_column(it)));
        (self.instance.rules.len() as f64 / self.instance.distinct(columns)).max(1.0)
    }

    fn then(mut self, operation: Operation) -> Self {
        let data = &self.instance.form.data;
        let key = match &operation {
            Operation::Lookup((atom, order)) => {
                self.is_known(data[*atom].predicate).then(|| data[*atom].ends(*order)[0])
            }
            Operation::Intersect(_) | Operation::Compare(_) => None,
        };
        if matches!(operation, Operation::Compare(_)) {
            self.rows *= self.rules_per_row();
        }
        let is_local = key.is_some() && key == self.here;
        let gathers = self.may_repeat && 4.0 * self.distinct_rows() < self.rows;
        let may_gather = matches!(operation, Operation::Lookup(_))
            && self.atoms_left.len() > 1
            && self.instance.form.shape == Shape::Plain
            && !self.rows_are_alternatives();
        let may_collect = may_gather && !is_local && self.set.is_none();
        let collects = self.carried.iter().copied().find(|&it| may_collect && self.is_left_to_head(it));
        self.set = self.set.or(collects);
        let gathers_beyond = (may_gather && (self.may_repeat || collects.is_some()))
            .then(|| self.order.cost + GATHERING_MARGIN * self.shipping());
        self.order.stages.push(Stage {
            collects,
            gathers_beyond,
            operation: operation.clone(),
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
        self.factor = None;
        match operation {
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

    fn look_up(&mut self, (atom, order): Access) {
        let data = self.instance.form.data[atom];
        let ([key, value], matches) = (data.ends(order), self.matches(atom));
        self.atoms_left.retain(|&other| other != atom);
        let is_open = |register| !self.is_joined(register) && !self.instance.is_fixed(register);
        let multiplies =
            data.registers().iter().any(|&register| is_open(register) && self.is_needed(register));
        if !self.is_known(key) {
            self.order.cost += self.estimates[atom].triples * SCAN;
        }
        let is_list = self.is_known(key) && self.is_only_for_head(atom, value);
        self.factor = (is_list && self.atoms_left.is_empty()).then_some((value, matches));
        self.rows *= if multiplies { matches } else { matches.min(1.0) };
        if is_list && self.set.is_none() && self.factor.is_none() {
            (self.set, self.set_size) = (Some(value), matches.max(1.0));
        }
        self.order.cost += if self.factor.is_some() { 0.0 } else { self.rows / self.set_size };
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

    fn bind(&mut self, atom: usize) {
        let (estimate, data) = (&self.estimates[atom], self.instance.form.data[atom]);
        let domains = [estimate.ends[0].keys, estimate.predicates, estimate.ends[1].keys];
        self.project();
        for (register, domain) in data.registers().into_iter().zip(domains) {
            if !self.instance.is_fixed(register) {
                let distinct = domain.min(estimate.triples);
                let is_new = !self.is_joined(register);
                let values = self.bound[register].get_or_insert(TermCounts { domain, distinct });
                values.distinct = values.distinct.min(distinct);
                self.carried.extend((is_new && self.is_needed(register)).then_some(register));
            }
        }
        self.carried.sort_unstable();
        // A start's key that nothing uses is still read term by term.
        self.may_repeat |= self.order.stages.is_empty()
            && self.here.is_some_and(|key| !self.instance.is_fixed(key) && !self.is_needed(key));
        let rows = self.rows.max(1.0);
        self.bound.iter_mut().flatten().for_each(|values| values.distinct = values.distinct.min(rows));
    }

    fn project(&mut self) {
        let carried = std::mem::take(&mut self.carried);
        self.carried = carried.iter().copied().filter(|&register| self.is_needed(register)).collect();
        self.may_repeat |= self.carried.len() < carried.len();
    }
}
