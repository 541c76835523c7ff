//! Turns tokens into canonical terms.
//!
//! A term is written the obvious way, and is looked up later, with others, so that they wait for memory together. The table holds
//! only valid, canonical terms, so one is checked only if it is new. One that does not pass is given to `oxttl`.

use fearless_simd::{Level, Simd, dispatch};
use oxrdf::vocab::xsd;
use oxrdf::{NamedNodeRef, Term};

use super::namespaces::Namespaces;
use super::tokens::{Kind, Token, Tokens, quotes};
use crate::interner::TERMS_AT_ONCE;
use crate::lines::plain;
use crate::padded::Padded;
use crate::term_table::{TermTable, Word};
use crate::{Scope, check_terms, to_text};

/// The tokens of a term.
#[derive(Clone, Copy)]
pub struct Spelling<'a> {
    pub token: Token<'a>,
    /// The language or the datatype of a string.
    pub suffix: Option<Token<'a>>,
}

/// Numbers each mention of a term, and finds out which term that is.
pub struct Speller<'a> {
    namespaces: Namespaces,
    scope: &'a Scope,
    /// That of the mentions that wait.
    text: Vec<u8>,
    /// Where the text of each ends, and its tokens unless that is sure to be canonical.
    waiting: Vec<(usize, Option<Spelling<'a>>)>,
    /// The position in the table of each earlier mention.
    positions: Vec<u32>,
}

impl<'a> Speller<'a> {
    pub fn new(scope: &'a Scope) -> Self {
        let (text, waiting, positions) = Default::default();
        Self { namespaces: Namespaces::of(scope), scope, text, waiting, positions }
    }

    /// See [`Namespaces::declare`].
    pub fn declare(&mut self, first: Token, tokens: &mut Tokens, table: &mut TermTable) -> Option<()> {
        self.look_up(table)?;
        self.namespaces.declare(first, tokens)
    }

    /// The number of a new mention.
    #[inline(always)]
    pub fn mention(&mut self, spelling: Spelling<'a>, table: &mut TermTable) -> Option<u32> {
        if self.waiting.len() >= TERMS_AT_ONCE {
            self.look_up(table)?;
        }
        let start = self.text.len();
        if self.write(spelling).is_some() {
            return Some(self.wait(Some(spelling).filter(|it| it.token.kind != Kind::Label)));
        }
        self.text.truncate(start);
        let term = self.canonical(spelling)?;
        Some(self.mention_canonical(|text| text.extend(term)))
    }

    /// The same for the term that `write` appends.
    pub fn mention_canonical(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> u32 {
        write(&mut self.text);
        self.wait(None)
    }

    #[inline(always)]
    fn wait(&mut self, spelling: Option<Spelling<'a>>) -> u32 {
        self.waiting.push((self.text.len(), spelling));
        (self.positions.len() + self.waiting.len() - 1) as u32
    }

    /// The position of each mention, if all are valid.
    pub fn finish(mut self, table: &mut TermTable) -> Option<Vec<u32>> {
        self.look_up(table).map(|()| self.positions)
    }

    fn look_up(&mut self, table: &mut TermTable) -> Option<()> {
        let (mut text, mut waiting) = (std::mem::take(&mut self.text), std::mem::take(&mut self.waiting));
        let (all, mut start) = (Padded::by_extending(&mut text), 0);
        for some in waiting.chunks(TERMS_AT_ONCE) {
            dispatch!(Level::new(), simd => self.look_up_some(simd, all, &mut start, some, table))?;
        }
        text.clear();
        waiting.clear();
        (self.text, self.waiting) = (text, waiting);
        Some(())
    }

    #[inline(always)]
    fn look_up_some<S: Simd>(
        &mut self,
        simd: S,
        text: Padded,
        start: &mut usize,
        mentions: &[(usize, Option<Spelling>)],
        table: &mut TermTable,
    ) -> Option<()> {
        let (mut terms, mut tags) = ([text; TERMS_AT_ONCE], [0; TERMS_AT_ONCE]);
        for (at, &(end, _)) in mentions.iter().enumerate() {
            let word = table.word(simd, plain::without_xsd_string(text.until(end).after(*start)));
            table.prefetch_slot(word);
            (terms[at], tags[at], *start) = (word.term, word.tag, end);
        }
        table.prefetch(&tags[..mentions.len()]);
        for (at, &(_, spelling)) in mentions.iter().enumerate() {
            let word = Word { term: terms[at], tag: tags[at] };
            let position = match (table.find(simd, word), spelling) {
                (Ok(position), _) => position,
                (Err(_), Some(spelling)) if !plain::is_iri_or_literal(simd, word.term) => {
                    match plain::respelled(word.term.text(), &mut Vec::new()) {
                        Some(term) => table.intern(term),
                        None => table.intern(&self.canonical(spelling)?),
                    }
                }
                (Err(place), _) => table.add(place, word),
            };
            self.positions.push(position);
        }
        Some(())
    }

    /// The IRI that a token is, if it is valid.
    pub fn iri(&mut self, token: Token) -> Option<Vec<u8>> {
        let start = self.text.len();
        let is_written = self.write_iri(token).is_some();
        let mut text = self.text.split_off(start);
        let term = Padded::by_extending(&mut text);
        if is_written && dispatch!(Level::new(), simd => plain::is_iri(simd, term)) {
            return Some(term.text().to_vec());
        }
        self.canonical(Spelling { token, suffix: None })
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
                    Some(Token { kind: Kind::Tag, text }) => {
                        self.text.extend(text.iter().map(u8::to_ascii_lowercase));
                        Some(())
                    }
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
            (Kind::Iri, None) => ("", &text[1..text.len() - 1]),
            (Kind::Iri, Some(base)) => {
                resolved = base.resolve(str::from_utf8(&text[1..text.len() - 1]).ok()?).ok()?;
                (resolved.as_str(), &[][..])
            }
            // IRIs allow characters and escapes that names do not.
            (Kind::Name, _)
                if text.iter().fold(true, |all, &byte| all & byte.is_ascii() & (byte != b'\\')) =>
            {
                self.namespaces.split(text)?
            }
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
    fn canonical(&self, Spelling { token, suffix }: Spelling) -> Option<Vec<u8>> {
        let between: &[u8] = if suffix.is_some_and(|it| it.kind != Kind::Tag) { b"^^" } else { b"" };
        let statement =
            [&b"<e:s> <e:p> "[..], token.text, between, suffix.map_or(&[][..], |it| it.text), b" .\n"]
                .concat();
        let name = Some(suffix.unwrap_or(token)).filter(|it| it.kind == Kind::Name).map(|it| it.text);
        let triples: Result<Vec<_>, _> = self.namespaces.parser(name)?.for_slice(&statement).collect();
        let [triple] = triples.ok()?.try_into().ok()?;
        // The library does not check every name, and the table must hold nothing that is not valid.
        let iri = match &triple.object {
            Term::BlankNode(node) => return Some(self.scope.label(node.as_str().as_bytes())),
            Term::NamedNode(iri) => iri.as_str(),
            Term::Literal(literal) => literal.datatype().as_str(),
        };
        NamedNodeRef::new(iri).ok()?;
        Some(to_text(&triple.object)).filter(|term| check_terms(&[term]).is_ok())
    }
}
