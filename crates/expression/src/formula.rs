//! A compiled expression, which is a tree that is walked for each row.

use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    Counterpart, OverLimit, Value,
    error::{Evaluated, NoValue, VALUE_BYTES_MAX},
    functions::{Function, Needs},
    order,
    pattern::RegexCache,
};

/// An expression, ready to be applied to rows. It is cheap to clone, and can be sent to another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Formula(pub(crate) Arc<Compiled>, pub(crate) AtLimit);

/// What comes of a row that is over a limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum AtLimit {
    Fails,
    HasNoValue,
    /// As a test, it keeps the row.
    Holds,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Compiled {
    pub root: FormulaNode,
    pub variables: Vec<String>,
    /// For each variable.
    pub reads: Vec<Needs>,
    /// The position in [`VOLATILE`](crate::functions::VOLATILE) of a function that it calls.
    pub volatile: Option<usize>,
    pub spells_resources: bool,
    pub inequality: Option<[usize; 2]>,
    pub is_limited: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FormulaNode {
    Constant(Value<'static>),
    Argument(usize),
    Bound(usize),
    Call(&'static Function, Vec<FormulaNode>),
    Regex(RegexCache, Vec<FormulaNode>),
    Replace(RegexCache, Vec<FormulaNode>),
    /// `||` if `decisive` is true, and `&&` if it is false. One operand with that value outweighs any errors.
    Logical {
        decisive: bool,
        operands: Vec<FormulaNode>,
    },
    In(Box<FormulaNode>, Vec<FormulaNode>),
    If(Box<[FormulaNode; 3]>),
    Coalesce(Vec<FormulaNode>),
}

/// The value of each variable, if it is bound.
type Arguments<'a> = &'a [Option<Value<'a>>];

impl Formula {
    /// The names of its variables, without `?`. A row has their values in this order.
    pub fn variables(&self) -> &[String] {
        &self.0.variables
    }

    /// What it needs to know of the variable at `position`. Any term that agrees in that will do as the argument.
    pub fn reads(&self, position: usize) -> Needs {
        self.0.reads[position]
    }

    /// Whether the text of an IRI or of a blank node can matter to it, and not only which one it is.
    pub fn spells_resources(&self) -> bool {
        self.0.spells_resources
    }

    /// Whether its value can be an IRI or a blank node.
    pub fn may_give_resources(&self) -> bool {
        self.0.root.may_give_resources()
    }

    /// Whether [`holds`](Self::holds) can find some row to be over a limit, other than that on the digits of a number.
    pub fn may_exceed_limits(&self) -> bool {
        self.1 == AtLimit::Fails && self.0.root.any(FormulaNode::may_exceed_limits)
    }

    /// Whether [`holds`](Self::holds) can find a number too long to compute with.
    pub fn may_exceed_digits(&self) -> bool {
        self.1 == AtLimit::Fails
            && self.0.root.any(|it| matches!(it, FormulaNode::Call(it, _) if computes(it)))
    }

    /// The same test, but it keeps a row that is over a limit, for a later test to decide.
    #[must_use]
    pub fn deferring_limits(&self) -> Self {
        Self(self.0.clone(), AtLimit::Holds)
    }

    /// The same formula, but a row that is over a limit just has no value. The caller must see to it that no such row is needed.
    #[must_use]
    pub fn ignoring_limits(&self) -> Self {
        Self(self.0.clone(), AtLimit::HasNoValue)
    }

    fn at_limit<T: Default>(&self, limit: OverLimit) -> Result<T, OverLimit> {
        if self.1 == AtLimit::Fails { Err(limit) } else { Ok(T::default()) }
    }

    /// The positions of two variables, if all that it says is `!=` between them.
    #[inline]
    pub fn as_inequality(&self) -> Option<[usize; 2]> {
        self.0.inequality
    }

    /// The comparisons between two variables that must hold for it to be true: the position of one, `=`, `<`, `<=`, `>` or
    /// `>=`, and the position of the other.
    pub fn comparisons(&self) -> Vec<(usize, &'static str, usize)> {
        let parts = match &self.0.root {
            FormulaNode::Logical { decisive: false, operands } => operands,
            only => std::slice::from_ref(only),
        };
        parts.iter().filter_map(FormulaNode::as_comparison).collect()
    }

    /// The constants whose values it compares or computes with.
    pub fn operands_by_value(&self) -> Vec<&Value<'static>> {
        self.0.root.operands_by_value(false)
    }

    /// The name of a function in it that gives another result each time.
    pub fn volatile_function(&self) -> Option<&'static str> {
        self.0.volatile.map(|position| crate::functions::VOLATILE[position])
    }

    /// Its value, as for `BIND`.
    #[inline]
    pub fn evaluate<'a>(&'a self, row: &'a [Option<Value<'a>>]) -> Result<Option<Value<'a>>, OverLimit> {
        match self.0.root.term(row) {
            Ok(value) if self.0.is_limited && is_too_long(&value) => self.at_limit(OverLimit::Text),
            Ok(value) => Ok(Some(value)),
            Err(NoValue::Error) => Ok(None),
            Err(NoValue::OverLimit(limit)) => self.at_limit(*limit),
        }
    }

    /// Whether a `FILTER` keeps the row.
    #[inline]
    pub fn holds(&self, row: &[Option<Value>]) -> Result<bool, OverLimit> {
        match self.0.root.truth(row) {
            Err(NoValue::OverLimit(_)) if self.1 == AtLimit::Holds => Ok(true),
            Err(NoValue::OverLimit(limit)) => self.at_limit(*limit),
            truth => Ok(matches!(truth, Ok(true))),
        }
    }
}

impl FormulaNode {
    /// The leaves are inlined into their callers, which saves half the calls.
    #[inline(always)]
    pub fn term<'a>(&'a self, row: Arguments<'a>) -> Evaluated<Value<'a>> {
        match self {
            Self::Constant(value) => Ok(value.borrowed()),
            Self::Argument(position) => row[*position].as_ref().map(Value::borrowed).ok_or(NoValue::Error),
            _ => self.compute(row),
        }
    }

    fn compute<'a>(&'a self, row: Arguments<'a>) -> Evaluated<Value<'a>> {
        match self {
            Self::Constant(_) | Self::Argument(_) => self.term(row),
            Self::Bound(position) => Ok(Value::Boolean(row[*position].is_some())),
            Self::Call(function, operands) => Self::call(operands, function.reads, row, |it| {
                (function.apply)(it).ok_or_else(|| why_not(function, it))
            }),
            Self::Regex(patterns, operands) => {
                Self::call(operands, Needs::Terms, row, |it| patterns.test(it))
            }
            Self::Replace(patterns, operands) => {
                Self::call(operands, Needs::Terms, row, |it| patterns.replace(it))
            }
            Self::Logical { decisive, operands } => {
                decide(*decisive, operands.iter().map(|it| it.truth(row)))
            }
            Self::In(_, list) if list.is_empty() => Ok(Value::Boolean(false)),
            Self::In(tested, list) => {
                let tested = tested.term(row)?.interpreted();
                let is_equal = |member: &Self| {
                    order::equals(&tested, &member.term(row)?.interpreted()).ok_or(NoValue::Error)
                };
                decide(true, list.iter().map(is_equal))
            }
            Self::If(parts) => parts[if parts[0].truth(row)? { 1 } else { 2 }].term(row),
            Self::Coalesce(choices) => {
                let mut outcomes = choices.iter().map(|choice| choice.term(row));
                outcomes.find(|it| !matches!(it, Err(NoValue::Error))).unwrap_or(Err(NoValue::Error))
            }
        }
    }

    pub fn as_constant(&self) -> Option<&Value<'static>> {
        if let Self::Constant(value) = self { Some(value) } else { None }
    }

    fn as_comparison(&self) -> Option<(usize, &'static str, usize)> {
        let Self::Call(function, operands) = self else { return None };
        let &[Self::Argument(left), Self::Argument(right)] = &operands[..] else { return None };
        ["=", "<", "<=", ">", ">="].contains(&function.name).then_some((left, function.name, right))
    }

    pub fn as_inequality(&self) -> Option<[usize; 2]> {
        let Self::Call(Function { name: "!", .. }, operands) = self else { return None };
        operands[0].as_comparison().filter(|it| it.1 == "=").map(|(left, _, right)| [left, right])
    }

    fn operands_by_value(&self, is_one: bool) -> Vec<&Value<'static>> {
        let (parts, by_value): (Vec<&Self>, _) = match self {
            Self::Constant(value) => return Vec::from_iter(is_one.then_some(value)),
            Self::Argument(_) | Self::Bound(_) => return Vec::new(),
            Self::Call(function, operands) => (operands.iter().collect(), function.reads == Needs::Values),
            Self::In(value, list) => (list.iter().chain([&**value]).collect(), true),
            Self::Regex(_, operands) | Self::Replace(_, operands) | Self::Logical { operands, .. } => {
                (operands.iter().collect(), false)
            }
            Self::If(parts) => (parts.iter().collect(), is_one),
            Self::Coalesce(choices) => (choices.iter().collect(), is_one),
        };
        parts.into_iter().flat_map(|part| part.operands_by_value(by_value)).collect()
    }

    fn may_give_resources(&self) -> bool {
        match self {
            Self::Constant(value) => !value.is_literal(),
            Self::Argument(_) => true,
            Self::Call(function, _) => {
                ["IRI", "DATATYPE", "BNODE", "UUID"].contains(&function.name)
                    || Counterpart::of_function(function.name).is_some()
            }
            Self::If(parts) => parts[1..].iter().any(Self::may_give_resources),
            Self::Coalesce(choices) => choices.iter().any(Self::may_give_resources),
            Self::Bound(_) | Self::Regex(..) | Self::Replace(..) | Self::Logical { .. } | Self::In(..) => {
                false
            }
        }
    }

    /// Whether it or one of its parts passes `test`.
    fn any(&self, test: fn(&Self) -> bool) -> bool {
        let any = |nodes: &[Self]| nodes.iter().any(|it| it.any(test));
        test(self)
            || match self {
                Self::Constant(_) | Self::Argument(_) | Self::Bound(_) => false,
                Self::Regex(_, operands)
                | Self::Replace(_, operands)
                | Self::Call(_, operands)
                | Self::Logical { operands, .. } => any(operands),
                Self::In(value, list) => value.any(test) || any(list),
                Self::If(parts) => any(&parts[..]),
                Self::Coalesce(choices) => any(choices),
            }
    }

    fn may_exceed_limits(&self) -> bool {
        match self {
            Self::Replace(..) => true,
            Self::Call(function, _) => Counterpart::of_function(function.name).is_some(),
            Self::Regex(_, operands) => operands[1..].iter().any(|it| it.as_constant().is_none()),
            _ => false,
        }
    }

    fn truth(&self, row: Arguments) -> Evaluated<bool> {
        self.term(row)?.interpreted().truth().ok_or(NoValue::Error)
    }

    #[inline(always)]
    fn call<'a>(
        operands: &'a [Self],
        reads: Needs,
        row: Arguments<'a>,
        apply: impl FnOnce(&[Value<'a>]) -> Evaluated<Value<'a>>,
    ) -> Evaluated<Value<'a>> {
        let argument = |operand: &'a Self| match operand.term(row) {
            Ok(term @ Value::Typed { .. }) if reads == Needs::Values => Ok(term.interpreted()),
            other => other,
        };
        match operands {
            [only] => apply(&[argument(only)?]),
            [first, second] => apply(&[argument(first)?, argument(second)?]),
            [first, second, third] => apply(&[argument(first)?, argument(second)?, argument(third)?]),
            _ => apply(&operands.iter().map(argument).collect::<Evaluated<Vec<_>>>()?),
        }
    }
}

fn computes(function: &Function) -> bool {
    ["+", "-", "*", "/", "ROUND", "CEIL", "FLOOR", "integer"].contains(&function.name)
}

/// Why `function` has no value for these `arguments`.
#[cold]
fn why_not(function: &Function, arguments: &[Value]) -> NoValue {
    if let Some(Err(capitals)) = Counterpart::of_function(function.name).map(|it| it.check(&arguments[0])) {
        return NoValue::OverLimit(capitals.into());
    }
    let is_too_long = |it: &Value| matches!(it, Value::Long { numeral, .. } if numeral.is_too_long());
    match computes(function) && arguments.iter().all(Value::is_number) && arguments.iter().any(is_too_long) {
        true => NoValue::OverLimit(OverLimit::Number.into()),
        false => NoValue::Error,
    }
}

fn decide(decisive: bool, truths: impl Iterator<Item = Evaluated<bool>>) -> Evaluated<Value<'static>> {
    let mut outcome = Ok(Value::Boolean(!decisive));
    for truth in truths {
        match truth {
            Ok(truth) if truth == decisive => return Ok(Value::Boolean(decisive)),
            // An operand that is over a limit might have been decisive, so that outweighs an error.
            Err(failure) if !matches!(outcome, Err(NoValue::OverLimit(_))) => outcome = Err(failure),
            _ => {}
        }
    }
    outcome
}

/// Much as in SPARQL, with every parenthesis. Two formulas are equal if they are written alike.
impl fmt::Display for Formula {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.root.write(&self.0.variables, out)
    }
}

impl FormulaNode {
    fn write(&self, variables: &[String], out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, operands): (_, Vec<&Self>) = match self {
            Self::Constant(value) => return write!(out, "{value}"),
            Self::Argument(position) => return write!(out, "?{}", variables[*position]),
            Self::Bound(position) => return write!(out, "BOUND(?{})", variables[*position]),
            Self::Call(function, operands) => (function.name, operands.iter().collect()),
            Self::Regex(_, operands) => ("REGEX", operands.iter().collect()),
            Self::Replace(_, operands) => ("REPLACE", operands.iter().collect()),
            Self::Logical { decisive, operands } => {
                (if *decisive { "||" } else { "&&" }, operands.iter().collect())
            }
            Self::In(tested, list) => ("IN", [&**tested].into_iter().chain(list).collect()),
            Self::If(parts) => ("IF", parts.iter().collect()),
            Self::Coalesce(choices) => ("COALESCE", choices.iter().collect()),
        };
        let is_infix = operands.len() > 1 && !name.starts_with(char::is_alphabetic);
        write!(out, "{}(", if is_infix { "" } else { name.trim_start_matches("unary ") })?;
        for (position, operand) in operands.into_iter().enumerate() {
            match position {
                0 => {}
                _ if is_infix => write!(out, " {name} ")?,
                _ => out.write_str(", ")?,
            }
            operand.write(variables, out)?;
        }
        out.write_str(")")
    }
}

impl PartialEq for Formula {
    fn eq(&self, other: &Self) -> bool {
        self.to_string() == other.to_string()
    }
}

impl Eq for Formula {}

impl Hash for Formula {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.to_string().hash(state);
    }
}

/// Whether no input could hold it. A control character is written as six bytes.
fn is_too_long(value: &Value<'_>) -> bool {
    let bytes = value.text_bytes();
    bytes > VALUE_BYTES_MAX / 8 && (bytes > VALUE_BYTES_MAX || value.to_text().len() > VALUE_BYTES_MAX)
}
