//! Appends the atoms of a pattern to a plan, in the [order](super::order) that costs least.

use std::rc::Rc;

use spargebra::algebra::{Expression, GraphPattern};

use super::{
    Compiler, Line, Needed, Vars,
    atoms::{Atom, Kind, Nested},
    cost::{CHEAP, MANY_ROWS},
    graph::Active,
    order::{Choice, Order, Way},
};
use crate::{
    View,
    error::Result,
    search::ALL_KEYS,
    sparql::{
        algebra::{Part, certain, in_scope},
        plan::{Match, Place, Step},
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
        if order.cost > CHEAP && self.rows_wanted > MANY_ROWS {
            self.has_cliques = self.facts.closure.aliases()?.all > 0;
        }
        // Several patterns with few solutions between them may be better joined as one.
        if order.cost > CHEAP
            && line.size.rows > 1.0
            && atoms.len() > 1
            && !Part::Pattern(pattern).has_service()
        {
            let (whole, always_bound) = (self.relation(pattern, &[])?, self.variables(certain(pattern)));
            if self.cost_alone(line, &whole, &always_bound).is_some_and(|cost| cost < order.cost) {
                self.join_alone(line, pattern, tests)?;
                line.size = order.size().expect("some atoms").clone();
                self.measure(line);
                return Ok(());
            }
        }
        self.apply(line, atoms, order)
    }

    /// The same as [`Self::append`], but `pattern` is evaluated once, without seeing the rows.
    fn join_alone(&mut self, line: &mut Line, pattern: &GraphPattern, tests: &[&Expression]) -> Result<()> {
        let other = self.alone(pattern, true, Line::default(), &[])?;
        self.join(line, other, None);
        tests.iter().try_for_each(|test| self.filter(line, test))
    }

    pub(super) fn apply(&mut self, line: &mut Line, atoms: Vec<Atom>, order: Order) -> Result<()> {
        let (needed, mut is_folded) = (line.needed.take(), false);
        let mut atoms = Vec::from_iter(atoms.into_iter().map(Some));
        let needed_by = |atoms: &[Option<Atom>]| {
            let mut needed = needed.clone()?;
            atoms.iter().flatten().for_each(|atom| needed.variables.extend(&atom.uses));
            Some(needed)
        };
        let is_triple = |atom: &Option<Atom>| matches!(atom, Some(Atom { kind: Kind::Triple(_), .. }));
        for (position, choice) in order.choices.iter().enumerate() {
            if choice.way != Way::Local
                && (is_folded || !is_triple(&atoms[choice.atom]) && line.size.rows > MANY_ROWS)
            {
                Self::forget_all_but(line, needed_by(&atoms));
            }
            let atom = atoms[choice.atom].take().expect("each atom once");
            line.needed = needed_by(&atoms).filter(|_| !matches!(atom.kind, Kind::Triple(_)));
            self.apply_one(line, atom.kind, choice.way)?;
            (line.size, is_folded) = (choice.size.clone(), choice.is_folded);
            // What owners do in one go is measured at its end.
            let goes_on = |next: &Rc<Choice>| {
                next.way == Way::Local
                    || next.way == Way::Driven && is_triple(&atoms[next.atom]) && !is_folded
            };
            let is_match = matches!(line.steps.last(), Some(Step::Match(_)));
            if !(is_match && order.choices.get(position + 1).is_some_and(goes_on)) {
                self.measure(line);
            }
        }
        if is_folded || line.size.rows > MANY_ROWS {
            Self::forget_all_but(line, needed.clone());
        }
        line.needed = needed;
        Ok(())
    }

    fn forget_all_but(line: &mut Line, needed: Option<Needed>) {
        needed.into_iter().for_each(|needed| Self::keep_only(line, &needed.variables, needed.counted));
    }

    fn apply_one(&mut self, line: &mut Line, kind: Kind, way: Way) -> Result<()> {
        let is_clause = way == Way::Local && !matches!(kind, Kind::Triple(_));
        let (is_shown, steps_before) = (self.is_shown, line.steps.len());
        if is_clause {
            // Owners look it up for one row at a time.
            (line.size.rows, line.needed, self.is_shown) = (1.0, None, false);
        }
        match (kind, way) {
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
            (Kind::Between(target, bounds), Way::Proposing(_)) => self.between(line, target, bounds)?,
            (Kind::Between(..), _) => {}
            (Kind::Filter(tests, Some(proposal)), Way::Proposing(target)) => {
                self.propose(line, proposal, target, &tests)?
            }
            (Kind::Filter(tests, _), _) => tests.iter().try_for_each(|test| self.filter(line, test))?,
        }
        self.is_shown = is_shown;
        if let [Step::Match(matching), last] = &mut line.steps[steps_before.saturating_sub(1)..]
            && steps_before > 0
            && way == Way::Local
            && last.as_clause().is_some()
        {
            matching.then.push(last.clone());
            line.steps.pop();
        }
        Ok(())
    }

    fn append_nested(&mut self, line: &mut Line, nested: &Nested, way: Way) -> Result<()> {
        let Nested { pattern, tests, restrictable, .. } = nested;
        let way = if Part::Pattern(pattern).has_service() { Way::Driven } else { way };
        if way == Way::Alone || !nested.is_open_to(&line.maybe, line) {
            let seeds = if way == Way::Alone { Vars::new() } else { restrictable & &line.certain };
            let size = line.size.grouped(&seeds);
            let start = if seeds.is_empty() { Line::default() } else { Line::seeded(seeds, size) };
            let other = self.alone(pattern, true, start, tests)?;
            self.join(line, other, None);
            return Ok(());
        }
        match pattern {
            GraphPattern::Union { left, right } => {
                let mut branches = [line.branch(), line.branch()];
                for (branch, pattern) in branches.iter_mut().zip([left, right]) {
                    (branch.driven, branch.needed) = (!line.is_at_start(), line.needed.clone());
                    self.append(branch, pattern, tests)?;
                }
                Self::unite(line, branches);
                Ok(())
            }
            GraphPattern::Graph { name, inner } => self.graph(line, name, inner),
            GraphPattern::Service { name, inner, silent } => self.service(line, name, inner, *silent),
            _ => self.append(line, pattern, tests),
        }
    }

    fn optional(&mut self, line: &mut Line, right: &GraphPattern, tests: &[&Expression]) -> Result<()> {
        let mut optional = Line { needed: line.needed.clone(), ..line.clause() };
        optional.needed.iter_mut().for_each(|needed| needed.variables.extend(&line.maybe));
        match line.must_evaluate_once(right) {
            true => self.join_alone(&mut optional, right, tests)?,
            false => self.append(&mut optional, right, tests)?,
        }
        line.decode(optional.told_apart.clone());
        line.steps.push(Step::Optional(optional.steps));
        line.may_bind(&optional.maybe);
        line.told_apart.extend(optional.told_apart);
        Ok(())
    }

    fn minus(&mut self, line: &mut Line, left: &GraphPattern, right: &GraphPattern) -> Result<()> {
        let shared = self.variables(&in_scope(left) & &in_scope(right));
        let mut removed = line.clause();
        if !certain(left).is_disjoint(&certain(right)) && !line.must_evaluate_once(right) {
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
        let rows = line.size.solutions() * line.size.fan_out(&self.facts.size(&triple));
        match line.steps.last_mut() {
            Some(Step::Match(last)) if last.then.is_empty() => last.patterns.push((triple, rows)),
            _ => line.steps.push(Step::Match(Match {
                patterns: vec![(triple, rows)],
                keys: ALL_KEYS,
                then: Vec::new(),
                folded: Vec::new(),
                has_cliques: self.has_cliques,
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
