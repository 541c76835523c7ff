//! Compiles an expression, and adds steps that fetch only the texts that it needs.

use oxrdf::Variable;
use spargebra::algebra::{Expression, Function};
use tessera_expression::{CompileOptions, Formula, Needs};
use tessera_rdf::Kind;
use tessera_store::Id;

use super::builder::PlanBuilder;
use super::compiler::Compiler;
use super::cost::MANY_ROWS;
use crate::View;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, as_exists, compared, is_inequality, operands_mut, to_be_renamed};
use crate::sparql::plan::{Computation, Input, Match, Step};
use crate::sparql::row::{Var, Vars, some_term_of};

/// The parts of an expression that only the evaluator can work out. In their places stand the variables `#0`, `#1` and so on,
/// which no query can name.
#[derive(Default)]
struct Extracted {
    inputs: Vec<Option<Input>>,
    /// The variables that must be decoded for them.
    decoded: Vars,
}

impl Compiler<'_> {
    pub(super) fn filter(&mut self, plan: &mut PlanBuilder, test: &Expression) -> Result<()> {
        if let Some((pattern, is_wanted)) =
            as_exists(test).filter(|_| !Subtree::Expression(test).is_volatile())
        {
            let inner = self.exists(plan, pattern)?;
            plan.decode(inner.maybe_decoded);
            plan.steps.push(if is_wanted { Step::With(inner.steps) } else { Step::Without(inner.steps) });
            return Ok(());
        }
        let computation = self.prepare(plan, test)?;
        if let [Input::Kind(variable)] = computation.inputs[..]
            && computation.formula.volatile_function().is_none()
        {
            skip_other_kinds(&mut plan.steps, variable, &computation.formula);
        }
        let step = match plan.steps.pop_if(|last| is_inequality(test) && matches!(last, Step::DecodeAlike(_)))
        {
            Some(Step::DecodeAlike(pair)) => Step::Unequal(pair, computation),
            _ => Step::Filter(computation),
        };
        plan.steps.push(step);
        Ok(())
    }

    pub(super) fn bind(&mut self, plan: &mut PlanBuilder, variable: Var, value: &Expression) -> Result<()> {
        let computation = self.prepare(plan, value)?;
        plan.steps.push(Step::Bind(variable, computation));
        plan.maybe.insert(variable);
        plan.maybe_decoded.insert(variable);
        plan.decoded.insert(variable);
        if matches!(value, Expression::NamedNode(_) | Expression::Literal(_)) {
            plan.certain.insert(variable);
        }
        Ok(())
    }

    /// A variable that holds the value of `expression`.
    pub(super) fn operand(&mut self, plan: &mut PlanBuilder, expression: &Expression) -> Result<Var> {
        if let Expression::Variable(variable) = expression {
            return Ok(self.variable(variable));
        }
        let variable = self.fresh();
        self.bind(plan, variable, expression)?;
        Ok(variable)
    }

    pub(super) fn copy(&self, variable: Var) -> Computation {
        of_one(Expression::Variable, Input::Read(variable), self.names[variable].clone())
    }

    pub(super) fn is_bound(&self, variable: Var) -> Computation {
        of_one(Expression::Bound, Input::Kind(variable), format!("BOUND({})", self.names[variable]))
    }

    /// Appends the steps that must come before `expression`.
    fn prepare(&mut self, plan: &mut PlanBuilder, expression: &Expression) -> Result<Computation> {
        self.budget.proceed()?;
        let (mut plain, mut extracted) = (expression.clone(), Extracted::default());
        self.extract(plan, &mut plain, &mut extracted)?;
        let base_iri = self.base_iri.as_ref().map(|iri| iri.as_str().to_owned());
        let formula =
            Formula::compile(&plain, &CompileOptions { base_iri, now: Some(self.now), is_limited: false })?;

        let (mut inputs, compared) =
            (Vec::new(), compared(expression).map(|pair| pair.map(|it| self.variable(it))));
        for (position, name) in formula.variables().iter().enumerate() {
            if let Some(number) = name.strip_prefix('#').and_then(|number| number.parse::<usize>().ok()) {
                inputs.extend(extracted.inputs[number].take());
                continue;
            }
            let variable = self.variable(&Variable::new_unchecked(name));
            inputs.push(match formula.reads(position) {
                Needs::Literality => Input::Kind(variable),
                Needs::Kinds if self.keys_tell_kinds(plan)? => Input::Kind(variable),
                _ if compared.is_some() => Input::Compared(variable),
                _ => {
                    extracted.decoded.insert(variable);
                    Input::Read(variable)
                }
            });
        }
        if Subtree::Expression(expression).is_volatile() {
            plan.decode(plan.maybe.clone());
            plan.steps.push(Step::Repeat);
        }
        plan.decode(extracted.decoded);
        if let Some(pair) = compared.filter(|pair| !pair.iter().all(|it| plan.decoded.contains(it))) {
            plan.maybe_decoded.extend(pair.into_iter().filter(|it| plan.maybe.contains(it)));
            plan.steps.push(Step::DecodeAlike(pair));
        }
        Ok(Computation { inputs, formula, text: expression.to_string() })
    }

    /// An id tells the kind of its own term, but a clique may have both IRIs and blank nodes. For a few rows it is cheaper
    /// to fetch their terms than to ask every partition about that.
    fn keys_tell_kinds(&self, plan: &PlanBuilder) -> Result<bool> {
        Ok(match self.statistics.view {
            View::Asserted | View::Stored => true,
            _ => plan.size.rows > MANY_ROWS && self.statistics.closure.aliases()?.of_blank_nodes == 0,
        })
    }

    fn extract(
        &mut self,
        plan: &mut PlanBuilder,
        expression: &mut Expression,
        extracted: &mut Extracted,
    ) -> Result<()> {
        if let Some(written) = to_be_renamed(expression) {
            let variable = self.operand(plan, written)?;
            extracted.decoded.insert(variable);
            *expression = extracted.add(Input::Renamed(variable));
            return Ok(());
        }
        operands_mut(expression)
            .into_iter()
            .try_for_each(|operand| self.extract(plan, operand, extracted))?;
        match expression {
            Expression::Exists(pattern) => {
                // The pattern is a copy, whose addresses will be used again.
                let relations = std::mem::take(&mut self.relations);
                let inner = self.exists(plan, pattern)?;
                self.relations = relations;
                extracted.decoded.extend(inner.maybe_decoded);
                *expression = extracted.add(Input::Exists(inner.steps));
            }
            // The same label means the same node within one solution only, and never a node of the data.
            Expression::FunctionCall(Function::BNode, label) if !label.is_empty() => {
                let salt = extracted.add(Input::Read(self.solution_id(plan)?));
                let salted = Expression::FunctionCall(Function::Concat, vec![salt, label.remove(0)]);
                label.push(Expression::FunctionCall(Function::Md5, vec![salted]));
            }
            _ => {}
        }
        Ok(())
    }

    /// A variable with a random string for each solution. Steps that only compute or test leave a solution the same one.
    fn solution_id(&mut self, plan: &mut PlanBuilder) -> Result<Var> {
        let random = Expression::FunctionCall(Function::StrUuid, Vec::new());
        let keeps_solutions = |step: &&Step| {
            step.only_reads().is_some()
                || matches!(
                    step,
                    Step::Bind(..) | Step::Filter(_) | Step::With(_) | Step::Without(_) | Step::Repeat
                )
        };
        let known = plan.steps.iter().rev().take_while(keeps_solutions).find_map(|step| match step {
            Step::Bind(variable, value) if value.text == random.to_string() => Some(*variable),
            _ => None,
        });
        known.map_or_else(|| self.operand(plan, &random), Ok)
    }
}

impl Extracted {
    fn add(&mut self, input: Input) -> Expression {
        self.inputs.push(Some(input));
        Variable::new_unchecked(format!("#{}", self.inputs.len() - 1)).into()
    }
}

/// Spares the match among `steps` that binds `variable` the keys whose kinds `test` will refuse. Ids sort by kind.
fn skip_other_kinds(steps: &mut [Step], variable: Var, test: &Formula) {
    let passes = |kind: &Kind| test.holds(&[Some(some_term_of(*kind))]) != Ok(false);
    let passing = Vec::from_iter([Kind::Iri, Kind::Blank, Kind::Literal].into_iter().filter(passes));
    let Some((&first, &last)) = passing.first().zip(passing.last()) else { return };
    // Before it is forgotten, it is another variable of the same name.
    let is_same =
        |step: &&mut Step| !matches!(step, Step::Forget { variables, .. } if variables.contains(&variable));
    for step in steps.iter_mut().rev().take_while(is_same) {
        let Step::Match(Match { patterns, keys, .. }) = step else { continue };
        let [subject, _, object] = &patterns[0].0;
        for (place, keys) in [subject, object].into_iter().zip(keys) {
            if place.variable() == Some(variable) {
                *keys = Id::of_kinds(first..=last);
            }
        }
    }
}

fn of_one(make: fn(Variable) -> Expression, only: Input, text: String) -> Computation {
    let formula = Formula::compile(&make(Variable::new_unchecked("it")), &CompileOptions::default());
    Computation { inputs: vec![only], formula: formula.expect("it calls no function"), text }
}
