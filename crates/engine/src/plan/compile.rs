//! Orders a rule's atoms so that it is joined where the data lies, as far as that is possible.
//!
//! A plan starts from a *trigger*, one data atom that is read in full, in the order whose key the next atom
//! is filed under. So a join of two atoms needs no message, whichever positions it joins. A settled rule has
//! one plan for each atom's delta; atoms before the trigger see only older triples, so that no combination
//! is found twice.

use std::collections::BTreeSet;

use tessera_rules::Test;
use tessera_store::{Flags, Id, Order, Span};

use super::{
    shape::{Atom, Form, Register, Shape},
    table::{Index, Table},
};

/// Which triples an atom ranges over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    Delta,
    Old,
    All,
}

/// One end of a triple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Subject,
    Object,
}

/// A data atom, as one order sees it.
#[derive(Debug)]
pub(crate) struct Probe {
    pub order: Order,
    pub age: Age,
    /// Predicate, key and value.
    pub registers: [Register; 3],
    pub predicate: Predicate,
    /// Which of them are known beforehand.
    pub given: [bool; 3],
    /// Which of them an entry must agree with: those given, and the repeats of a variable.
    pub checked: [bool; 3],
    /// The flags that an entry needs.
    pub flags: Flags,
    /// Whether nothing else uses what it binds, so that one entry does for all.
    pub once: bool,
    /// Where its value goes in the head, if the conclusions are a product: each of its entries for one key, with
    /// each outcome of the rest of the plan. A plan has one at most: the last look-up, or else the trigger.
    pub factor: Option<Side>,
}

/// What the register in an atom's predicate holds.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Predicate {
    Term,
    BinaryHelper,
    /// The argument of this ternary helper relation.
    Argument(u32),
}

impl Predicate {
    /// The predicate of the entries, unless the register holds a literal.
    #[inline]
    pub fn stored(self, register: Id) -> Option<Id> {
        match self {
            Self::BinaryHelper => Some(register),
            _ if !register.is_resource() => None,
            Self::Term => Some(register),
            Self::Argument(relation) => Some(Id::helper_of(relation, register)),
        }
    }

    /// The entries that may match while the register is not known.
    pub fn span(self) -> Span {
        if let Self::Argument(relation) = self { Span::helper(relation) } else { Span::FACTS }
    }
}

#[derive(Debug)]
pub(crate) enum Step {
    Schema(Index),
    Data(Probe),
}

/// One way to find matches of a rule.
#[derive(Debug)]
pub(crate) struct Plan {
    /// The registers to start with.
    pub registers: Vec<Id>,
    /// Absent if the rule's body is empty.
    pub trigger: Option<Probe>,
    /// The predicates that can trigger it, if not all.
    pub predicates: Option<BTreeSet<Id>>,
    /// Whether one trigger entry does for all with the same predicate and key.
    pub once_per_key: bool,
    /// Each with whether it depends only on the trigger's predicate and key, so that if it finds nothing,
    /// it will find nothing for the rest of that key.
    pub steps: Vec<(Step, bool)>,
    pub tests: Vec<Test>,
    pub head: Vec<Atom>,
    /// For each head atom, what its predicate's register stands for.
    pub head_predicates: Vec<Predicate>,
    pub head_flags: Flags,
    /// Whether shipped rows that probe for the same thing are interchangeable.
    pub shared_key: bool,
    pub leaps: bool,
    fixed: BTreeSet<Register>,
}

impl Plan {
    /// The orders and fixed predicates under which the plan looks up a term, which may be a hub.
    pub(super) fn asked_of_hubs(&self) -> impl Iterator<Item = (Order, Id)> {
        self.steps.iter().filter_map(|(step, _)| match step {
            Step::Data(Probe { order, registers: [predicate, ..], .. }) if self.fixed.contains(predicate) => {
                Some((*order, self.registers[*predicate]))
            }
            _ => None,
        })
    }
}

/// How a rule treats its own output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gait {
    Plain,
    /// The first atom needs only [`Flags::DIRECT`] triples, and the head's are not.
    Step,
    /// The same, except that the second atom's delta meets all triples of the first.
    Leap,
}

/// A rule together with the rows of its table that are to be planned for.
pub(super) struct Instance<'a> {
    form: &'a Form,
    registers: &'a [Id],
    /// The registers that never change.
    fixed: BTreeSet<Register>,
    /// The rows, and the variables that come from them.
    table: Option<&'a Table>,
    columns: BTreeSet<Register>,
    gait: Gait,
}

impl<'a> Instance<'a> {
    pub fn of_table(form: &'a Form, registers: &'a [Id], table: &'a Table) -> Self {
        let fixed = (0..registers.len()).filter(|&register| form.is_constant(register)).collect();
        Self {
            form,
            registers,
            fixed,
            table: Some(table),
            columns: form.schema_variables(),
            gait: Gait::Plain,
        }
    }

    pub fn of_row(form: &'a Form, row: &'a [Id], gait: Gait) -> Self {
        let constants = (0..row.len()).filter(|&register| form.is_constant(register));
        let fixed = constants.chain(form.schema_variables()).collect();
        Self { form, registers: row, fixed, table: None, columns: BTreeSet::new(), gait }
    }

    pub fn plans(&self, settled: bool) -> Vec<Plan> {
        let data = &self.form.data;
        if !settled {
            // A predicate that the schema names is usually the narrowest place to start.
            let narrowest = data.iter().position(|atom| self.columns.contains(&atom[1]));
            return vec![self.plan(narrowest.or((!data.is_empty()).then_some(0)), Age::All)];
        }
        let triggers = if self.form.shape == Shape::SharedKey { 1 } else { data.len() };
        (0..triggers).map(|trigger| self.plan(Some(trigger), Age::Delta)).collect()
    }

    fn plan(&self, first: Option<usize>, age: Age) -> Plan {
        let data = &self.form.data;
        let mut remaining: Vec<usize> = (0..data.len()).filter(|&atom| Some(atom) != first).collect();
        let (mut bound, leaps) = (self.fixed.clone(), self.gait == Gait::Leap && first == Some(1));
        let mut trigger =
            first.map(|first| self.probe(first, self.trigger_order(first, &remaining), age, &mut bound));
        let [predicate, key, value] = trigger.as_ref().map_or([usize::MAX; 3], |trigger| trigger.registers);
        let by_key =
            |register: &Register| self.fixed.contains(register) || [predicate, key].contains(register);

        let (mut steps, mut here, mut has_factor) = (Vec::new(), key, false);
        // The choice of triggering predicates has already checked that column.
        let mut checked: BTreeSet<Register> = &self.columns & &BTreeSet::from([predicate]);
        loop {
            let next =
                (0..remaining.len()).max_by_key(|&place| self.promise(data[remaining[place]], &bound, here));
            let next = next.map(|place| remaining.remove(place));
            if let Some(index) = self.consult_table(next, &mut bound, &mut checked) {
                let keyed = index.inputs.iter().all(by_key);
                steps.push((Step::Schema(index), keyed));
            }
            let Some(atom) = next else { break };
            let age = if age == Age::Delta && Some(atom) < first { Age::Old } else { Age::All };
            let mut probe = self.probe(atom, self.probe_order(data[atom], &bound, here), age, &mut bound);
            probe.factor =
                self.factor(&probe).filter(|_| remaining.is_empty() && probe.given[..2] == [true; 2]);
            has_factor = probe.factor.is_some();
            if leaps {
                (probe.age, probe.flags) = (Age::All, Flags::NONE);
            }
            let keyed =
                probe.registers.iter().zip(probe.given).all(|(register, given)| !given || by_key(register));
            here = probe.registers[1];
            steps.push((Step::Data(probe), keyed));
        }

        // Without a look-up to share, a key's entries would gain nothing by going together.
        if let Some(trigger) = trigger.as_mut().filter(|_| !has_factor && data.len() > 1) {
            trigger.factor = self.factor(trigger);
        }

        let shared_key = self.form.shape == Shape::SharedKey;
        let stored = |first| trigger.as_ref().and_then(|trigger| trigger.predicate.stored(first));
        let predicates = match self.table {
            _ if self.fixed.contains(&predicate) => {
                Some(BTreeSet::from_iter(stored(self.registers[predicate])))
            }
            Some(table) if self.columns.contains(&predicate) => {
                Some(table.iter().filter_map(|row| stored(row[predicate])).collect())
            }
            _ => None,
        };
        Plan {
            registers: self.registers.to_vec(),
            trigger,
            predicates,
            once_per_key: shared_key || !self.matters(value),
            steps,
            tests: self.form.tests.clone(),
            head: self.form.head.clone(),
            head_predicates: (self.form.head.iter().zip(&self.form.head_relations))
                .map(|(atom, &relation)| self.predicate(atom[1], relation))
                .collect(),
            head_flags: if self.gait == Gait::Plain { Flags::DIRECT } else { Flags::NONE },
            shared_key,
            leaps,
            fixed: self.fixed.clone(),
        }
    }

    /// The order that puts the trigger beside the next atom or, failing that, beside the head's subject.
    fn trigger_order(&self, trigger: usize, others: &[usize]) -> Order {
        let [subject, _, object] = self.form.data[trigger];
        let joins = |register: Register, position: usize| {
            !self.fixed.contains(&register)
                && others.iter().any(|&other| self.form.data[other][position] == register)
        };
        let concerns = |register| self.form.head.first().is_some_and(|head| head[0] == register);
        let by_object = match () {
            () if joins(subject, 0) => false,
            () if joins(object, 0) => true,
            () if joins(subject, 2) => false,
            () if joins(object, 2) => true,
            () => self.fixed.contains(&object) || concerns(object),
        };
        if by_object { Order::ByObject } else { Order::BySubject }
    }

    /// How good an atom is to join next: better a check than a look-up, better here than elsewhere, and
    /// better by a variable than by a constant, which all rows would share, or by a predicate, which many would.
    fn promise(&self, [subject, _, object]: Atom, bound: &BTreeSet<Register>, here: Register) -> [bool; 6] {
        let joined = |register| bound.contains(&register) && !self.fixed.contains(&register);
        let local = [subject, object].contains(&here) && joined(here);
        let known = [subject, object].map(|register| bound.contains(&register));
        let narrow = |register| joined(register) && self.form.data.iter().all(|atom| atom[1] != register);
        let narrow = narrow(subject) || narrow(object);
        [joined(subject) || joined(object), local, known == [true; 2], narrow, known[0], known[1]]
    }

    fn probe_order(&self, [subject, _, object]: Atom, bound: &BTreeSet<Register>, here: Register) -> Order {
        let object_is_here = object == here && subject != here && !self.fixed.contains(&object);
        let by_object = bound.contains(&object) && (object_is_here || !bound.contains(&subject));
        if by_object { Order::ByObject } else { Order::BySubject }
    }

    fn probe(&self, atom: usize, order: Order, age: Age, bound: &mut BTreeSet<Register>) -> Probe {
        let [subject, predicate, object] = self.form.data[atom];
        let registers = match order {
            Order::BySubject => [predicate, subject, object],
            Order::ByObject => [predicate, object, subject],
        };
        let given = registers.map(|register| bound.contains(&register));
        let checked = registers.map(|register| !bound.insert(register));
        let flags = if self.gait != Gait::Plain && atom == 0 { Flags::DIRECT } else { Flags::NONE };
        let once = registers.iter().zip(given).all(|(&register, given)| given || !self.matters(register));
        let predicate = self.predicate(predicate, self.form.data_relations.get(&atom).copied());
        Probe { order, age, registers, predicate, given, checked, flags, once, factor: None }
    }

    fn predicate(&self, register: Register, relation: Option<u32>) -> Predicate {
        let plain =
            if self.form.is_binary_helper(register) { Predicate::BinaryHelper } else { Predicate::Term };
        relation.map_or(plain, Predicate::Argument)
    }

    fn factor(&self, probe: &Probe) -> Option<Side> {
        let (value, &[head]) = (probe.registers[2], &self.form.head[..]) else { return None };
        let uses = self.form.data.iter().flatten().filter(|&&used| used == value).count();
        let is_known = self.fixed.contains(&value) || self.columns.contains(&value);
        match head.map(|register| register == value) {
            _ if uses > 1 || is_known || self.is_tested(value) => None,
            [true, false, false] => Some(Side::Subject),
            [false, false, true] => Some(Side::Object),
            _ => None,
        }
    }

    /// Whether anything but one place in one data atom mentions `register`.
    fn matters(&self, register: Register) -> bool {
        self.form.data.iter().flatten().filter(|&&used| used == register).count() > 1
            || self.fixed.contains(&register)
            || self.columns.contains(&register)
            || self.concludes_from(register)
    }

    /// Checks what is bound against the table, and takes from it no more than the `next` atom needs to be
    /// looked up, or the head if there is none. A table can be large, and the data narrows it better.
    fn consult_table(
        &self,
        next: Option<usize>,
        bound: &mut BTreeSet<Register>,
        checked: &mut BTreeSet<Register>,
    ) -> Option<Index> {
        let needed = |register: Register| match next.map(|atom| self.form.data[atom]) {
            Some([subject, predicate, object]) if bound.contains(&subject) || bound.contains(&object) => {
                register == predicate
            }
            Some(atom) => atom.contains(&register),
            None => self.concludes_from(register),
        };
        let inputs = &self.columns & bound;
        let outputs: Vec<Register> =
            (&self.columns - bound).into_iter().filter(|&register| needed(register)).collect();
        if outputs.is_empty() && inputs == *checked {
            return None;
        }
        bound.extend(&outputs);
        *checked = &self.columns & bound;
        Some(Index::new(self.table?, inputs.into_iter().collect(), outputs))
    }

    fn concludes_from(&self, register: Register) -> bool {
        self.form.head.iter().flatten().any(|&used| used == register) || self.is_tested(register)
    }

    fn is_tested(&self, register: Register) -> bool {
        let tested = |test: &Test| match *test {
            Test::Resource(variable) | Test::Iri(variable) | Test::Blank(variable) => variable == register,
            Test::Different(left, right) => left == register || right == register,
            Test::Values(_) => unreachable!("refused by `run`"),
        };
        self.form.tests.iter().any(tested)
    }
}
