//! The operators that need only the registers and at most one triple: anti-join, replacement, and evaluation.

use std::borrow::Cow;

use tessera_expression::{OverLimit, Value};
use tessera_rdf::{Interner, Kind};
use tessera_store::{Entry, Id, Order, Reader, Span};

use super::lookup::Site;
use crate::{
    operators::rows,
    plan::{Atom, Computation, Evaluation, Predicate, RowLayout},
    state::Store,
};

/// What an operator has found out at this partition.
pub(super) enum Outcome {
    Holds,
    Fails,
    /// The row has to go to that partition.
    Elsewhere(usize),
}

impl From<bool> for Outcome {
    fn from(holds: bool) -> Self {
        if holds { Self::Holds } else { Self::Fails }
    }
}

/// Stops the execution at a limit, by unwinding as the store does at a damaged block. But in a `store` with triples that may be
/// gone it only drops the row. Nothing was concluded from that row, since the execution would have stopped then.
pub(crate) fn within_limits<T: Default>(outcome: Result<T, OverLimit>, store: &Store) -> T {
    match outcome {
        Err(limit) if !store.is_outdated() => std::panic::resume_unwind(Box::new(limit)),
        outcome => outcome.unwrap_or_default(),
    }
}

/// Looks up single triples for one step.
#[derive(Default)]
pub(super) struct Finder<'a> {
    readers: [Option<Reader<'a>>; 2],
    latest: Entry,
}

impl<'a> Finder<'a> {
    /// Whether `wanted` can be looked up at once. Readers are slow to move back. So a row that is out of order is shipped
    /// even if it is for this partition, since shipping sorts it.
    fn is_due(&mut self, wanted: Entry, partition: usize, site: &Site, has_arrived: bool) -> bool {
        let is_due = has_arrived || (partition == site.partition.index && wanted >= self.latest);
        if is_due {
            self.latest = wanted;
            site.count(1);
        }
        is_due
    }

    fn reader(&mut self, order: Order, site: &Site<'a>) -> &mut Reader<'a> {
        self.readers[order as usize].get_or_insert_with(|| site.partition.stored_reader(order))
    }

    pub fn absent(&mut self, atom: Atom, registers: &[Id], site: &Site<'a>, has_arrived: bool) -> Outcome {
        let [subject, predicate, object] = atom.registers().map(|register| registers[register]);
        // The upper layer does not see triples whose predicate is a blank node.
        let is_read = atom.kind == Predicate::Helper || predicate.kind() == Kind::Iri;
        let Some(predicate) = atom.kind.stored(predicate).filter(|_| is_read) else { return Outcome::Holds };
        let triple = Entry::new(predicate, subject, object);
        let decider = site.store.layout.decider(triple);
        if !self.is_due(triple, decider, site, has_arrived) {
            return Outcome::Elsewhere(decider);
        }
        let found = match subject.partition() == decider {
            true => self.reader(Order::BySubject, site).get(triple),
            false => self.reader(Order::ByObject, site).get(triple.flipped()),
        };
        (!found.is_some_and(Entry::is_live)).into()
    }

    pub fn replace(
        &mut self,
        atom: Atom,
        registers: &mut [Id],
        site: &Site<'a>,
        has_arrived: bool,
    ) -> Outcome {
        let term = registers[atom.subject];
        let span = Span::key(registers[atom.predicate], term);
        registers[atom.object] = term;
        if term.is_resource() {
            if !self.is_due(span.start, term.partition(), site, has_arrived) {
                return Outcome::Elsewhere(term.partition());
            }
            self.reader(Order::BySubject, site).for_each(span, |entry| {
                if entry.is_live() {
                    registers[atom.object] = entry.value();
                }
            });
        }
        Outcome::Holds
    }
}

/// Carries out an `evaluation`. If that has an output and the row `has_arrived`, [`make_terms`] has already filled it in.
pub(super) fn evaluate<'t>(
    evaluation: &Evaluation,
    registers: &[Id],
    (site, has_arrived): (&Site, bool),
    text: impl Fn(Id) -> Option<&'t [u8]>,
) -> Outcome {
    let here = site.partition.index;
    match (evaluation.output.map(|output| registers[output]), &evaluation.function) {
        (Some(_), _) if !has_arrived => Outcome::Elsewhere(here),
        (Some(Id::MAX), _) => Outcome::Fails,
        (Some(term), _) if term.partition() != here => Outcome::Elsewhere(term.partition()),
        (Some(_), _) => Outcome::Holds,
        (None, Computation::BlankNode(..)) => unreachable!("a new blank node is no test"),
        (None, Computation::Formula(formula)) => {
            // Two literals can have one value, but a resource equals only itself.
            let sides =
                formula.as_inequality().map(|sides| sides.map(|side| registers[evaluation.inputs[side]]));
            if let Some([left, right]) = sides.filter(|sides| sides.iter().any(|side| side.is_resource())) {
                return (left != right).into();
            }
            let value = |&input: &usize| match registers[input] {
                // The formula only tells resources apart, so the id can stand in for the text.
                id if id.is_resource() && !formula.spells_resources() => {
                    let name = Cow::Owned(id.bits().to_string());
                    Some(Some(if id.kind() == Kind::Iri { Value::Iri(name) } else { Value::Blank(name) }))
                }
                id => Some(Some(Value::parse(text(id)?))),
            };
            let values: Option<Vec<_>> = evaluation.inputs.iter().map(value).collect();
            values.map_or(Outcome::Elsewhere(here), |values| {
                within_limits(formula.holds(&values), site.store).into()
            })
        }
    }
}

/// The output for each [group](rows::groups) of rows that has come to the `site`. It is [`Id::MAX`] for an error. If another
/// partition has to number the term, it is a placeholder that only names that partition.
pub(super) fn make_terms<'t>(
    (layout, evaluation): (&RowLayout, &'t Evaluation),
    mut registers: Vec<Id>,
    cells: &[u128],
    site: &Site,
    text: impl Fn(Id) -> &'t [u8],
) -> Vec<Id> {
    let (here, mut own, mut outputs) = (site.partition.index, Interner::default(), Vec::new());
    let (mut inputs, mut values, mut result) = (Vec::new(), Vec::new(), Vec::new());
    // Gives their ids to the terms in `own`, which the outputs from `first` on refer to.
    let number = |own: &mut Interner, outputs: &mut [Id], first: &mut usize| {
        let ids = site.store.make_terms(here, own.terms());
        let unnumbered = outputs[*first..].iter_mut().filter(|it| **it != Id::MAX && it.partition() == here);
        unnumbered.for_each(|it| *it = ids[it.sequence() as usize]);
        own.clear();
        *first = outputs.len();
    };
    let mut first = 0;
    for group in rows::groups(layout, cells) {
        rows::unpack(layout, group, &mut registers);
        let now = evaluation.inputs.iter().map(|&input| registers[input]);
        if let Some(&latest) = outputs.last().filter(|_| now.clone().eq(inputs.iter().copied())) {
            outputs.push(latest);
            continue;
        }
        if own.terms().text_bytes() > site.store.portion_bytes {
            number(&mut own, &mut outputs, &mut first);
        }
        inputs.splice(.., now);
        result.clear();
        match &evaluation.function {
            Computation::BlankNode(rule, node) => {
                result.extend(rule.blank_node(*node, inputs.iter().map(|&it| text(it))).bytes())
            }
            Computation::Formula(formula) => {
                values.splice(.., inputs.iter().map(|&input| Some(Value::parse(text(input)))));
                within_limits(formula.evaluate(&values), site.store)
                    .iter()
                    .for_each(|value| value.write(&mut result));
            }
        }
        let owner = (!result.is_empty()).then(|| site.store.layout.partition_of(&result));
        let mut place =
            |owner| Id::new(Kind::Iri, owner, if owner == here { own.intern(&result) } else { 0 });
        outputs.push(owner.map_or(Id::MAX, &mut place));
    }
    number(&mut own, &mut outputs, &mut first);
    outputs
}
