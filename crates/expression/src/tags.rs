//! Case makes no difference in a language tag. Tags are stored in lower case, so whatever one is compared with is put in lower case too.
//!
//! In other text case does matter. So a test of text that has a tag in it is made twice: as it is, and with the tag in its usual spelling.

use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNodeRef, Variable};
use spargebra::algebra::{Expression, Function};

use crate::Value;

/// The function [`in_lower_case`], which no query can name.
pub(crate) const AS_TAG: NamedNodeRef = NamedNodeRef::new_unchecked("as tag");
/// Likewise [`in_usual_case`].
pub(crate) const AS_USUAL: NamedNodeRef = NamedNodeRef::new_unchecked("as usual");

/// Gives the variables that may have another's value [with the tags in it spelt as usual](with_usual_tags).
pub type Respelt<'a> = &'a dyn Fn(&Variable) -> Vec<Variable>;

/// Says whether a variable holds a language tag.
pub type HoldsTag<'a> = &'a dyn Fn(&Variable) -> bool;

/// Whether the value of `expression` is a language tag, a part of one, or a constant that stands in for one.
pub fn gives_tag(expression: &Expression, holds_tag: HoldsTag) -> bool {
    let any_of = |choices: Vec<&Expression>| {
        let mut computed = choices.into_iter().filter(|it| !matches!(it, Expression::Literal(_))).peekable();
        computed.peek().is_some() && computed.all(|it| gives_tag(it, holds_tag))
    };
    let is_tag = |it: &Expression| gives_tag(it, holds_tag);
    let is_caseless =
        |it: &Expression| matches!(it, Expression::Literal(it) if !it.value().contains(char::is_alphabetic));
    match expression {
        Expression::Variable(variable) => holds_tag(variable),
        Expression::FunctionCall(Function::Lang, _) => true,
        Expression::FunctionCall(
            Function::Str
            | Function::StrBefore
            | Function::StrAfter
            | Function::SubStr
            | Function::EncodeForUri,
            operands,
        ) => operands.first().is_some_and(is_tag),
        Expression::FunctionCall(Function::Custom(cast), operands) if *cast == xsd::STRING => {
            operands.first().is_some_and(is_tag)
        }
        Expression::FunctionCall(Function::Replace, operands) => {
            operands.get(2).is_some_and(is_caseless) && is_tag(&operands[0])
        }
        Expression::FunctionCall(Function::Concat, operands) => {
            let mut parts = operands.iter().filter(|it| !is_caseless(it)).peekable();
            parts.peek().is_some() && parts.all(is_tag)
        }
        Expression::If(_, one, other) => any_of(vec![one, other]),
        Expression::Coalesce(choices) => any_of(choices.iter().collect()),
        _ => false,
    }
}

/// The same value with each tag in it spelt as usual, such as `en-GB`, unless it has no tag in it.
pub fn with_usual_tags(expression: &Expression, holds_tag: HoldsTag, respelt: Respelt) -> Option<Expression> {
    let mut copy = expression.clone();
    respell(&mut copy, holds_tag, respelt).then_some(copy)
}

fn respell(expression: &mut Expression, holds_tag: HoldsTag, respelt: Respelt) -> bool {
    use Function::*;
    let carried = match expression {
        Expression::Variable(variable) if !holds_tag(variable) => {
            let choices =
                Vec::from_iter(respelt(variable).into_iter().chain([variable.clone()]).map(Into::into));
            return (choices.len() > 1).then(|| *expression = Expression::Coalesce(choices)).is_some();
        }
        Expression::Variable(_) | Expression::FunctionCall(Lang, _) => {
            *expression = Expression::FunctionCall(Custom(AS_USUAL.into()), vec![expression.clone()]);
            return true;
        }
        // Their results do not show how a tag was spelt.
        Expression::FunctionCall(
            LCase | UCase | StrLen | LangMatches | StrStarts | StrEnds | Contains | Regex,
            _,
        ) => return false,
        Expression::FunctionCall(Custom(function), _) if *function == AS_TAG => return false,
        Expression::FunctionCall(StrLang, operands) => Vec::from_iter(operands.first_mut()),
        Expression::FunctionCall(_, operands) | Expression::Coalesce(operands) => Vec::from_iter(operands),
        Expression::If(_, one, other) => vec![&mut **one, other],
        _ => return false,
    };
    carried.into_iter().fold(false, |is_any, it| respell(it, holds_tag, respelt) | is_any)
}

/// Has `expression` ignore case wherever it compares a language tag, or looks for something in one.
/// Says whether it reads a tag at all.
pub fn ignore_case_of_tags(expression: &mut Expression, holds_tag: HoldsTag, respelt: Respelt) -> bool {
    let reads_tag = match expression {
        Expression::Variable(variable) => holds_tag(variable) || !respelt(variable).is_empty(),
        _ => matches!(expression, Expression::FunctionCall(Function::Lang, _)),
    };
    let operands = crate::operands_mut(expression).into_iter();
    let is_below = operands.fold(false, |is_any, it| ignore_case_of_tags(it, holds_tag, respelt) | is_any);
    if is_below {
        ignore_case_in_operands(expression, holds_tag, respelt);
    }
    reads_tag || is_below
}

fn ignore_case_in_operands(expression: &mut Expression, holds_tag: HoldsTag, respelt: Respelt) {
    use Expression::{Equal, FunctionCall, Greater, GreaterOrEqual, In, Less, LessOrEqual, SameTerm};
    use Function::{Contains, Regex, StrEnds, StrStarts};
    let is_test = matches!(
        expression,
        Equal(..) | SameTerm(..) | In(..) | FunctionCall(StrStarts | StrEnds | Contains | Regex, _)
    );
    let is_tag = |it: &Expression| gives_tag(it, holds_tag);
    let operands: Vec<&mut Expression> = match expression {
        Equal(one, other)
        | SameTerm(one, other)
        | Less(one, other)
        | LessOrEqual(one, other)
        | Greater(one, other)
        | GreaterOrEqual(one, other)
            if is_tag(one) || is_tag(other) =>
        {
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
        FunctionCall(Function::StrBefore | Function::StrAfter, operands)
            if operands.first().is_some_and(is_tag) =>
        {
            operands.iter_mut().skip(1).collect()
        }
        FunctionCall(function @ (Regex | Function::Replace), operands)
            if operands.first().is_some_and(is_tag) =>
        {
            let flags_at = operands.len().min(if *function == Regex { 2 } else { 3 });
            let flags = operands.drain(flags_at..).chain([Literal::from("i").into()]).collect();
            return operands.push(FunctionCall(Function::Concat, flags));
        }
        _ if is_test => {
            let mut second = expression.clone();
            let operands = crate::operands_mut(&mut second).into_iter();
            if operands.fold(false, |is_any, it| respell(it, holds_tag, respelt) | is_any) {
                *expression = Expression::Or(expression.clone().into(), second.into());
            }
            return;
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

/// As section 2.1.1 of RFC 5646 spells a tag: a region in capitals, and a script with one. Any term but a string stays as it is.
pub(crate) fn in_usual_case<'a>(value: &Value<'a>) -> Value<'a> {
    let Some(tag) = value.as_text() else { return value.clone() };
    let mut subtags = Vec::from_iter(tag.split('-').map(str::to_owned));
    for subtag in subtags.iter_mut().take_while(|it| it.len() != 1).skip(1).filter(|it| it.is_ascii()) {
        match subtag.len() {
            2 => subtag.make_ascii_uppercase(),
            4 => subtag[..1].make_ascii_uppercase(),
            _ => {}
        }
    }
    value.with_text(subtags.join("-"))
}
