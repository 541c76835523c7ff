//! Appends the atoms of a pattern to a plan, in the [order](super::order) that costs least.

use spargebra::algebra::{Expression, GraphPattern};

use super::{
    Compiler, Line, Vars,
    atoms::{Atom, Kind, Nested},
    graph::Active,
    order::{CHEAP, Order, Way},
};
use crate::{
    View,
    error::Result,
    sparql::{
        algebra::{certain, in_scope},
        plan::{Match, Place, Source, Step},
    },
};

impl Compiler<'_> {
    /// Appends the steps that join the rows of `line` with `pattern`, and keep those that then pass `tests`.
    pub(super) fn append(
        &mut self,
        line: &mut Line,
        pattern: &GraphPattern,
        tests: &[&Expression],
    ) -> Result<()> {
        let atoms = self.atoms(line, pattern, tests);
        let order = self.order(line, &atoms)?;
        // Several patterns with few solutions between them may be better joined as one.
        if order.cost > CHEAP && line.size.rows > 1.0 && atoms.len() > 1 {
            let (whole, always_bound) = (self.relation(pattern, &[])?, self.variables(certain(pattern)));
            if self.cost_alone(line, &whole, &always_bound).is_some_and(|cost| cost < order.cost) {
                let other = self.alone(pattern, true, Line::default(), &[])?;
                self.join(line, other, None);
                line.size = order.size().expect("some atoms").clone();
                return tests.iter().try_for_each(|test| self.filter(line, test));
            }
        }
        self.apply(line, atoms, order)
    }

    pub(super) fn apply(&mut self, line: &mut Line, atoms: Vec<Atom>, order: Order) -> Result<()> {
        let mut kinds = Vec::from_iter(atoms.into_iter().map(|atom| Some(atom.kind)));
        for choice in order.choices {
            match (kinds[choice.atom].take().expect("each atom once"), choice.way) {
                (Kind::Triple(triple), Way::Alone) => {
                    let mut other = Line::default();
                    self.match_triple(&mut other, triple);
                    self.join(line, other, None);
                }
                (Kind::Triple(triple), _) => self.match_triple(line, triple),
                (Kind::Path(path, ends), _) => self.path(line, path, ends)?,
                (Kind::Labels(labels), _) => self.join_labels(line, labels)?,
                (Kind::Nested(nested), way) => self.append_nested(line, &nested, way)?,
                (Kind::Optional(right, tests), _) => self.optional(line, right, &tests)?,
                (Kind::Minus { left, right }, _) => self.minus(line, left, right)?,
                (Kind::Bind(variable, value), _) => self.bind(line, variable, value)?,
                (Kind::Filter(tests, Some(proposal)), Way::Proposing(target)) => {
                    self.propose(line, proposal, target, &tests)?
                }
                (Kind::Filter(tests, _), _) => tests.iter().try_for_each(|test| self.filter(line, test))?,
            }
            line.size = choice.size.clone();
        }
        Ok(())
    }

    fn append_nested(&mut self, line: &mut Line, nested: &Nested, way: Way) -> Result<()> {
        let Nested { pattern, tests, restrictable, .. } = nested;
        if way == Way::Alone || !nested.is_open_to(&line.maybe, line) {
            let seeds = if way == Way::Alone { Vars::new() } else { restrictable & &line.certain };
            let mut start = Line::default();
            if !seeds.is_empty() {
                start.steps.push(Step::Source(Source::Seeds(seeds.iter().copied().collect())));
                start.binds(seeds.clone());
                (start.size, start.seeds) = (line.size.grouped(&seeds), seeds);
            }
            let other = self.alone(pattern, true, start, tests)?;
            self.join(line, other, None);
            return Ok(());
        }
        match pattern {
            GraphPattern::Union { left, right } => {
                let mut branches = [line.branch(), line.branch()];
                for (branch, pattern) in branches.iter_mut().zip([left, right]) {
                    branch.driven = !line.is_at_start();
                    self.append(branch, pattern, tests)?;
                }
                Self::unite(line, branches);
                Ok(())
            }
            GraphPattern::Graph { name, inner } => self.graph(line, name, inner),
            _ => self.append(line, pattern, tests),
        }
    }

    fn optional(&mut self, line: &mut Line, right: &GraphPattern, tests: &[&Expression]) -> Result<()> {
        let mut optional = line.branch();
        self.append(&mut optional, right, tests)?;
        line.decode(optional.told_apart.clone());
        line.steps.push(Step::Optional(optional.steps));
        line.may_bind(&optional.maybe);
        line.told_apart.extend(optional.told_apart);
        Ok(())
    }

    fn minus(&mut self, line: &mut Line, left: &GraphPattern, right: &GraphPattern) -> Result<()> {
        let shared = self.variables(&in_scope(left) & &in_scope(right));
        let mut removed = line.branch();
        if !certain(left).is_disjoint(&certain(right)) {
            self.append(&mut removed, right, &[])?;
        } else if shared.is_empty() {
            return Ok(());
        } else {
            let other = self.alone(right, false, Line::default(), &[])?;
            self.join(&mut removed, other, Some(shared));
        }
        line.decode(removed.told_apart);
        line.steps.push(Step::Without(removed.steps));
        Ok(())
    }

    pub(super) fn match_triple(&mut self, line: &mut Line, triple: [Place; 3]) {
        if !matches!(self.active, Active::View) {
            return self.match_quad(line, triple);
        }
        let (variables, predicate) =
            (triple.iter().filter_map(Place::variable).collect(), triple[1].variable());
        let rows = line.size.fan_out(&self.facts.size(&triple));
        match line.steps.last_mut() {
            Some(Step::Match(last)) => last.patterns.push((triple, rows)),
            _ => line.steps.push(Step::Match(Match {
                patterns: vec![(triple, rows)],
                folded: Vec::new(),
                counted: true,
                largest: None,
            })),
        }
        line.binds(variables);
        // A predicate's clique may have blank members, whose triples users do not see.
        if let (Some(predicate), View::Expanded) = (predicate, self.facts.view) {
            line.decode([predicate].into());
            line.steps.push(Step::RequireIri(predicate));
        }
    }
}
