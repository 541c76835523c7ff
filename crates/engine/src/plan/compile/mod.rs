//! Turns a join order into a plan: adds the table and the tests, and works out what each step must keep.

mod analysis;

use tessera_rdf::Kind;
use tessera_store::{Flags, Id};

use self::analysis::{
    Registers, enough, grouping, mark_factor, mark_needs, mark_per_key, mark_set, mark_shared_key,
};
use super::{
    form::{Condition, Register, Shape},
    instance::{Instance, Source, Strategy, Variant},
    order::{Access, IndexedStar, JoinOrder, Operation, Stage},
    steps::{Action, Grouping, Plan, Probe, Step, Trigger},
};
use crate::store::Age;

/// If the table gives a row more predicates than this, it is cheaper to read a key's triples under any predicate.
const PREDICATES_TRIED_MAX: f64 = 8.0;

pub(super) fn compile(instance: &Instance, variant: &Variant, order: Option<&JoinOrder>) -> Plan {
    let (form, mut compiler) = (&instance.form, Compiler::new(instance, variant));
    let mut trigger = order.map(|order| compiler.trigger(order.start));
    let (mut leading_steps, mut collected) = (0, None);
    for stage in order.iter().flat_map(|order| &order.stages) {
        compiler.stage(stage);
        collected = collected.or(stage.collects.map(|variable| (compiler.steps.len() - 1, variable)));
        if stage.operation.atoms().iter().any(|&(atom, _)| atom < form.leading_atoms()) {
            leading_steps = compiler.steps.len();
        }
    }
    let (rule, tested) = (form.rule_register(), form.conditions.iter().flat_map(|it| it.registers()));
    compiler.consult_table(form.concluded().chain([rule]).chain(tested));
    if !form.columns.is_empty() {
        compiler.push(Action::MakeTuple { columns: form.columns.clone(), rule }).may_repeat = true;
    }

    let concluded = form.head.iter().flat_map(|atom| atom.registers()).chain([rule]).collect();
    let mut steps = compiler.steps;
    let needed = mark_needs(&mut steps, concluded, instance);
    let factor = mark_factor(&mut steps, instance);
    let (mut set, mut leapfrog_step) = (None, None);
    if let Some(trigger) = &mut trigger {
        trigger.grouping = grouping(&trigger.probe, &steps, &needed[0], instance);
        trigger.enough = enough(vec![trigger.probe.registers[2]], 0, &steps, &needed);
        match form.shape {
            Shape::SharedKey { first, .. } => mark_shared_key(first, trigger, &mut steps, leading_steps),
            _ => set = mark_set(trigger, collected, &mut steps, instance),
        }
        leapfrog_step = mark_per_key(&mut steps, &trigger.probe, instance);
    }
    let star = order.iter().flat_map(|order| &order.stages).find_map(|stage| match &stage.operation {
        Operation::SearchIndex(star) => Some(star),
        _ => None,
    });
    let outputs = steps.iter().find_map(|step| match &step.action {
        Action::SearchIndex { outputs, .. } => Some(outputs.clone()),
        _ => None,
    });
    let index_builder = star
        .zip(outputs)
        .map(|(star, outputs)| Compiler::new(instance, variant).index_builder(star, outputs).into());
    Plan {
        index_builder,
        head: form.head.clone(),
        factor,
        set,
        leapfrog_step,
        doubles: variant.doubles,
        ..without_head(instance, trigger, steps)
    }
}

fn without_head(instance: &Instance, trigger: Option<Trigger>, steps: Vec<Step>) -> Plan {
    Plan {
        registers: instance.rows[0].iter().copied().chain([Id::MIN; 2]).collect(),
        trigger,
        steps,
        index_builder: None,
        head: Vec::new(),
        head_flags: if instance.strategy == Strategy::Plain { Flags::DIRECT } else { Flags::NONE },
        factor: None,
        set: None,
        slices: 0.0,
        leapfrog_step: None,
        rules: instance.rules.clone(),
        rule: instance.form.rule_register(),
        doubles: false,
        wanted: Vec::new(),
    }
}

struct Compiler<'a> {
    instance: &'a Instance,
    variant: &'a Variant,
    steps: Vec<Step>,
    bound: Registers,
    /// The bound columns that are known to occur together in a row of the table.
    checked_columns: Registers,
    /// Those that are yet to be tested.
    conditions: Vec<Condition>,
}

impl<'a> Compiler<'a> {
    fn new(instance: &'a Instance, variant: &'a Variant) -> Self {
        let compared: Registers =
            instance.form.comparisons.iter().flat_map(|it| it.sides).flatten().collect();
        let are_literals = compared.into_iter().map(|register| Condition::Kind(register, Kind::Literal));
        Self {
            instance,
            variant,
            steps: Vec::new(),
            bound: (0..instance.sources.len()).filter(|&register| instance.is_fixed(register)).collect(),
            checked_columns: Registers::new(),
            conditions: instance.form.conditions.iter().copied().chain(are_literals).collect(),
        }
    }

    fn index_builder(mut self, star: &IndexedStar, outputs: Vec<Register>) -> Plan {
        let trigger = self.trigger(star.atoms[0]);
        for &access in &star.atoms[1..] {
            let probe = self.probe(access);
            self.push(Action::Lookup(probe));
        }
        self.consult_table([]);
        let texts = self.compared(star).filter(|it| outputs.contains(it)).collect();
        self.push(Action::AddToIndex { key: star.key.clone(), outputs }).texts = texts;
        mark_needs(&mut self.steps, Registers::new(), self.instance);
        without_head(self.instance, Some(trigger), self.steps)
    }

    fn compared(&self, star: &IndexedStar) -> impl Iterator<Item = Register> + use<> {
        let sides = star.comparisons.iter().flat_map(|&it| self.instance.form.comparisons[it].sides);
        Registers::from_iter(sides.flatten()).into_iter()
    }

    fn trigger(&mut self, start: Access) -> Trigger {
        let probe = self.probe(start);
        let [predicate, key, _] = probe.registers;
        let is_keyed = self.instance.sources[key] != Source::Data;
        // Reading only what the table lists has checked one column.
        self.checked_columns
            .extend([key, predicate].into_iter().find(|&register| self.instance.is_column(register)));
        let predicates = self.instance.predicates[start.0].clone();
        Trigger {
            probe,
            predicates,
            keys: is_keyed.then(|| self.instance.values(key)),
            grouping: Grouping::Each,
            enough: usize::MAX,
        }
    }

    fn stage(&mut self, stage: &Stage) {
        match &stage.operation {
            Operation::Lookup(access) => {
                let probe = Probe { gathers: stage.gathers, ..self.probe_after_table(*access) };
                self.push(Action::Lookup(probe));
            }
            Operation::Intersect(group) => return self.intersect(group, stage),
            Operation::Compare(comparison) => self.compare(*comparison),
            Operation::SearchIndex(star) => {
                self.consult_table([]);
                let texts = self
                    .compared(star)
                    .filter(|it| !star.open.contains(it) && !self.instance.is_fixed(*it))
                    .collect();
                let step =
                    self.push(Action::SearchIndex { key: star.key.clone(), outputs: star.open.clone() });
                (step.texts, step.may_repeat) = (texts, stage.may_repeat);
                self.bound.extend(&star.open);
                return star.comparisons.iter().for_each(|&comparison| self.compare(comparison));
            }
        }
        self.steps.last_mut().expect("just pushed").may_repeat = stage.may_repeat;
    }

    fn compare(&mut self, comparison: usize) {
        let form = &self.instance.form;
        let (comparison, rule) = (form.comparisons[comparison].clone(), form.rule_register());
        let texts = Vec::from_iter(comparison.sides.into_iter().flatten());
        self.consult_table(texts.iter().copied().chain([rule]));
        self.push(Action::Compare { comparison, rule }).texts = texts;
    }

    /// Takes no more from the table than the look-up needs. A table can be large, and the data narrows it better.
    fn probe_after_table(&mut self, (atom, order): Access) -> Probe {
        let data = self.instance.form.data[atom];
        let ([key, value], columns) = (data.ends(order), self.bound_columns());
        let predicates = || {
            let more = &columns | &Registers::from([data.predicate]);
            self.instance.distinct(Vec::from_iter(more))
                / self.instance.distinct(Vec::from_iter(columns.clone()))
        };
        let takes_predicate = self.instance.is_column(data.predicate)
            && (!self.bound.contains(&key) || predicates() <= PREDICATES_TRIED_MAX);
        self.consult_table([key].into_iter().chain(takes_predicate.then_some(data.predicate)));

        let columns = Vec::from_iter(self.bound_columns());
        let mut probe = self.probe((atom, order));
        if probe.given == [true, true, false] && self.instance.is_column(value) {
            probe.allowed = Some(self.instance.index(columns, vec![value]));
            self.checked_columns.insert(value);
        }
        probe
    }

    /// Counts each atom's matches, and then has a branch for each atom, in which it proposes and the others check.
    fn intersect(&mut self, group: &[Access], stage: &Stage) {
        self.consult_table([]);
        // The count has a register beyond the rule's own.
        let (before, fewest) = (self.bound.clone(), self.instance.sources.len());
        let mut probe = |&access: &Access| {
            let probe = self.probe(access);
            self.bound.clone_from(&before);
            probe
        };
        let [probes, counted] = [(); 2].map(|()| Vec::from_iter(group.iter().map(&mut probe)));
        // The rows for a shared key have to meet, and only look-ups test births.
        if !matches!(self.instance.form.shape, Shape::SharedKey { .. }) && !self.variant.limits_births {
            let after = self.steps.len() + 2 + group.len() + group.len() * group.len();
            self.push(Action::Intersect { probes, after });
        }
        for (branch, probe) in counted.into_iter().enumerate() {
            self.push(Action::Count { probe, branch, fewest }).may_repeat = stage.may_repeat && branch < 2;
        }
        let first = self.steps.len() + 1;
        self.push(Action::Branch {
            fewest,
            steps: (0..group.len()).map(|branch| first + branch * group.len()).collect(),
        });
        for &proposer in group {
            self.bound.clone_from(&before);
            for &access in [&proposer].into_iter().chain(group.iter().filter(|&&other| other != proposer)) {
                let probe = self.probe(access);
                self.push(Action::Lookup(probe));
            }
            self.steps.last_mut().expect("just pushed").next = first + group.len() * group.len();
        }
    }

    fn push(&mut self, action: Action) -> &mut Step {
        let next = self.steps.len() + 1;
        self.steps.push_mut(Step {
            action,
            next,
            is_per_key: false,
            enough: usize::MAX,
            row: Vec::new(),
            texts: Vec::new(),
            may_repeat: false,
            collects: false,
            has_set: false,
            needs_one_row: false,
        })
    }

    fn probe(&mut self, (atom, order): Access) -> Probe {
        let data = self.instance.form.data[atom];
        let [key, value] = data.ends(order);
        let registers = [data.predicate, key, value];
        let given = registers.map(|register| self.bound.contains(&register));
        let checked = registers.map(|register| !self.bound.insert(register));
        let (age, flags) = match atom {
            0 if self.variant.doubles => (Age::All, Flags::NONE),
            0 if self.instance.strategy != Strategy::Plain => (self.variant.ages[0], Flags::DIRECT),
            _ => (self.variant.ages[atom], Flags::NONE),
        };
        let (kind, allowed) = (data.kind, None);
        Probe {
            order,
            age,
            kind,
            registers,
            given,
            checked,
            flags,
            // Its register follows the one for counts.
            born_before: self.variant.limits_births.then_some(self.instance.sources.len() + 1),
            allowed,
            ignores_value: false,
            is_factor: false,
            is_set: false,
            gathers: false,
        }
    }

    fn bound_columns(&self) -> Registers {
        self.bound.iter().copied().filter(|&register| self.instance.is_column(register)).collect()
    }

    /// Checks what is bound against the table, takes the `wanted` columns from it, and makes the tests that now can be.
    fn consult_table(&mut self, wanted: impl IntoIterator<Item = Register>) {
        let inputs = self.bound_columns();
        let is_open = |register: &Register| self.instance.is_column(*register) && !inputs.contains(register);
        let outputs: Registers = wanted.into_iter().filter(is_open).collect();
        if !outputs.is_empty() || inputs != self.checked_columns {
            self.bound.extend(&outputs);
            self.checked_columns = self.bound_columns();
            self.push(Action::Table(self.instance.index(Vec::from_iter(inputs), Vec::from_iter(outputs))));
        }
        let is_ready =
            |condition: &mut Condition| condition.registers().iter().all(|it| self.bound.contains(it));
        for condition in Vec::from_iter(self.conditions.extract_if(.., is_ready)) {
            self.push(Action::Test(condition));
        }
    }
}
