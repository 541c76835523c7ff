//! Turns a join order into a plan: adds the table and the tests, and works out what each step must keep.

use std::collections::BTreeSet;

use tessera_store::{Flags, Id};

use super::{
    form::{Condition, Register, Shape},
    instance::{Instance, Source, Strategy, Variant},
    order::{Access, JoinOrder, Operation, Stage},
    steps::{Action, Grouping, Plan, Probe, Side, Step, Trigger},
};
use crate::store::Age;

/// If the table gives a row more predicates than this, it is cheaper to read a key's triples under any predicate.
const PREDICATES_TRIED_MAX: f64 = 8.0;

type Registers = BTreeSet<Register>;

pub(super) fn compile(instance: &Instance, variant: &Variant, order: Option<&JoinOrder>) -> Plan {
    let (form, count) = (&instance.form, instance.sources.len());
    let mut compiler = Compiler {
        instance,
        variant,
        steps: Vec::new(),
        bound: (0..count).filter(|&register| instance.is_fixed(register)).collect(),
        checked_columns: Registers::new(),
        conditions: form.conditions.clone(),
    };
    let mut trigger = order.map(|order| compiler.trigger(order));
    let (mut leading_steps, mut collected) = (0, None);
    for stage in order.iter().flat_map(|order| &order.stages) {
        compiler.stage(stage);
        collected = collected.or(stage.collects.map(|variable| (compiler.steps.len() - 1, variable)));
        if stage.operation.atoms().iter().any(|&(atom, _)| atom < form.leading_atoms()) {
            leading_steps = compiler.steps.len();
        }
    }
    let mut concluded: Registers = form.head.iter().flat_map(|atom| atom.registers()).collect();
    concluded.insert(form.rule_register());
    compiler
        .consult_table(concluded.iter().copied().chain(form.conditions.iter().flat_map(|it| it.registers())));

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
    Plan {
        registers: instance.rows[0].iter().copied().chain([Id::MIN]).collect(),
        trigger,
        steps,
        head: form.head.clone(),
        head_flags: if instance.strategy == Strategy::Plain { Flags::DIRECT } else { Flags::NONE },
        factor,
        set,
        slices: 0.0,
        leapfrog_step,
        rules: instance.rules.clone(),
        rule: form.rule_register(),
        doubles: variant.doubles,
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

impl Compiler<'_> {
    fn trigger(&mut self, order: &JoinOrder) -> Trigger {
        let probe = self.probe(order.start);
        let [predicate, key, _] = probe.registers;
        let is_keyed = self.instance.sources[key] != Source::Data;
        // Reading only what the table lists has checked one column.
        self.checked_columns
            .extend([key, predicate].into_iter().find(|&register| self.instance.is_column(register)));
        let predicates = self.instance.predicates[order.start.0].clone();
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
            Operation::Compare(comparison) => {
                let comparison = self.instance.form.comparisons[*comparison].clone();
                let rule = self.instance.form.rule_register();
                self.consult_table(comparison.sides.into_iter().flatten().chain([rule]));
                if let [Some(left), Some(_)] = comparison.sides {
                    self.push(Action::Visit(left));
                }
                self.push(Action::Compare { comparison, rule });
            }
        }
        self.steps.last_mut().expect("just pushed").may_repeat = stage.may_repeat;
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
        // The rows for a shared key have to meet.
        if !matches!(self.instance.form.shape, Shape::SharedKey { .. }) {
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
            born_before: self.variant.born_before.filter(|_| age != Age::Doomed),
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

/// The registers that a step reads, the ones to sort its rows by first, and those that it writes.
fn reads_and_writes(action: &Action) -> (Vec<Register>, Vec<Register>) {
    let of_probe = |probe: &Probe, given| {
        let columns = (0..3).filter(|&it| probe.given[it] == given).map(|it| probe.registers[it]);
        Vec::from_iter(columns.chain(probe.born_before.filter(|_| given)))
    };
    match action {
        Action::Table(index) => (index.inputs.clone(), index.outputs.clone()),
        Action::Test(condition) => (condition.registers().into(), Vec::new()),
        Action::Lookup(probe) => {
            let table = probe.allowed.iter().flat_map(|index| index.inputs.clone());
            (of_probe(probe, true).into_iter().chain(table).collect(), of_probe(probe, false))
        }
        Action::Intersect { probes, .. } => {
            (probes.iter().flat_map(|probe| of_probe(probe, true)).collect(), of_probe(&probes[0], false))
        }
        Action::Count { probe, branch, fewest } => (
            of_probe(probe, true).into_iter().chain((*branch > 0).then_some(*fewest)).collect(),
            vec![*fewest],
        ),
        Action::Branch { fewest, .. } | Action::Visit(fewest) => (vec![*fewest], Vec::new()),
        Action::Compare { comparison, rule } => {
            (comparison.sides.iter().rev().flatten().chain([rule]).copied().collect(), Vec::new())
        }
    }
}

fn is_fixed(instance: &Instance, register: Register) -> bool {
    instance.sources.get(register) == Some(&Source::Fixed)
}

/// Works out, from the head backwards, which registers each step needs. Returns those, and last the head's.
fn mark_needs(steps: &mut [Step], concluded: Registers, instance: &Instance) -> Vec<Registers> {
    let mut needed = vec![Registers::new(); steps.len()];
    needed.push(concluded);
    for (position, step) in steps.iter_mut().enumerate().rev() {
        let (reads, writes) = reads_and_writes(&step.action);
        let mut later = needed[step.next].clone();
        if let Action::Branch { steps, .. } = &step.action {
            steps.iter().for_each(|&branch| later.extend(&needed[branch]));
        }
        if let Action::Lookup(probe) = &mut step.action {
            probe.ignores_value = !probe.checked[2] && !later.contains(&probe.registers[2]);
        }
        later.retain(|register| !writes.contains(register));
        for register in reads.into_iter().chain(later) {
            if !is_fixed(instance, register) && needed[position].insert(register) {
                step.row.push(register);
            }
        }
    }
    for position in 0..steps.len() {
        let step = &steps[position];
        steps[position].enough = enough(reads_and_writes(&step.action).1, after(step), steps, &needed);
    }
    needed
}

/// The position at which a match goes on from `step`, or from the whole intersection that it begins.
fn after(step: &Step) -> usize {
    if let Action::Intersect { after, .. } = step.action { after } else { step.next }
}

/// The first position from `from` on that needs neither the `bound` registers nor any that the steps on the way bind.
fn enough(mut bound: Vec<Register>, mut from: usize, steps: &[Step], needed: &[Registers]) -> usize {
    while bound.iter().any(|register| needed[from].contains(register)) {
        // Beyond a branch, a position does not tell which steps a match has come through.
        let Some(step) = steps.get(from).filter(|step| !matches!(step.action, Action::Branch { .. })) else {
            return usize::MAX;
        };
        bound.extend(reads_and_writes(&step.action).1);
        from = after(step);
    }
    from
}

/// The side of the head that `value` goes to, if none of `steps` and nothing else in the head uses it.
fn only_side(value: Register, steps: &[Step], instance: &Instance) -> Option<Side> {
    let is_read = steps.iter().any(|step| reads_and_writes(&step.action).0.contains(&value));
    let &[head] = &instance.form.head[..] else { return None };
    match head.registers().map(|register| register == value) {
        _ if is_read => None,
        [true, false, false] => Some(Side::Subject),
        [false, false, true] => Some(Side::Object),
        _ => None,
    }
}

fn is_list(probe: &Probe) -> bool {
    probe.given == [true, true, false] && !probe.checked[2] && probe.allowed.is_none()
}

/// The last look-up is a factor if only the table and tests come after it, so that no row has to carry its values.
fn mark_factor(steps: &mut [Step], instance: &Instance) -> Option<Side> {
    let last = steps.iter().rposition(|step| !matches!(step.action, Action::Table(_) | Action::Test(_)))?;
    let (Step { action: Action::Lookup(probe), .. }, later) = steps[last..].split_first_mut()? else {
        return None;
    };
    let side = only_side(probe.registers[2], later, instance).filter(|_| is_list(probe))?;
    probe.is_factor = true;
    Some(side)
}

fn grouping(trigger: &Probe, steps: &[Step], needed: &Registers, instance: &Instance) -> Grouping {
    let [_, key, value] = trigger.registers;
    let has_lookup = steps.iter().any(|step| matches!(step.action, Action::Lookup(_)));
    let is_column = |register| instance.sources.get(register) == Some(&Source::Column);
    match () {
        () if trigger.checked[2] || is_column(value) => Grouping::Each,
        // Without a look-up to share, a key's entries would gain nothing by going together.
        () if has_lookup && only_side(value, steps, instance).is_some() => Grouping::SetPerKey,
        () if needed.contains(&value) => Grouping::Each,
        () if !needed.contains(&key) && !is_column(key) => Grouping::Once,
        () if trigger.age == Age::Delta && has_lookup => Grouping::OncePerNewKey,
        () => Grouping::OncePerKey,
    }
}

/// The set variable is the first that the trigger or a look-up binds to a list of values that only the head uses, or
/// that is `collected` at a position from which only the head does.
fn mark_set(
    trigger: &Trigger,
    collected: Option<(usize, Register)>,
    steps: &mut [Step],
    instance: &Instance,
) -> Option<(Register, Side)> {
    let set_of = |probe: &Probe, steps: &[Step]| {
        Some((probe.registers[2], only_side(probe.registers[2], steps, instance)?))
    };
    let mut set = set_of(&trigger.probe, steps).filter(|_| trigger.grouping == Grouping::SetPerKey);
    let mut from = 0;
    for position in 0..steps.len() {
        if let Some((_, variable)) = collected.filter(|&(at, _)| at == position && set.is_none())
            && let Some(side) = only_side(variable, &steps[position..], instance)
        {
            (set, from, steps[position].collects) = (Some((variable, side)), position, true);
        }
        // What an intersection binds is checked by its other atoms, so it is never only for the head.
        let Action::Lookup(probe) = &steps[position].action else { continue };
        let found = set_of(probe, steps).filter(|_| set.is_none() && is_list(probe) && !probe.is_factor);
        if let Action::Lookup(probe) = &mut steps[position].action {
            (probe.is_set, set) = (found.is_some(), set.or(found));
        }
    }
    for step in &mut steps[from..] {
        if let Some(place) = step.row.iter().position(|&register| Some(register) == set.map(|set| set.0)) {
            step.row[place..].rotate_left(1);
            step.has_set = true;
        }
    }
    set
}

/// For each key, only one `first` term needs to be joined with all the second ones, which the steps after the `leading` do.
fn mark_shared_key(first: Register, trigger: &mut Trigger, steps: &mut [Step], leading: usize) {
    // Nothing but the trigger is known of it, and the trigger brings the terms of each key together.
    let is_grouped = leading == 0 && trigger.probe.registers[2] == first && !trigger.probe.checked[2];
    if is_grouped {
        trigger.grouping = Grouping::OncePerKey;
    } else if trigger.grouping == Grouping::SetPerKey {
        trigger.grouping = Grouping::Each;
    }
    for step in &mut steps[leading..] {
        let (Action::Lookup(probe) | Action::Count { probe, .. }) = &mut step.action else { continue };
        let place = step.row.iter().position(|&register| register == first).expect("the head needs it");
        step.row[place..].rotate_left(1);
        (step.needs_one_row, probe.gathers) = (true, !is_grouped);
        return;
    }
}

/// Returns the plan's [leapfrog_step](Plan::leapfrog_step).
fn mark_per_key(steps: &mut [Step], trigger: &Probe, instance: &Instance) -> Option<usize> {
    let is_of_key =
        |register: &Register| is_fixed(instance, *register) || trigger.registers[..2].contains(register);
    for step in steps.iter_mut().take_while(|step| !matches!(step.action, Action::Branch { .. })) {
        step.is_per_key = reads_and_writes(&step.action).0.iter().all(is_of_key);
    }
    let leads =
        |probe: &Probe| is_fixed(instance, probe.registers[0]) && probe.registers[1] == trigger.registers[1];
    steps
        .iter()
        .position(|step| step.is_per_key && matches!(&step.action, Action::Lookup(probe) if leads(probe)))
}
