//! Applies a constraint of SHACL-SPARQL, by one query for the whole batch.

use hashbrown::{HashMap, HashSet};
use oxrdf::{NamedNode, Term};
use tessera_query::View;
use tessera_query::sparql::{PreboundQuery, Solution};
use tessera_store::Id;

use super::{BLAMED_MAX, Batch, Finding};
use crate::data::{Node, Result};
use crate::shapes::SparqlConstraint;

/// The value that `solution` gives to the variable of this name.
pub(crate) fn bound<'a>(solution: &'a Solution, name: &str) -> Option<&'a Term> {
    solution.iter().find(|(variable, _)| variable.as_str() == name).map(|(_, term)| term)
}

impl Batch<'_> {
    pub(super) fn query(&self, constraint: &SparqlConstraint) -> Result<Vec<Finding>> {
        let data = self.data;
        let (query, parameters) = self.as_evaluated(constraint)?;
        let values = if query.is_ask { self.nodes() } else { &[] };
        let texts = data.texts(self.focus.iter().chain(values).copied())?;
        let term = |node: &Node| tessera_rdf::from_text(texts.of(*node)).expect("a term in canonical text");
        let row = |nodes: &[Node]| Vec::from_iter(nodes.iter().map(term).chain(parameters.iter().cloned()));
        let prebound =
            |solution: &Solution, name| bound(solution, name).expect("a solution has its row").clone();

        if query.is_ask {
            let rows = Vec::from_iter(self.values.iter().map(|it| row(&[self.focus[it.from], it.node])));
            let mut passed = HashSet::new();
            query.solutions(data.closure, data.view, (data.limits, data.now), &rows, &mut |solution| {
                passed.insert(["this", "value"].map(|name| prebound(&solution, name)));
                Ok(())
            })?;
            let failed = self.values.iter().zip(rows).filter(|(_, row)| !passed.contains(&row[..2]));
            let solution = |row| Vec::from_iter(query.prebound().iter().cloned().zip(row)).into();
            return Ok(failed
                .map(|(value, row)| Finding { solution: Some(solution(row)), ..self.about_value(value) })
                .collect());
        }

        let (rows, mut findings) = (Vec::from_iter(self.focus.chunks(1).map(row)), Vec::new());
        let positions = HashMap::<_, _>::from_iter(rows.iter().map(|row| &row[0]).zip(0..));
        query.solutions(data.closure, data.view, (data.limits, data.now), &rows, &mut |solution| {
            let this = prebound(&solution, "this");
            if bound(&solution, "failure") == Some(&oxrdf::Literal::from(true).into()) {
                let shape = &data.shapes.shapes[self.shape].name;
                return Err(tessera_query::Error::BadQuery(format!(
                    "a query of the shape {shape} reports a ?failure"
                )));
            }
            findings
                .push(Finding { solution: Some(solution.into()), ..self.about_focus(positions[&this], &[]) });
            data.hold(findings.len())
        })?;
        self.blame_values(&mut findings).map(|()| findings)
    }

    /// The query and the values of its parameters. In the canonical form, any name of a thing stands for it.
    fn as_evaluated(&self, constraint: &SparqlConstraint) -> Result<(PreboundQuery, Vec<Term>)> {
        let (data, SparqlConstraint { query, parameters, iris, .. }) = (self.data, constraint);
        let mut values = parameters.clone();
        if data.view != View::Canonical {
            return Ok((query.clone(), values));
        }
        let texts = data.texts(iris.values().map(|&it| data.constants[it]))?;
        let rename = |iri: &mut NamedNode| {
            if let Ok(Term::NamedNode(name)) = tessera_rdf::from_text(texts.of(data.constants[iris[iri]])) {
                *iri = name;
            }
        };
        for value in &mut values {
            if let Term::NamedNode(iri) = value {
                rename(iri);
            }
        }
        Ok((query.with_aliases(parameters, rename), values))
    }

    /// A query does not say which triples it has used. Those that link the focus node to the `?value` are taken to be at fault.
    fn blame_values<'f>(&self, findings: &'f mut [Finding]) -> Result<()> {
        let value = |it: &Finding| Some(tessera_rdf::to_text(bound(it.solution.as_ref()?, "value")?));
        let (findings, values): (Vec<_>, Vec<_>) =
            findings.iter_mut().filter_map(|it| value(it).map(|value| (it, value))).unzip();
        let keys =
            self.data.closure.keys(self.data.view, &Vec::from_iter(values.iter().map(Vec::as_slice)))?;
        let pattern = |(finding, key): (&'f mut Finding, Option<Id>)| {
            let pattern = [Some(finding.focus.key()?), None, Some(key?)];
            Some((finding, pattern))
        };
        let (findings, patterns): (Vec<_>, Vec<_>) =
            findings.into_iter().zip(keys).filter_map(pattern).unzip();
        let links = self.data.closure.triples(self.data.view, &patterns, Some(BLAMED_MAX))?;
        findings.into_iter().zip(links).for_each(|(finding, links)| finding.blamed = links);
        Ok(())
    }
}
