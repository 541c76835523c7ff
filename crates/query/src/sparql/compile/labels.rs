//! `?thing <urn:tessera:search> ("some words" ?label ?property ?rank)`, of which the last three, or the brackets too, may be left out.
//!
//! It means `?thing ?property ?label`, joined with the [labels](crate::Closure::find_labels) that have those words as if `VALUES` listed them.
//! Within `GRAPH ?g`, each graph has its own list.

use oxrdf::vocab::rdf;
use spargebra::term::{TermPattern, TriplePattern};

use super::Compiler;
use super::atoms::{AtomKind, Labels, QueryAtom};
use super::builder::PlanBuilder;
use crate::Error;
use crate::closure::literals::SearchedGraphs;
use crate::error::Result;
use crate::sparql::algebra::{SEARCH, has_predicate, positions};
use crate::sparql::plan::{Place, Source, Step};
use crate::sparql::row::Term;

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
            let words = match &arguments[..] {
                [TermPattern::Literal(words), rest @ ..]
                    if rest.len() <= 3 && rest.iter().all(is_variable) && differ =>
                {
                    Some(words.value().to_owned())
                }
                _ => None,
            };
            let [property, label] = [property, label].map(|it| Place::Variable(self.variable(it)));
            let triple = [self.place(&search.subject), property, label];
            let found = variables.each_ref().map(|it| Place::Variable(self.variable(it)));
            atoms.push(QueryAtom::binding(AtomKind::Labels(Labels { words, variables }), &found));
            atoms.push(QueryAtom::triple(triple));
        }
        atoms.extend(
            plain.into_iter().map(|it| QueryAtom::triple(positions(it).map(|term| self.place(&term)))),
        );
        atoms
    }

    pub(super) fn join_labels(
        &mut self,
        plan: &mut PlanBuilder,
        Labels { words, variables }: Labels,
    ) -> Result<()> {
        let usage =
            format!(r#"a search is written ?thing <{SEARCH}> "words", or ("words" ?label ?property ?rank)"#);
        let words = words.ok_or(Error::BadQuery(usage))?;
        let (closure, view) = (self.statistics.closure, self.statistics.view);
        let found = closure.find_labels(view, &self.searched, &words, &|| self.budget.proceed())?;
        let (graphs, found): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let term = |text: Vec<u8>| Some(Term { text: text.into(), key: None });
        let mut values = self.table(&variables, found.into_iter().map(|it| it.map(term).into()).collect());
        if let (SearchedGraphs::Each(_), [Step::Source(Source::Values { graphs: of_rows, .. })]) =
            (&self.searched, &mut values.steps[..])
        {
            *of_rows = Some((graphs, self.graph_variable()));
            values.binds(self.graph_variable().into_iter().collect());
        }
        self.join(plan, values, None);
        Ok(())
    }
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
