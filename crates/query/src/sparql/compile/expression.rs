//! Compiles an expression, and has fetched for it only the texts that it needs.

use oxrdf::Variable;
use spargebra::algebra::{Expression, Function};
use tessera_expression::{Context, Formula, Reads};

use super::{Compiler, Line, Vars};
use crate::{
    View,
    error::Result,
    sparql::{
        algebra::{Part, as_exists, operands_mut},
        plan::{Computation, Input, Step},
        row::Var,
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
        let formula = Formula::compile(&plain, &Context { base_iri, now: Some(self.now) })?;

        let (mut inputs, mut of_cliques) = (Vec::new(), Vars::new());
        for (position, name) in formula.variables().iter().enumerate() {
            if let Some(number) = name.strip_prefix('#').and_then(|number| number.parse::<usize>().ok()) {
                inputs.extend(extracted.inputs[number].take());
                continue;
            }
            // An id tells the kind of its own term. No literal is in a clique, but IRIs and blank nodes may share one.
            let variable = self.variable(&Variable::new_unchecked(name));
            inputs.push(match (formula.reads(position), self.facts.view) {
                (Reads::Literality, _) | (Reads::Kinds, View::Asserted | View::Stored) => {
                    Input::Kind(variable)
                }
                (Reads::Kinds, View::Expanded) => {
                    of_cliques.extend(self.has_cliques.then_some(variable));
                    Input::Kind(variable)
                }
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
        let of_cliques = &(&of_cliques & &line.maybe) - &line.decoded;
        if !of_cliques.is_empty() {
            line.told_apart.extend(&of_cliques);
            line.steps.push(Step::DecodeCliques(of_cliques.into_iter().collect()));
        }
        Ok(Computation { inputs, formula, text: expression.to_string() })
    }

    fn extract(&mut self, line: &Line, expression: &mut Expression, extracted: &mut Extracted) -> Result<()> {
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
                let salt = extracted.add(Input::Identity(line.certain.iter().copied().collect()));
                let salted = Expression::FunctionCall(Function::Concat, vec![salt, label.remove(0)]);
                label.push(Expression::FunctionCall(Function::Md5, vec![salted]));
            }
            _ => {}
        }
        Ok(())
    }
}

impl Extracted {
    fn add(&mut self, input: Input) -> Expression {
        self.inputs.push(Some(input));
        Variable::new_unchecked(format!("#{}", self.inputs.len() - 1)).into()
    }
}

fn of_one(make: fn(Variable) -> Expression, only: Input, text: String) -> Computation {
    let formula = Formula::compile(&make(Variable::new_unchecked("it")), &Context::default());
    Computation { inputs: vec![only], formula: formula.expect("it calls no function"), text }
}
