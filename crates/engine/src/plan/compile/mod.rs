//! Turns a join order into a plain plan, with the table and the tests. Then [rewrites](rewrite) that by its shape, and
//! [works out](analysis) what each step must keep.

mod analysis;
mod extremes;
mod rewrite;

use tessera_expression::Formula;
use tessera_rdf::Kind;
use tessera_store::{Flags, Id};

pub(super) use self::analysis::{inputs, reads_and_writes};
use self::{
    analysis::{Registers, enough, grouping, mark_needs, mark_per_key},
    extremes::keep_extremes,
    rewrite::{
        bundle, double_paths, gather, gather_until, keep_one_row_per_key, meet_by_shared_key, merge_rows,
        take_older, take_sets, unite_rows,
    },
};
use super::{
    instance::{DeltaRule, Instance, Source, Strategy},
    joins::Task,
    order::{Access, IndexedStar, JoinOrder, Operation, Stage},
    steps::{
        Computation, Evaluation, Grouping, Head, Intersection, Merge, Operator, Plan, Probe, RowLayout, Seek,
        Step, Take, Trigger, Visit,
    },
    template::{Atom, Condition, Register, Shape},
};
use crate::state::{Age, DIRECT};

/// If the table gives a row more predicates than this, it is cheaper to read a key's triples under any predicate.
const PREDICATES_TRIED_MAX: f64 = 8.0;

pub(super) fn compile(Task { instance, delta_rule }: &Task, order: Option<&JoinOrder>) -> Plan {
    let (template, mut compiler) = (&instance.template, Compiler::new(instance, delta_rule));
    let trigger = order.map(|order| compiler.trigger(order.start));
    let (mut leading_steps, mut collected) = (0, None);
    for stage in order.iter().flat_map(|order| &order.stages) {
        compiler.take_from_tail(is_filter);
        if matches!(stage.operation, Operation::Compare(it) if template.comparisons[it].is_in_tail) {
            continue;
        }
        let position = compiler.stage(stage);
        collected = collected.or(stage.collects.map(|variable| (position, variable)));
        if stage.operation.atoms().iter().any(|&(atom, _)| atom < template.leading_atoms())
            || matches!(stage.operation, Operation::Compare(it) if template.is_leading_comparison(it))
        {
            leading_steps = compiler.steps.len();
        }
    }
    let (rule, tested) = (template.rule_register(), template.conditions.iter().flat_map(|it| it.registers()));
    compiler.consult_table(template.concluded().chain([rule]).chain(tested));
    compiler.take_from_tail(is_filter);
    compiler.take_from_tail(|_| true);

    let mut plan = compiler.into_plan(trigger, template.head.clone());

    if delta_rule.limits_births {
        take_older(&mut plan, rule + 2);
    }
    let first = if let Shape::SharedKey { first, .. } = template.shape { Some(first) } else { None };
    let meeting = first.and_then(|first| meet_by_shared_key(&mut plan, first, leading_steps));
    let star = if let Shape::Star { first, second, .. } = template.shape {
        Some((first, gather_until(&mut plan.steps, second)))
    } else {
        None
    };
    let bundled = delta_rule.seeks_reasons.then(|| bundle(&mut plan, instance)).flatten();
    let carried = bundled.or_else(|| {
        let (register, from) = take_sets(&mut plan, collected, first.is_none() && star.is_none())?;
        Some((register, from..plan.steps.len()))
    });
    if delta_rule.doubles {
        double_paths(&mut plan);
    }
    let birth = plan.trigger.as_ref().and_then(|trigger| trigger.birth);
    let concluded =
        template.head.iter().flat_map(|atom| atom.registers()).chain([rule]).chain(birth).collect();
    let needed = mark_needs(&mut plan.steps, concluded, instance);
    if let Some((register, steps)) = carried {
        unite_rows(&mut plan.steps[steps], register);
    }
    if let Some((first, position)) = first.zip(meeting) {
        merge_rows(&mut plan.steps[position].row, first, Merge::KeepLeast(1));
    }
    if let Some((first, steps)) = star {
        (0..steps).for_each(|position| keep_one_row_per_key(&mut plan.steps[position..], first, instance));
    }
    if let Some(trigger) = &mut plan.trigger {
        if trigger.grouping == Grouping::Each {
            trigger.grouping = grouping(&trigger.probe, &plan.steps, &needed[0], instance);
        }
        trigger.enough = enough(vec![trigger.probe.registers[2]], 0, &plan.steps, &needed);
        mark_per_key(&mut plan.steps, &trigger.probe, instance);
    }
    keep_extremes(&mut plan.steps, &[], instance);
    for stage in order.iter().flat_map(|order| &order.stages) {
        if let Operation::SearchIndex(star) = &stage.operation {
            plan.index_builder = Some(Compiler::new(instance, delta_rule).index_builder(star, &plan).into());
        }
    }
    plan
}

struct Compiler<'a> {
    instance: &'a Instance,
    delta_rule: &'a DeltaRule,
    steps: Vec<Step>,
    bound: Registers,
    /// The bound columns that are known to occur together in a row of the table.
    checked_columns: Registers,
    /// The conditions that are not in the plan yet.
    conditions: Vec<Condition>,
    /// The parts of the template's tail that are not in the plan yet.
    tail: Vec<&'a [Operator]>,
}

fn as_test(operator: &Operator) -> Option<(&Formula, &[Register])> {
    match operator {
        Operator::Evaluate(Evaluation { function: Computation::Formula(it), inputs, output: None }) => {
            Some((it, inputs))
        }
        _ => None,
    }
}

/// Whether these operators only drop rows, so that the sooner they come the better. One that may stop the run at a limit waits for
/// all atoms, so that the join order does not decide whether it does.
fn is_filter(operators: &[Operator]) -> bool {
    let makes_tuple = matches!(operators[0], Operator::MakeTuple { .. });
    let last = operators.last().expect("there are some");
    let may_stop = as_test(last).is_some_and(|(it, _)| it.may_exceed_limits() || it.may_exceed_digits());
    !makes_tuple && !may_stop && !matches!(last, Operator::Reduce(_)) && reads_and_writes(last).1.is_empty()
}

impl<'a> Compiler<'a> {
    fn new(instance: &'a Instance, delta_rule: &'a DeltaRule) -> Self {
        let compared: Registers = instance
            .template
            .comparisons
            .iter()
            .filter(|it| !it.is_in_tail)
            .flat_map(|it| it.sides)
            .flatten()
            .collect();
        let are_literals = compared.into_iter().map(|register| Condition::Kind(register, Kind::Literal));
        Self {
            instance,
            delta_rule,
            steps: Vec::new(),
            bound: (0..instance.sources.len()).filter(|&register| instance.is_fixed(register)).collect(),
            checked_columns: Registers::new(),
            conditions: instance.template.conditions.iter().copied().chain(are_literals).collect(),
            tail: instance.template.tail.iter().map(Vec::as_slice).collect(),
        }
    }

    fn into_plan(self, trigger: Option<Trigger>, head: Vec<Atom>) -> Plan {
        let instance = self.instance;
        Plan {
            // Two more registers follow the rule's: for an intersection's count, and for the trigger's birth.
            registers: instance.rows[0].iter().copied().chain([Id::MIN; 2]).collect(),
            trigger,
            steps: self.steps,
            head: Head::Triples(head),
            head_flags: if instance.strategy == Strategy::Plain { DIRECT } else { Flags::NONE },
            index_builder: None,
            carried_set: None,
            buckets: 0.0,
            rules: instance.rules.clone(),
            rule: instance.template.rule_register(),
            wanted: Vec::new(),
        }
    }

    /// The plan that indexes the matches of `star`, with the variables that the `searcher` takes from them.
    fn index_builder(mut self, star: &IndexedStar, searcher: &Plan) -> Plan {
        let mut later = searcher.steps.iter();
        let outputs = later.find_map(|step| match &step.operator {
            Operator::SearchIndex { outputs, .. } => Some(outputs.clone()),
            _ => None,
        });
        let outputs = outputs.expect("it searches an index");
        let trigger = self.trigger(star.atoms[0]);
        let mut untested = star.own_comparisons.clone();
        for &access in &star.atoms[1..] {
            self.compare_bound(&mut untested);
            let probe = self.probe(access);
            self.push(Operator::Lookup(probe, Take::Each));
        }
        self.compare_bound(&mut untested);
        assert!(untested.is_empty(), "the index has all that it tests");
        self.consult_table([]);
        let texts = self.compared(star).filter(|it| outputs.contains(it)).collect();
        self.push(Operator::AddToIndex { key: star.key.clone(), outputs }).row.texts = texts;
        mark_needs(&mut self.steps, Registers::new(), self.instance);
        keep_extremes(&mut self.steps, later.as_slice(), self.instance);
        self.into_plan(Some(trigger), Vec::new())
    }

    /// Takes those off the `comparisons` that can be made now, and makes them.
    fn compare_bound(&mut self, comparisons: &mut Vec<usize>) {
        let all = &self.instance.template.comparisons;
        let is_ready = |it: &mut usize| all[*it].sides.iter().flatten().all(|side| self.bound.contains(side));
        Vec::from_iter(comparisons.extract_if(.., is_ready)).into_iter().for_each(|it| self.compare(it));
    }

    fn compared(&self, star: &IndexedStar) -> impl Iterator<Item = Register> + use<> {
        let sides = star.comparisons.iter().flat_map(|&it| self.instance.template.comparisons[it].sides);
        Registers::from_iter(sides.flatten()).into_iter()
    }

    fn trigger(&mut self, start: Access) -> Trigger {
        let probe = self.probe(start);
        let [predicate, key, _] = probe.registers;
        let is_keyed = self.instance.sources[key] != Source::Data;
        // The trigger reads only the keys or predicates that the table lists, so that column needs no further check.
        self.checked_columns
            .extend([key, predicate].into_iter().find(|&register| self.instance.is_column(register)));
        let predicates = self.instance.predicates[start.0].clone();
        Trigger {
            probe,
            predicates,
            keys: is_keyed.then(|| self.instance.values(key)),
            grouping: Grouping::Each,
            enough: usize::MAX,
            birth: None,
            takes_younger: self.delta_rule.takes_younger,
        }
    }

    /// Returns the position of the step at which the stage's rows arrive.
    fn stage(&mut self, stage: &Stage) -> usize {
        match &stage.operation {
            Operation::Lookup(access) => self.look_up(*access),
            Operation::Intersect(group) => self.intersect(group, stage.may_repeat),
            Operation::Compare(comparison) => self.compare(*comparison),
            Operation::SearchIndex(star) => self.search_index(star),
            Operation::Seek(access, seek) => self.seek(*access, *seek),
        }
        let position = self.steps.len() - 1;
        if stage.gathers && matches!(stage.operation, Operation::Lookup(_)) {
            gather(&mut self.steps, position);
        }
        self.steps[position].row.may_repeat = stage.may_repeat;
        if let Operation::SearchIndex(star) = &stage.operation {
            let template = &self.instance.template;
            star.comparisons
                .iter()
                .filter(|&&it| !template.comparisons[it].is_in_tail)
                .for_each(|&it| self.compare(it));
        }
        position
    }

    /// Adds the parts of the tail that are `wanted`, as far as they have their inputs.
    fn take_from_tail(&mut self, wanted: fn(&[Operator]) -> bool) {
        for operators in std::mem::take(&mut self.tail) {
            if !wanted(operators) || !inputs(operators).iter().all(|it| self.bound.contains(it)) {
                self.tail.push(operators);
                continue;
            }
            for operator in operators {
                // A test needs no early copy right before it.
                if let Some(test) = as_test(operator) {
                    self.steps
                        .pop_if(|step| as_test(&step.operator) == Some(test) && test.0.may_exceed_digits());
                }
                let (reads, writes) = reads_and_writes(operator);
                self.bound.extend(writes);
                let texts = if let Operator::Evaluate(_) = operator { reads } else { Vec::new() };
                self.push(operator.clone()).row =
                    RowLayout { texts, may_repeat: true, ..RowLayout::default() };
            }
        }
    }

    fn search_index(&mut self, star: &IndexedStar) {
        self.consult_table([]);
        let texts = self
            .compared(star)
            .filter(|it| !star.open.contains(it) && !self.instance.is_fixed(*it))
            .collect();
        self.push(Operator::SearchIndex { key: star.key.clone(), outputs: star.open.clone() }).row.texts =
            texts;
        self.bound.extend(&star.open);
        // What the index has compared is a literal, and need not be kept in it just to be tested for that.
        let tested = star.own_comparisons.iter().flat_map(|&it| self.instance.template.comparisons[it].sides);
        let tested = Vec::from_iter(tested.flatten().map(|it| Condition::Kind(it, Kind::Literal)));
        self.conditions.retain(|it| !tested.contains(it));
    }

    fn seek(&mut self, access @ (atom, order): Access, seek: Seek) {
        self.consult_table([]);
        self.bound.insert(self.instance.template.data[atom].ends(order)[0]);
        let (probe, texts) = (self.probe(access), Registers::from(seek.bounds.map(|bound| bound.given)));
        self.push(Operator::Seek(probe.clone(), seek)).row.texts = texts.into_iter().collect();
        self.push(Operator::Lookup(probe, Take::Each));
    }

    fn compare(&mut self, comparison: usize) {
        let template = &self.instance.template;
        let (comparison, rule) = (template.comparisons[comparison].clone(), template.rule_register());
        let texts = Vec::from_iter(comparison.sides.into_iter().flatten());
        self.consult_table(texts.iter().copied().chain([rule]));
        self.push(Operator::Compare { comparison, rule }).row.texts = texts;
    }

    /// Takes from the table only the key and perhaps the predicate. The table can be large, and is better consulted when
    /// more is bound.
    fn look_up(&mut self, (atom, order): Access) {
        let data = self.instance.template.data[atom];
        let ([key, _], columns) = (data.ends(order), self.bound_columns());
        let predicates = || {
            let more = &columns | &Registers::from([data.predicate]);
            self.instance.distinct(Vec::from_iter(more))
                / self.instance.distinct(Vec::from_iter(columns.clone()))
        };
        let takes_predicate = self.instance.is_column(data.predicate)
            && (!self.bound.contains(&key) || predicates() <= PREDICATES_TRIED_MAX);
        self.consult_table([key].into_iter().chain(takes_predicate.then_some(data.predicate)));

        let probe = self.probe((atom, order));
        self.push(Operator::Lookup(probe, Take::Each));
    }

    fn intersect(&mut self, group: &[Access], may_repeat: bool) {
        self.consult_table([]);
        let (before, mut probes) = (self.bound.clone(), Vec::new());
        for &counted in group {
            self.bound.clone_from(&before);
            probes.push(self.probe(counted));
        }
        for proposer in group {
            self.bound.clone_from(&before);
            let checkers = group.iter().filter(|&other| other != proposer);
            probes.extend([proposer].into_iter().chain(checkers).map(|&access| self.probe(access)));
        }
        // The first atom is often at hand, so duplicate rows may not meet before the second.
        let visit = |(number, probe)| Visit {
            probe,
            row: RowLayout { may_repeat: may_repeat && number < 2, ..RowLayout::default() },
        };
        let (visits, fewest) =
            (probes.into_iter().enumerate().map(visit).collect(), self.instance.sources.len());
        self.push(Operator::Intersect(Intersection { atoms: group.len(), visits, fewest, take: Take::Each }));
    }

    fn push(&mut self, operator: Operator) -> &mut Step {
        self.steps.push_mut(Step::new(operator))
    }

    fn probe(&mut self, (atom, order): Access) -> Probe {
        let data = self.instance.template.data[atom];
        let [key, value] = data.ends(order);
        let registers = [data.predicate, key, value];
        let given = registers.map(|register| self.bound.contains(&register));
        let checked = registers.map(|register| !self.bound.insert(register));
        let (age, flags) = match atom {
            0 if self.delta_rule.doubles => (Age::All, Flags::NONE),
            0 if self.instance.strategy != Strategy::Plain => (self.delta_rule.ages[0], DIRECT),
            _ => (self.delta_rule.ages[atom], Flags::NONE),
        };
        Probe {
            order,
            age,
            kind: data.kind,
            registers,
            given,
            checked,
            flags,
            one_is_enough: None,
            tries_few: false,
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
            self.push(Operator::Table(self.instance.index(Vec::from_iter(inputs), Vec::from_iter(outputs))));
        }
        let is_ready =
            |condition: &mut Condition| condition.registers().iter().all(|it| self.bound.contains(it));
        for condition in Vec::from_iter(self.conditions.extract_if(.., is_ready)) {
            self.push(Operator::Filter(condition));
        }
    }
}
