//! The rows of a join order that is being built: which variables they have and must keep, and how many they are.

use tessera_store::Order;

use super::search::Search;
use crate::plan::{
    instance::Source,
    template::{Atom, Register},
};

/// What is expected of a bound variable.
#[derive(Clone, Copy)]
pub(super) struct TermCounts {
    /// How many terms it was drawn from.
    domain: f64,
    /// How many of those the rows have.
    pub distinct: f64,
}

impl Search<'_> {
    pub fn is_joined(&self, register: Register) -> bool {
        self.bound[register].is_some()
    }

    /// Whether a look-up can have the register's value, if need be from the table.
    pub fn is_known(&self, register: Register) -> bool {
        self.is_joined(register) || self.instance.sources[register] != Source::Data
    }

    pub fn is_needed_by_body(&self, register: Register) -> bool {
        let template = &self.instance.template;
        let is_undecided =
            |registers: [Register; 2]| registers.iter().any(|&it| it != register && !self.is_known(it));
        self.atoms_left.iter().any(|&atom| template.data[atom].registers().contains(&register))
            || self
                .comparisons_left
                .iter()
                .any(|&it| template.comparisons[it].sides.contains(&Some(register)))
            || template
                .conditions
                .iter()
                .any(|it| it.registers().contains(&register) && is_undecided(it.registers()))
    }

    pub fn is_needed(&self, register: Register) -> bool {
        self.is_needed_by_body(register)
            || self.instance.is_column(register)
            || self.instance.template.concluded().any(|it| it == register)
    }

    /// Whether one end of `atom` gives values that only the head uses.
    pub fn is_only_for_head(&self, atom: usize, value: Register) -> bool {
        let template = &self.instance.template;
        !self.is_known(value)
            && self.is_left_to_head(value)
            && template.data[atom].registers().iter().filter(|&&register| register == value).count() == 1
            && template.conditions.iter().all(|condition| !condition.registers().contains(&value))
    }

    /// Whether one end of `atom` gives values of which only the extremes are needed.
    pub fn is_only_compared(&self, atom: usize, value: Register) -> bool {
        let template = &self.instance.template;
        let mut comparisons = template.comparisons.iter().filter(|it| it.sides.contains(&Some(value)));
        comparisons.next().is_some_and(|it| it.deciding(value).is_some())
            && comparisons.next().is_none()
            && template.concluded().all(|it| it != value)
            && (0..template.data.len())
                .all(|it| it == atom || !template.data[it].registers().contains(&value))
    }

    /// Whether all that still needs the variable is one end of the head.
    pub fn is_left_to_head(&self, variable: Register) -> bool {
        let is_one_end = |head: &Atom| (head.subject == variable) != (head.object == variable);
        self.instance.sources[variable] == Source::Data
            && !self.is_needed_by_body(variable)
            && self.instance.template.read_by_tail().all(|read| read != variable)
            && matches!(&self.instance.template.head[..], [head] if is_one_end(head) && head.predicate != variable)
    }

    /// Whether the rows are alternative ways to one known conclusion. The first that succeeds makes the others needless, but
    /// only if they have not been shipped.
    pub fn rows_are_alternatives(&self) -> bool {
        let head = || self.instance.template.concluded();
        head().all(|it| self.is_known(it))
            && self.carried.iter().any(|&carried| head().all(|it| it != carried))
    }

    /// How many matches `atom` is expected to have for one row.
    pub fn matches(&self, atom: usize) -> f64 {
        let (estimate, data) = (&self.estimates[atom], self.instance.template.data[atom]);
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

    pub fn distinct_rows(&self) -> f64 {
        self.carried
            .iter()
            .filter_map(|&register| self.bound[register])
            .map(|values| values.distinct)
            .product()
    }

    /// How many of the rules that share the template a row may still match. Each of them makes its own tests on values.
    pub fn rules_per_row(&self) -> f64 {
        let columns = Vec::from_iter(self.carried.iter().copied().filter(|&it| self.instance.is_column(it)));
        (self.instance.rules.len() as f64 / self.instance.distinct(columns)).max(1.0)
    }

    pub fn bind(&mut self, atom: usize) {
        let (estimate, data) = (&self.estimates[atom], self.instance.template.data[atom]);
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
        // The trigger yields a row for each key even if nothing uses the key, and those rows may be alike.
        self.may_repeat |= self.order.stages.is_empty()
            && self.here.is_some_and(|key| !self.instance.is_fixed(key) && !self.is_needed(key));
        let rows = self.rows.max(1.0);
        self.bound.iter_mut().flatten().for_each(|values| values.distinct = values.distinct.min(rows));
    }

    pub fn project(&mut self) {
        let carried = std::mem::take(&mut self.carried);
        self.carried = carried.iter().copied().filter(|&register| self.is_needed(register)).collect();
        self.may_repeat |= self.carried.len() < carried.len();
    }
}
