//! [OBO 1.2 and 1.4](https://owlcollab.github.io/oboformat/doc/obo-syntax.html), translated to OWL as the OWL API does.
//!
//! The text is held whole and read twice, since a `[Typedef]` at its end says what `part_of` means at its start.
//! Stanzas of the same kind and id are read as one, at the place of the first.

mod former;
mod lines;
mod names;
mod repeats;
mod restrictions;
mod stanza;

use std::io::{Cursor, Read};

use self::lines::Stanza;
use self::names::Names;
use self::repeats::Repeats;
use super::functional::Functional;
use crate::axioms::{Fault, Node, Reader};
use tessera_rdf::reader::LineFeeds;
use tessera_rdf::reader::{Position, read_whole};
use tessera_rdf::{Error, Scope};

const HEADINGS: [&str; 3] = ["[Term]", "[Typedef]", "[Instance]"];

pub struct Obo {
    text: String,
    /// Where the next stanza begins.
    offset: usize,
    lines_before: u64,
    /// The line that is being read, from 0.
    line: u64,
    names: Names,
    repeats: Repeats,
    /// The header's `logical-definition-view-relation`.
    view: Option<Node>,
    /// The header's `owl-axioms` that are still to be read, with their lines and the next one last: what OBO cannot say, in
    /// functional syntax.
    unread: Vec<(u64, String)>,
    embedded: Option<Functional<Cursor<String>>>,
}

impl Obo {
    pub fn new(text: impl Read, scope: &Scope) -> Result<Self, Error> {
        let text = read_whole(LineFeeds::new(text))?;
        // Any `word: text` is a line of a header, so that alone is no sign of OBO.
        let header = Stanza::first_of(&text, 0);
        let has_stanzas =
            text.lines().any(|line| HEADINGS.iter().any(|it| line.trim_start().starts_with(it)));
        if !has_stanzas
            && !["format-version", "ontology", "import"].iter().any(|it| header.word(it).is_some())
        {
            return Err(Error::unusable("it is no ontology: OBO has a `format-version:` or a [Term]"));
        }
        let (mut names, repeats) = (Names::new(scope), Repeats::of(&text));
        for (offset, stanza) in repeats::stanzas(&text) {
            let position = Position { lines_before: stanza.lines_before, bytes_before_in_line: 0 };
            if let Some(stanza) = repeats.joined(&text, offset, stanza) {
                names.learn(&stanza).map_err(|fault| fault.at(position))?;
            }
        }
        let unread = header.numbered_values("owl-axioms").filter(|_| header.kind.is_empty());
        let mut unread = Vec::from_iter(unread.map(|(line, values)| (line, values.rest())));
        unread.reverse();
        let view = header.word("logical-definition-view-relation").filter(|_| header.kind.is_empty());
        let view =
            view.map(|id| names.node(&id)).transpose().map_err(|fault| fault.at(Position::default()))?;
        Ok(Self { text, offset: 0, lines_before: 0, line: 0, names, repeats, view, unread, embedded: None })
    }

    fn next_embedded(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        loop {
            if let Some(embedded) = &mut self.embedded
                && let Some(mut axioms) = embedded.next_axioms()?
            {
                axioms.retain(|axiom| !axiom.is_call_of("Ontology"));
                return Ok(Some(axioms));
            }
            self.embedded = None;
            let Some((line, written)) = self.unread.pop() else { return Ok(None) };
            (self.line, self.embedded) = (line, Some(Functional::new(Cursor::new(written))));
        }
    }

    fn next_as_written(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        if self.offset > 0
            && let Some(axioms) = self.next_embedded()?
        {
            return Ok(Some(axioms));
        }
        let (offset, stanza) = (self.offset, Stanza::first_of(&self.text[self.offset..], self.lines_before));
        if stanza.text.is_empty() {
            return Ok(None);
        }
        self.line = self.lines_before;
        self.offset += stanza.text.len();
        self.lines_before += stanza.text.lines().count() as u64;
        let Some(stanza) = self.repeats.joined(&self.text, offset, stanza) else {
            return Ok(Some(Vec::new()));
        };
        let axioms = stanza::axioms(&stanza, &self.names, &mut self.line)?;
        self.line = stanza.lines_before;
        Ok(Some(axioms))
    }
}

impl Reader for Obo {
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        let Some(mut axioms) = self.next_as_written()? else { return Ok(None) };
        if let Some(relation) = &self.view {
            axioms.iter_mut().for_each(|axiom| restrictions::apply_view(relation, axiom));
        }
        axioms.append(self.names.links.get_mut());
        Ok(Some(axioms))
    }

    fn position(&self) -> Position {
        Position { lines_before: self.line, bytes_before_in_line: 0 }
    }
}
