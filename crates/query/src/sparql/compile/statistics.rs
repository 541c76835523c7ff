//! What the compiler needs from the closure, fetched in two round trips at most before it starts.

use std::collections::HashMap;
use std::rc::Rc;

use oxrdf::TermRef;
use oxrdf::vocab::xsd;
use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::TermPattern;
use tessera_store::Id;

use super::cardinality::{Cardinality, SELECTIVITY};
use crate::error::Result;
use crate::sparql::algebra::{Subtree, positions};
use crate::sparql::plan::Place;
use crate::sparql::row::Term;
use crate::{Closure, Error, Estimate, Pattern, View};

/// How many predicates a closure is assumed to have.
const PREDICATES: f64 = 100.0;
pub(super) const DEPTH_MAX: usize = 1000;
const PATTERNS_MAX: usize = 1000;

pub(super) struct Statistics<'a> {
    pub closure: &'a Closure,
    pub view: View,
    keys: HashMap<Rc<[u8]>, Option<Id>>,
    estimates: HashMap<Pattern, Estimate>,
}

impl<'a> Statistics<'a> {
    /// Also refuses what cannot be compiled.
    pub fn gather(pattern: &GraphPattern, closure: &'a Closure, view: View, is_shown: bool) -> Result<Self> {
        let refuse = |why: &str| Err(Error::BadQuery(why.to_owned()));
        let (mut triples, mut others, mut choices) = (Vec::new(), Vec::<TermPattern>::new(), 0);
        let (mut steps, mut may_skip) = (Vec::<TermPattern>::new(), false);
        for (part, depth) in Subtree::Pattern(pattern).descendants() {
            match part {
                Subtree::Pattern(GraphPattern::Graph { name, .. }) => others.push(name.clone().into()),
                Subtree::Pattern(GraphPattern::Bgp { patterns }) => {
                    triples.extend(patterns.iter().map(positions))
                }
                Subtree::Pattern(GraphPattern::Path { subject, object, .. }) => {
                    others.extend([subject.clone(), object.clone()])
                }
                Subtree::Pattern(GraphPattern::OrderBy { .. } | GraphPattern::Group { .. }) => {
                    may_skip = true
                }
                Subtree::Pattern(GraphPattern::Join { .. }) => choices += 1,
                Subtree::Expression(Expression::Literal(literal)) => {
                    may_skip |= literal.datatype() != xsd::STRING
                }
                Subtree::Path(Path::NamedNode(iri)) => steps.push(iri.clone().into()),
                Subtree::Path(Path::NegatedPropertySet(iris)) => {
                    others.extend(iris.iter().map(|iri| iri.clone().into()))
                }
                _ => {}
            }
            if depth > DEPTH_MAX || triples.len() + others.len() + steps.len() + choices > PATTERNS_MAX {
                return refuse(
                    "the query has too many parts: list alternatives with VALUES or IN, or split it",
                );
            }
        }
        let text = |term: &TermPattern| match term {
            TermPattern::NamedNode(iri) => Some(Term::new(iri).text),
            TermPattern::Literal(literal) => Some(Term::new(literal).text),
            TermPattern::BlankNode(_) | TermPattern::Variable(_) => None,
        };
        let mut texts: Vec<Rc<[u8]>> =
            triples.iter().flatten().chain(&others).chain(&steps).filter_map(text).collect();
        texts.sort_unstable();
        texts.dedup();
        let position = |term: TermPattern| texts.binary_search(&text(&term)?).ok();
        let triples = Vec::from_iter(triples.into_iter().map(|triple| triple.map(position)));
        let keys = closure.keys_for(view, &Vec::from_iter(texts.iter().map(|text| &**text)), &triples)?;

        // One pattern alone leaves nothing to choose, unless a range or an ordering may skip most of its matches, or they
        // are to be grouped on one thread or on all.
        let has_choice = is_shown || triples.len() + choices + usize::from(may_skip) > 1;
        let steps = steps.into_iter().map(|predicate| [None, position(predicate), None]);
        let wanted = triples.into_iter().chain(steps).filter(|_| has_choice);
        let wanted = Vec::from_iter(wanted.map(|triple| triple.map(|position| keys[position?])));
        let estimates = wanted.iter().copied().zip(closure.estimates(view, &wanted)?).collect();
        Ok(Self { closure, view, keys: texts.into_iter().zip(keys).collect(), estimates })
    }

    /// `term`, with its key if it occurs in a pattern.
    pub fn constant<'t>(&self, term: impl Into<TermRef<'t>>) -> Term {
        let term = Term::new(term);
        Term { key: self.keys.get(&term.text).copied(), ..term }
    }

    /// About how many triples have these constants.
    pub fn estimate(&self, pattern: Pattern) -> Estimate {
        // Where there was no order to choose, nothing was asked.
        let guess = Estimate::distinct(if pattern[0].or(pattern[2]).is_some() { 5.0 } else { 1e9 });
        self.estimates.get(&pattern).copied().unwrap_or(guess)
    }

    /// The matches of `triple` by itself.
    pub fn size(&self, triple: &[Place; 3]) -> Cardinality {
        let constants = triple.each_ref().map(|place| match place {
            Place::Constant(term) => term.key,
            Place::Variable(_) => None,
        });
        let Estimate { triples, subjects, objects } = match constants.contains(&Some(None)) {
            true => Estimate::default(),
            false => self.estimate(constants.map(Option::flatten)),
        };
        let mut size = Cardinality::of_pattern(triples, triple, [subjects, PREDICATES, objects]);
        if constants[2].is_some() {
            // An object is named in order to leave some subjects out, so even a large class will not have them all.
            size.values.values_mut().for_each(|values| *values /= SELECTIVITY);
        }
        size
    }
}
