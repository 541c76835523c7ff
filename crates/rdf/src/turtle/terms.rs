//! Turns tokens into canonical terms.
//!
//! A term is written the obvious way and looked up. The table holds only valid, canonical terms, so it is checked only if it is
//! new. One that does not pass is given to `oxttl`.

use fearless_simd::{Level, dispatch};
use oxrdf::vocab::xsd;
use oxrdf::{NamedNodeRef, Term};

use super::namespaces::Namespaces;
use super::tokens::{Kind, Token, quotes};
use crate::lines::plain;
use crate::padded::Padded;
use crate::term_table::TermTable;
use crate::text::write_text;
use crate::{Scope, check_terms};

/// The tokens of a term.
#[derive(Clone, Copy)]
pub struct Spelling<'a> {
    pub token: Token<'a>,
    /// The language or the datatype of a string.
    pub suffix: Option<Token<'a>>,
}

pub struct Speller<'a> {
    pub namespaces: Namespaces,
    scope: &'a Scope,
    level: Level,
    text: Vec<u8>,
}

impl<'a> Speller<'a> {
    pub fn new(scope: &'a Scope) -> Self {
        Self { namespaces: Namespaces::default(), scope, level: Level::new(), text: Vec::new() }
    }

    /// The position of a term, if it is valid.
    pub fn intern(&mut self, spelling: Spelling, table: &mut TermTable) -> Option<u32> {
        self.text.clear();
        if self.write(spelling).is_some() {
            let term = plain::without_xsd_string(Padded::by_extending(&mut self.text));
            let position = dispatch!(self.level, simd => {
                let word = table.word(simd, term);
                match table.find(simd, word) {
                    Ok(position) => Some(position),
                    Err(place) if spelling.token.kind == Kind::Label || plain::is_iri_or_literal(simd, term) => {
                        Some(table.add(place, word))
                    }
                    Err(_) => None,
                }
            });
            if position.is_some() {
                return position;
            }
        }
        self.write_any(spelling)?;
        Some(table.intern(&self.text))
    }

    /// The IRI that a token is, if it is valid.
    pub fn iri(&mut self, token: Token) -> Option<&[u8]> {
        self.text.clear();
        if self.write_iri(token).is_some() {
            let term = Padded::by_extending(&mut self.text);
            if let Some(length) = dispatch!(self.level, simd => plain::is_iri(simd, term)).then_some(term.len()) {
                return Some(&self.text[..length]);
            }
        }
        self.write_any(Spelling { token, suffix: None })?;
        Some(&self.text)
    }

    /// Writes what the term is if that text is canonical. A blank node is sure to be.
    #[inline(always)]
    fn write(&mut self, Spelling { token, suffix }: Spelling) -> Option<()> {
        let datatype = match token.kind {
            Kind::Iri | Kind::Name => return self.write_iri(token),
            Kind::Label => {
                let label = &token.text[2..];
                return plain::is_label(label).then(|| self.scope.write_labelled(label, &mut self.text));
            }
            Kind::String => {
                self.write_string(token.text);
                return match suffix {
                    None => Some(()),
                    Some(Token { kind: Kind::Tag, text }) => Some(self.text.extend(text.iter().map(u8::to_ascii_lowercase))),
                    Some(datatype) => {
                        self.text.extend(b"^^");
                        self.write_iri(datatype)
                    }
                };
            }
            Kind::Integer => xsd::INTEGER,
            Kind::Decimal => xsd::DECIMAL,
            Kind::Double => xsd::DOUBLE,
            Kind::Keyword if matches!(token.text, b"true" | b"false") => xsd::BOOLEAN,
            _ => return None,
        };
        for part in [b"\"", token.text, b"\"^^<", datatype.as_str().as_bytes(), b">"] {
            self.text.extend_from_slice(part);
        }
        Some(())
    }

    #[inline(always)]
    fn write_iri(&mut self, Token { kind, text }: Token) -> Option<()> {
        let resolved;
        let (namespace, local) = match (kind, &self.namespaces.base) {
            (Kind::Iri, None) => return Some(self.text.extend_from_slice(text)),
            (Kind::Iri, Some(base)) => {
                resolved = base.resolve(str::from_utf8(&text[1..text.len() - 1]).ok()?).ok()?;
                (resolved.as_str(), &[][..])
            }
            // IRIs allow characters that names do not.
            (Kind::Name, _) if text.is_ascii() => self.namespaces.split(text)?,
            _ => return None,
        };
        self.text.push(b'<');
        self.text.extend_from_slice(namespace.as_bytes());
        self.text.extend_from_slice(local);
        self.text.push(b'>');
        Some(())
    }

    #[inline(always)]
    fn write_string(&mut self, token: &[u8]) {
        let quotes = quotes(token);
        if quotes == 1 && token[0] == b'"' {
            return self.text.extend_from_slice(token);
        }
        self.text.push(b'"');
        let mut bytes = token[quotes..token.len() - quotes].iter().copied();
        while let Some(byte) = bytes.next() {
            match byte {
                b'\\' => self.text.extend([byte].into_iter().chain(bytes.next())),
                b'"' => self.text.extend(b"\\\""),
                b'\t' => self.text.extend(b"\\t"),
                b'\n' if quotes == 3 => self.text.extend(b"\\n"),
                b'\r' if quotes == 3 => self.text.extend(b"\\r"),
                _ => self.text.push(byte),
            }
        }
        self.text.push(b'"');
    }

    #[cold]
    fn write_any(&mut self, Spelling { token, suffix }: Spelling) -> Option<()> {
        let between: &[u8] = if suffix.is_some_and(|it| it.kind != Kind::Tag) { b"^^" } else { b"" };
        let statement = [&b"<e:s> <e:p> "[..], token.text, between, suffix.map_or(&[][..], |it| it.text), b" .\n"].concat();
        let name = Some(suffix.unwrap_or(token)).filter(|it| it.kind == Kind::Name).map(|it| it.text);
        let triples: Result<Vec<_>, _> = self.namespaces.parser(name)?.for_slice(&statement).collect();
        let [triple] = triples.ok()?.try_into().ok()?;
        self.text.clear();
        // The library does not check every name, and the table must hold nothing that is not valid.
        let iri = match &triple.object {
            Term::BlankNode(node) => return Some(self.scope.write_labelled(node.as_str().as_bytes(), &mut self.text)),
            Term::NamedNode(iri) => iri.as_str(),
            Term::Literal(literal) => literal.datatype().as_str(),
        };
        NamedNodeRef::new(iri).ok()?;
        write_text(triple.object.as_ref(), &mut self.text);
        check_terms(&[&self.text]).ok()
    }
}
