//! Case makes no difference in a language tag. Tags are stored in lower case, so whatever one is compared with is put in lower case too.

use oxrdf::{Literal, NamedNodeRef, Variable};
use spargebra::algebra::{Expression, Function};

use crate::Value;

/// The function [`in_lower_case`], which no query can name.
pub(crate) const AS_TAG: NamedNodeRef = NamedNodeRef::new_unchecked("as tag");

/// Says whether a variable holds a language tag.
pub type HoldsTag<'a> = &'a dyn Fn(&Variable) -> bool;

/// Whether the value of `expression` is a language tag, a part of one, or a constant that stands in for one.
pub fn gives_tag(expression: &Expression, holds_tag: HoldsTag) -> bool {
    let any_of = |choices: Vec<&Expression>| {
        let mut computed = choices.into_iter().filter(|it| !matches!(it, Expression::Literal(_))).peekable();
        computed.peek().is_some() && computed.all(|it| gives_tag(it, holds_tag))
    };
    match expression {
        Expression::Variable(variable) => holds_tag(variable),
        Expression::FunctionCall(Function::Lang, _) => true,
        Expression::FunctionCall(
            Function::Str | Function::StrBefore | Function::StrAfter | Function::SubStr,
            operands,
        ) => operands.first().is_some_and(|it| gives_tag(it, holds_tag)),
        Expression::If(_, one, other) => any_of(vec![one, other]),
        Expression::Coalesce(choices) => any_of(choices.iter().collect()),
        _ => false,
    }
}

/// Has `expression` ignore case wherever it compares a language tag, or looks for something in one.
pub fn ignore_case_of_tags(expression: &mut Expression, holds_tag: HoldsTag) {
    crate::operands_mut(expression).into_iter().for_each(|it| ignore_case_of_tags(it, holds_tag));
    let is_tag = |it: &Expression| gives_tag(it, holds_tag);
    let operands: Vec<&mut Expression> = match expression {
        Expression::Equal(one, other) | Expression::SameTerm(one, other) if is_tag(one) || is_tag(other) => {
            vec![one, other]
        }
        Expression::In(tested, list) if is_tag(tested) => list.iter_mut().chain([&mut **tested]).collect(),
        // The other members must still be compared as they are.
        Expression::In(tested, list) if list.iter().any(is_tag) => {
            let (tags, others) = std::mem::take(list).into_iter().partition(is_tag);
            let among_tags =
                Expression::In(as_tag((**tested).clone()).into(), Vec::into_iter(tags).map(as_tag).collect());
            *expression = Expression::Or(among_tags.into(), Expression::In(tested.clone(), others).into());
            return;
        }
        Expression::FunctionCall(Function::StrStarts | Function::StrEnds | Function::Contains, operands)
            if operands.iter().any(is_tag) =>
        {
            operands.iter_mut().collect()
        }
        Expression::FunctionCall(Function::Regex, operands) if operands.len() > 1 && is_tag(&operands[0]) => {
            let flags = operands.drain(2..).chain([Literal::from("i").into()]).collect();
            return operands.push(Expression::FunctionCall(Function::Concat, flags));
        }
        _ => return,
    };
    operands.into_iter().for_each(|it| *it = as_tag(it.clone()));
}

fn as_tag(expression: Expression) -> Expression {
    match expression {
        Expression::FunctionCall(Function::Lang, _) => expression,
        _ => Expression::FunctionCall(Function::Custom(AS_TAG.into()), vec![expression]),
    }
}

/// Any term but a string stays as it is.
pub(crate) fn in_lower_case<'a>(value: &Value<'a>) -> Value<'a> {
    let text = value.as_text().filter(|it| it.bytes().any(|byte| byte.is_ascii_uppercase()));
    text.map_or_else(|| value.clone(), |it| value.with_text(it.to_ascii_lowercase()))
}
