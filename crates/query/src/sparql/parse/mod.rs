//! Has `spargebra` read a query or an update as the standard does.
//!
//! The standard first cuts a query into [tokens](mod@tokens), each as long as possible. `spargebra` reads
//! characters, and cuts some tokens elsewhere, often without an error. So it is given each token in a spelling
//! that it can read in one way only:
//!
//! | the query says | it would read | it is given |
//! |---|---|---|
//! | `ec:1.1.1.1` | `ec:1.1`, `.1` and `.1` | `ec:1\.1\.1\.1` |
//! | `?s :p +1` | the path `:p+`, and `1` | `?s :p "+1"^^xsd:integer` |
//! | `(?a <b#c>)` | `?a < b`, and a comment | `(?a <\U00000062#c>)` |
//! | `\u0041SK` | an error | `ASK` |
//! | a variable or a blank node with a character beyond U+FFFF | an error | [another name](encode_name) |
//! | a prefixed name with such a character | an error | its IRI |
//! | `TRUE` | an error | `true` |
//! | `GROUP BY (?a AS ?b)` | `GROUP BY ?a` | `GROUP BY (COALESCE(?a) AS ?b)` |
//! | `SELECT (SUM(?n) AS ?a) (-?a AS ?b)` | an error | `(-COALESCE(?a) AS ?b)` |
//! | `ASK {…} HAVING(COUNT(*) > 1)` | an error | [a subquery](aggregated_part) |
//! | `CONSTRUCT WHERE {…} GROUP BY ?s` | an error | [the long form](with_template) |
//! | `SERVICE` | a pattern, but not its text | [both](quoter) |
//! | `?s a:b`, where only `:` is declared | `?s a :b` | nothing: it is an error |

mod depth;
mod hint;
mod mend;
mod quoter;
mod tokens;
mod unicode;

use std::collections::HashMap;

use oxiri::Iri;
use oxrdf::vocab::xsd;
use spargebra::{GraphUpdateOperation, SparqlParser, SparqlSyntaxError};
use tessera_api::Prefixes;

use self::hint::{broken_rule, excerpt, hint};
use self::mend::{
    AGGREGATED, aggregated_part, describe_named_iris, select_keys, variables_to_wrap, with_template,
};
use self::quoter::Quoter;
use self::tokens::{Token, TokenKind, tokens};
use self::unicode::{encode_name, unescape};
pub(super) use self::{quoter::pattern_and_text, unicode::decode_name};
use crate::Error;
use crate::error::Result;

/// The longest query.
pub const QUERY_BYTES_MAX: usize = 1 << 20;
/// Longer than any keyword.
const GAP: &str = "                    ";
const ESCAPABLE_IN_NAMES: fn(char) -> bool = |it| "_~.-!$&'()*+,;=/?#@%".contains(it);

pub(super) struct Parsed {
    pub query: spargebra::Query,
    /// For `SELECT *`, the variables as they appear, which is the order that people expect of its columns and one
    /// that the parser forgets.
    pub appearances: Option<Vec<String>>,
}

pub(super) fn parse(query: &str, base_iri: Option<&str>) -> Result<Parsed> {
    check_length(query)?;
    let request = &*unescape(query);
    depth::check_depth(request)?;
    // If neither form will do, the error is to point into what was sent.
    parse_unescaped(request, base_iri).or_else(|error| {
        if parse_update(query, base_iri).is_ok_and(|statements| !statements.is_empty()) {
            return Err(Error::BadQuery(
                "this is an update: POST it as `update`, or as application/sparql-update".to_owned(),
            ));
        }
        with_template(request).and_then(|long| parse_unescaped(&long, base_iri).ok()).ok_or(error)
    })
}

fn parse_unescaped(request: &str, base_iri: Option<&str>) -> Result<Parsed> {
    let respelled = Respelled::new(request, base_iri, TextOrigin { request, start: 0, added: 0 })?;
    let variables = || respelled.variables.iter().map(|&name| name.to_owned()).collect();
    match parser(base_iri)?.parse_query(&respelled.text) {
        Ok(mut query) => {
            select_keys(&mut query, &respelled.variables);
            describe_named_iris(&mut query, &respelled.variables);
            Ok(Parsed { query, appearances: respelled.selects_all.then(variables) })
        }
        Err(error) => {
            Err(respelled.syntax_error(&error, |text| parser(base_iri).ok()?.parse_query(text).err()))
        }
    }
}

/// Whether a subquery says `SELECT *`, which the parser forgets.
pub(super) fn has_nested_star(query: &str) -> bool {
    let query = unescape(query);
    let words = tokens(&query).filter(|it| it.kind != TokenKind::Comment).map(|it| it.text);
    let inside = Vec::from_iter(words.skip_while(|&word| word != "{"));
    let selects =
        |word: &str| ["SELECT", "DISTINCT", "REDUCED"].iter().any(|it| word.eq_ignore_ascii_case(it));
    inside.windows(2).any(|pair| selects(pair[0]) && pair[1] == "*")
}

/// One operation of an update as it was written, which the parser may have rewritten into several.
pub(super) struct UpdateStatement {
    pub operations: Vec<GraphUpdateOperation>,
    pub base_iri: Option<Iri<String>>,
    /// Whether it is `ADD`, `COPY` or `MOVE`, whose `DEFAULT` is the unnamed graph even when it is read.
    pub copies: bool,
    /// Whether its keyword is followed by `SILENT`.
    pub is_silent: bool,
}

/// The parser does not say where one operation ends, and takes declarations only before the first. So it is given one
/// at a time, after the declarations so far.
pub(super) fn parse_update(update: &str, base_iri: Option<&str>) -> Result<Vec<UpdateStatement>> {
    let update = &*unescape(update);
    let (tokens, mut depth) =
        (Vec::from_iter(tokens(update).filter(|it| it.kind != TokenKind::Comment)), 0_isize);
    let parts = tokens.split_inclusive(|token| {
        depth += isize::from(token.text == "{") - isize::from(token.text == "}");
        depth == 0 && token.text == ";"
    });
    let (mut declarations, mut statements) = (Vec::<&[Token]>::new(), Vec::new());
    for mut part in parts {
        let (start, last) = (part[0].start, part[part.len() - 1]);
        let earlier =
            declarations.iter().copied().flatten().flat_map(|token| [token.text, " "]).collect::<String>();
        let origin = TextOrigin { request: update, start, added: earlier.len() };
        let text = earlier + &update[start..last.start + last.text.len()];
        let respelled = Respelled::new(&text, base_iri, origin)?;
        let parsed = parser(base_iri)?.parse_update(&respelled.text).map_err(|it| {
            respelled.syntax_error(&it, |text| parser(base_iri).ok()?.parse_update(text).err())
        })?;

        let starts_with =
            |part: &[Token], word: &str| part.first().is_some_and(|it| it.text.eq_ignore_ascii_case(word));
        while let Some((_, length)) =
            [("base", 2), ("prefix", 3)].into_iter().find(|it| starts_with(part, it.0))
        {
            let declaration = part
                .split_off(..length)
                .ok_or_else(|| respelled.error_at(0, "a declaration is cut short"))?;
            declarations.retain(|it| it.len() == 2 || it[1].text != declaration[1].text);
            declarations.push(declaration);
        }
        if starts_with(part, ";") {
            return Err(respelled.error_at(text.len() - 1, "expected an operation"));
        }
        // The parser also takes keywords that no space parts.
        let first = part.first().map(|it| it.text.to_ascii_lowercase());
        statements.extend(first.map(|first| UpdateStatement {
            operations: parsed.operations,
            base_iri: parsed.base_iri,
            copies: ["add", "copy", "move"].iter().any(|word| first.starts_with(word)),
            is_silent: first.contains("silent") || starts_with(&part[1..], "silent"),
        }));
    }
    Ok(statements)
}

fn check_length(text: &str) -> Result<()> {
    let too_long = || Error::BadQuery("the query is longer than 1 MiB: split it".to_owned());
    if text.len() <= QUERY_BYTES_MAX { Ok(()) } else { Err(too_long()) }
}

fn parser(base_iri: Option<&str>) -> Result<SparqlParser> {
    let with_base = |base_iri| SparqlParser::new().with_base_iri(base_iri);
    base_iri.map_or(Ok(SparqlParser::new()), with_base).map_err(|error| Error::BadQuery(error.to_string()))
}

/// Where a text comes from: after its first `added` bytes, it is what `request` has from `start` on.
#[derive(Clone, Copy, Default)]
struct TextOrigin<'a> {
    request: &'a str,
    start: usize,
    added: usize,
}

/// A query as the parser is to read it.
#[derive(Default)]
struct Respelled<'a> {
    origin: TextOrigin<'a>,
    text: String,
    /// Each token that is spelled otherwise, and where it ends in `text`.
    changes: Vec<(Token<'a>, usize)>,
    selects_all: bool,
    variables: Vec<&'a str>,
    /// An IRI that was perhaps meant as two comparisons, like that in `?x<5&&?x>1`.
    doubtful_iri: Option<&'a str>,
}

impl<'a> Respelled<'a> {
    fn new(query: &'a str, base_iri: Option<&str>, origin: TextOrigin<'a>) -> Result<Self> {
        let mut respelled = Self { origin, ..Self::default() };
        let (mut open_brackets, mut copied) = (Vec::new(), 0);
        let mut prologue = Prologue { base_iri: base_iri.map(str::to_owned), ..Prologue::default() };
        let (mut quoter, wrapped) = (Quoter::default(), variables_to_wrap(query));
        let aggregated = aggregated_part(query);
        let mut previous = Token { kind: TokenKind::Symbol, text: "", start: 0 };
        for token in tokens(query) {
            let in_parentheses = open_brackets.last() == Some(&"(");
            let may_be_operator = in_parentheses && ends_operand(previous);
            prologue.read(previous, token);
            match token.kind {
                TokenKind::PrefixedName => {
                    let prefix = token.text.split(':').next().unwrap_or_default();
                    if prologue.declaring.is_none() && !prologue.prefixes.contains_key(prefix) {
                        let namespace = Prefixes::well_known().0.remove(prefix).unwrap_or("IRI".to_owned());
                        let why = format!(
                            "the prefix `{prefix:.40}:` is not declared: start with PREFIX {prefix:.40}: <{namespace}>"
                        );
                        return Err(respelled.error_at(token.start, &why));
                    }
                }
                TokenKind::OpenString => {
                    return Err(respelled.error_at(token.start, "the string does not end"));
                }
                TokenKind::Iri
                    if may_be_operator && Iri::parse(token.text.trim_matches(['<', '>'])).is_err() =>
                {
                    respelled.doubtful_iri.get_or_insert(token.text);
                }
                TokenKind::Variable => respelled.variables.push(&token.text[1..]),
                TokenKind::Symbol if ["(", "[", "{"].contains(&token.text) => open_brackets.push(token.text),
                TokenKind::Symbol if [")", "]", "}"].contains(&token.text) => drop(open_brackets.pop()),
                _ => respelled.selects_all |= token.text == "*" && open_brackets.is_empty(),
            }
            let brace = quoter.read(query, token, || prologue.absolute(token));
            let mut spelling = brace.or_else(|| spelling(token, may_be_operator, &prologue));
            if wrapped.binary_search(&token.start).is_ok() {
                spelling = Some(format!("COALESCE({})", spelling.as_deref().unwrap_or(token.text)));
            }
            match aggregated {
                Some([first, _]) if first == token.start => {
                    spelling = Some(format!("{{SELECT(1 AS ?{AGGREGATED}){{"))
                }
                Some([_, last]) if last == token.start => spelling.get_or_insert(token.text.into()).push('}'),
                _ => {}
            }
            if let Some(spelling) = spelling {
                respelled.text.extend([&query[copied..token.start], &spelling]);
                respelled.changes.push((token, respelled.text.len()));
                copied = token.start + token.text.len();
            }
            if token.kind != TokenKind::Comment {
                previous = token;
            }
        }
        respelled.text.push_str(&query[copied..]);
        Ok(respelled)
    }

    /// The parser reports the furthest place that it has looked at, which may be a keyword's length beyond the mistake. So
    /// it must `parse` the text once more, with the tokens around that place set further apart than that.
    fn syntax_error(
        &self,
        error: &SparqlSyntaxError,
        parse: impl Fn(&str) -> Option<SparqlSyntaxError>,
    ) -> Error {
        let Some((furthest, expected)) = located(error, &self.text) else {
            return Error::BadQuery(error.to_string());
        };
        let tokens = Vec::from_iter(tokens(&self.text).take_while(|it| it.start <= furthest + GAP.len()));
        let (mut spaced, mut starts, mut copied) = (String::new(), Vec::new(), 0);
        for token in &tokens {
            spaced.push_str(&self.text[std::mem::replace(&mut copied, token.start)..token.start]);
            // `&&`, `||` and `^^` are two tokens each.
            let is_second = ["&", "|", "^"].contains(&token.text) && spaced.ends_with(token.text);
            if token.start + 2 * GAP.len() >= furthest && !is_second {
                spaced.push_str(GAP);
            }
            starts.push(spaced.len());
        }
        spaced.extend([&self.text[copied..], GAP]);
        let (place, also_expected) = parse(&spaced).and_then(|it| located(&it, &spaced)).unwrap_or_default();
        let position = starts.partition_point(|&start| start <= place).saturating_sub(1);
        let position = if place == spaced.len() { tokens.len() } else { position };
        let culprit = tokens.get(position).copied();
        let why = match broken_rule(&expected).or(broken_rule(&also_expected)) {
            Some(rule) => rule.to_owned(),
            None => hint(&tokens[..position], culprit),
        };
        self.error_at(self.offset_in_query(culprit.map_or(self.text.trim_end().len(), |it| it.start)), &why)
    }

    /// A place inside a token that is spelled otherwise becomes a place in the original token.
    fn offset_in_query(&self, offset: usize) -> usize {
        let (before, after) = self.changes.split_at(self.changes.partition_point(|(_, end)| *end <= offset));
        let shifted = before.last().map_or(offset, |(it, end)| it.start + it.text.len() + offset - end);
        after.first().map_or(shifted, |(next, _)| shifted.min(next.start))
    }

    fn error_at(&self, offset: usize, why: &str) -> Error {
        let TextOrigin { request, start, added } = self.origin;
        let before = &request[..start + offset.saturating_sub(added)];
        let line_start = before.rfind('\n').map_or(0, |end| end + 1);
        let (line, column) = (before.matches('\n').count(), before[line_start..].chars().count());
        let excerpt = excerpt(request[line_start..].lines().next().unwrap_or_default(), column);
        let advice = self
            .doubtful_iri
            .map(|iri| format!("`{iri:.40}` is read as an IRI: put a space after a `<` that compares"));
        let why = advice.as_deref().unwrap_or(why);
        Error::BadQuery(format!("error at {}:{}: {why}\n{excerpt}", line + 1, column + 1))
    }
}

/// The offset in `text` that the parser's `error` names, and what it expected there.
fn located(error: &SparqlSyntaxError, text: &str) -> Option<(usize, String)> {
    let message = error.to_string();
    let (position, expected) = message.strip_prefix("error at ")?.split_once(": ")?;
    let (line, column) = position.split_once(':')?;
    let (line, column): (usize, usize) = (line.parse().ok()?, column.parse().ok()?);
    let start: usize = text.split_inclusive('\n').take(line - 1).map(str::len).sum();
    let before = text[start..].chars().take(column - 1).map(char::len_utf8);
    Some((start + before.sum::<usize>(), expected.to_owned()))
}

/// The declarations so far. Whether they are valid is left to the parser.
#[derive(Default)]
struct Prologue<'a> {
    base_iri: Option<String>,
    /// The IRI of each prefix.
    prefixes: HashMap<&'a str, String>,
    /// The prefix whose IRI comes next.
    declaring: Option<&'a str>,
}

impl<'a> Prologue<'a> {
    fn read(&mut self, previous: Token, token: Token<'a>) {
        let follows = |keyword| previous.text.eq_ignore_ascii_case(keyword);
        match token.kind {
            TokenKind::PrefixedName if follows("prefix") => self.declaring = token.text.split(':').next(),
            TokenKind::Iri if follows("base") => self.base_iri = Some(self.resolve(token)),
            TokenKind::Iri if let Some(prefix) = self.declaring.take() => {
                self.prefixes.insert(prefix, self.resolve(token));
            }
            _ => {}
        }
    }

    /// The IRI that `token` stands for, in brackets.
    fn absolute(&self, token: Token) -> Option<String> {
        match (token.kind, token.text.split_once(':')) {
            (TokenKind::Iri, _) => Some(format!("<{}>", self.resolve(token))),
            (TokenKind::PrefixedName, Some((prefix, local))) => {
                Some(format!("<{}{}>", self.prefixes.get(prefix)?, local.replace('\\', "")))
            }
            _ => None,
        }
    }

    fn resolve(&self, iri: Token) -> String {
        let iri = &iri.text[1..iri.text.len() - 1];
        let resolve = |base| Iri::parse_unchecked(base).resolve_unchecked(iri).into_inner();
        self.base_iri.as_deref().map_or_else(|| iri.to_owned(), resolve)
    }
}

fn ends_operand(token: Token) -> bool {
    token.kind != TokenKind::Symbol || [")", "]", "}"].contains(&token.text)
}

/// How to write a token that the parser might misread. Where it `may_be_operator`, it follows an operand in
/// parentheses, which may hold an expression or a list of terms.
fn spelling(
    token @ Token { kind, text, .. }: Token,
    may_be_operator: bool,
    prologue: &Prologue,
) -> Option<String> {
    match kind {
        TokenKind::PrefixedName => {
            let (prefix, local) = text.split_once(':')?;
            // An escape that the standard lacks stays for the parser to refuse.
            let mut escaped = local.split('\\').skip(1);
            if encode_name(local).is_some() && escaped.all(|it| it.starts_with(ESCAPABLE_IN_NAMES)) {
                let iri = prologue.absolute(token)?;
                let token = Token { kind: TokenKind::Iri, text: &iri, start: 0 };
                return spelling(token, may_be_operator, prologue).or(Some(iri));
            }
            let prefix = encode_name(prefix).or_else(|| local.contains('.').then(|| prefix.to_owned()))?;
            Some(format!("{prefix}:{}", local.replace(r"\.", ".").replace('.', r"\.")))
        }
        TokenKind::Variable | TokenKind::BlankNode => encode_name(text),
        // No expression starts with a backslash.
        TokenKind::Iri if may_be_operator => {
            let mut rest = text[1..].chars();
            let first = rest.next().filter(|first| !['>', '\\'].contains(first))?;
            Some(format!(r"<\U{:08X}{}", u32::from(first), rest.as_str()))
        }
        TokenKind::Number if text.starts_with(['+', '-']) && !may_be_operator => {
            let datatype = match text {
                _ if text.contains(['e', 'E']) => xsd::DOUBLE,
                _ if text.contains('.') => xsd::DECIMAL,
                _ => xsd::INTEGER,
            };
            Some(format!(" '{text}'^^{datatype}"))
        }
        TokenKind::Word => {
            let (first, rest) = text.split_at(text.find(['.', '-']).unwrap_or(text.len()));
            let boolean = ["true", "false"].into_iter().find(|it| it.eq_ignore_ascii_case(first))?;
            Some(format!("{boolean}{rest}"))
        }
        // The parser allows none in `[ ]` and `( )`.
        TokenKind::Comment => Some(" ".into()),
        // The parser would recurse on `<<`, which only SPARQL 1.2 has.
        TokenKind::Symbol if text == "<" => Some("< ".into()),
        _ => None,
    }
}
