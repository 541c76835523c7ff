//! Splits an expression into what `spareval` computes and the inputs that it must be given.

use oxrdf::Literal;
use spargebra::algebra::{Expression, Function};

use super::{Compiler, Line, Vars};
use crate::{
    error::Result,
    sparql::{
        algebra::{Part, operands_mut},
        comparison::{is_repeatable, is_rewritten},
        function::{Aspect, Formula, input},
        plan::{Computation, Input, Step},
        row::Var,
    },
};

/// The inputs of one formula, and the variables that must be decoded for them.
#[derive(Default)]
struct Needs {
    inputs: Vec<Input>,
    decoded: Vars,
}

impl Compiler<'_> {
    pub(super) fn filter(&mut self, line: &mut Line, test: &Expression) -> Result<()> {
        let [yes, no] = [true, false].map(|value| Box::new(Literal::from(value).into()));
        let truth = Expression::If(Box::new(test.clone()), yes, no);
        let computation = Computation { text: test.to_string(), ..self.prepare(line, &truth)? };
        line.steps.push(Step::Filter(computation));
        Ok(())
    }

    pub(super) fn bind(&mut self, line: &mut Line, variable: Var, value: &Expression) -> Result<()> {
        let computation = Computation { text: value.to_string(), ..self.prepare(line, value)? };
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
        identity(Input::Read(variable, Aspect::Term), self.names[variable].clone())
    }

    pub(super) fn is_bound(&self, variable: Var) -> Computation {
        identity(Input::Bound(variable), format!("BOUND({})", self.names[variable]))
    }

    /// Appends the steps that must come before `expression`.
    fn prepare(&mut self, line: &mut Line, expression: &Expression) -> Result<Computation> {
        let mut decoded = Vars::new();
        let computation = self.computation(line, expression.clone(), &mut decoded)?;
        if Part::Expression(expression).is_volatile() {
            line.decode(line.maybe.clone());
            line.steps.push(Step::Repeat);
        }
        line.decode(decoded);
        Ok(computation)
    }

    fn computation(
        &mut self,
        line: &Line,
        mut expression: Expression,
        decoded: &mut Vars,
    ) -> Result<Computation> {
        self.budget.proceed()?;
        let mut needs = Needs::default();
        match &mut expression {
            // `Formula` computes this itself, so its arguments must be known first.
            Expression::FunctionCall(Function::StrDt, arguments) => {
                arguments.iter_mut().try_for_each(|it| self.stage(line, it, Aspect::Term, &mut needs))?;
            }
            expression => self.extract_inputs(line, expression, &mut needs)?,
        }
        decoded.extend(needs.decoded);
        let formula = Formula::new(expression, needs.inputs.len(), self.base_iri.clone())?;
        Ok(Computation { inputs: needs.inputs, formula, text: String::new() })
    }

    /// Replaces each part of `expression` that `spareval` must not evaluate by an input.
    fn extract_inputs(&mut self, line: &Line, expression: &mut Expression, needs: &mut Needs) -> Result<()> {
        let mut read = |variable, aspect| {
            let variable = self.variable(variable);
            needs.decoded.insert(variable);
            Input::Read(variable, aspect)
        };
        let input = match &mut *expression {
            Expression::Variable(variable) => read(variable, Aspect::Term),
            Expression::Bound(variable) => Input::Bound(self.variable(variable)),
            Expression::Exists(pattern) => {
                let mut inner = Line { substituted: line.maybe.clone(), ..line.branch() };
                self.append(&mut inner, pattern)?;
                needs.decoded.extend(inner.told_apart);
                Input::Exists(inner.steps)
            }
            Expression::FunctionCall(function, arguments) => match (function, &mut arguments[..]) {
                (Function::Str, [Expression::Variable(variable)]) => read(variable, Aspect::Lexical),
                (Function::Datatype, [Expression::Variable(variable)]) => read(variable, Aspect::Datatype),
                (function @ (Function::Str | Function::Datatype), [inner]) if keeps_form(inner) => {
                    let aspect = if *function == Function::Str { Aspect::Lexical } else { Aspect::Datatype };
                    *expression = inner.clone();
                    return self.stage(line, expression, aspect, needs);
                }
                (Function::StrDt, _) => {
                    return self.stage(line, expression, Aspect::Term, needs);
                }
                (Function::Now, _) => {
                    *expression = Literal::from(self.now).into();
                    return Ok(());
                }
                // The same label means the same node within one solution only, and never a node of the data.
                (Function::BNode, [label]) => {
                    self.extract_inputs(line, label, needs)?;
                    let salt = needs.add(Input::Identity(line.certain.iter().copied().collect()));
                    let salted = Expression::FunctionCall(Function::Concat, vec![salt, label.clone()]);
                    *label = Expression::FunctionCall(Function::Md5, vec![salted]);
                    return Ok(());
                }
                (_, arguments) => {
                    return arguments.iter_mut().try_for_each(|it| self.extract_inputs(line, it, needs));
                }
            },
            comparison if is_rewritten(comparison) => {
                return operands_mut(comparison).into_iter().try_for_each(|operand| {
                    match is_repeatable(operand) {
                        true => self.extract_inputs(line, operand, needs),
                        false => self.stage(line, operand, Aspect::Term, needs),
                    }
                });
            }
            // `spareval` copies what is left of IN for each member of the list.
            Expression::In(tested, list) => {
                self.stage(line, tested, Aspect::Term, needs)?;
                return list.iter_mut().try_for_each(|member| self.extract_inputs(line, member, needs));
            }
            other => {
                return operands_mut(other)
                    .into_iter()
                    .try_for_each(|it| self.extract_inputs(line, it, needs));
            }
        };
        *expression = needs.add(input);
        Ok(())
    }

    /// Replaces `expression` by an `aspect` of its value, which is computed beforehand.
    fn stage(
        &mut self,
        line: &Line,
        expression: &mut Expression,
        aspect: Aspect,
        needs: &mut Needs,
    ) -> Result<()> {
        let inner = std::mem::replace(expression, input(needs.inputs.len()).into());
        let computation = self.computation(line, inner, &mut needs.decoded)?;
        needs.inputs.push(Input::Computed(Box::new(computation), aspect));
        Ok(())
    }
}

impl Needs {
    fn add(&mut self, new: Input) -> Expression {
        let same = |known: &Input| matches!((known, &new), (Input::Read(a, x), Input::Read(b, y)) if (a, x) == (b, y));
        let position = self.inputs.iter().position(same).unwrap_or_else(|| {
            self.inputs.push(new);
            self.inputs.len() - 1
        });
        input(position).into()
    }
}

/// Whether its value may be a literal that is not written in the usual way.
fn keeps_form(expression: &Expression) -> bool {
    use Expression::{Coalesce, FunctionCall, If, Literal};
    matches!(expression, Literal(_) | Coalesce(_) | If(..) | FunctionCall(Function::StrDt, _))
}

fn identity(only: Input, text: String) -> Computation {
    let formula = Formula::new(input(0).into(), 1, None).expect("a variable is a valid expression");
    Computation { inputs: vec![only], formula, text }
}
