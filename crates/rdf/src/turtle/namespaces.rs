//! The prefixes and the base that are in force.

use std::io::Write;

use hashbrown::HashMap;
use oxiri::Iri;
use oxttl::TurtleParser;

use super::tokens::{Kind, Token, Tokens};

#[derive(Default)]
pub struct Namespaces {
    prefixes: HashMap<Box<[u8]>, String>,
    pub base: Option<Iri<String>>,
    /// Of any that has been in force.
    pub longest_bytes: usize,
    /// About what [`Namespaces::write`] writes, or more.
    pub written_bytes: usize,
}

impl Namespaces {
    pub fn of(scope: &crate::Scope) -> Self {
        let base = scope.base();
        Self { longest_bytes: base.as_ref().map_or(0, |it| it.len()), base, ..Self::default() }
    }

    /// Whether a statement that begins with `first` is a directive.
    #[inline(always)]
    pub fn are_declared_by(first: Token) -> bool {
        first.kind == Kind::Tag || first.is_keyword("prefix") || first.is_keyword("base")
    }

    /// Takes the rest of a directive from `tokens`. Nothing is declared unless it is whole and valid.
    pub fn declare(&mut self, first: Token, tokens: &mut Tokens) -> Option<()> {
        let is_prefix = first.text == b"@prefix" || first.is_keyword("prefix");
        let mut directive = first.text.to_vec();
        for _ in 0..1 + usize::from(is_prefix) + usize::from(first.kind == Kind::Tag) {
            directive.push(b' ');
            directive.extend(tokens.next().text);
        }
        directive.push(b'\n');
        let mut parser = self.parser(None)?.for_slice(&directive);
        if parser.next().is_some() {
            return None;
        }
        let iri = if is_prefix {
            let (prefix, iri) = parser.prefixes().next()?;
            let earlier = self.prefixes.insert(prefix.as_bytes().into(), iri.to_owned());
            self.written_bytes +=
                earlier.map_or(prefix.len() + iri.len() + 16, |it| iri.len().saturating_sub(it.len()));
            Iri::parse(iri).ok()?.into_inner()
        } else {
            self.base.insert(Iri::parse(parser.base_iri()?.to_owned()).ok()?).as_str()
        };
        self.longest_bytes = self.longest_bytes.max(iri.len());
        Some(())
    }

    /// The namespace and the local part of a name.
    #[inline(always)]
    pub fn split<'a>(&self, name: &'a [u8]) -> Option<(&str, &'a [u8])> {
        let colon = name.iter().position(|&byte| byte == b':')?;
        Some((self.prefixes.get(&name[..colon])?, &name[colon + 1..]))
    }

    /// A parser that knows the base, and the prefix of one `name`.
    pub fn parser(&self, name: Option<&[u8]>) -> Option<TurtleParser> {
        let mut parser = TurtleParser::new();
        if let Some(name) = name {
            let (namespace, local) = self.split(name)?;
            parser = parser
                .with_prefix(str::from_utf8(&name[..name.len() - local.len() - 1]).ok()?, namespace)
                .ok()?;
        }
        match &self.base {
            Some(base) => parser.with_base_iri(base.as_str()).ok(),
            None => Some(parser),
        }
    }

    /// Appends directives that declare them all, without a line end. The base is last, so that it changes no other.
    pub fn write(&self, text: &mut Vec<u8>) {
        for (prefix, iri) in &self.prefixes {
            text.extend([b"@prefix ", &**prefix, b": <", iri.as_bytes(), b"> . "].concat());
        }
        if let Some(base) = &self.base {
            write!(text, "@base <{base}> . ").expect("writing to memory cannot fail");
        }
    }
}
