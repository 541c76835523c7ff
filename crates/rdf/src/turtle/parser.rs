//! The grammar of Turtle and TriG. `None` says only that `oxttl` must decide.
//!
//! Blank nodes without a label are numbered as they first appear in a triple, and saved batches depend on those numbers. So the
//! triples come in the order of `oxttl`: each at the same token, and those of one token backwards.

use oxrdf::NamedNodeRef;
use oxrdf::vocab::rdf;

use super::namespaces::Namespaces;
use super::terms::{Speller, Spelling};
use super::tokens::{Kind, Token, Tokens};
use crate::numbering::Numbering;
use crate::{Action, Chunk, ChunkBuilder, Format, Scope, to_text};

/// Bounds the stack.
pub const DEPTH_MAX: usize = 100;
/// About how much longer a text would be as N-Triples.
const EXPANSION: usize = 3;
/// The terms that the syntax stands for.
const IMPLIED: [NamedNodeRef; 4] = [rdf::TYPE, rdf::FIRST, rdf::REST, rdf::NIL];

#[derive(Clone, Copy)]
enum Implied {
    Type,
    First,
    Rest,
    Nil,
}

#[derive(Clone, Copy)]
enum Node {
    Mention(u32),
    /// Which of the statement's.
    Anonymous(u32),
}

struct Parser<'a> {
    tokens: Tokens<'a>,
    token: Token<'a>,
    scope: &'a Scope,
    speller: Speller<'a>,
    /// Until the end, its triples have the numbers of mentions.
    chunk: ChunkBuilder,
    graph: Option<Vec<u8>>,
    /// The triples of the current token.
    pending: Vec<[Node; 3]>,
    /// The mention of each of the statement's blank nodes without a label, once it has appeared.
    anonymous: Vec<Option<u32>>,
    numbering: Numbering,
    implied: [Option<u32>; IMPLIED.len()],
    depth: usize,
}

pub fn parse(text: &[u8], format: Format, scope: &Scope) -> Option<Chunk> {
    let mut tokens = Tokens { rest: text };
    let mut parser = Parser {
        token: tokens.next(),
        tokens,
        scope,
        speller: Speller::new(scope),
        chunk: ChunkBuilder::for_text(EXPANSION * text.len()),
        graph: None,
        pending: Vec::new(),
        anonymous: Vec::new(),
        numbering: scope.numbering.clone(),
        implied: [None; _],
        depth: 0,
    };
    while parser.token.kind != Kind::End {
        if Namespaces::are_declared_by(parser.token) {
            parser.speller.declare(parser.token, &mut parser.tokens, &mut parser.chunk.terms)?;
            parser.advance();
        } else if format == Format::TriG && parser.is_at_graph() {
            parser.graph()?;
        } else {
            parser.triples()?;
            parser.expect(b'.')?;
        }
    }
    let Parser { speller, mut chunk, .. } = parser;
    let positions = speller.finish(&mut chunk.terms)?;
    chunk.triples.as_flattened_mut().iter_mut().for_each(|term| *term = positions[*term as usize]);
    Some(chunk.finish())
}

impl<'a> Parser<'a> {
    /// Gives the token that it leaves.
    fn advance(&mut self) -> Token<'a> {
        while let Some(triple) = self.pending.pop() {
            let triple = [self.mention_of(triple[0]), self.mention_of(triple[1]), self.mention_of(triple[2])];
            self.chunk.push_positions(
                Action::Add,
                self.graph.as_deref().or(self.scope.default_graph()),
                triple,
            );
        }
        std::mem::replace(&mut self.token, self.tokens.next())
    }

    #[inline(always)]
    fn mention_of(&mut self, node: Node) -> u32 {
        match node {
            Node::Mention(number) => number,
            Node::Anonymous(which) => self.mention_of_anonymous(which as usize),
        }
    }

    fn mention_of_anonymous(&mut self, which: usize) -> u32 {
        *self.anonymous[which].get_or_insert_with(|| {
            let number = self.numbering.take(self.graph.as_deref(), 1);
            self.speller.mention_canonical(|text| self.scope.write_anonymous(number, text))
        })
    }

    fn is_at(&self, mark: u8) -> bool {
        self.token.kind == Kind::Mark(mark)
    }

    fn skip(&mut self, mark: u8) -> bool {
        self.is_at(mark).then(|| self.advance()).is_some()
    }

    fn expect(&mut self, mark: u8) -> Option<()> {
        self.skip(mark).then_some(())
    }

    fn term(&mut self, token: Token<'a>, suffix: Option<Token<'a>>) -> Option<Node> {
        self.speller.mention(Spelling { token, suffix }, &mut self.chunk.terms).map(Node::Mention)
    }

    fn implied(&mut self, term: Implied) -> Node {
        let mention = || self.speller.mention_canonical(|text| text.extend(to_text(IMPLIED[term as usize])));
        Node::Mention(*self.implied[term as usize].get_or_insert_with(mention))
    }

    fn new_node(&mut self) -> Node {
        self.anonymous.push(None);
        Node::Anonymous(self.anonymous.len() as u32 - 1)
    }

    fn is_at_graph(&self) -> bool {
        self.is_at(b'{') || self.token.is_keyword("graph") || { self.tokens }.next().kind == Kind::Mark(b'{')
    }

    fn graph(&mut self) -> Option<()> {
        if !self.is_at(b'{') {
            if self.token.is_keyword("graph") {
                self.advance();
            }
            let name = self.advance();
            match name.kind {
                Kind::Iri | Kind::Name => self.graph = Some(self.speller.iri(name)?),
                Kind::Label if crate::lines::plain::is_label(&name.text[2..]) => {}
                _ => return None,
            }
        }
        self.expect(b'{')?;
        while !self.skip(b'}') {
            self.triples()?;
            (self.skip(b'.') || self.is_at(b'}')).then_some(())?;
        }
        self.graph = None;
        Some(())
    }

    fn triples(&mut self) -> Option<()> {
        self.anonymous.clear();
        let first = self.advance();
        let subject = match first.kind {
            Kind::Iri | Kind::Name | Kind::Label => self.term(first, None)?,
            Kind::Mark(b'(') if self.skip(b')') => self.implied(Implied::Nil),
            Kind::Mark(b'(') => {
                let list = self.new_node();
                self.items(list)?;
                list
            }
            Kind::Mark(b'[') if self.skip(b']') => self.new_node(),
            Kind::Mark(b'[') => {
                let node = self.new_node();
                self.properties(node)?;
                self.expect(b']')?;
                if self.is_at(b'.') || self.is_at(b'}') {
                    return Some(());
                }
                node
            }
            _ => return None,
        };
        self.properties(subject)
    }

    fn properties(&mut self, subject: Node) -> Option<()> {
        loop {
            let verb = self.advance();
            let predicate = match verb.kind {
                Kind::Iri | Kind::Name => self.term(verb, None)?,
                Kind::Keyword if verb.text == b"a" => self.implied(Implied::Type),
                _ => return None,
            };
            self.object(subject, predicate)?;
            while self.skip(b',') {
                self.object(subject, predicate)?;
            }
            if !self.is_at(b';') {
                return Some(());
            }
            while self.skip(b';') {}
            if matches!(self.token.kind, Kind::Mark(b'.' | b'}' | b']')) {
                return Some(());
            }
        }
    }

    fn object(&mut self, subject: Node, predicate: Node) -> Option<()> {
        let object = match self.token.kind {
            Kind::Mark(b'[' | b'(') => {
                self.depth = Some(self.depth + 1).filter(|&depth| depth <= DEPTH_MAX)?;
                self.nested_object(subject, predicate)?;
                self.depth -= 1;
                return Some(());
            }
            Kind::String => {
                let string = self.advance();
                if self.token.kind != Kind::Tag && !self.is_at(b'^') {
                    let object = self.term(string, None)?;
                    self.pending.push([subject, predicate, object]);
                    return Some(());
                }
                if self.skip(b'^') && !matches!(self.token.kind, Kind::Iri | Kind::Name) {
                    return None;
                }
                self.term(string, Some(self.token))?
            }
            Kind::Mark(_) | Kind::End | Kind::Unknown => return None,
            _ => self.term(self.token, None)?,
        };
        self.pending.push([subject, predicate, object]);
        self.advance();
        Some(())
    }

    fn nested_object(&mut self, subject: Node, predicate: Node) -> Option<()> {
        if self.advance().kind == Kind::Mark(b'[') {
            let node = self.new_node();
            if !self.is_at(b']') {
                self.properties(node)?;
            }
            self.pending.push([subject, predicate, node]);
            return self.expect(b']');
        }
        let list = if self.is_at(b')') { self.implied(Implied::Nil) } else { self.new_node() };
        self.pending.push([subject, predicate, list]);
        if self.skip(b')') { Some(()) } else { self.items(list) }
    }

    /// Those of a list that has any, and its end.
    fn items(&mut self, mut list: Node) -> Option<()> {
        let [first, rest] = [Implied::First, Implied::Rest].map(|term| self.implied(term));
        loop {
            self.object(list, first)?;
            let next = if self.is_at(b')') { self.implied(Implied::Nil) } else { self.new_node() };
            self.pending.push([list, rest, next]);
            if self.skip(b')') {
                return Some(());
            }
            list = next;
        }
    }
}
