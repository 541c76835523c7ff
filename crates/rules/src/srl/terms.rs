//! Reads tokens one by one, and makes IRIs and literals of them.

use std::collections::HashMap;

use oxiri::Iri;
use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNode};

use super::tokens::{Parsed, Token, TokenKind, token_at, unescape};
use crate::SrlError;

/// A place in a file, and the declarations before it.
pub(super) struct TokenReader<'a> {
    pub text: &'a str,
    /// Not yet taken.
    pub next: Token<'a>,
    /// Where the last token that was taken ends.
    pub end: usize,
    pub base: Option<Iri<String>>,
    prefixes: HashMap<&'a str, String>,
    /// What follows each `IMPORTS`: an IRI, which is relative if there is no base, and its offset.
    pub imports: Vec<(String, usize)>,
}

impl<'a> TokenReader<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            next: token_at(text, 0),
            end: 0,
            base: None,
            prefixes: HashMap::new(),
            imports: Vec::new(),
        }
    }

    pub fn take(&mut self) -> Token<'a> {
        self.end = self.next.offset + self.next.text.len();
        std::mem::replace(&mut self.next, token_at(self.text, self.end))
    }

    /// Takes the next token if it is this sign or keyword.
    pub fn accept(&mut self, wanted: &str) -> bool {
        self.next.is(wanted).then(|| self.take()).is_some()
    }

    pub fn expect(&mut self, wanted: &str) -> Parsed<()> {
        if self.accept(wanted) { Ok(()) } else { Err(self.next.instead_of(&format!("`{wanted}`"))) }
    }

    pub fn expect_kind(&mut self, kind: TokenKind, wanted: &str) -> Parsed<Token<'a>> {
        if self.next.kind == kind { Ok(self.take()) } else { Err(self.next.instead_of(wanted)) }
    }

    /// Takes a `BASE`, `PREFIX`, `VERSION` or `IMPORTS`, if one is next.
    pub fn accept_declaration(&mut self) -> Parsed<bool> {
        if self.accept("BASE") {
            self.base = Some(Iri::parse_unchecked(self.iri_in_brackets()?.into_string()));
        } else if self.accept("PREFIX") {
            let name = self.take();
            let prefix = name.text.strip_suffix(':').filter(|prefix| !prefix.contains(':'));
            let prefix = prefix.ok_or_else(|| name.instead_of("a prefix and a colon"))?;
            let iri = self.iri_in_brackets()?;
            self.prefixes.insert(prefix, iri.into_string());
        } else if self.accept("VERSION") {
            self.expect_kind(TokenKind::String, "a version in quotes")?;
        } else if self.accept("IMPORTS") {
            let token = self.next;
            let is_as_written = token.kind == TokenKind::Iri && self.base.is_none();
            let target = if is_as_written { inside(self.take(), 1)? } else { self.iri()?.into_string() };
            self.imports.push((target, token.offset));
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn iri_in_brackets(&mut self) -> Parsed<NamedNode> {
        if self.next.kind == TokenKind::Iri {
            self.iri()
        } else {
            Err(self.next.instead_of("an IRI in angle brackets"))
        }
    }

    pub fn iri(&mut self) -> Parsed<NamedNode> {
        let token = self.take();
        let iri = match (token.kind, token.text.split_once(':'), &self.base) {
            (TokenKind::Iri, _, Some(base)) => base.resolve(&inside(token, 1)?),
            (TokenKind::Iri, _, None) => Iri::parse(inside(token, 1)?),
            (TokenKind::PrefixedName, Some((prefix, local)), _) => match self.prefixes.get(prefix) {
                Some(namespace) => Iri::parse(namespace.clone() + &local.replace('\\', "")),
                None => return Err(token.error(SrlError::UnknownPrefix(prefix.to_owned()))),
            },
            _ => return Err(token.instead_of("an IRI")),
        };
        let iri = iri.map_err(|error| token.error(SrlError::Invalid("IRI", error.to_string())))?;
        Ok(NamedNode::new_unchecked(iri.into_inner()))
    }

    /// Takes a literal, if one is next.
    pub fn accept_literal(&mut self) -> Parsed<Option<Literal>> {
        let Token { kind, text, .. } = self.next;
        let (text, datatype) = match kind {
            TokenKind::String => return self.quoted_literal().map(Some),
            TokenKind::Number if text.contains(['e', 'E']) => (text, xsd::DOUBLE),
            TokenKind::Number if text.contains('.') => (text, xsd::DECIMAL),
            TokenKind::Number => (text, xsd::INTEGER),
            TokenKind::Word if self.next.is("true") => ("true", xsd::BOOLEAN),
            TokenKind::Word if self.next.is("false") => ("false", xsd::BOOLEAN),
            _ => return Ok(None),
        };
        self.take();
        Ok(Some(Literal::new_typed_literal(text, datatype)))
    }

    fn quoted_literal(&mut self) -> Parsed<Literal> {
        let string = self.take();
        let is_long = string.text.starts_with("\"\"\"") || string.text.starts_with("'''");
        let value = inside(string, if is_long { 3 } else { 1 })?;
        if self.accept("^^") {
            let literal = Literal::new_typed_literal(value, self.iri()?);
            tessera_rdf::check_terms(&[&tessera_rdf::to_text(&literal)])
                .map_err(|why| string.error(SrlError::Invalid("literal", why)))?;
            return Ok(literal);
        }
        if self.next.kind != TokenKind::Language {
            return Ok(Literal::new_simple_literal(value));
        }
        let tag = self.take();
        if tag.text.contains("--") {
            return Err(tag.error(SrlError::Rdf12("directions of text".to_owned())));
        }
        Literal::new_language_tagged_literal(value, &tag.text[1..])
            .map_err(|error| tag.error(SrlError::Invalid("language tag", error.to_string())))
    }
}

/// What is between the quotes or brackets of `token`, of which it has `marks` at each end.
fn inside(token: Token, marks: usize) -> Parsed<String> {
    let bad_escape =
        || token.error(SrlError::Invalid("text", "a backslash begins no known escape".to_owned()));
    unescape(&token.text[marks..token.text.len() - marks]).ok_or_else(bad_escape)
}
