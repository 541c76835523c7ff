//! Says in a few words what is wrong at the token where the parser gave up.

use super::tokens::{Token, TokenKind};

const KEYWORDS: &str = "SELECT CONSTRUCT DESCRIBE ASK WHERE PREFIX BASE DISTINCT REDUCED FROM NAMED OPTIONAL FILTER UNION \
    MINUS GRAPH BIND VALUES AS EXISTS NOT IN GROUP ORDER BY HAVING LIMIT OFFSET ASC DESC COUNT SUM MIN MAX AVG SAMPLE \
    GROUP_CONCAT REGEX CONTAINS STR STRSTARTS STRLEN LCASE LANG BOUND INSERT DELETE DATA WITH";

/// `parser_says` is its list of what it expected, in which it also puts the rules of SPARQL that were broken.
pub(super) fn broken_rule(parser_says: &str) -> Option<&str> {
    if parser_says.contains("The SELECT contains a variable that is unbound") {
        return Some("a variable that is selected beside an aggregate must be in GROUP BY");
    }
    let items = parser_says.trim_start_matches("expected ").trim_start_matches("one of ").split(", ");
    let is_sentence = |item: &&str| item.starts_with(char::is_alphabetic) && item.matches(' ').count() > 2;
    items.filter(is_sentence).last()
}

/// `culprit` is `None` at the end of the text, and `before` are the tokens before it.
pub(super) fn hint(before: &[Token], culprit: Option<Token>) -> String {
    let mut closers = Vec::new();
    for token in before {
        match token.text {
            "{" => closers.push("}"),
            "(" => closers.push(")"),
            "[" => closers.push("]"),
            "}" | ")" | "]" => drop(closers.pop()),
            _ => {}
        }
    }
    let closer = closers.last().copied();
    let Some(Token { kind, text, .. }) = culprit else {
        return closer
            .map_or("the text ends too early".to_owned(), |it| format!("a `{it}` is missing at the end"));
    };
    let is_term =
        |token: &Token| !matches!(token.kind, TokenKind::Symbol | TokenKind::Word) || token.text == "a";
    let terms_before = before.iter().rev().take_while(|it| is_term(it)).count();
    let word = text.to_uppercase();
    let is_like = |keyword: &&str| strsim::osa_distance(keyword, &word) <= usize::from(word.len() > 3);
    if let Some(why) = beyond_the_standard(before, culprit) {
        return why;
    }
    let advice = match (kind, text, closer) {
        (_, "}" | ")" | "]", None) => "there is no bracket to close".to_owned(),
        (_, "}" | ")" | "]" | "{", Some(closer)) if text != closer => {
            format!("is a `{closer}` missing before it?")
        }
        (_, "}" | "." | ";", Some("}")) if terms_before > 0 => {
            "a triple needs a subject, a predicate and an object".to_owned()
        }
        (TokenKind::Word, ..) if word.len() < 20 && !KEYWORDS.split(' ').any(|it| it == word) => {
            let plain = "a name needs a prefix, an IRI needs <>, and a text needs quotes".to_owned();
            KEYWORDS.split(' ').find(is_like).map_or(plain, |it| format!("did you mean {it}?"))
        }
        (TokenKind::Word, _, None) if before.iter().any(|it| it.text == "}") => {
            "after the pattern come GROUP BY, HAVING, ORDER BY and LIMIT, in that order".to_owned()
        }
        (TokenKind::Word, _, None) => {
            "an expression is selected in brackets and with a name, as in (COUNT(*) AS ?n)".to_owned()
        }
        (TokenKind::Word, _, Some("}")) => "is a `}` missing before it?".to_owned(),
        (_, _, Some("}")) if terms_before > 1 => "is a `.` missing before it?".to_owned(),
        _ => {
            before.last().map_or("a query starts with SELECT, ASK, CONSTRUCT or DESCRIBE".to_owned(), |it| {
                format!("it cannot follow `{:.40}`", it.text)
            })
        }
    };
    format!("unexpected `{:.40}`: {advice}", text.lines().next().unwrap_or_default())
}

/// Names what other engines have, if the parser has met that. It often gives up only at the end of such a part.
fn beyond_the_standard(before: &[Token], culprit: Option<Token>) -> Option<String> {
    // In lower case, most would rather be names that lack their prefix.
    const OF_1_2: &str =
        "VERSION TRIPLE isTRIPLE SUBJECT PREDICATE OBJECT LANGDIR STRLANGDIR hasLANG hasLANGDIR";
    const OF_OTHERS: &str = "LATERAL lateral LET UNFOLD DEFINE define OPTION INCLUDE";
    let read = Vec::from_iter(before.iter().chain(&culprit).map(|it| it.text));
    let among = |words: &'static str| words.split(' ').find(|word| read.contains(word));
    if read.windows(2).any(|pair| pair == ["<", "<"]) {
        return Some(
            "triple terms and reified triples are from SPARQL 1.2, and tessera has only 1.1".to_owned(),
        );
    }
    let of_1_2 = among(OF_1_2).map(|word| format!("{word} is from SPARQL 1.2, and tessera has only 1.1"));
    of_1_2
        .or(among(OF_OTHERS).map(|word| format!("{word} is not in SPARQL 1.1, and tessera does not have it")))
}

/// The part of `line` around a column, counted from 0, and under it a caret.
pub(super) fn excerpt(line: &str, column: usize) -> String {
    let skipped = column.saturating_sub(60);
    let shown = line.chars().skip(skipped).take(100).map(|it| if it.is_control() { ' ' } else { it });
    format!("  {}\n  {}^", String::from_iter(shown).trim_end(), " ".repeat(column - skipped))
}
