//! Compiles an expression, and has fetched for it only the texts that it needs.

use oxrdf::Variable;
use spargebra::algebra::{Expression, Function};
use tessera_expression::{Context, Formula, Reads};
use tessera_rdf::Kind;
use tessera_store::Id;

use super::{Compiler, Line, Vars, cost::MANY_ROWS};
use crate::{
    View,
    error::Result,
    sparql::{
        algebra::{Part, as_exists, operands_mut},
        plan::{Computation, Input, Match, Step},
        row::{Var, some_term_of},
    },
};

/// The parts of an expression that only the evaluator can work out. In their places stand the variables `#0`, `#1` and so on,
/// which no query can name.
#[derive(Default)]
struct Extracted {
    inputs: Vec<Option<Input>>,
    /// The variables that must be decoded for them.
    decoded: Vars,
}

impl Compiler<'_> {
    pub(super) fn filter(&mut self, line: &mut Line, test: &Expression) -> Result<()> {
        if let Some((pattern, is_wanted)) = as_exists(test).filter(|_| !Part::Expression(test).is_volatile())
        {
            let mut inner = Line { substituted: line.maybe.clone(), ..line.branch() };
            self.append(&mut inner, pattern, &[])?;
            line.decode(inner.told_apart);
            line.steps.push(if is_wanted { Step::With(inner.steps) } else { Step::Without(inner.steps) });
            return Ok(());
        }
        let computation = self.prepare(line, test)?;
        if let [Input::Kind(variable)] = computation.inputs[..]
            && computation.formula.volatile_function().is_none()
        {
            skip_other_kinds(&mut line.steps, variable, &computation.formula);
        }
        line.steps.push(Step::Filter(computation));
        Ok(())
    }

    pub(super) fn bind(&mut self, line: &mut Line, variable: Var, value: &Expression) -> Result<()> {
        let computation = self.prepare(line, value)?;
        line.steps.push(Step::Bind(variable, computation));
        line.maybe.insert(variable);
        line.told_apart.insert(variable);
        line.decoded.insert(variable);
        if matches!(value, Expression::NamedNode(_) | Expression::Literal(_)) {
            line.certain.insert(variable);
        }
        Ok(())
    }

    /// A variable that holds the value of `expression`.
    pub(super) fn operand(&mut self, line: &mut Line, expression: &Expression) -> Result<Var> {
        if let Expression::Variable(variable) = expression {
            return Ok(self.variable(variable));
        }
        let variable = self.fresh();
        self.bind(line, variable, expression)?;
        Ok(variable)
    }

    pub(super) fn copy(&self, variable: Var) -> Computation {
        of_one(Expression::Variable, Input::Read(variable), self.names[variable].clone())
    }

    pub(super) fn is_bound(&self, variable: Var) -> Computation {
        of_one(Expression::Bound, Input::Kind(variable), format!("BOUND({})", self.names[variable]))
    }

    /// Appends the steps that must come before `expression`.
    fn prepare(&mut self, line: &mut Line, expression: &Expression) -> Result<Computation> {
        self.budget.proceed()?;
        let (mut plain, mut extracted) = (expression.clone(), Extracted::default());
        self.extract(line, &mut plain, &mut extracted)?;
        let base_iri = self.base_iri.as_ref().map(|iri| iri.as_str().to_owned());
        let formula =
            Formula::compile(&plain, &Context { base_iri, now: Some(self.now), is_limited: false })?;

        let (mut inputs, compared) =
            (Vec::new(), compared(expression).map(|pair| pair.map(|it| self.variable(it))));
        for (position, name) in formula.variables().iter().enumerate() {
            if let Some(number) = name.strip_prefix('#').and_then(|number| number.parse::<usize>().ok()) {
                inputs.extend(extracted.inputs[number].take());
                continue;
            }
            let variable = self.variable(&Variable::new_unchecked(name));
            inputs.push(match formula.reads(position) {
                Reads::Literality => Input::Kind(variable),
                Reads::Kinds if self.keys_tell_kinds(line)? => Input::Kind(variable),
                _ if compared.is_some() => Input::Compared(variable),
                _ => {
                    extracted.decoded.insert(variable);
                    Input::Read(variable)
                }
            });
        }
        if Part::Expression(expression).is_volatile() {
            line.decode(line.maybe.clone());
            line.steps.push(Step::Repeat);
        }
        line.decode(extracted.decoded);
        if let Some(pair) = compared.filter(|pair| !pair.iter().all(|it| line.decoded.contains(it))) {
            line.told_apart.extend(pair.into_iter().filter(|it| line.maybe.contains(it)));
            line.steps.push(Step::DecodeAlike(pair));
        }
        Ok(Computation { inputs, formula, text: expression.to_string() })
    }

    /// An id tells the kind of its own term, but a clique may have both IRIs and blank nodes. For a few rows it is cheaper
    /// to fetch their terms than to ask every partition about that.
    fn keys_tell_kinds(&self, line: &Line) -> Result<bool> {
        Ok(match self.facts.view {
            View::Asserted | View::Stored => true,
            _ => line.size.rows > MANY_ROWS && self.facts.closure.aliases()?.of_blank_nodes == 0,
        })
    }

    fn extract(
        &mut self,
        line: &mut Line,
        expression: &mut Expression,
        extracted: &mut Extracted,
    ) -> Result<()> {
        operands_mut(expression)
            .into_iter()
            .try_for_each(|operand| self.extract(line, operand, extracted))?;
        match expression {
            Expression::Exists(pattern) => {
                let mut inner = Line { substituted: line.maybe.clone(), ..line.branch() };
                // The pattern is a copy, whose addresses will be used again.
                let relations = std::mem::take(&mut self.relations);
                self.append(&mut inner, pattern, &[])?;
                self.relations = relations;
                extracted.decoded.extend(inner.told_apart);
                *expression = extracted.add(Input::Exists(inner.steps));
            }
            // The same label means the same node within one solution only, and never a node of the data.
            Expression::FunctionCall(Function::BNode, label) if !label.is_empty() => {
                let salt = extracted.add(Input::Read(self.solution_id(line)?));
                let salted = Expression::FunctionCall(Function::Concat, vec![salt, label.remove(0)]);
                label.push(Expression::FunctionCall(Function::Md5, vec![salted]));
            }
            _ => {}
        }
        Ok(())
    }

    /// A variable with a random string for each solution. Steps that only compute or test leave a solution the same one.
    fn solution_id(&mut self, line: &mut Line) -> Result<Var> {
        let random = Expression::FunctionCall(Function::StrUuid, Vec::new());
        let keeps_solutions = |step: &&Step| {
            step.only_reads().is_some()
                || matches!(
                    step,
                    Step::Bind(..) | Step::Filter(_) | Step::With(_) | Step::Without(_) | Step::Repeat
                )
        };
        let known = line.steps.iter().rev().take_while(keeps_solutions).find_map(|step| match step {
            Step::Bind(variable, value) if value.text == random.to_string() => Some(*variable),
            _ => None,
        });
        known.map_or_else(|| self.operand(line, &random), Ok)
    }
}

impl Extracted {
    fn add(&mut self, input: Input) -> Expression {
        self.inputs.push(Some(input));
        Variable::new_unchecked(format!("#{}", self.inputs.len() - 1)).into()
    }
}

/// The variables of `?a = ?b` or `sameTerm(?a, ?b)`, or of the negation of one.
fn compared(expression: &Expression) -> Option<[&Variable; 2]> {
    match expression {
        Expression::Not(inner) => compared(inner),
        Expression::Equal(one, other) | Expression::SameTerm(one, other) => match (&**one, &**other) {
            (Expression::Variable(one), Expression::Variable(other)) => Some([one, other]),
            _ => None,
        },
        _ => None,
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
    let formula = Formula::compile(&make(Variable::new_unchecked("it")), &Context::default());
    Computation { inputs: vec![only], formula: formula.expect("it calls no function"), text }
}
