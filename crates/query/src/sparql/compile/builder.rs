//! A plan that is being built, and what is known of the rows at its end.

use std::mem::take;

use spargebra::algebra::GraphPattern;

use super::cardinality::Cardinality;
use crate::sparql::algebra::Subtree;
use crate::sparql::plan::{Direction, Plan, Source, Step};
use crate::sparql::row::{Var, Vars};

#[derive(Default)]
pub(super) struct PlanBuilder {
    pub steps: Plan,
    /// Whether rows enter it from outside. Otherwise it starts from one empty row.
    pub has_input: bool,
    /// Whether it is the inside of an OPTIONAL or MINUS whose first join can be shuffled.
    pub has_leading_join: bool,
    pub maybe: Vars,
    pub certain: Vars,
    /// Variables whose values these steps may decode, or bind to particular terms.
    pub maybe_decoded: Vars,
    /// Variables that hold no key.
    pub decoded: Vars,
    /// Variables from outside an EXISTS, which all of its parts are meant to see.
    pub substituted: Vars,
    /// Those of them that the tested row may leave unbound, and that these steps may have bound since.
    pub rebound: Vars,
    /// Variables whose values it starts from, and which the join that it is the other side of provides.
    pub seeds: Vars,
    pub size: Cardinality,
    /// How many solutions a LIMIT takes of the ORDER BY that is about to be compiled.
    pub first: Option<usize>,
    /// What matters of the rows once the pattern that is being appended is done, unless everything does.
    pub needed: Option<Needed>,
}

#[derive(Clone)]
pub(super) struct Needed {
    pub variables: Vars,
    /// Whether it matters how often a solution comes.
    pub counted: bool,
}

impl PlanBuilder {
    /// A plan that starts from values for `seeds`, which it is given while it runs.
    pub fn seeded(seeds: Vars, size: Cardinality) -> Self {
        let steps = vec![Step::Source(Source::Seeds(seeds.iter().copied().collect()))];
        Self { steps, maybe: seeds.clone(), certain: seeds.clone(), seeds, size, ..Self::default() }
    }

    /// An empty plan for the rows at the end of this one.
    pub fn branch(&self) -> PlanBuilder {
        PlanBuilder {
            has_input: true,
            maybe: self.maybe.clone(),
            certain: self.certain.clone(),
            substituted: self.substituted.clone(),
            rebound: self.rebound.clone(),
            size: self.size.clone(),
            ..PlanBuilder::default()
        }
    }

    /// Whether a heavy query could shuffle a join that came next, or after some more steps. If not, its table must fit the memory.
    pub fn can_shuffle(&self, is_next: bool) -> bool {
        !self.has_input && self.seeds.is_empty() || self.has_leading_join && is_next && self.steps.is_empty()
    }

    /// A [branch](Self::branch) for an OPTIONAL or MINUS.
    pub fn clause(&self) -> PlanBuilder {
        PlanBuilder { has_leading_join: self.can_shuffle(false), ..self.branch() }
    }

    /// Whether `pattern` must not start from these rows, because it would then call `RAND()` or the like once for each of them.
    /// Inside an EXISTS it has to, since it must see the row that is tested.
    pub fn must_evaluate_once(&self, pattern: &GraphPattern) -> bool {
        self.substituted.is_empty() && Subtree::Pattern(pattern).is_volatile()
    }

    /// The variables that hold just what the row has that an EXISTS tests.
    pub fn as_tested(&self) -> Vars {
        &self.substituted - &self.rebound
    }

    pub fn is_at_start(&self) -> bool {
        !self.has_input && self.steps.is_empty()
    }

    pub fn decode(&mut self, variables: Vars) {
        let variables = &(&variables & &self.maybe) - &self.decoded;
        if !variables.is_empty() {
            self.steps.push(Step::Decode(variables.iter().copied().collect()));
            self.maybe_decoded.extend(&variables);
            self.decoded.extend(variables);
        }
    }

    /// Notes that the last step may have bound `variables` to keys.
    pub fn may_bind(&mut self, variables: &Vars) {
        self.decoded = &self.decoded - &(variables - &self.certain);
        self.rebound.extend(&(variables & &self.substituted) - &self.certain);
        self.maybe.extend(variables);
    }

    /// Notes that the last step has bound `variables`, perhaps to keys.
    pub fn binds(&mut self, variables: Vars) {
        self.may_bind(&variables);
        self.certain.extend(variables);
    }

    pub fn unite(&mut self, [left, right]: [PlanBuilder; 2]) {
        self.may_bind(&(&left.maybe | &right.maybe));
        self.certain = &left.certain & &right.certain;
        self.maybe_decoded.extend(&left.maybe_decoded | &right.maybe_decoded);
        self.steps.push(Step::Union(vec![left.steps, right.steps]));
    }

    pub fn keep_only(&mut self, kept: &Vars, counted: bool) {
        let forgotten = &self.maybe - kept;
        if forgotten.is_empty() {
            return;
        }
        // Steps that only test or decode other variables may stand between the match and the forgetting.
        let mut still_needed = Vars::new();
        let last =
            self.steps.iter_mut().rfind(|step| step.only_reads().map(|it| still_needed.extend(it)).is_none());
        if let Some(Step::Match(last)) = last {
            let matched = last.variables().into_iter().filter(|variable| !still_needed.contains(variable));
            last.counted = counted;
            last.aggregated = (&matched.collect::<Vars>() & &forgotten).into_iter().collect();
        }
        self.steps.push(Step::Forget { variables: forgotten.into_iter().collect(), counted });
        for known in [&mut self.maybe, &mut self.certain, &mut self.maybe_decoded, &mut self.decoded] {
            known.retain(|variable| kept.contains(variable));
        }
    }

    /// Rows with equal `keys` go by the values that are `selected` of them.
    pub fn sort(&mut self, mut keys: Vec<(Var, Direction)>, selected: &Vars) {
        self.decode(keys.iter().map(|&(key, _)| key).chain(selected & &self.maybe_decoded).collect());
        keys.extend(selected.intersection(&self.maybe).map(|&variable| (variable, Direction::TieBreak)));
        self.steps = vec![Step::Source(Source::Sort { input: take(&mut self.steps), keys, needed: None })];
    }

    pub fn slice(&mut self, quick: Option<Plan>, offset: usize, limit: Option<usize>) {
        self.size = self.size.sliced(offset, limit);
        self.steps = vec![Step::Source(Source::Slice { input: take(&mut self.steps), quick, offset, limit })];
    }

    /// Two keys stand for the same terms or for none in common, so only a variable that may hold a key in one
    /// row and a term in another needs decoding.
    pub fn distinct(&mut self) {
        self.decode(self.maybe_decoded.clone());
        self.size = self.size.grouped(&self.maybe);
        let variables = self.maybe.iter().copied().collect();
        self.steps = vec![Step::Source(Source::Distinct { input: take(&mut self.steps), variables })];
    }
}
