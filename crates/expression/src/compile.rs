//! From the parser's expression to a [`Formula`]. What has no variable is computed here, once.

use std::{collections::HashMap, sync::Arc};

use oxsdatatypes::DateTime;
use spargebra::algebra::{Expression, Function as Parsed};

use crate::{
    CompileError, Formula, INTEGERS, Value,
    formula::{AtLimit, Compiled, FormulaNode},
    functions::{Function, Needs, VOLATILE},
    pattern::RegexCache,
    value::XSD,
};

/// What an expression can know besides its variables.
#[derive(Clone, Debug, Default)]
pub struct CompileOptions {
    /// What `IRI` resolves against. It must be valid and absolute.
    pub base_iri: Option<String>,
    /// The value of `NOW`, which is refused without one.
    pub now: Option<DateTime>,
    /// Whether a large regular expression, or a value too long for a term of the input, is [over a limit](crate::OverLimit). That is for
    /// work outside a sandbox.
    pub is_limited: bool,
}

impl Formula {
    /// `EXISTS` needs data, so the caller must first put a variable in its place.
    pub fn compile(expression: &Expression, context: &CompileOptions) -> Result<Self, CompileError> {
        let (variables, reads, positions) = Default::default();
        let mut compiler =
            FormulaCompiler { context, positions, variables, reads, volatile: None, spells_resources: false };
        let root = compiler.node(expression, Needs::Terms)?;
        let FormulaCompiler { variables, reads, volatile, spells_resources, .. } = compiler;
        Ok(Self(
            Arc::new(Compiled {
                inequality: root.as_inequality(),
                root,
                variables,
                reads,
                volatile,
                spells_resources,
                is_limited: context.is_limited,
            }),
            AtLimit::Fails,
        ))
    }
}

struct FormulaCompiler<'a> {
    context: &'a CompileOptions,
    positions: HashMap<&'a str, usize>,
    variables: Vec<String>,
    reads: Vec<Needs>,
    volatile: Option<usize>,
    spells_resources: bool,
}

impl<'a> FormulaCompiler<'a> {
    /// `reads` is what the expression around this one needs of it.
    fn node(&mut self, expression: &'a Expression, reads: Needs) -> Result<FormulaNode, CompileError> {
        use Expression::*;
        let node = match expression {
            NamedNode(iri) => FormulaNode::Constant(Value::Iri(iri.as_str().to_owned().into())),
            Literal(literal) => {
                FormulaNode::Constant(Value::parse(literal.to_string().as_bytes()).into_owned())
            }
            Variable(variable) => FormulaNode::Argument(self.position(variable.as_str(), reads)),
            Bound(variable) => FormulaNode::Bound(self.position(variable.as_str(), Needs::Literality)),
            Exists(_) => return Err(CompileError::Exists),
            Or(left, right) => self.logical(true, [left, right])?,
            And(left, right) => self.logical(false, [left, right])?,
            Equal(left, right) => self.operator("=", &[left, right])?,
            SameTerm(left, right) => self.operator("SAMETERM", &[left, right])?,
            Less(left, right) => self.operator("<", &[left, right])?,
            LessOrEqual(left, right) => self.operator("<=", &[left, right])?,
            Greater(left, right) => self.operator(">", &[left, right])?,
            GreaterOrEqual(left, right) => self.operator(">=", &[left, right])?,
            Add(left, right) => self.operator("+", &[left, right])?,
            Subtract(left, right) => self.operator("-", &[left, right])?,
            Multiply(left, right) => self.operator("*", &[left, right])?,
            Divide(left, right) => self.operator("/", &[left, right])?,
            UnaryPlus(operand) => self.operator("unary +", &[operand])?,
            UnaryMinus(operand) => self.operator("unary -", &[operand])?,
            Not(operand) => self.operator("!", &[operand])?,
            In(tested, list) => {
                FormulaNode::In(self.node(tested, Needs::Values)?.into(), self.nodes(list, Needs::Values)?)
            }
            If(test, then, otherwise) => FormulaNode::If(Box::new([
                self.node(test, Needs::Values)?,
                self.node(then, reads)?,
                self.node(otherwise, reads)?,
            ])),
            Coalesce(choices) => FormulaNode::Coalesce(self.nodes(choices, reads)?),
            FunctionCall(function, operands) => self.function(function, operands)?,
        };
        Ok(match node {
            FormulaNode::Constant(term) if reads == Needs::Values => {
                FormulaNode::Constant(term.interpreted())
            }
            other => other,
        })
    }

    fn nodes(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expression>,
        reads: Needs,
    ) -> Result<Vec<FormulaNode>, CompileError> {
        expressions.into_iter().map(|expression| self.node(expression, reads)).collect()
    }

    fn position(&mut self, variable: &'a str, reads: Needs) -> usize {
        let position = *self.positions.entry(variable).or_insert_with(|| {
            self.variables.push(variable.to_owned());
            self.reads.push(reads);
            self.variables.len() - 1
        });
        self.reads[position] = self.reads[position].max(reads);
        position
    }

    /// A long chain of `||` or of `&&` becomes one node, so that evaluating it takes no deep stack.
    fn logical(&mut self, decisive: bool, sides: [&'a Expression; 2]) -> Result<FormulaNode, CompileError> {
        let mut operands = Vec::new();
        for side in sides {
            match self.node(side, Needs::Values)? {
                FormulaNode::Logical { decisive: its, operands: inner }
                    if its == decisive && operands.is_empty() =>
                {
                    operands = inner;
                }
                other => operands.push(other),
            }
        }
        Ok(FormulaNode::Logical { decisive, operands })
    }

    fn operator(&mut self, name: &str, operands: &[&'a Expression]) -> Result<FormulaNode, CompileError> {
        let function = Function::named(name).expect("an operator");
        Ok(call(function, self.nodes(operands.iter().copied(), function.reads)?))
    }

    fn function(&mut self, parsed: &Parsed, operands: &'a [Expression]) -> Result<FormulaNode, CompileError> {
        let unknown = || CompileError::UnknownFunction(parsed.to_string());
        let name = match (parsed, operands.len()) {
            (Parsed::Now, _) => {
                return Ok(FormulaNode::Constant(Value::DateTime(
                    self.context.now.ok_or(CompileError::Now)?,
                )));
            }
            (Parsed::Regex, 2 | 3) => {
                let (patterns, operands) =
                    (RegexCache::new(self.context.is_limited), self.nodes(operands, Needs::Terms)?);
                patterns.check(&operands[1], operands.get(2), None)?;
                return Ok(FormulaNode::Regex(patterns, operands));
            }
            (Parsed::Replace, 3 | 4) => {
                let (patterns, operands) =
                    (RegexCache::new(self.context.is_limited), self.nodes(operands, Needs::Terms)?);
                patterns.check(&operands[1], operands.get(3), operands.get(2))?;
                return Ok(FormulaNode::Replace(patterns, operands));
            }
            (Parsed::Custom(iri), 1)
                if INTEGERS[1..].iter().any(|(name, ..)| iri.as_str().strip_prefix(XSD) == Some(name)) =>
            {
                let datatype = FormulaNode::Constant(Value::Iri(iri.as_str().to_owned().into()));
                let operands = vec![self.node(&operands[0], Needs::Values)?, datatype];
                return Ok(call(Function::named("kind of integer").expect("a cast"), operands));
            }
            (Parsed::Custom(iri), _) if *iri == crate::tags::AS_TAG => "TAG".to_owned(),
            (Parsed::Custom(iri), _) if crate::Counterpart::of_function(iri.as_str()).is_some() => {
                iri.as_str().to_owned()
            }
            (Parsed::Custom(iri), _) => {
                let is_cast = |name: &&str| name.bytes().all(|it| it.is_ascii_alphabetic()) && *name >= "a";
                iri.as_str().strip_prefix(XSD).filter(is_cast).ok_or_else(unknown)?.to_owned()
            }
            _ => parsed.to_string().to_uppercase(),
        };
        let function = Function::named(&name).ok_or_else(unknown)?;
        if !function.arity.contains(&operands.len()) {
            return Err(CompileError::WrongArity { name: parsed.to_string(), arguments: operands.len() });
        }
        self.volatile = self.volatile.or(VOLATILE.iter().position(|it| *it == name));
        self.spells_resources |= ["STR", "string", "STRDT"].contains(&function.name);
        let mut operands = self.nodes(operands, function.reads)?;
        if *parsed == Parsed::Iri {
            operands
                .extend(self.context.base_iri.clone().map(|base| FormulaNode::Constant(Value::string(base))));
        }
        Ok(call(function, operands))
    }
}

fn call(function: &'static Function, operands: Vec<FormulaNode>) -> FormulaNode {
    let is_constant =
        operands.iter().all(|it| it.as_constant().is_some()) && !VOLATILE.contains(&function.name);
    let node = FormulaNode::Call(function, operands);
    let constant = is_constant.then(|| node.term(&[]).ok().map(Value::into_owned)).flatten();
    constant.map_or(node, FormulaNode::Constant)
}
