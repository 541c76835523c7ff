//! [OBO 1.2 and 1.4](https://owlcollab.github.io/oboformat/doc/obo-syntax.html), translated to OWL as the OWL API does.
//!
//! The text is held whole and read twice, since a `[Typedef]` at its end says what `part_of` means at its start.

mod lines;
mod names;
mod stanza;

use std::io::{Cursor, Read};

use self::lines::{Stanza, Values};
use self::names::Names;
use super::functional::Functional;
use crate::Error;
use crate::document::owl::axioms::{Fault, Node, Reader};
use crate::document::text::Position;
use crate::line_ends::LineFeeds;

const HEADINGS: [&str; 3] = ["[Term]", "[Typedef]", "[Instance]"];

pub struct Obo {
    text: String,
    /// Where the next stanza begins.
    offset: usize,
    lines_before: u64,
    /// The line that is being read, counted from there.
    line: u64,
    names: Names,
    /// The header's `owl-axioms`: what OBO cannot say, in functional syntax.
    embedded: Option<Functional<Cursor<String>>>,
}

impl Obo {
    pub fn new(text: impl Read) -> Result<Self, Error> {
        let mut bytes = Vec::new();
        LineFeeds::new(text).read_to_end(&mut bytes)?;
        // Old files have stray bytes of other encodings.
        let text =
            String::from_utf8(bytes).unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into_owned());
        // Any `word: text` is a line of a header, and so is many an error message.
        let header = Stanza::first_of(&text);
        let has_stanzas =
            text.lines().any(|line| HEADINGS.iter().any(|it| line.trim_start().starts_with(it)));
        if !has_stanzas
            && !["format-version", "ontology", "import"].iter().any(|it| header.word(it).is_some())
        {
            return Err(Error::unusable("it is no ontology: OBO has a `format-version:` or a [Term]"));
        }
        let (mut names, mut rest, mut position) = (Names::new(), &*text, Position::default());
        while !rest.is_empty() {
            let stanza = Stanza::first_of(rest);
            names.learn(&stanza).map_err(|fault| fault.at(position))?;
            position.advance(stanza.text.as_bytes());
            rest = &rest[stanza.text.len()..];
        }
        Ok(Self { text, offset: 0, lines_before: 0, line: 0, names, embedded: None })
    }

    fn next_embedded(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        let Some(embedded) = &mut self.embedded else { return Ok(None) };
        let mut axioms = embedded.next_axioms()?;
        match &mut axioms {
            Some(axioms) => axioms.retain(|axiom| !axiom.is_call_of("Ontology")),
            None => self.embedded = None,
        }
        Ok(axioms)
    }
}

impl Reader for Obo {
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        if let Some(axioms) = self.next_embedded()? {
            return Ok(Some(axioms));
        }
        let stanza = Stanza::first_of(&self.text[self.offset..]);
        if stanza.text.is_empty() {
            return Ok(None);
        }
        let axioms = stanza::axioms(&stanza, &self.names, &mut self.line)?;
        if let ("", Some(Values(written))) = (stanza.kind, stanza.values("owl-axioms").next()) {
            self.embedded = Some(Functional::new(Cursor::new(Values(written).rest())));
        }
        self.offset += stanza.text.len();
        self.lines_before += stanza.text.lines().count() as u64;
        self.line = 0;
        Ok(Some(axioms))
    }

    fn position(&self) -> Position {
        let lines_before = if self.embedded.is_some() { 0 } else { self.lines_before + self.line };
        Position { lines_before, bytes_before_in_line: 0 }
    }
}
