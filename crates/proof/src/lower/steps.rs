//! Turns the records of [`forward`](super::forward) into steps that each apply one rule exactly as written. Replacing a
//! term by an equal one is a step of its own.
//!
//! The links between equal terms form a forest, and two terms are shown to be equal by the path between them. There is
//! only one such path, so it already existed when a rule relied on it, and no step can depend on itself.
//!
//! Helper facts are then left out: as a premise, each is replaced by the ordinary facts that it follows from.

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error};
use tessera_store::Id;

use super::forward::Forward;
use crate::atom::{Triple, term_in};
use crate::proof::{Fact, Proof, REPLACEMENTS, Reason, Step};
use crate::rules::atoms;
use crate::terms::facts;

/// Shown triples, with the rule and the premises of those that are not asserted.
type Shown<'a> = HashMap<Triple, Option<(&'a str, Vec<Triple>)>>;

/// A link that is followed from one term to another.
type LinkStep = (Id, usize, Id);

pub(super) struct ShownSteps<'a> {
    goal: Triple,
    shown: Shown<'a>,
}

impl<'a> ShownSteps<'a> {
    /// The steps to a `goal` that holds in `forward`.
    pub fn of(forward: Forward<'a>, goal: Triple) -> Self {
        let asserted = forward.records.iter().filter(|record| record.inference.is_none());
        let shown = asserted.map(|record| (record.triple, None)).collect();
        let mut writer = RecordWriter { forward: &forward, upwards: root_forest(&forward), shown };
        writer.show(goal, forward.record_of(goal).expect("the goal holds"));
        Self { goal, shown: writer.shown }
    }

    /// The helper facts that the goal rests on.
    pub fn helper_facts(&self) -> impl Iterator<Item = Triple> + use<> {
        let (mut needed, mut waiting) = (HashSet::new(), vec![self.goal]);
        while let Some(triple) = waiting.pop() {
            if needed.insert(triple) {
                waiting.extend(self.shown[&triple].iter().flat_map(|(_, premises)| premises));
            }
        }
        needed.into_iter().filter(|triple| triple[1].is_helper())
    }

    /// The steps that the goal needs, premises first, and in text.
    pub fn into_proof(mut self, closure: &Closure) -> Result<Proof, Error> {
        self.leave_out_helpers();
        let (mut numbers, mut order, mut waiting) = (HashMap::new(), Vec::new(), vec![self.goal]);
        while let Some(&triple) = waiting.last() {
            let mut premises = self.shown[&triple].iter().flat_map(|(_, premises)| premises);
            if let Some(&premise) = premises.find(|&premise| !numbers.contains_key(premise)) {
                waiting.push(premise);
            } else {
                numbers.insert(triple, order.len());
                order.extend(waiting.pop());
            }
        }
        let step = |(triple, fact): (&Triple, Fact)| Step {
            fact,
            axioms: Vec::new(),
            conditions: Vec::new(),
            reason: self.shown[triple].as_ref().map_or(Reason::Asserted, |(rule, premises)| Reason::Rule {
                name: (*rule).to_owned(),
                premises: premises.iter().map(|premise| numbers[premise]).collect(),
            }),
        };
        Ok(Proof { steps: order.iter().zip(facts(closure, &order)?).map(step).collect() })
    }

    fn leave_out_helpers(&mut self) {
        let is_helper = |triple: &Triple| triple[1].is_helper();
        let helpers: Shown = self.shown.extract_if(|triple, _| is_helper(triple)).collect();
        for (_, premises) in
            self.shown.values_mut().flatten().filter(|(_, premises)| premises.iter().any(is_helper))
        {
            let (mut seen, mut waiting) = (HashSet::new(), Vec::from_iter(premises.drain(..).rev()));
            while let Some(premise) = waiting.pop() {
                match helpers.get(&premise) {
                    _ if !seen.insert(premise) => {}
                    Some(reason) => waiting.extend(reason.iter().flat_map(|(_, premises)| premises).rev()),
                    None => premises.push(premise),
                }
            }
        }
    }
}

struct RecordWriter<'a, 'f> {
    forward: &'f Forward<'a>,
    /// For each term but the root of its tree, its depth and the hop towards that root.
    upwards: HashMap<Id, (usize, LinkStep)>,
    shown: Shown<'a>,
}

impl<'a> RecordWriter<'a, '_> {
    /// Shows `wanted`, given a `record` that differs from it only by equal terms.
    fn show(&mut self, wanted: Triple, record: usize) {
        if self.shown.contains_key(&wanted) {
            return;
        }
        let [subject, predicate, object] = wanted;
        let is_equality = Some(predicate) == self.forward.rules.same_as && object.is_resource();
        if is_equality && subject != object {
            self.show_path(&self.path(subject, object));
        } else {
            self.show_by_replacing(wanted, record);
        }
    }

    fn show_by_replacing(&mut self, wanted: Triple, record: usize) {
        let record = &self.forward.records[record];
        if let (Some(inference), false) = (&record.inference, self.shown.contains_key(&record.triple)) {
            let premises =
                Vec::from_iter(atoms(&inference.rule.body).map(|atom| atom.triple(&inference.binding)));
            for (&premise, &record) in premises.iter().zip(&inference.premises) {
                // A proof can be thousands of steps deep.
                stacker::maybe_grow(64 << 10, 1 << 20, || self.show(premise, record));
            }
            self.step(record.triple, &inference.rule.name, premises);
        }
        let mut triple = record.triple;
        for position in (0..3).filter(|&position| record.triple[position] != wanted[position]) {
            let [from, to] = [triple, wanted].map(|triple| term_in(triple[position]).expect("a resource"));
            let premises = vec![self.show_path(&self.path(from, to)), triple];
            triple[position] = wanted[position];
            self.step(triple, REPLACEMENTS[position], premises);
        }
    }

    /// Shows that the first term of `path` is the same as its last. Halving keeps a long chain's proof shallow.
    fn show_path(&mut self, path: &[LinkStep]) -> Triple {
        let same_as = self.forward.rules.same_as.expect("terms are linked only under equality");
        let (from, to) = (path[0].0, path[path.len() - 1].2);
        let triple = [from, same_as, to];
        if self.shown.contains_key(&triple) {
            return triple;
        }
        if let [(_, link, _)] = *path {
            let [subject, _, object] = self.forward.records[link].triple;
            stacker::maybe_grow(64 << 10, 1 << 20, || {
                self.show_by_replacing([subject, same_as, object], link)
            });
            self.step(triple, "eq-sym", vec![[to, same_as, from]]);
        } else {
            let (first, second) = path.split_at(path.len() / 2);
            let premises = vec![self.show_path(second), self.show_path(first)];
            self.step(triple, "eq-rep-o", premises);
        }
        triple
    }

    /// A triple keeps its first reason, whose premises were all shown before it.
    fn step(&mut self, triple: Triple, rule: &'a str, premises: Vec<Triple>) {
        self.shown.entry(triple).or_insert(Some((rule, premises)));
    }

    fn path(&self, mut from: Id, mut to: Id) -> Vec<LinkStep> {
        let (mut up, mut down) = (Vec::new(), Vec::new());
        let depth = |term: Id| self.upwards.get(&term).map_or(0, |&(depth, _)| depth);
        while from != to {
            if depth(from) >= depth(to) {
                let (_, hop) = self.upwards[&from];
                up.push(hop);
                from = hop.2;
            } else {
                let (_, (child, link, parent)) = self.upwards[&to];
                down.push((parent, link, child));
                to = parent;
            }
        }
        up.extend(down.into_iter().rev());
        up
    }
}

fn root_forest(forward: &Forward) -> HashMap<Id, (usize, LinkStep)> {
    let mut neighbours = HashMap::<Id, Vec<(usize, Id)>>::new();
    for &link in &forward.links {
        let [subject, _, object] = forward.records[link].triple;
        neighbours.entry(subject).or_default().push((link, object));
        neighbours.entry(object).or_default().push((link, subject));
    }
    let (mut upwards, mut reached) = (HashMap::new(), HashSet::new());
    for &root in neighbours.keys() {
        let mut waiting = Vec::from_iter(reached.insert(root).then_some((root, 0)));
        while let Some((parent, depth)) = waiting.pop() {
            for &(link, child) in neighbours[&parent].iter().filter(|(_, child)| reached.insert(*child)) {
                upwards.insert(child, (depth + 1, (child, link, parent)));
                waiting.push((child, depth + 1));
            }
        }
    }
    upwards
}
