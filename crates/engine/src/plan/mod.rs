//! Turns rules into plans, and keeps them in step with the schema. Does no I/O.
//!
//! A rule's body splits into *schema atoms*, whose matches every worker works out from its mirror as a
//! [`Table`], and *data atoms*, which are joined where they lie. A row of the table is *settled* once it has
//! met all triples: from then on it only needs to meet each delta. A fresh row, or any row of a rule whose
//! constant was renamed, gets a plan over everything. So does a rule whose schema outgrows the memory, and which is
//! *unmirrored* for the rest of the job: all its atoms are then data atoms.
//!
//! Built-in rules get no special treatment. Every worker has the same mirror, and so makes the same plans.

mod compile;
mod pace;
mod shape;
mod table;

use std::collections::{BTreeMap, BTreeSet};

use tessera_rdf::Terms;
use tessera_rules::{RuleSet, SAME_AS};
use tessera_store::Id;

pub(crate) use self::{
    compile::{Age, Plan, Probe, Side, Step},
    pace::Pace,
};
use self::{
    compile::{Gait, Instance},
    shape::{Form, Shape},
    table::Table,
};
use crate::mirror::{Mirror, Scope};

/// The terms that the rules mention.
#[derive(Debug, Default)]
pub(crate) struct Constants<'a> {
    texts: Vec<&'a str>,
    positions: BTreeMap<&'a str, usize>,
    /// The representative of each.
    pub ids: Vec<Id>,
}

impl<'a> Constants<'a> {
    pub fn terms(&self) -> Terms {
        let mut terms = Terms::default();
        self.texts.iter().for_each(|text| terms.push(text.as_bytes()));
        terms
    }

    fn position(&mut self, text: &'a str) -> usize {
        *self.positions.entry(text).or_insert_with(|| {
            self.texts.push(text);
            self.texts.len() - 1
        })
    }
}

/// One rule, as it stands with the present schema.
#[derive(Debug)]
struct Planned {
    form: Form,
    /// The registers that `table` was made with: nothing for the variables, then the constants.
    registers: Vec<Id>,
    table: Table,
    /// The rows of `table` that are not settled.
    fresh: Table,
    plans: Vec<Plan>,
}

/// The plans for the next round.
#[derive(Debug)]
pub(crate) struct Program<'a> {
    pub constants: Constants<'a>,
    equality: bool,
    rules: Vec<Planned>,
    /// The revision of the mirror that the tables come from.
    revision: Option<u64>,
    /// Whether transitive chains leap.
    leaps: bool,
}

impl<'a> Program<'a> {
    pub fn new(rules: &'a RuleSet) -> Self {
        let mut constants = Constants::default();
        constants.position(SAME_AS);
        let planned = |rule| Planned {
            form: Form::new(rule, rules.equality, &mut constants),
            registers: Vec::new(),
            table: Table::new(),
            fresh: Table::new(),
            plans: Vec::new(),
        };
        let planned = rules.rules.iter().map(planned).collect();
        Self { constants, equality: rules.equality, rules: planned, revision: None, leaps: false }
    }

    /// The predicate that merges cliques, if any does.
    pub fn same_as(&self) -> Option<Id> {
        self.equality.then(|| self.constants.ids[0])
    }

    /// The plans of each rule.
    pub fn plans(&self) -> impl Iterator<Item = (usize, &Plan)> {
        self.rules
            .iter()
            .enumerate()
            .flat_map(|(rule, planned)| planned.plans.iter().map(move |plan| (rule, plan)))
    }

    /// The rules whose schema is not mirrored.
    pub fn unmirrored(&self) -> impl Iterator<Item = usize> {
        (0..self.rules.len()).filter(|&rule| self.rules[rule].form.unmirrored.is_some())
    }

    pub fn mirror_scope(&self) -> Scope {
        let mut scope = Scope::default();
        for Planned { form, .. } in &self.rules {
            scope.schema.extend(form.topics(&form.registers(&self.constants.ids)));
        }
        scope.of_hubs = self.plans().flat_map(|(_, plan)| plan.asked_of_hubs()).collect();
        scope
    }

    /// Plans for a closure in which all rules but the `unsettled` have met every triple outside the delta.
    pub fn resume(&mut self, mirror: &Mirror, unsettled: &[usize]) {
        self.replan(mirror, false);
        for &rule in unsettled {
            self.rules[rule].registers.clear();
            self.rules[rule].table.clear();
        }
        self.revision = None;
        self.replan(mirror, false);
    }

    /// Takes the last plans as carried out, and makes the next. Returns the rules that have fresh rows.
    pub fn replan(&mut self, mirror: &Mirror, leaps: bool) -> Vec<usize> {
        let schema_changed = self.revision.replace(mirror.revision) != Some(mirror.revision);
        let mut stale = Vec::new();
        for rule in &mut self.rules {
            let had_fresh_rows = !std::mem::take(&mut rule.fresh).is_empty();
            let registers = rule.form.registers(&self.constants.ids);
            let renamed = registers != rule.registers;
            let mut changed = renamed;
            if renamed || schema_changed {
                let table = table::evaluate(&rule.form, &registers, mirror).unwrap_or_else(|| {
                    rule.form.unmirror();
                    rule.table.clear();
                    Table::from([registers.as_slice().into()])
                });
                rule.fresh = if renamed { table.clone() } else { &table - &rule.table };
                changed |= table != rule.table;
                (rule.table, rule.registers) = (table, registers);
            }
            stale.push(had_fresh_rows || changed);
        }

        let chains = Chains::of(&self.rules);
        let any_stale = std::mem::replace(&mut self.leaps, leaps) != leaps || stale.contains(&true);
        for (rule, stale) in self.rules.iter_mut().zip(stale) {
            // How one chain is best run depends on the others.
            if stale || (any_stale && matches!(rule.form.shape, Shape::Chain { .. })) {
                rule.plans = rule.compile(&chains, leaps);
            }
        }
        (0..self.rules.len()).filter(|&rule| !self.rules[rule].fresh.is_empty()).collect()
    }
}

impl Planned {
    fn compile(&self, chains: &Chains, leaps: bool) -> Vec<Plan> {
        let mut plans = Vec::new();
        for (rows, settled) in [(&(&self.table - &self.fresh), true), (&self.fresh, false)] {
            if let Shape::Chain { carried, along } = self.form.shape {
                // Each pair of predicates gets plans of its own, since only some pairs can be run linearly.
                for row in rows {
                    let gait = match chains.is_linear(row[carried], row[along]) {
                        true if leaps && row[carried] == row[along] => Gait::Leap,
                        true => Gait::Step,
                        false => Gait::Plain,
                    };
                    plans.extend(Instance::of_row(&self.form, row, gait).plans(settled));
                }
            } else if !rows.is_empty() {
                plans.extend(Instance::of_table(&self.form, &self.registers, rows).plans(settled));
            }
        }
        plans
    }
}

/// For each predicate, those along which some [`Shape::Chain`] carries it.
struct Chains(BTreeMap<Id, BTreeSet<Id>>);

impl Chains {
    fn of(rules: &[Planned]) -> Self {
        let mut chains = BTreeMap::<Id, BTreeSet<Id>>::new();
        // Nobody knows what an unmirrored chain carries, so then none counts as linear.
        if rules.iter().any(|rule| matches!(rule.form.unmirrored, Some(Shape::Chain { .. }))) {
            return Self(chains);
        }
        for rule in rules {
            if let Shape::Chain { carried, along } = rule.form.shape {
                rule.table
                    .iter()
                    .for_each(|row| _ = chains.entry(row[carried]).or_default().insert(row[along]));
            }
        }
        Self(chains)
    }

    /// Whether the chain may ignore its own output.
    ///
    /// It may if `along` is transitive: whatever a triple that was carried from `y` to `z` could reach, the
    /// triple at `y` reaches too. One flag tells such triples apart, so there must be no second chain that
    /// could be meant. Chains are only ever added or renamed, so a flag never changes its meaning.
    fn is_linear(&self, carried: Id, along: Id) -> bool {
        self.0.get(&carried).is_some_and(|others| others.len() == 1)
            && self.0.get(&along).is_some_and(|others| others.contains(&along))
    }
}
