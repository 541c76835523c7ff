//! OWL 2's [functional syntax](https://www.w3.org/TR/owl2-syntax/), with the rules that the OWL API adds.

use std::io::{BufRead, BufReader, Read};

use oxrdf::NamedNode;

use super::axioms::{
    Fault, Node, Prefixes, Reader, anonymous_individual, cardinality, check_depth, fault, iri, literal,
    standard,
};
use tessera_rdf::reader::Position;
use tessera_rdf::reader::TERM_BYTES_MAX;

pub struct Functional<R> {
    text: BufReader<R>,
    position: Position,
    prefixes: Prefixes,
    is_in_ontology: bool,
    /// The axiom that was read while looking for the ontology's IRIs, or the `)` of an ontology that has none.
    ahead: Option<Option<Node>>,
}

impl<R: Read> Reader for Functional<R> {
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        if !std::mem::replace(&mut self.is_in_ontology, true) {
            return Ok(Some(vec![self.header()?]));
        }
        match self.ahead.take().map_or_else(|| self.node(0), Ok)? {
            Some(axiom) => Ok(Some(vec![axiom])),
            None if self.next_sign()?.is_some() => Err(fault("there is more after the ontology's last `)`")),
            None => Ok(None),
        }
    }

    fn position(&self) -> Position {
        self.position
    }
}

impl<R: Read> Functional<R> {
    pub fn new(text: R) -> Self {
        Self {
            text: BufReader::new(text),
            position: Position::default(),
            prefixes: Prefixes::default(),
            is_in_ontology: false,
            ahead: None,
        }
    }

    fn header(&mut self) -> Result<Node, Fault> {
        loop {
            match self.word()?.as_str() {
                "Prefix" => self.prefix()?,
                "Ontology" => break self.expect(b'(')?,
                _ => return Err(fault("expected `Prefix(` or `Ontology(`")),
            }
        }
        let mut names = Vec::new();
        while self.ahead.is_none() {
            match self.node(0)? {
                Some(name @ Node::Term(_)) => names.push(name),
                other => self.ahead = Some(other),
            }
        }
        Ok(Node::call("Ontology", names))
    }

    fn prefix(&mut self) -> Result<(), Fault> {
        self.expect(b'(')?;
        let name = self.word()?;
        self.expect(b'=')?;
        let namespace = self.full_iri()?;
        self.expect(b')')?;
        self.prefixes.declare(name.trim_end_matches(':'), &namespace);
        Ok(())
    }

    /// The next argument, or `None` after the `)` that ends the list.
    fn node(&mut self, depth: usize) -> Result<Option<Node>, Fault> {
        let node = match self.next_sign()? {
            None => return Err(fault("the document is cut short")),
            Some(b')') => return self.expect(b')').map(|()| None),
            Some(b'<') => Node::term(iri(self.full_iri()?)?),
            Some(b'"') => self.literal()?,
            Some(_) => match self.word()? {
                word if word.starts_with("_:") => anonymous_individual(&word)?,
                word if word.contains(':') => Node::term(self.prefixes.expand(&word)?),
                word if word.starts_with(|it: char| it.is_ascii_digit()) => {
                    return Err(fault(format!("a literal needs quotes, as in \"{word:.100}\"^^xsd:integer")));
                }
                keyword => {
                    let arguments = self.arguments(&keyword, depth + 1)?;
                    return Ok(Some(Node::Call(keyword.into(), arguments)));
                }
            },
        };
        Ok(Some(node))
    }

    fn arguments(&mut self, keyword: &str, depth: usize) -> Result<Vec<Node>, Fault> {
        check_depth(depth)?;
        self.expect(b'(')?;
        let mut arguments = Vec::new();
        if keyword.ends_with("Cardinality") {
            arguments.push(cardinality(&self.word()?)?);
        }
        while let Some(node) = self.node(depth)? {
            match node {
                // `HasKey` has its properties in brackets without a keyword.
                Node::Call(keyword, properties) if keyword.is_empty() => arguments.extend(properties),
                other => arguments.push(other),
            }
        }
        arguments.shrink_to_fit();
        Ok(arguments)
    }

    fn literal(&mut self) -> Result<Node, Fault> {
        self.expect(b'"')?;
        let mut escaped = false;
        let written = self.take_while(|byte| {
            let goes_on = escaped || byte != b'"';
            escaped = !escaped && byte == b'\\';
            goes_on
        })?;
        self.expect(b'"')?;
        let text = unescape(&written);
        match self.next_sign()? {
            Some(b'@') => literal(text, Some(&self.word()?[1..]), None),
            Some(b'^') => match (self.datatype()?, text.rsplit_once('@')) {
                (datatype, Some((text, tag))) if datatype == standard("rdf:PlainLiteral") => {
                    literal(text.to_owned(), Some(tag), None)
                }
                (datatype, _) => literal(text, None, Some(datatype)),
            },
            _ => literal(text, None, None),
        }
    }

    fn datatype(&mut self) -> Result<NamedNode, Fault> {
        self.expect(b'^')?;
        self.expect(b'^')?;
        if self.next_sign()? == Some(b'<') {
            return iri(self.full_iri()?);
        }
        let abbreviated = self.word()?;
        self.prefixes.expand(&abbreviated)
    }

    fn full_iri(&mut self) -> Result<String, Fault> {
        self.expect(b'<')?;
        let text = self.take_while(|byte| byte != b'>' && byte != b'\n')?;
        self.expect(b'>')?;
        Ok(text)
    }

    fn word(&mut self) -> Result<String, Fault> {
        self.next_sign()?;
        self.take_while(|byte| !byte.is_ascii_whitespace() && !b"()<>=\"^".contains(&byte))
    }

    fn expect(&mut self, sign: u8) -> Result<(), Fault> {
        if self.next_sign()? != Some(sign) {
            return Err(fault(format!("expected `{}`", char::from(sign))));
        }
        self.position.advance(&[sign]);
        self.text.consume(1);
        Ok(())
    }

    /// Skips white space and comments, and shows the byte after them.
    fn next_sign(&mut self) -> Result<Option<u8>, Fault> {
        loop {
            match self.text.fill_buf()?.first() {
                Some(b'#') => self.take_while(|byte| byte != b'\n' && byte != b'\r')?,
                Some(byte) if byte.is_ascii_whitespace() => self.take_while(|it| it.is_ascii_whitespace())?,
                other => return Ok(other.copied()),
            };
        }
    }

    fn take_while(&mut self, mut belongs: impl FnMut(u8) -> bool) -> Result<String, Fault> {
        let mut token = Vec::new();
        loop {
            let buffer = self.text.fill_buf()?;
            let end = buffer.iter().position(|&byte| !belongs(byte));
            let (taken, is_last) = (end.unwrap_or(buffer.len()), end.is_some() || buffer.is_empty());
            token.extend_from_slice(&buffer[..taken]);
            self.text.consume(taken);
            if token.len() > TERM_BYTES_MAX {
                let limit = TERM_BYTES_MAX >> 20;
                return Err(fault(format!("a term is longer than {limit} MiB. Look for a missing quote")));
            }
            if is_last {
                self.position.advance(&token);
                return String::from_utf8(token).map_err(|_| fault("the text is not UTF-8"));
            }
        }
    }
}

/// Only `\"` and `\\` are escapes. As in the OWL API, any other backslash stands for itself.
pub fn unescape(written: &str) -> String {
    let (mut text, mut rest) = (String::with_capacity(written.len()), written.chars().peekable());
    while let Some(character) = rest.next() {
        let escaped = rest.next_if(|&next| character == '\\' && matches!(next, '"' | '\\'));
        text.push(escaped.unwrap_or(character));
    }
    text
}
