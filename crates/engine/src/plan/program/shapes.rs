//! What the rules of special [shapes](Shape) say about predicates: which are transitive, symmetric or functional.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use tessera_store::{Id, Order};

use super::{Program, SchemaUse, TemplateState};
use crate::plan::{instance::Strategy, table::Row, template::Shape};
use crate::state::Age;

/// A predicate under which all the values of one key are equal: a functional one, or by object an inverse functional one.
pub(crate) struct Functional {
    pub predicate: Id,
    pub order: Order,
    /// The rule that says so.
    pub rule: usize,
}

/// A predicate that is symmetric and transitive.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Equivalence {
    pub predicate: Id,
    /// The rule that makes it transitive, which is credited with the pairs.
    pub rule: usize,
    /// Whether the triples before the delta are closed. If not, they are links too.
    pub was_closed: bool,
}

#[derive(Default)]
pub(super) struct Shapes {
    /// For each predicate, those along which some chain carries it.
    chains: BTreeMap<Id, BTreeSet<Id>>,
    /// Whether some chain has no table, and so may carry any predicate.
    has_open_chain: bool,
    /// The predicates that are symmetric and transitive, each with the rule that makes it transitive.
    symmetric_and_transitive: BTreeMap<Id, usize>,
    /// Those of them that have all their pairs, and so need no joins.
    closed: Vec<Id>,
    /// The predicates whose triples the rules restate as `sameAs`, in any number of steps.
    equating: Vec<Id>,
    /// `sameAs`, and the relations from whose links the rules may derive it, in any number of steps.
    pub leading_to_equality: BTreeSet<Id>,
    /// Those, and the predicates of the shared keys.
    pub read_for_equality: BTreeSet<Id>,
}

/// `target`, its `sources`, theirs, and so on.
pub(in crate::plan) fn with_sources(target: Option<Id>, mut sources: HashMap<Id, Vec<Id>>) -> BTreeSet<Id> {
    let (mut found, mut waiting) = (BTreeSet::from_iter(target), Vec::from_iter(target));
    while let Some(predicate) = waiting.pop() {
        waiting.extend(sources.remove(&predicate).into_iter().flatten().filter(|&it| found.insert(it)));
    }
    found
}

/// The predicate that `row` makes transitive, if it does.
pub(super) fn made_transitive(shape: Shape, row: &[Id]) -> Option<Id> {
    let Shape::Chain { carried, along } = shape else { return None };
    (row[carried] == row[along]).then_some(row[carried])
}

impl Program {
    pub(super) fn shaped(&self) -> impl Iterator<Item = &TemplateState> {
        self.with_shape.iter().map(|&position| &self.states[position])
    }

    pub(super) fn update_shapes(&mut self) {
        let (mut chains, mut symmetric, mut transitive) =
            (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new(), BTreeMap::new());
        for (template, row) in self.shaped().flat_map(|it| it.table.iter().map(|row| (&it.template, row))) {
            match template.shape {
                Shape::Symmetry { predicate } => _ = symmetric.insert(row[predicate]),
                Shape::Chain { carried, along } => {
                    chains.entry(row[carried]).or_default().insert(row[along]);
                    transitive.extend(
                        (row[carried] == row[along]).then_some((row[carried], template.rules[0].position)),
                    );
                }
                Shape::Plain | Shape::SharedKey { .. } | Shape::Star { .. } => {}
            }
        }
        // A chain without its table may carry any predicate. So no other chain can be sure that it is the only one.
        let has_open_chain = self
            .shaped()
            .any(|it| it.schema_use != SchemaUse::Table && matches!(it.written.shape, Shape::Chain { .. }));
        self.shapes.has_open_chain = has_open_chain;
        if has_open_chain {
            chains.clear();
        }
        transitive.retain(|predicate, _| symmetric.contains(predicate) && predicate.is_resource());
        (self.shapes.chains, self.shapes.symmetric_and_transitive) = (chains, transitive);
        // How one chain is best run depends on the others.
        self.with_stale_instances.extend(&self.with_shape);
    }

    pub(super) fn update_equating(&mut self) {
        let mut sources = HashMap::<Id, Vec<Id>>::new();
        for TemplateState { template, table, .. } in self.with_copies.iter().map(|&it| &self.states[it]) {
            // Without its table, a rule is no longer a mere copy.
            let Some([from, to]) = template.copy() else { continue };
            table.iter().for_each(|row| sources.entry(row[to]).or_default().push(row[from]));
        }
        let found = with_sources(self.constants.same_as(), sources);
        self.shapes.equating = found.into_iter().filter(|&it| Some(it) != self.constants.same_as()).collect();
    }

    pub(super) fn update_leading_to_equality(&mut self) {
        let mut sources = HashMap::<Id, Vec<Id>>::new();
        for TemplateState { template, table, .. } in self.with_links.iter().map(|&it| &self.states[it]) {
            let [heads, body] = [&template.head, &template.data].map(|it| Vec::from_iter(template.links(it)));
            for row in table {
                for head in &heads {
                    sources
                        .entry(head.relation(row))
                        .or_default()
                        .extend(body.iter().map(|it| it.relation(row)));
                }
            }
        }
        self.shapes.leading_to_equality = with_sources(self.constants.same_as(), sources);
        let mut read = self.shapes.leading_to_equality.clone();
        for TemplateState { template, table, .. } in self.shaped().filter(|it| it.template.equates) {
            template
                .links(&template.data)
                .for_each(|atom| read.extend(table.iter().map(|row| atom.relation(row))));
        }
        self.shapes.read_for_equality = read;
    }

    /// The other predicates whose triples make their ends equal, and which of those triples the rules have yet to see.
    pub fn equating(&self) -> (&[Id], Age) {
        let are_settled = self.with_copies.is_disjoint(&self.with_fresh_rows);
        (&self.shapes.equating, if are_settled { Age::Delta } else { Age::All })
    }

    /// The predicates that are both symmetric and transitive, except `sameAs`, whose cliques are stored once.
    pub fn equivalences(&self) -> Vec<Equivalence> {
        let equivalence = |(&predicate, &rule): (&Id, &usize)| Equivalence {
            predicate,
            rule,
            was_closed: self.closed().contains(&predicate),
        };
        let all = self.shapes.symmetric_and_transitive.iter().map(equivalence);
        all.filter(|it| Some(it.predicate) != self.constants.same_as()).collect()
    }

    /// The predicates that a rule makes functional or inverse functional, with no further condition.
    pub fn functionals(&self) -> Vec<Functional> {
        let mut functionals = Vec::new();
        for TemplateState { template, table, .. } in self.shaped() {
            let Some((predicate, order)) = template.functional() else { continue };
            let rule = template.rules[0].position;
            functionals.extend(table.iter().map(|row| Functional { predicate: row[predicate], order, rule }));
        }
        functionals
    }

    /// Whether a chain carries `predicate` along itself.
    pub fn is_transitive(&self, predicate: Id) -> bool {
        self.shapes.chains.get(&predicate).is_some_and(|along| along.contains(&predicate))
    }

    /// The same, or whether a chain without its table might.
    pub fn may_be_transitive(&self, predicate: Id) -> bool {
        self.is_transitive(predicate) || (self.shapes.has_open_chain && predicate.is_resource())
    }

    /// The symmetric and transitive predicates that have all their pairs.
    pub fn closed(&self) -> &[Id] {
        &self.shapes.closed
    }

    pub fn set_closed(&mut self, closed: Vec<Id>) {
        if closed != self.shapes.closed {
            self.shapes.closed = closed;
            self.with_stale_instances.extend(&self.with_shape);
        }
    }

    /// Takes these equivalences off the closed ones, and keeps their transitive rules from being joined until they are closed.
    pub fn postpone(&mut self, predicates: &[Id]) {
        self.set_closed(self.closed().iter().copied().filter(|it| !predicates.contains(it)).collect());
        for &position in &self.with_shape {
            let TemplateState { template, table, fresh, .. } = &mut self.states[position];
            let is_postponed =
                |row: &&Row| made_transitive(template.shape, row).is_some_and(|it| predicates.contains(&it));
            for row in table.iter().filter(is_postponed) {
                fresh.insert(row.clone());
                self.with_fresh_rows.insert(position);
                self.with_stale_instances.insert(position);
            }
        }
    }

    /// Whether `row` makes an equivalence transitive that is not closed yet. If it is fresh, it is not joined and stays fresh.
    /// So there is no fixpoint without it, and it meets all triples if its predicate ceases to be an equivalence.
    pub(super) fn awaits_closing(&self, shape: Shape, row: &[Id]) -> bool {
        made_transitive(shape, row).is_some_and(|predicate| {
            self.is_equivalence(predicate)
                && Some(predicate) != self.constants.same_as()
                && !self.closed().contains(&predicate)
        })
    }

    pub(super) fn is_equivalence(&self, predicate: Id) -> bool {
        self.shapes.symmetric_and_transitive.contains_key(&predicate)
    }

    /// Whether `row` only says that a closed predicate is symmetric, or transitive.
    pub(in crate::plan) fn is_closed(&self, shape: Shape, row: &[Id]) -> bool {
        match shape {
            Shape::Symmetry { predicate } => self.closed().contains(&row[predicate]),
            _ => made_transitive(shape, row).is_some_and(|predicate| self.closed().contains(&predicate)),
        }
    }

    /// Groups the rows that can share their plans. Each row of a chain is by itself, since its strategy depends on its predicates.
    pub(in crate::plan) fn group(&self, shape: Shape, rows: Vec<Row>) -> Vec<(Vec<Row>, Strategy)> {
        let Shape::Chain { carried, along } = shape else {
            return Vec::from_iter((!rows.is_empty()).then_some((rows, Strategy::Plain)));
        };
        let strategy = |row: &Row| match self.is_closed(shape, row) {
            true => Strategy::Plain,
            false => self.strategy(row[carried], row[along]),
        };
        rows.iter().map(|row| (vec![row.clone()], strategy(row))).collect()
    }

    /// A chain need not be applied to its own output if `along` is transitive. Say it has made `x carried z` of `x carried y`.
    /// Whatever `z` reaches, `y` reaches too, so the new triple has nothing to add.
    ///
    /// One flag marks such output. So no other chain may carry the same predicate, or the flag would not say whose output it is.
    /// That also holds over time, since a chain's output is deleted when the chain is.
    fn strategy(&self, carried: Id, along: Id) -> Strategy {
        let is_only_chain = self.shapes.chains.get(&carried).is_some_and(|others| others.len() == 1);
        match is_only_chain && self.is_transitive(along) {
            true if carried == along => Strategy::Transitive,
            true => Strategy::Linear,
            false => Strategy::Plain,
        }
    }
}
