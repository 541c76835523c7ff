//! What the compiler needs from the closure, fetched in two round trips at most before it starts.

use std::{collections::HashMap, rc::Rc};

use oxrdf::TermRef;
use spargebra::{
    algebra::{GraphPattern, PropertyPathExpression as Path},
    term::TermPattern,
};
use tessera_store::Id;

use crate::{
    Closure, Error, View,
    error::Result,
    sparql::{
        algebra::{Part, positions},
        plan::Place,
        row::Term,
    },
    statistics::Estimate,
};

const SERVICE_REFUSAL: &str = "SERVICE is not supported: ingest the other endpoint's triples as a batch, or run \
    the query on a federating engine with this endpoint as one of its services";
const DEPTH_MAX: usize = 1000;
const PATTERNS_MAX: usize = 1000;

pub(super) struct Facts<'a> {
    pub closure: &'a Closure,
    pub view: View,
    keys: HashMap<Rc<[u8]>, Option<Id>>,
    estimates: HashMap<[Option<Id>; 3], Estimate>,
}

impl<'a> Facts<'a> {
    /// Also refuses what cannot be compiled.
    pub fn gather(pattern: &GraphPattern, closure: &'a Closure, view: View) -> Result<Self> {
        let refuse = |why: &str| Err(Error::BadQuery(why.to_owned()));
        let (mut triples, mut others, mut choices) = (Vec::new(), Vec::<TermPattern>::new(), 0);
        for (part, depth) in Part::Pattern(pattern).descendants() {
            match part {
                Part::Pattern(GraphPattern::Graph { name, .. }) => others.push(name.clone().into()),
                Part::Pattern(GraphPattern::Service { .. }) => return refuse(SERVICE_REFUSAL),
                Part::Pattern(GraphPattern::Bgp { patterns }) => {
                    triples.extend(patterns.iter().map(positions))
                }
                Part::Pattern(GraphPattern::Path { subject, object, .. }) => {
                    others.extend([subject.clone(), object.clone()])
                }
                Part::Pattern(GraphPattern::Join { .. }) => choices += 1,
                Part::Path(Path::NamedNode(iri)) => others.push(iri.clone().into()),
                Part::Path(Path::NegatedPropertySet(iris)) => {
                    others.extend(iris.iter().map(|iri| iri.clone().into()))
                }
                _ => {}
            }
            if depth > DEPTH_MAX || triples.len() + others.len() + choices > PATTERNS_MAX {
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
        let mut texts: Vec<Rc<[u8]>> = triples.iter().flatten().chain(&others).filter_map(text).collect();
        texts.sort_unstable();
        texts.dedup();
        let position = |term: TermPattern| texts.binary_search(&text(&term)?).ok();
        let triples = Vec::from_iter(triples.into_iter().map(|triple| triple.map(position)));
        let keys = closure.keys_for(view, &Vec::from_iter(texts.iter().map(|text| &**text)), &triples)?;

        // One pattern alone leaves no order to choose.
        let wanted = if triples.len() + choices > 1 { &triples[..] } else { &[] };
        let wanted = Vec::from_iter(wanted.iter().map(|triple| triple.map(|position| keys[position?])));
        let estimates = wanted.iter().copied().zip(closure.estimates(view, &wanted)?).collect();
        Ok(Self { closure, view, keys: texts.into_iter().zip(keys).collect(), estimates })
    }

    /// `term`, with its key if it occurs in a pattern.
    pub fn constant<'t>(&self, term: impl Into<TermRef<'t>>) -> Term {
        let term = Term::new(term);
        Term { key: self.keys.get(&term.text).copied(), ..term }
    }

    /// About how many matches `triple` has for a row in which the variables that `is_bound` accepts are bound.
    pub fn matches(&self, triple: &[Place; 3], is_bound: impl Fn(usize) -> bool) -> f64 {
        let constants = triple.each_ref().map(|place| match place {
            Place::Constant(term) => term.key,
            Place::Variable(_) => None,
        });
        if constants.contains(&Some(None)) {
            return 0.0;
        }
        let [subject, predicate, object] =
            triple.each_ref().map(|place| place.variable().is_none_or(&is_bound));
        let constants = constants.map(Option::flatten);
        let Some(estimate) = self.estimates.get(&constants) else {
            // What a property path is made of.
            return if subject || object { 5.0 } else { 1e9 };
        };
        match (subject, object) {
            (true, true) => estimate.triples.min(if predicate { 0.5 } else { 1.0 }),
            (true, false) if constants[0].is_none() => estimate.per_subject,
            (false, true) if constants[2].is_none() => estimate.per_object,
            _ => estimate.triples,
        }
    }
}
