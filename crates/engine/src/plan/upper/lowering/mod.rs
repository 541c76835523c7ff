//! Rewrites the upper layer's rules as clauses.
//!
//! | in a rule | becomes |
//! |---|---|
//! | an atom | the same under the stored predicates of either layer |
//! | `NOT` | an anti-join with its one atom, or else with a relation of the values for which it has a match |
//! | `FILTER`, `SET`, a new blank node | an evaluation, on canonical members if it spells out IRIs |
//! | a join on a computed value | a relation between that value and its inputs |
//! | `GROUP` | a relation from each key to its aggregate |

mod nested;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
};

use hashbrown::HashMap;
use tessera_expression::Aggregate as Function;
use tessera_rdf::Kind;
use tessera_rules::{BuiltIn, Element, Expression, Reads, RuleSet, SAME_AS, Slot, UpperRule, ValueTest};
use tessera_store::Id;

use super::{
    Body, Clause, Component, Groups, Relation, Scope, Timing, UpperProgram,
    change::{Numbering, Part, Source},
};
use crate::plan::{
    Computation, Constants, Evaluation, Operator, Reduction,
    compile::inputs,
    template::{Atom, Comparison, Condition, Predicate, Register},
};

/// Each atom that reads both layers doubles the number of a clause's joins. Beyond so many, an atom reads a relation with
/// the union of the two.
const ATOMS_OF_BOTH_LAYERS_MAX: usize = 8;
const UPPER: Predicate = Predicate::Argument(Id::UPPER_RELATION);

/// Whether the constants of two atoms agree.
fn may_match(one: [Option<Id>; 3], other: [Option<Id>; 3]) -> bool {
    one.into_iter().zip(other).all(|(one, other)| one.zip(other).is_none_or(|(one, other)| one == other))
}

#[derive(Default)]
pub(super) struct Lowering {
    /// The representative of each constant.
    constants: HashMap<String, Id>,
    equality: bool,
    /// The stratum of each atom of a head, and its constants. `DATA` has no stratum.
    heads: Vec<(Option<usize>, [Option<Id>; 3])>,
    reads_ahead: bool,
    components: Vec<Component>,
    /// How many internal relations there are, and the one from representatives to canonical members.
    relations: usize,
    canonical_members: Option<Id>,
    numbering: Numbering,
    /// The parts so far, and the position of the present one.
    parts: Vec<Part>,
    part: usize,
    /// The present stratum and its clauses, and those of all earlier ones that conclude facts.
    stratum: Option<usize>,
    clauses: Vec<Clause>,
    earlier: Vec<Clause>,
    scope: Scope,
    /// The present rule's variables that are sure to hold literals.
    literals: BTreeSet<Register>,
    /// Whether the present rule's `NOT`s must read copies of their atoms. Those are made before the stratum runs, so that
    /// they lack what it adds.
    negates_copies: bool,
}

impl Lowering {
    pub fn of(
        rules: &RuleSet,
        constants: &Constants,
        reads_ahead: bool,
        numbering: Numbering,
        first_position: usize,
    ) -> UpperProgram {
        let data = Vec::from_iter(rules.upper.data.iter().map(|triple| triple.clone().map(Slot::Constant)));
        let ids =
            |atom: &[Slot; 3]| atom.each_ref().map(|slot| Some(constants.representative(slot.constant()?)));
        let of_rules = rules
            .upper
            .rules()
            .flat_map(|(stratum, rule)| rule.head.iter().map(move |it| (Some(stratum), ids(it))));
        let heads = data.iter().map(|fact| (None, ids(fact))).chain(of_rules).collect();
        let all = rules.upper.constants().chain([SAME_AS]);
        let constants = all.map(|text| (text.to_owned(), constants.representative(text))).collect();
        let mut this =
            Self { constants, equality: rules.equality, heads, reads_ahead, numbering, ..Self::default() };
        let mut positions = first_position + rules.rules.len()..;
        for (fact, written) in data.iter().zip(&rules.upper.data) {
            this.begin_part(Source::Data(written.clone()));
            this.scope = Scope::new(first_position + rules.position_of_data(), &[]);
            this.conclude(fact, Body::default(), false);
        }
        this.end_stratum();
        for (stratum, rules) in rules.upper.strata.iter().enumerate() {
            this.stratum = Some(stratum);
            for (rule, position) in rules.iter().zip(&mut positions) {
                let nameless = Box::new(UpperRule { name: String::new(), ..rule.clone() });
                this.begin_part(Source::Rule { rule: nameless, stratum });
                this.rule(rule, position);
            }
            this.end_stratum();
        }
        UpperProgram { components: this.components, reads_ahead, parts: this.parts }
    }

    /// Returns the part that was the present one.
    fn begin_part(&mut self, source: Source) -> usize {
        self.parts.push(Part { source, reads: Vec::new(), relations: Vec::new() });
        mem::replace(&mut self.part, self.parts.len() - 1)
    }

    fn end_stratum(&mut self) {
        let clauses = mem::take(&mut self.clauses);
        let head = |clause: &Clause| {
            Some(clause.scope.ids(clause.head.as_ref().filter(|it| it.atom.kind == UPPER)?.atom))
        };
        let heads = Vec::from_iter(clauses.iter().filter_map(head));
        let is_rival =
            |other: &&Clause| heads.iter().any(|&own| head(other).is_some_and(|it| may_match(own, it)));
        let rivals = self.earlier.iter().filter(is_rival).cloned().collect();
        self.earlier.extend(clauses.iter().filter(|clause| head(clause).is_some()).cloned());
        self.components.push(Component::Clauses { clauses, rivals });
    }

    fn rule(&mut self, rule: &UpperRule, position: usize) {
        let repeats = rule.reads == Reads::OwnStratum;
        (self.scope, self.negates_copies) =
            (Scope::new(position, &rule.variables), repeats && self.reads_ahead);
        self.literals.clear();
        let mut body = Body::default();
        nested::in_order(&rule.body).for_each(|element| self.element(element, rule.reads, &mut body));
        // A triple's join has only its own blank nodes. With all of them it would grow with the head.
        let mut by_nodes = BTreeMap::<_, Vec<_>>::new();
        for atom in &rule.head {
            let nodes = atom.iter().flat_map(Slot::variables).filter(|it| rule.blank_nodes.contains(it));
            by_nodes.entry(BTreeSet::from_iter(nodes.copied())).or_default().push(atom);
        }
        let (written, scope) = (Rc::new(rule.clone()), self.scope.clone());
        for (nodes, atoms) in by_nodes {
            let mut body = body.clone();
            self.scope = scope.clone();
            for node in nodes {
                let label = Computation::BlankNode(written.clone(), node);
                self.evaluate(label, rule.solution_variables(), Some(node), &mut body);
            }
            // To find out whether a fact still follows, a join starts from it. So at least one variable of the head must be
            // stored, and not only computed.
            for atom in &atoms {
                let variables = || atom.iter().flat_map(Slot::variables).copied();
                if variables().all(|variable| body.computing(variable).is_some()) {
                    variables().take(1).for_each(|variable| self.keep(variable, &mut body));
                }
            }
            atoms.iter().for_each(|atom| self.conclude(atom, body.clone(), repeats));
        }
    }

    fn conclude(&mut self, slots: &[Slot; 3], mut body: Body, repeats: bool) {
        let (atom, same_as) = (self.atom(slots, UPPER), self.unit());
        let tests =
            [Condition::Kind(atom.predicate, Kind::Iri), Condition::Different(atom.predicate, same_as)];
        if self.scope.is_variable(atom.predicate) {
            body.tail.push(tests.map(Operator::Filter).into());
        } else if self.scope.constants[atom.predicate] == self.scope.constants[same_as] {
            return;
        }
        let clause = self.clause(Some(&Relation { atom, columns: Vec::new() }), body);
        self.clauses.push(Clause { repeats, ..clause });
    }

    fn clause(&mut self, head: Option<&Relation>, mut body: Body) -> Clause {
        body.tail.extend(head.and_then(|head| self.scope.make_tuple(head)).map(|it| vec![it]));
        let (scope, head) = (self.scope.clone(), head.cloned());
        Clause { scope, body, head, repeats: true, retracts: true, part: self.part, is_fresh: false }
    }

    fn element(&mut self, element: &Element, reads: Reads, body: &mut Body) {
        match element {
            Element::Atom(atom) => self.pattern(atom, reads, body),
            Element::Filter(expression) => self.expression(expression, None, body),
            Element::Set(variable, expression) => self.expression(expression, Some(*variable), body),
            Element::Not(reads, elements) => self.negate(elements, *reads, body),
            Element::Group(group) => self.group(group, reads, body),
        }
        body.bound.extend(element.binds());
    }

    fn pattern(&mut self, slots: &[Slot; 3], reads: Reads, body: &mut Body) {
        let atom = self.atom(slots, Predicate::Term);
        let variables = BTreeSet::from_iter(slots.iter().flat_map(Slot::variables).copied());
        variables.iter().for_each(|&variable| self.keep(variable, body));

        let ids = self.scope.ids(atom);
        let last = self.heads.iter().filter(|head| may_match(head.1, ids)).map(|head| head.0).max();
        let mut own = Body { atoms: vec![vec![atom]], ..Body::default() };
        own.conditions.extend(ids[1].is_none().then_some(Condition::Kind(atom.predicate, Kind::Iri)));
        let reads_upper = last.is_some() && reads != Reads::Base;
        let is_in_stratum = reads == Reads::OwnStratum && last >= Some(self.stratum);
        self.parts[self.part].reads.push([reads_upper, is_in_stratum]);
        if reads_upper {
            own.atoms[0].push(Atom { kind: UPPER, ..atom });
            if is_in_stratum {
                (own.timing, body.timing) = (Timing::InStratum, Timing::InStratum);
            }
            let are_many = body.atoms.iter().filter(|it| it.len() > 1).count() >= ATOMS_OF_BOTH_LAYERS_MAX;
            if are_many || (self.negates_copies && reads == Reads::LowerStrata) {
                return body.read(&self.define(&Vec::from_iter(variables), own));
            }
        }
        body.atoms.extend(own.atoms);
        body.conditions.extend(own.conditions);
    }

    fn expression(&mut self, expression: &Expression, output: Option<Register>, body: &mut Body) {
        let inputs = expression.inputs.iter().map(|slot| self.register(slot)).collect::<Vec<_>>();
        for (left, name, right) in expression.formula.comparisons().into_iter().filter(|_| output.is_none()) {
            let sides = [inputs[left], inputs[right]];
            let operator = match name {
                "<" => BuiltIn::LessThan,
                "<=" => BuiltIn::NotGreaterThan,
                ">" => BuiltIn::GreaterThan,
                ">=" => BuiltIn::NotLessThan,
                _ => BuiltIn::EqualTo,
            };
            if sides.iter().all(|&side| self.scope.is_variable(side) && body.computing(side).is_none()) {
                let test = ValueTest::new(Slot::Variable(sides[0]), operator, Slot::Variable(sides[1]));
                let tests = [(self.scope.rule, test.expect("it has no pattern"))].into();
                body.ranges.push(Comparison { tests, sides: sides.map(Some), is_in_tail: true });
            }
        }
        // A test that may stop the run comes last. A copy that cannot drops rows as early as any other test.
        if output.is_none() && expression.formula.may_exceed_digits() {
            self.evaluate(
                Computation::Formula(expression.formula.deferring_limits()),
                inputs.clone(),
                None,
                body,
            );
        }
        self.evaluate(Computation::Formula(expression.formula.clone()), inputs, output, body);
    }

    fn evaluate(
        &mut self,
        function: Computation,
        mut inputs: Vec<Register>,
        output: Option<Register>,
        body: &mut Body,
    ) {
        let mut operators = Vec::new();
        if function.spells_resources() {
            inputs.iter_mut().for_each(|input| operators.extend(self.spell(input, body)));
        }
        let is_literal = !function.may_give_resources();
        self.literals.extend(output.filter(|_| is_literal));
        let written =
            output.map(|output| if self.equality && !is_literal { self.scope.variable() } else { output });
        operators.push(Operator::Evaluate(Evaluation { function, inputs, output: written }));
        body.tail.push(operators);
        written.zip(output).into_iter().for_each(|(written, output)| self.represent(written, output, body));
    }

    /// Puts in `output` the representative of the term in `written`, unless those are one register.
    fn represent(&mut self, written: Register, output: Register, body: &mut Body) {
        if written != output {
            self.keep(written, body);
            body.tail.push(vec![Operator::Replace(self.internal_atom(written, Id::ALIAS_OF, output))]);
        }
        body.bound.insert(output);
    }

    /// Returns the operator that looks up the canonical member of the clique in `register`, and points `register` at its
    /// result. `None` if the term can be in no clique.
    fn spell(&mut self, register: &mut Register, body: &mut Body) -> Option<Operator> {
        (self.equality && !self.literals.contains(register)).then_some(())?;
        self.keep(*register, body);
        let (relation, member) = (self.canonical_members(), self.scope.variable());
        Some(Operator::Replace(self.internal_atom(mem::replace(register, member), relation, member)))
    }

    /// The least IRI of each clique, or else its least blank node. Only a clique without IRIs has a blank representative.
    fn canonical_members(&mut self) -> Id {
        if let Some(relation) = self.canonical_members {
            return relation;
        }
        let interrupted = self.begin_part(Source::CanonicalMembers);
        let [alias, key] = [(); 2].map(|()| self.scope.variable());
        let atom = self.internal_atom(alias, Id::ALIAS_OF, key);
        let clause = |(value, condition)| {
            let tail =
                vec![vec![Operator::Reduce(Reduction { terms: vec![key, value, alias], may_repeat: false })]];
            self.clause(
                None,
                Body { atoms: vec![vec![atom]], conditions: vec![condition], tail, ..Body::default() },
            )
        };
        let members = [
            (key, Condition::Resource(key)),
            (alias, Condition::Kind(alias, Kind::Iri)),
            (alias, Condition::Kind(key, Kind::Blank)),
        ];
        let clauses = members.map(clause).into();
        let groups = Groups { are_cliques: true, ..self.groups(clauses, (key, &[]), Function::Min) };
        self.canonical_members = Some(groups.results);
        self.components.push(Component::Groups(groups.into()));
        self.part = interrupted;
        self.canonical_members()
    }

    /// If `variable` is computed, stores its values with their inputs in a relation, and has `body` read that instead. A
    /// join can then start from a value.
    fn keep(&mut self, variable: Register, body: &mut Body) {
        let Some(position) = body.computing(variable) else { return };
        let mut variables = inputs(&body.tail[position]);
        variables.retain(|&input| self.scope.is_variable(input));
        variables.iter().for_each(|&input| self.keep(input, body));
        variables.push(variable);
        let relation = self.define(&variables, body.clone());
        let position = body.computing(variable).expect("it is still computed");
        body.tail.remove(position);
        // If the relation has all the body's variables, it replaces the whole body.
        if position == body.tail.len() && body.bound.iter().all(|bound| variables.contains(bound)) {
            *body = Body { bound: mem::take(&mut body.bound), timing: body.timing, ..Body::default() };
        }
        body.read(&relation);
    }

    /// A new relation that holds the values which `body` gives to `variables`.
    fn define(&mut self, variables: &[Register], body: Body) -> Relation {
        let relation = self.relation(variables);
        self.add(&relation, body);
        relation
    }

    /// Like [`define`](Self::define), but the relation is filled within the stratum, and never loses a row.
    fn define_for_good(&mut self, variables: &[Register], body: Body) -> Relation {
        let relation = self.relation(variables);
        let clause = self.clause(Some(&relation), body);
        self.clauses.push(Clause { retracts: false, ..clause });
        relation
    }

    fn add(&mut self, head: &Relation, body: Body) {
        let (timing, clause) = (body.timing, self.clause(Some(head), body));
        if timing != Timing::BeforeStratum {
            self.clauses.push(Clause { retracts: timing == Timing::InStratum, ..clause.clone() });
        }
        if timing != Timing::InStratum {
            self.components.push(Component::Clauses { clauses: vec![clause], rivals: Vec::new() });
        }
    }

    fn relation(&mut self, variables: &[Register]) -> Relation {
        let (key, columns) =
            self.key(if variables.len() > 1 { &variables[..variables.len() - 1] } else { variables });
        Relation { atom: self.new_atom(key, variables.last().copied().unwrap_or(key)), columns }
    }

    /// One register that stands for all `variables`, and its columns if it is a tuple.
    fn key(&mut self, variables: &[Register]) -> (Register, Vec<Atom>) {
        match variables {
            [] => (self.unit(), Vec::new()),
            &[only] => (only, Vec::new()),
            _ => {
                let tuple = self.scope.variable();
                (tuple, variables.iter().map(|&variable| self.new_atom(tuple, variable)).collect())
            }
        }
    }

    /// `owl:sameAs`, which every closure has as a term. It also serves where any term would do.
    fn unit(&mut self) -> Register {
        self.register(&Slot::Constant(SAME_AS.to_owned()))
    }

    fn new_relation(&mut self) -> Id {
        self.parts[self.part].relations.push(self.relations);
        self.relations += 1;
        Id::internal(self.numbering.of(self.relations - 1))
    }

    fn new_atom(&mut self, subject: Register, object: Register) -> Atom {
        let relation = self.new_relation();
        self.internal_atom(subject, relation, object)
    }

    fn internal_atom(&mut self, subject: Register, relation: Id, object: Register) -> Atom {
        let label = format!("internal{}", relation.bits() - Id::ALIAS_OF.bits());
        Atom { subject, predicate: self.scope.constant(relation, &label), object, kind: Predicate::Helper }
    }

    fn atom(&mut self, slots: &[Slot; 3], kind: Predicate) -> Atom {
        let [subject, predicate, object] = slots.each_ref().map(|slot| self.register(slot));
        Atom { subject, predicate, object, kind }
    }

    fn register(&mut self, slot: &Slot) -> Register {
        match slot {
            Slot::Constant(text) => self.scope.constant(self.constants[text], text),
            _ => slot.variables()[0],
        }
    }
}
