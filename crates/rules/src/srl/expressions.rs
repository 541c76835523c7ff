//! Expressions. They are not parsed here, but by the parser of SPARQL queries.
//!
//! Each is rewritten to a small query for that parser, with numbered variables in place of the rule's variables and IRIs.

use spargebra::algebra::GraphPattern;
use spargebra::{Query, SparqlParser};
use tessera_expression::{CompileOptions, Formula, gives_tag, ignore_case_of_tags, shows_tag};

use super::parser::SrlParser;
use super::tokens::{Parsed, Token, TokenKind, token_at};
use crate::{Element, Expression, Slot, SrlError};

/// The keywords that the grammar has in expressions, but for those below.
const WORDS: &str = "ABS CEIL CONCAT CONTAINS DAY ENCODE_FOR_URI FLOOR HOURS IF IN ISBLANK ISIRI ISLITERAL ISNUMERIC ISURI \
    LANG LANGMATCHES LCASE MINUTES MONTH NOT REGEX REPLACE ROUND SAMETERM SECONDS STR STRAFTER STRBEFORE STRDT STRENDS \
    STRLANG STRLEN STRSTARTS SUBSTR TIMEZONE TZ UCASE YEAR";
const MAKE_IRIS: &str = "DATATYPE IRI URI";
const VOLATILE: &str = "BNODE NOW RAND STRUUID UUID";
const RDF_12: &str = "HASLANG HASLANGDIR ISTRIPLE LANGDIR OBJECT PREDICATE STRLANGDIR SUBJECT TRIPLE";
const OPERATORS: &str = "! + - * / = != < > <= >= && ||";

/// Each operator may make the tree one deeper, and it is walked by recursion.
const OPERATORS_MAX: usize = 256;

/// Goes between tokens. It is wide because the parser may report an error up to a keyword's length after the wrong token.
const SPACE: &str = "                ";

fn is_among(token: Token, list: &str) -> bool {
    list.split(' ').any(|word| token.is(word))
}

/// An expression as the parser of queries gets it.
#[derive(Default)]
struct Rewritten<'a> {
    /// What is written for each token.
    pieces: Vec<(String, Token<'a>)>,
    inputs: Vec<Slot>,
    operators: usize,
}

impl Rewritten<'_> {
    fn input(&mut self, slot: Slot) -> String {
        let number = self.inputs.iter().position(|known| *known == slot).unwrap_or_else(|| {
            self.inputs.push(slot);
            self.inputs.len() - 1
        });
        format!("?{number}")
    }
}

impl<'a> SrlParser<'a> {
    /// Takes what follows `FILTER`: an expression in brackets, or a call. `body` gets what must be computed first.
    pub(super) fn condition(&mut self, body: &mut Vec<Element>) -> Parsed<Expression> {
        let (start, mut rewritten) = (self.reader.next, Rewritten::default());
        let is_call = start.kind == TokenKind::Word || start.is_iri();
        if !(if is_call { token_at(self.reader.text, start.offset + start.text.len()) } else { start })
            .is("(")
        {
            return Err(start.instead_of("an expression in brackets, or a call"));
        }
        self.part(&mut rewritten, body)?;
        let mut condition = self.finish(rewritten, start)?.0;
        if !is_call {
            condition.text = condition.text[1..condition.text.len() - 1].trim().to_owned();
        }
        Ok(condition)
    }

    /// Takes the expression of a `SET`, up to its closing bracket. Also says whether it gives a language tag, and whether it shows one.
    pub(super) fn value(&mut self, body: &mut Vec<Element>) -> Parsed<(Expression, [bool; 2])> {
        let (start, mut rewritten) = (self.reader.next, Rewritten::default());
        if is_among(start, MAKE_IRIS) {
            let call = self.call(body)?;
            if self.reader.next.is(")") {
                return self.finish(call, start);
            }
            self.compute_first(call, start, &mut rewritten, body)?;
        }
        while !self.reader.next.is(")") {
            self.part(&mut rewritten, body)?;
        }
        self.finish(rewritten, start)
    }

    /// Takes an operator, a term, a call, or something in brackets.
    fn part(&mut self, rewritten: &mut Rewritten<'a>, body: &mut Vec<Element>) -> Parsed<()> {
        let token = self.reader.next;
        if token.is("(") {
            return self.brackets(rewritten, body);
        }
        if is_among(token, MAKE_IRIS) {
            let call = self.call(body)?;
            return self.compute_first(call, token, rewritten, body);
        }
        let mut is_function = false;
        let piece = match token.kind {
            TokenKind::Variable => rewritten.input(Slot::Variable(self.variables.read(self.reader.take())?)),
            TokenKind::Iri | TokenKind::PrefixedName => {
                let iri = self.reader.iri()?.to_string();
                is_function = self.reader.next.is("(");
                if is_function { iri } else { rewritten.input(Slot::Constant(iri)) }
            }
            // Its sign may turn out to be an operator.
            TokenKind::Number => self.reader.take().text.to_owned(),
            TokenKind::Sign if token.is(",") || is_among(token, OPERATORS) => {
                self.reader.take().text.to_owned()
            }
            TokenKind::Word if is_among(token, WORDS) => {
                self.reader.take();
                is_function = self.reader.next.is("(");
                token.text.to_owned()
            }
            _ if is_among(token, VOLATILE) => {
                return Err(token.error(SrlError::Volatile(token.text.to_owned())));
            }
            _ if is_among(token, RDF_12) => {
                return Err(token.error(SrlError::Rdf12(format!("{}()", token.text))));
            }
            _ => match self.reader.accept_literal()? {
                Some(literal) => literal.to_string(),
                None => return Err(token.instead_of("a term, an operator, a function of SPARQL-RL or `)`")),
            },
        };
        let follows_operand = rewritten.pieces.last().is_some_and(|(_, last)| !last.is(","));
        let is_signed = token.kind == TokenKind::Number && token.text.starts_with(['+', '-']);
        rewritten.operators += usize::from(is_among(token, OPERATORS) || is_signed && follows_operand);
        if rewritten.operators > OPERATORS_MAX {
            return Err(token.error(SrlError::TooMany("operators in an expression", OPERATORS_MAX)));
        }
        rewritten.pieces.push((piece, token));
        if is_function { self.brackets(rewritten, body) } else { Ok(()) }
    }

    fn brackets(&mut self, rewritten: &mut Rewritten<'a>, body: &mut Vec<Element>) -> Parsed<()> {
        rewritten.pieces.push(("(".to_owned(), self.reader.next));
        self.reader.expect("(")?;
        while !self.reader.next.is(")") {
            self.nested(|parser| parser.part(rewritten, body))?;
        }
        rewritten.pieces.push((")".to_owned(), self.reader.take()));
        Ok(())
    }

    /// Takes a keyword and its arguments.
    fn call(&mut self, body: &mut Vec<Element>) -> Parsed<Rewritten<'a>> {
        let name = self.reader.take();
        let mut call = Rewritten { pieces: vec![(name.text.to_owned(), name)], ..Rewritten::default() };
        self.brackets(&mut call, body).map(|()| call)
    }

    /// Gives a `call` that makes an IRI a `SET` of its own, which turns the IRI into its canonical member.
    ///
    /// An error must not drop the solution yet, as `IF` or `||` may ignore it. So it travels as `false`, which `IRI`
    /// turns into an error again.
    fn compute_first(
        &mut self,
        mut call: Rewritten<'a>,
        start: Token<'a>,
        rewritten: &mut Rewritten<'a>,
        body: &mut Vec<Element>,
    ) -> Parsed<()> {
        call.pieces.insert(0, ("COALESCE(".to_owned(), start));
        call.pieces.push((", false)".to_owned(), start));
        let variable = self.variables.anonymous();
        let (value, [_, shows_tag]) = self.finish(call, start)?;
        self.variables.showing.extend(shows_tag.then_some(variable));
        body.push(Element::Set(variable, value));
        let piece = format!("IRI({})", rewritten.input(Slot::Variable(variable)));
        rewritten.pieces.push((piece, start));
        Ok(())
    }

    /// Parses the expression that begins at `start` and has just been taken. Also says whether it gives a language tag, and whether it shows one.
    fn finish(&mut self, rewritten: Rewritten, start: Token) -> Parsed<(Expression, [bool; 2])> {
        let Rewritten { pieces, inputs, .. } = rewritten;
        let (mut query, mut starts) = ("ASK { FILTER((".to_owned(), Vec::new());
        let mut column = 1 + query.len();
        for (text, token) in &pieces {
            // CONCAT may have no space before its bracket.
            let space = if text == "(" { "" } else { SPACE };
            starts.push((column + space.len(), *token));
            column += space.len() + text.chars().count();
            query.extend([space, text]);
        }
        let query = SparqlParser::new().parse_query(&(query + SPACE + ")) }")).map_err(|error| {
            let message = error.to_string();
            let at =
                message.split([' ', ':']).filter_map(|word| word.parse().ok()).nth(1).unwrap_or(usize::MAX);
            let token = starts.iter().rfind(|(start, _)| *start <= at && at < column + SPACE.len());
            token.map_or(self.reader.next, |(_, token)| *token).error(SrlError::Expression)
        })?;
        let Query::Ask { pattern: GraphPattern::Project { inner, .. }, .. } = query else {
            unreachable!("an ASK")
        };
        let GraphPattern::Filter { expr: mut tree, .. } = *inner else { unreachable!("only a FILTER") };
        let input = |name: &str| inputs[name.parse::<usize>().expect("a number")].clone();
        let is_among = |list: &[usize], it: &oxrdf::Variable| matches!(input(it.as_str()), Slot::Variable(it) if list.contains(&it));
        let holds_tag = |it: &_| is_among(&self.variables.tags, it);
        let shows = |it: &_| is_among(&self.variables.showing, it);
        let is_tag = [gives_tag(&tree, &holds_tag), shows_tag(&tree, &shows)];
        let mut minds_case = false;
        ignore_case_of_tags(&mut tree, &holds_tag, &shows, &mut |_| minds_case = true);
        if minds_case {
            self.variables.minds_case_at.get_or_insert(start.offset);
        }
        let base_iri = self.reader.base.as_ref().map(|base| base.as_str().to_owned());
        let formula = Formula::compile(&tree, &CompileOptions { base_iri, now: None, is_limited: true })
            .map_err(|refusal| start.error(SrlError::Invalid("expression", refusal.to_string())))?;
        let inputs = formula.variables().iter().map(|it| input(it)).collect();
        let text = self.reader.text[start.offset..self.reader.end].to_owned();
        Ok((Expression { formula, inputs, text }, is_tag))
    }
}
