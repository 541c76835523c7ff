//! Case makes no difference in a language tag. Tags are stored in lower case, so whatever one is compared with is put in lower case too.
//!
//! In other text case does matter, and a join compares terms as they are. So there a tag may only meet values without capitals, for which
//! both readings agree, unless `LCASE` or `UCASE` has said which case the tag is to have.

use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNodeRef, Variable};
use spargebra::algebra::{Expression, Function};

use crate::{OverLimit, Value};

/// The function [`in_lower_case`], which no query can name.
pub(crate) const AS_TAG: NamedNodeRef = NamedNodeRef::new_unchecked("as tag");

/// What a value is matched with exactly, and so must have no capitals for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Counterpart {
    /// A tag, which only a string can equal.
    Tag,
    /// Any term that was made from one.
    Text,
}

impl Counterpart {
    /// The name of its [guard](Self::guard), which no query can write.
    pub(crate) const fn function(self) -> &'static str {
        match self {
            Self::Tag => "beside a tag",
            Self::Text => "beside text of a tag",
        }
    }

    pub(crate) fn of_function(name: &str) -> Option<Self> {
        [Self::Tag, Self::Text].into_iter().find(|it| it.function() == name)
    }

    /// Fails if `value` could match in another case.
    pub fn check(self, value: &Value) -> Result<(), OverLimit> {
        let text = value.lexical().filter(|_| self == Self::Text || value.as_simple().is_some());
        match text.filter(|it| it.contains(|it: char| it.is_ascii_uppercase())) {
            Some(text) => Err(OverLimit::CaseOfTag(crate::error::start_of(&text))),
            None => Ok(()),
        }
    }

    /// Has `expression` [check](Self::check) each of its values.
    pub fn guard(self, expression: &mut Expression) {
        let function = Function::Custom(NamedNodeRef::new_unchecked(self.function()).into());
        *expression = Expression::FunctionCall(function, vec![expression.clone()]);
    }
}

/// Says whether a variable holds a language tag or, where it is so named, [shows](shows_tag) one.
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
        Expression::FunctionCall(Function::Custom(cast), operands)
            if *cast == xsd::STRING || is_guard(cast.as_str()) =>
        {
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

fn is_guard(function: &str) -> bool {
    Counterpart::of_function(function).is_some()
}

/// Whether the value of `expression` may depend on the case of a tag, as it does where that of a variable that `shows` one does.
pub fn shows_tag(expression: &Expression, shows: HoldsTag) -> bool {
    use Function::*;
    let any = |operands: &[Expression]| operands.iter().any(|it| shows_tag(it, shows));
    match expression {
        Expression::Variable(variable) => shows(variable),
        Expression::FunctionCall(Lang, _) => true,
        Expression::FunctionCall(StrLang, operands) => any(&operands[..1]),
        Expression::FunctionCall(function, operands) => {
            let keeps_case = matches!(
                function,
                Str | StrDt | Iri | Concat | SubStr | StrBefore | StrAfter | Replace | EncodeForUri
            );
            let hashes = matches!(function, Md5 | Sha1 | Sha256 | Sha384 | Sha512);
            (keeps_case || hashes || matches!(function, Custom(it) if *it != AS_TAG)) && any(operands)
        }
        Expression::Coalesce(choices) => any(choices),
        Expression::If(_, one, other) => shows_tag(one, shows) || shows_tag(other, shows),
        _ => false,
    }
}

/// Has `expression` ignore case wherever it compares a language tag, or looks for something in one.
///
/// Where it does so with other text that [shows](shows_tag) a tag, `unclear` is given each operand whose capitals would decide.
pub fn ignore_case_of_tags(
    expression: &mut Expression,
    holds_tag: HoldsTag,
    shows: HoldsTag,
    unclear: &mut dyn FnMut(&mut Expression),
) {
    crate::operands_mut(expression)
        .into_iter()
        .for_each(|it| ignore_case_of_tags(it, holds_tag, shows, unclear));
    let read = &*expression;
    let compared = compared(read);
    let is_plain = |it: &Expression| match it {
        Expression::Literal(it) => !it.value().contains(|it: char| it.is_ascii_uppercase()),
        Expression::NamedNode(it) => !it.as_str().contains(|it: char| it.is_ascii_uppercase()),
        _ => false,
    };
    let is_tag = |it: &Expression| gives_tag(it, holds_tag);
    // The result is a part of the text, which must keep its case.
    let cuts = matches!(read, Expression::FunctionCall(Function::StrBefore | Function::StrAfter, _));
    let decides = |at: usize| {
        let counterparts = if at == 0 { &compared[1..] } else { &compared[..1] };
        let minds_case = |it: &&Expression| if is_tag(it) { cuts && at == 0 } else { shows_tag(it, shows) };
        !is_plain(compared[at]) && !is_tag(compared[at]) && counterparts.iter().any(minds_case)
    };
    let deciding = Vec::from_iter((0..compared.len()).map(decides));
    let operands = crate::operands_mut(expression).into_iter().zip(deciding);
    operands.filter(|it| it.1).for_each(|it| unclear(it.0));
    ignore_case_in_operands(expression, holds_tag);
}

/// The operands of which `expression` compares the first with each other one.
fn compared(expression: &Expression) -> Vec<&Expression> {
    use Expression::*;
    use Function::{Contains, Regex, Replace, StrAfter, StrBefore, StrEnds, StrStarts};
    match expression {
        Equal(..) | SameTerm(..) | In(..) | Less(..) | LessOrEqual(..) | Greater(..) | GreaterOrEqual(..) => {
            crate::operands(expression)
        }
        FunctionCall(StrStarts | StrEnds | Contains | Regex | Replace | StrBefore | StrAfter, operands) => {
            operands.iter().take(2).collect()
        }
        _ => Vec::new(),
    }
}

fn ignore_case_in_operands(expression: &mut Expression, holds_tag: HoldsTag) {
    use Expression::{Equal, FunctionCall, Greater, GreaterOrEqual, Less, LessOrEqual, SameTerm};
    use Function::Regex;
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
            if operands.iter().take(2).any(is_tag) =>
        {
            let flags_at = operands.len().min(if *function == Regex { 2 } else { 3 });
            let flags = operands.drain(flags_at..).chain([Literal::from("i").into()]).collect();
            return operands.push(FunctionCall(Function::Concat, flags));
        }
        _ => return,
    };
    operands.into_iter().for_each(|it| *it = as_tag(it.clone()));
}

/// Has a string come in lower case, as a tag does.
pub fn as_tag(expression: Expression) -> Expression {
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
