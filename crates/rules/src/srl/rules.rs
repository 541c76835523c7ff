//! Rules and `DATA` blocks, by recursive descent.

use std::mem::take;

use tessera_expression::Aggregate;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use super::parser::SrlParser;
use super::terms::TokenReader;
use super::tokens::{Parsed, TokenKind};
use super::triples::Section;
use super::variables::Variables;
use crate::n3::{BODY_ATOMS_MAX, HEAD_ATOMS_MAX};
use crate::{Aggregation, Element, Group, Reads, RuleFile, Slot, SrlError, UpperRule};

/// What one file says.
pub(super) struct SrlDocument {
    pub data: Vec<[String; 3]>,
    pub rules: Vec<UpperRule>,
    /// Each with its offset.
    pub imports: Vec<(String, usize)>,
    /// The first of the [`Variables::minds_case_at`].
    pub minds_case_at: Option<usize>,
}

/// Whose elements are being read. Only a rule's may be of any kind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Enclosing {
    Rule,
    Not,
    Group,
}

/// Reads a whole file. The identities of its rules are still those of their texts alone.
pub(super) fn read(file: &RuleFile) -> Parsed<SrlDocument> {
    let mut parser = SrlParser {
        reader: TokenReader::new(&file.text),
        variables: Variables::default(),
        head_variables: Vec::new(),
        computes: false,
        elements: 0,
        depth: 0,
        minds_case_at: None,
    };
    let (mut data, mut rules) = (Vec::new(), Vec::new());
    // A label means one node in all the file's blocks.
    let mut data_nodes = Variables::default();
    let (mut line, mut counted) = (1, 0);
    while parser.reader.next.kind != TokenKind::End {
        let start = parser.reader.next.offset;
        if parser.reader.accept("RULE") {
            line += file.text[counted..start].matches('\n').count();
            counted = start;
            rules.push(parser.rule(format!("{}:{line}", file.name), start)?);
        } else if parser.reader.accept("DATA") {
            parser.variables = data_nodes;
            data.append(&mut parser.triples_in_braces(Section::Data)?);
            data_nodes = take(&mut parser.variables);
        } else if !parser.reader.accept_declaration()? {
            return Err(parser.reader.next.instead_of("RULE, DATA, PREFIX, BASE, IMPORTS or VERSION"));
        }
    }
    let file_hash = xxh3_128(file.text.as_bytes()).to_le_bytes();
    let text = |slot| match slot {
        Slot::Constant(text) => text,
        node => format!("_:tsrd{:032x}", xxh3_128_with_seed(&file_hash, node.variables()[0] as u64)),
    };
    let data = data.into_iter().map(|atom| atom.map(text)).collect();
    Ok(SrlDocument { data, rules, imports: parser.reader.imports, minds_case_at: parser.minds_case_at })
}

impl SrlParser<'_> {
    fn rule(&mut self, place: String, start: usize) -> Parsed<UpperRule> {
        let name = if self.reader.next.is_iri() { self.reader.iri()?.into_string() } else { place };
        let brace = self.reader.next;
        let head = self.triples_in_braces(Section::Head)?;
        if head.len() > HEAD_ATOMS_MAX {
            return Err(brace.error(SrlError::TooMany("triples in a head", HEAD_ATOMS_MAX)));
        }
        let blank_nodes = self.variables.take_blank_nodes();
        self.reader.expect("WHERE")?;
        let is_ground = self.reader.accept("GROUND");
        let body = self.elements(Enclosing::Rule, is_ground)?;
        for token in take(&mut self.head_variables) {
            self.variables.read(token)?;
        }
        self.elements = 0;
        self.minds_case_at = self.minds_case_at.or(self.variables.minds_case_at);
        let runs_once = take(&mut self.computes) || !blank_nodes.is_empty();
        let reads = match (is_ground, runs_once) {
            (true, _) => Reads::Base,
            (false, true) => Reads::LowerStrata,
            (false, false) => Reads::OwnStratum,
        };
        let identity = xxh3_128(&self.reader.text.as_bytes()[start..self.reader.end]);
        Ok(UpperRule {
            name,
            variables: take(&mut self.variables).names,
            reads,
            body,
            blank_nodes,
            head,
            identity,
        })
    }

    /// Takes elements, with their braces.
    fn elements(&mut self, within: Enclosing, is_ground: bool) -> Parsed<Vec<Element>> {
        let mut body = Vec::new();
        self.reader.expect("{")?;
        // Two subjects need a full stop between them.
        let mut may_be_subject = true;
        while !self.reader.accept("}") {
            let (token, before) = (self.reader.next, body.len());
            let is_misplaced = match within {
                Enclosing::Rule => false,
                Enclosing::Not => token.is("NOT") || token.is("GROUP") || token.is("SET"),
                Enclosing::Group => token.is("NOT") || token.is("GROUP"),
            };
            if ["FILTER", "SET", "NOT", "GROUP"].iter().any(|word| token.is(word)) {
                self.variables.end_patterns();
            }
            if is_misplaced {
                return Err(token.error(SrlError::Nested(token.text.to_owned())));
            } else if self.reader.accept("FILTER") {
                let condition = self.condition(&mut body)?;
                body.push(Element::Filter(condition));
            } else if self.reader.accept("SET") {
                self.set(&mut body)?;
            } else if self.reader.accept("NOT") {
                body.push(self.not(is_ground)?);
            } else if self.reader.accept("GROUP") {
                body.push(Element::Group(self.group()?));
            } else if may_be_subject
                && (token.kind != TokenKind::Word || token.is("true") || token.is("false"))
            {
                let mut atoms = Vec::new();
                self.triples(Section::Body, &mut atoms)?;
                body.extend(atoms.into_iter().map(Element::Atom));
            } else {
                let other = if may_be_subject { "a triple pattern" } else { "`.`" };
                return Err(token.instead_of(&format!("{other}, FILTER, NOT, SET, GROUP or `}}`")));
            }
            may_be_subject = self.reader.accept(".") || !matches!(body.last(), Some(Element::Atom(_)));
            self.elements += body.len() - before;
            if self.elements > BODY_ATOMS_MAX {
                return Err(
                    token.error(SrlError::TooMany("patterns and conditions in a body", BODY_ATOMS_MAX))
                );
            }
        }
        self.variables.end_patterns();
        Ok(body)
    }

    fn set(&mut self, body: &mut Vec<Element>) -> Parsed<()> {
        self.computes = true;
        self.reader.expect("(")?;
        let variable = self.reader.expect_kind(TokenKind::Variable, "a variable")?;
        self.reader.expect(":=")?;
        let (value, [is_tag, shows_tag]) = self.value(body)?;
        let variable = self.variables.assigned(variable)?;
        self.variables.tags.extend(is_tag.then_some(variable));
        self.variables.showing.extend(shows_tag.then_some(variable));
        body.push(Element::Set(variable, value));
        self.reader.expect(")")
    }

    fn not(&mut self, is_ground: bool) -> Parsed<Element> {
        let reads = if self.reader.accept("GROUND") || is_ground { Reads::Base } else { Reads::LowerStrata };
        let before = self.variables.states.clone();
        let body = self.elements(Enclosing::Not, is_ground)?;
        self.variables.leave(&before, &[]);
        Ok(Element::Not(reads, body))
    }

    fn group(&mut self) -> Parsed<Group> {
        self.computes = true;
        let mut written_keys = Vec::new();
        if self.reader.accept("BY") {
            while written_keys.is_empty() || self.reader.next.kind == TokenKind::Variable {
                written_keys.push(self.reader.expect_kind(TokenKind::Variable, "a variable")?);
            }
        }
        let mut keys = Vec::from_iter(written_keys.iter().map(|&key| self.variables.named(key)));
        keys.sort_unstable();
        keys.dedup();
        let before = self.variables.states.clone();
        self.variables.hide_all_but(&keys);
        let body = self.elements(Enclosing::Group, false)?;
        self.reader.expect("[")?;
        written_keys.into_iter().try_for_each(|key| self.variables.read(key).map(drop))?;

        let mut written = Vec::new();
        while !self.reader.accept("]") {
            if !written.is_empty() && !self.reader.accept(",") {
                return Err(self.reader.next.instead_of("`,` or `]`"));
            }
            let variable = self.reader.expect_kind(TokenKind::Variable, "a variable")?;
            self.reader.expect(":=")?;
            written.push((variable, self.aggregate()?));
        }
        self.variables.leave(&before, &keys);
        let assign = |(variable, (function, argument)): (_, (_, Option<usize>))| {
            let result = self.variables.assigned(variable)?;
            let chosen = argument.filter(|_| matches!(function, Aggregate::Min | Aggregate::Max));
            for list in [&mut self.variables.tags, &mut self.variables.showing] {
                list.extend(chosen.is_some_and(|it| list.contains(&it)).then_some(result));
            }
            Ok(Aggregation { result, function, argument })
        };
        Ok(Group { keys, body, aggregations: written.into_iter().map(assign).collect::<Parsed<_>>()? })
    }

    /// The function and the argument of an [`Aggregation`].
    fn aggregate(&mut self) -> Parsed<(Aggregate, Option<usize>)> {
        let name = self.reader.take();
        let function = match name.text.to_ascii_uppercase().as_str() {
            "COUNT" => Aggregate::Count,
            "SUM" => Aggregate::Sum,
            "MIN" => Aggregate::Min,
            "MAX" => Aggregate::Max,
            _ => return Err(name.instead_of("COUNT, SUM, MIN or MAX")),
        };
        self.reader.expect("(")?;
        // Every member binds the variable, so `COUNT(?x)` is `COUNT(*)`.
        let uses_variable = !name.is("COUNT") || self.reader.accept("DISTINCT");
        let argument = if name.is("COUNT") && self.reader.accept("*") {
            None
        } else {
            let variable = self.reader.expect_kind(TokenKind::Variable, "a variable")?;
            Some(self.variables.read(variable)?).filter(|_| uses_variable)
        };
        self.reader.expect(")").map(|()| (function, argument))
    }
}
