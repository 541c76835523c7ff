//! Reads Notation3 as rules. Whatever is not safe positive Datalog refuses the whole file, so that no
//! statement is ever silently ignored or taken to mean something else.
//!
//! The parser turns each `{ formula }` into a blank node that names a graph, and `=>` into a triple
//! between two such nodes. It reports no positions, so it is given one line at a time. An empty formula would look like any
//! other blank node, so each is [marked](braces).

mod braces;

use std::collections::{HashMap, HashSet};

use oxrdf::GraphName;
use oxrdf::vocab::{rdf, rdfs};
use oxttl::n3::{N3Parser, N3Term};

use crate::helpers::{self, Helpers};
use crate::reserved::{self, KINDS, NOT_EQUAL_TO, NOT_SAME_TERM};
use crate::{Atom, BuiltIn, N3Error, Rule, RuleFile, Slot, Test, ValueTest};

const IMPLIES: &str = "http://www.w3.org/2000/10/swap/log#implies";
const IMPLIED_BY: &str = "http://www.w3.org/2000/10/swap/log#isImpliedBy";
/// The test for each of the [`KINDS`].
const KIND_TESTS: [KindTest; 3] = [Test::Resource, Test::Iri, Test::Blank];
const TRUE: &str = "\"true\"^^<http://www.w3.org/2001/XMLSchema#boolean>";
const NEGATIONS: [&str; 2] = ["#notIncludes", "#onNegativeSurface"];

/// Checking and planning a rule take time with the square of its length, or more.
pub(crate) const BODY_ATOMS_MAX: usize = 64;
pub(crate) const HEAD_ATOMS_MAX: usize = 1024;

type KindTest = fn(usize) -> Test;

/// A result whose error comes with its line.
type Located<T> = Result<T, (u64, N3Error)>;

struct N3Statement {
    terms: [N3Term; 3],
    line: u64,
    /// How many statements came before it.
    position: usize,
}

#[derive(Default)]
struct N3Document {
    top_level: Vec<N3Statement>,
    formulas: HashMap<N3Term, Vec<N3Statement>>,
    /// The line on which each of those opens.
    openings: HashMap<N3Term, u64>,
    /// The members of each predicate `(helper:name ?a ?b)`, by the list's first cell.
    helper_lists: HashMap<N3Term, Vec<N3Term>>,
    /// Whether a head may have a [Skolem term](Rule::skolem_variable). Nothing checks that such rules come to an end.
    allows_skolem_terms: bool,
}

/// The rules of a file. A plain fact is a rule with an empty body.
pub(crate) fn rules(file: &RuleFile, helpers: &mut Helpers) -> Located<Vec<Rule>> {
    let document = N3Document { allows_skolem_terms: file.is_el(), ..N3Document::read(&file.text)? };
    let implications = || document.top_level.iter().filter(|statement| is(&statement.terms[1], IMPLIES));
    let bodies: HashSet<&N3Term> = implications().map(|statement| &statement.terms[0]).collect();
    let is_label = |statement: &&N3Statement| {
        is(&statement.terms[1], rdfs::LABEL.as_str()) && bodies.contains(&statement.terms[0])
    };
    let mut labels = HashMap::new();
    for N3Statement { terms: [body, _, label], .. } in document.top_level.iter().filter(is_label) {
        if let N3Term::Literal(label) = label {
            labels.insert(body, label.value());
        }
    }

    let mut rules = Vec::new();
    for statement in document.top_level.iter().filter(|statement| !is_label(statement)) {
        let (body, head) = document.sides(statement)?;
        let line = body.first().unwrap_or(statement).line;
        let label = labels.get(&statement.terms[0]);
        let name = label.map_or_else(|| format!("{}:{line}", file.name), |&label| label.to_owned());
        rules.push(document.rule(name, body, head, helpers)?);
    }

    let sides: HashSet<&N3Term> = implications().map(|statement| &statement.terms[2]).chain(bodies).collect();
    let strays = document.formulas.iter().filter(|(formula, _)| !sides.contains(formula));
    let line = |(formula, statements): (_, &Vec<N3Statement>)| {
        statements.first().map_or(document.openings[formula], |first| first.line)
    };
    match strays.map(line).min() {
        Some(line) => Err((line, N3Error::MisplacedFormula)),
        None => Ok(rules),
    }
}

/// Whether a valid file has nothing but plain facts, if anything.
pub(crate) fn is_empty(file: &RuleFile) -> bool {
    N3Document::read(&file.text)
        .is_ok_and(|document| !document.top_level.iter().any(|statement| is(&statement.terms[1], IMPLIES)))
}

impl N3Document {
    fn read(text: &str) -> Located<Self> {
        let mut document = Self::default();
        let mut parser = N3Parser::new().low_level();
        let (mut line, mut position) = (1, 0);
        let text = braces::marked(text);
        let mut pieces = text.split_inclusive(['\n', '>']).peekable();
        while let Some(piece) = pieces.next() {
            parser.extend_from_slice(piece.as_bytes());
            if pieces.peek().is_none() {
                parser.end();
            }
            while let Some(quad) = parser.parse_next() {
                let quad = quad.map_err(|error| {
                    (error.location().start.line + 1, N3Error::Syntax(error.message().to_owned()))
                })?;
                let statements = match quad.graph_name {
                    GraphName::BlankNode(formula) if is(&quad.predicate, braces::MARK) => {
                        document.formulas.entry(formula.clone().into()).or_default();
                        document.openings.insert(formula.into(), line);
                        continue;
                    }
                    GraphName::BlankNode(formula) => document.formulas.entry(formula.into()).or_default(),
                    _ => &mut document.top_level,
                };
                let statement =
                    N3Statement { terms: [quad.subject, quad.predicate, quad.object], line, position };
                statements.push(statement);
                position += 1;
            }
            line += u64::from(piece.ends_with('\n'));
        }
        for statements in document.formulas.values_mut() {
            document.helper_lists.extend(take_helper_lists(statements));
        }
        Ok(document)
    }

    /// The body and the head that a top-level statement stands for.
    fn sides<'a>(&'a self, statement: &'a N3Statement) -> Located<(&'a [N3Statement], &'a [N3Statement])> {
        let [body, predicate, head] = &statement.terms;
        if is(predicate, IMPLIED_BY) {
            return Err((statement.line, N3Error::Backward));
        }
        if !is(predicate, IMPLIES) {
            return Ok((&[], std::slice::from_ref(statement)));
        }
        let body_is_formula = self.formulas.contains_key(body) || body.to_string() == TRUE;
        let Some(head) = self.formulas.get(head).filter(|head| body_is_formula && !head.is_empty()) else {
            return Err((statement.line, N3Error::NotAnImplication));
        };
        let body = self.formulas.get(body).map_or(&[][..], Vec::as_slice);
        // The parser turns `<=` round, so only the order of the two sides gives it away.
        if body.first().is_some_and(|first| first.position > head[0].position) {
            return Err((head[0].line, N3Error::Backward));
        }
        Ok((body, head))
    }

    fn rule(
        &self,
        name: String,
        body: &[N3Statement],
        head: &[N3Statement],
        helpers: &mut Helpers,
    ) -> Located<Rule> {
        // An argument is stored like a triple, and costs as much to plan.
        let size = |statement: &N3Statement| self.members(&statement.terms[1]).len();
        for (side, statements, most) in [("body", body, BODY_ATOMS_MAX), ("head", head, HEAD_ATOMS_MAX)] {
            let mut sum = 0;
            if let Some(beyond) = statements.iter().find(|statement| {
                sum += size(statement);
                sum > most
            }) {
                return Err((beyond.line, N3Error::TooLong(side, most)));
            }
        }
        for statement in body.iter().chain(head) {
            self.check_supported(&statement.terms).map_err(|cause| (statement.line, cause))?;
        }
        let mut rule = Rule { name, variables: vec![], body: vec![], tests: vec![], head: vec![] };
        let (tests, patterns): (Vec<_>, Vec<_>) =
            body.iter().partition(|statement| is_test(&statement.terms));
        let mut variables: Vec<&N3Term> = Vec::new();
        for term in patterns.iter().flat_map(|statement| &statement.terms).flat_map(|term| self.members(term))
        {
            let is_variable = matches!(term, N3Term::Variable(_) | N3Term::BlankNode(_));
            if is_variable && !variables.contains(&term) {
                variables.push(term);
            }
        }
        if let [N3Statement { terms: [_, predicate, object @ N3Term::Variable(_)], .. }] = head
            && self.allows_skolem_terms
            && self.members(predicate).len() > 2
            && !variables.contains(&object)
        {
            variables.push(object);
        }
        for statement in patterns {
            let atom = self.pattern(&variables, &statement.terms, helpers);
            // The triple itself is a premise too, and the one that a proof shows.
            if let Ok([subject, relation, object]) = &atom
                && relation.is_asserted()
            {
                let triple = match relation.arguments() {
                    &[predicate] => Ok([subject.clone(), Slot::Variable(predicate), object.clone()]),
                    _ => Err(N3Error::MisplacedAsserted),
                };
                push_new(&mut rule.body, triple, statement.line)?;
            }
            push_new(&mut rule.body, atom, statement.line)?;
        }
        for statement in head {
            let atom = self.check_conclusion(&statement.terms);
            let atom = atom.and_then(|()| self.pattern(&variables, &statement.terms, helpers));
            push_new(&mut rule.head, atom, statement.line)?;
        }
        for statement in tests {
            let test = test(&variables, &statement.terms, &rule);
            push_new(&mut rule.tests, test, statement.line)?;
        }
        // The parser labels anonymous nodes at random, and every node must read the same rule.
        let name = |(position, variable): (usize, &&N3Term)| match variable {
            N3Term::Variable(variable) => variable.as_str().to_owned(),
            _ => format!("_:{position}"),
        };
        rule.variables = variables.iter().enumerate().map(name).collect();
        Ok(rule)
    }

    /// An atom, which may be of a helper relation.
    fn pattern(
        &self,
        variables: &[&N3Term],
        terms: &[N3Term; 3],
        helpers: &mut Helpers,
    ) -> Result<Atom, N3Error> {
        let [subject, predicate, object] = terms;
        let (name, arguments) = self.members(predicate).split_first().expect("a list starts with a name");
        let Some(name) = helper_name(name) else { return atom(variables, terms) };
        let variable = |argument| match slot(variables, argument)? {
            Slot::Variable(variable) => Ok(variable),
            _ => Err(N3Error::MisplacedHelper),
        };
        let arguments = arguments.iter().map(variable).collect::<Result<_, _>>()?;
        Ok([slot(variables, subject)?, helpers.slot(name, arguments), slot(variables, object)?])
    }

    /// The name and the arguments that `term` stands for, or else itself.
    fn members<'a>(&'a self, term: &'a N3Term) -> &'a [N3Term] {
        self.helper_lists.get(term).map_or(std::slice::from_ref(term), Vec::as_slice)
    }

    fn check_conclusion(&self, terms: &[N3Term; 3]) -> Result<(), N3Error> {
        // A label's scope is its formula, so one that the body uses too still asks for a new node.
        if terms.iter().flat_map(|term| self.members(term)).any(|term| matches!(term, N3Term::BlankNode(_))) {
            Err(N3Error::InventsTerm)
        } else if is(&self.members(&terms[1])[0], helpers::ASSERTED_NAME) {
            Err(N3Error::MisplacedAsserted)
        } else if is(&terms[1], NOT_EQUAL_TO) {
            Err(N3Error::MisplacedDifferent)
        } else if kind_test(terms).is_some() {
            Err(N3Error::MisplacedTest(terms[2].to_string()))
        } else if is_test(terms) {
            Err(N3Error::MisplacedTest(terms[1].to_string()))
        } else {
            Ok(())
        }
    }

    fn check_supported(&self, terms: &[N3Term; 3]) -> Result<(), N3Error> {
        if [&terms[0], &terms[2]].iter().any(|term| helper_name(&self.members(term)[0]).is_some()) {
            return Err(N3Error::MisplacedHelper);
        }
        for term in terms {
            if let N3Term::Literal(literal) = term {
                tessera_rdf::check_terms(&[&tessera_rdf::to_text(literal)]).map_err(N3Error::BadLiteral)?;
            }
        }
        // A list may begin with a misspelt `tessera:asserted`.
        let names_object = is(&terms[1], rdf::TYPE.as_str()) || is(&terms[1], rdf::FIRST.as_str());
        if let N3Term::NamedNode(name) = &terms[1 + usize::from(names_object)]
            && reserved::is_reserved(name.as_str())
            && !is_test(terms)
            && ![IMPLIES, helpers::ASSERTED_NAME].contains(&name.as_str())
        {
            let iri = name.as_str();
            return Err(match reserved::meant(iri) {
                _ if NEGATIONS.iter().any(|it| iri.ends_with(it)) => N3Error::Negation(name.to_string()),
                Some(meant) => N3Error::Misspelt(iri.to_owned(), meant),
                None => N3Error::BuiltIn(name.to_string()),
            });
        }
        if is(&terms[1], IMPLIES) || terms.iter().any(|term| self.formulas.contains_key(term)) {
            return Err(N3Error::MisplacedFormula);
        }
        Ok(())
    }
}

fn is(term: &N3Term, iri: &str) -> bool {
    matches!(term, N3Term::NamedNode(node) if node.as_str() == iri)
}

fn helper_name(term: &N3Term) -> Option<&str> {
    let N3Term::NamedNode(node) = term else { return None };
    let iri = node.as_str();
    iri.strip_prefix(helpers::NAMESPACE).or((iri == helpers::ASSERTED_NAME).then_some(iri))
}

/// Removes the cells of each list `(helper:name ?a ?b)`. Returns its members, by its first cell.
fn take_helper_lists(statements: &mut Vec<N3Statement>) -> Vec<(N3Term, Vec<N3Term>)> {
    let links = |link: &str| -> HashMap<&N3Term, &N3Term> {
        let terms = statements.iter().map(|statement| &statement.terms);
        let links = terms.filter(|terms| matches!(terms[0], N3Term::BlankNode(_)) && is(&terms[1], link));
        links.map(|[cell, _, target]| (cell, target)).collect()
    };
    let (first, rest) = (links(rdf::FIRST.as_str()), links(rdf::REST.as_str()));
    let (mut found, mut cells) = (Vec::new(), HashSet::new());
    for (&start, _) in first.iter().filter(|(_, name)| helper_name(name).is_some()) {
        let list = std::iter::successors(Some(start), |cell| rest.get(cell).copied());
        // A list that is written cell by cell may loop.
        let list = Vec::from_iter(list.take(BODY_ATOMS_MAX + 1));
        if let [own @ .., end] = &list[..]
            && is(end, rdf::NIL.as_str())
            && let Some(members) = own.iter().map(|cell| first.get(cell).copied().cloned()).collect()
        {
            found.push((start.clone(), members));
            cells.extend(own.iter().copied().cloned());
        }
    }
    let is_link = |term| is(term, rdf::FIRST.as_str()) || is(term, rdf::REST.as_str());
    let kept: Vec<bool> = statements
        .iter()
        .map(|N3Statement { terms, .. }| !cells.contains(&terms[0]) || !is_link(&terms[1]))
        .collect();
    // A formula with nothing else in it keeps them, and is refused for it.
    if kept.contains(&true) {
        let mut kept = kept.into_iter();
        statements.retain(|_| kept.next() == Some(true));
    }
    found
}

fn is_test(terms: &[N3Term; 3]) -> bool {
    is(&terms[1], NOT_EQUAL_TO)
        || is(&terms[1], NOT_SAME_TERM)
        || kind_test(terms).is_some()
        || operator(&terms[1]).is_some()
}

fn kind_test([_, predicate, object]: &[N3Term; 3]) -> Option<KindTest> {
    let (_, test) = KINDS.into_iter().zip(KIND_TESTS).find(|(class, _)| is(object, class))?;
    is(predicate, rdf::TYPE.as_str()).then_some(test)
}

fn operator(predicate: &N3Term) -> Option<BuiltIn> {
    BuiltIn::STANDARD.into_iter().chain(BuiltIn::ON_DATATYPES).find(|operator| is(predicate, operator.iri()))
}

fn push_new<T: PartialEq>(list: &mut Vec<T>, item: Result<T, N3Error>, line: u64) -> Located<()> {
    let item = item.map_err(|cause| (line, cause))?;
    if !list.contains(&item) {
        list.push(item);
    }
    Ok(())
}

fn slot(variables: &[&N3Term], term: &N3Term) -> Result<Slot, N3Error> {
    match (term, variables.iter().position(|&variable| variable == term)) {
        (_, Some(position)) => Ok(Slot::Variable(position)),
        (N3Term::NamedNode(_) | N3Term::Literal(_), None) => Ok(Slot::Constant(term.to_string())),
        (_, None) => Err(N3Error::Unsafe(term.to_string())),
    }
}

fn atom(variables: &[&N3Term], [subject, predicate, object]: &[N3Term; 3]) -> Result<Atom, N3Error> {
    Ok([slot(variables, subject)?, slot(variables, predicate)?, slot(variables, object)?])
}

fn test(variables: &[&N3Term], terms: &[N3Term; 3], rule: &Rule) -> Result<Test, N3Error> {
    let [left, _, right] = atom(variables, terms)?;
    if let Some(operator) = operator(&terms[1]) {
        return ValueTest::new(left, operator, right).map(Test::Values);
    }
    match (left, kind_test(terms), right) {
        (Slot::Variable(variable), Some(test), _) => Ok(test(variable)),
        (_, Some(_), _) => Err(N3Error::MisplacedTest(terms[2].to_string())),
        (Slot::Variable(a), _, Slot::Variable(b)) if is(&terms[1], NOT_SAME_TERM) || rule.equates(a, b) => {
            Ok(Test::Different(a, b))
        }
        _ if is(&terms[1], NOT_SAME_TERM) => Err(N3Error::MisplacedTest(terms[1].to_string())),
        _ => Err(N3Error::MisplacedDifferent),
    }
}
