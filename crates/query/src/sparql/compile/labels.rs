//! `?thing <urn:tessera:search> ("some words" ?label ?property ?rank 100)`, of which the last four, or the brackets too, may be left out.
//!
//! It means `?thing ?property ?label`, joined with the [labels](crate::Closure::find_labels) that have those words: all of them, or
//! that number of the closest.

use oxrdf::vocab::rdf;
use spargebra::algebra::{GraphPattern, PropertyPathExpression};
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};

use super::atoms::{AtomKind, Labels, QueryAtom};
use super::builder::PlanBuilder;
use super::cardinality::Cardinality;
use super::compiler::Compiler;
use super::cost::LABEL_ROWS;
use crate::Error;
use crate::error::Result;
use crate::request::literals::CLOSEST_MAX;
use crate::request::search::Scope;
use crate::request::words::{as_id, fold};
use crate::sparql::algebra::{SEARCH, Subtree, has_predicate, positions};
use crate::sparql::plan::{LabelSearch, Place, Source, Step};
use crate::sparql::row::Var;

const WORDS_BYTES_MAX: usize = 256;
const WORDS_MAX: usize = 16;

/// Refuses a search that is misspelt, or within a path. As an ordinary predicate it would match nothing.
pub(super) fn check_searches(pattern: &GraphPattern) -> Result<()> {
    let is_meant = |iri: &str| {
        iri.len().abs_diff(SEARCH.len()) <= 2 && strsim::osa_distance(&iri.to_ascii_lowercase(), SEARCH) <= 2
    };
    let wrong = Subtree::Pattern(pattern).descendants().find_map(|(part, _)| match part {
        Subtree::Path(PropertyPathExpression::NamedNode(iri)) => is_meant(iri.as_str()).then_some(iri),
        Subtree::Pattern(GraphPattern::Bgp { patterns }) => {
            patterns.iter().find_map(|it| match &it.predicate {
                NamedNodePattern::NamedNode(iri) if *iri != SEARCH && is_meant(iri.as_str()) => Some(iri),
                _ => None,
            })
        }
        _ => None,
    });
    wrong.map_or(Ok(()), |iri| {
        Err(Error::BadQuery(format!(
            "a search takes <{SEARCH}> as its whole predicate, so {iri} would match nothing here"
        )))
    })
}

impl Compiler<'_> {
    /// The parts of a basic graph pattern.
    pub(super) fn atoms_of<'q>(&mut self, patterns: &[TriplePattern]) -> Vec<QueryAtom<'q>> {
        let mut plain = Vec::from_iter(patterns);
        let searches = Vec::from_iter(plain.extract_if(.., |triple| has_predicate(triple, SEARCH)));
        let mut atoms = Vec::new();
        for search in searches {
            let arguments = take_list(&search.object, &mut plain);
            let variables = [1, 2, 3].map(|position| match arguments.get(position) {
                Some(TermPattern::Variable(variable)) => variable.clone(),
                _ => {
                    let unnamed = oxrdf::Variable::new_unchecked(format!("#{}", self.names.len()));
                    self.variable(&unnamed);
                    unnamed
                }
            });
            let is_variable = |term: &&TermPattern| matches!(term, TermPattern::Variable(_));
            let [label, property, rank] = &variables;
            let differ = label != property && label != rank && property != rank;
            let sought = match &arguments[..] {
                [TermPattern::Literal(words), rest @ ..]
                    if rest.iter().take(3).all(is_variable) && differ =>
                {
                    let closest = match rest {
                        [_, _, _, TermPattern::Literal(count)] => {
                            count.value().parse().ok().filter(|it| (1..=CLOSEST_MAX).contains(it)).map(Some)
                        }
                        _ => (rest.len() <= 3).then_some(None),
                    };
                    closest.map(|closest| (words.value().to_owned(), closest))
                }
                _ => None,
            };
            let [property, label] = [property, label].map(|it| Place::Variable(self.variable(it)));
            let triple = [self.place(&search.subject), property, label];
            let found = variables.each_ref().map(|it| Place::Variable(self.variable(it)));
            let labels = Labels { sought, variables, thing: triple[0].clone() };
            let (thing, mut atom) =
                (labels.bound_by_id(), QueryAtom::binding(AtomKind::Labels(labels), &found));
            atom.maybe.extend(thing);
            atom.uses.extend(thing);
            atoms.push(atom);
            atoms.push(QueryAtom::triple(triple));
        }
        atoms.extend(
            plain.into_iter().map(|it| QueryAtom::triple(positions(it).map(|term| self.place(&term)))),
        );
        atoms
    }

    pub(super) fn join_labels(&mut self, plan: &mut PlanBuilder, labels: Labels) -> Result<()> {
        let (bound_by_id, Labels { sought, variables, thing }) = (labels.bound_by_id(), labels);
        let refuse = |why: String| Err(Error::BadQuery(format!("a search {why}")));
        let Some((text, closest)) = sought else {
            return refuse(format!(
                r#"is written ?thing <{SEARCH}> "words", or ("words" ?label ?property ?rank), which may end in a number up to {CLOSEST_MAX}"#
            ));
        };
        let words = folded_words(&text);
        if !(1..=WORDS_MAX).contains(&words.len()) || text.len() > WORDS_BYTES_MAX {
            return refuse(format!("takes 1 to {WORDS_MAX} words, of {WORDS_BYTES_MAX} bytes together"));
        }
        if closest.is_some() && !matches!(self.active, Scope::View) {
            return refuse("in named graphs takes no number of labels: use ORDER BY and LIMIT".to_owned());
        }
        let variables = variables.map(|it| self.variable(&it));
        let mut labels = PlanBuilder {
            steps: vec![Step::Source(Source::Labels(LabelSearch { words, closest, variables, thing }))],
            size: Cardinality::of(LABEL_ROWS, variables),
            ..PlanBuilder::default()
        };
        labels.binds(variables.into());
        labels.maybe.extend(bound_by_id);
        labels.decoded.extend(&variables[1..]);
        labels.maybe_decoded.extend(&variables[1..]);
        self.join(plan, labels, None);
        Ok(())
    }
}

impl Labels {
    /// The variable for the thing, if what is sought may be an id.
    fn bound_by_id(&self) -> Option<Var> {
        let words = folded_words(&self.sought.as_ref()?.0);
        self.thing.variable().filter(|_| matches!(&words[..], [word] if as_id(word).is_some()))
    }
}

fn folded_words(text: &str) -> Vec<String> {
    let mut folded = String::new();
    fold(text, &mut folded);
    folded.split_whitespace().map(str::to_owned).collect()
}

/// The items of the list at `head`, whose triples are taken out of `triples`. What is no list is its only item.
fn take_list<'q>(head: &'q TermPattern, triples: &mut Vec<&'q TriplePattern>) -> Vec<&'q TermPattern> {
    let mut take = |cell: &TermPattern, predicate: &str| {
        let position = triples.iter().position(|it| it.subject == *cell && has_predicate(it, predicate))?;
        Some(&triples.remove(position).object)
    };
    let (mut items, mut cell) = (Vec::new(), Some(head));
    while let Some(node @ TermPattern::BlankNode(_)) = cell {
        items.extend(take(node, rdf::FIRST.as_str()));
        cell = take(node, rdf::REST.as_str());
    }
    if items.is_empty() { vec![head] } else { items }
}
