//! Refuses new shapes that would be only half read. Shapes that a cluster already has are not asked again.

use std::collections::BTreeSet;

use super::graph::{Graph, IMPORTS, TYPE, local_name, reachable, sh};
use super::{Result, Shapes, ShapesError};

const ONTOLOGY: &str = "<http://www.w3.org/2002/07/owl#Ontology>";
/// The properties whose values are read as something else than shapes, and what of SHACL those values may have.
const PARTS: [(&str, &str); 3] = [
    (
        "sparql",
        "select prefixes declare message deactivated severity name description order group labelTemplate",
    ),
    (
        "validator nodeValidator propertyValidator",
        "select ask prefixes declare message name description labelTemplate",
    ),
    ("declare", "prefix namespace name description"),
];

pub(super) fn check(graph: &Graph) -> Result<()> {
    check_imports(graph)?;
    for (properties, allowed) in PARTS {
        // A shape may be its own `sh:sparql`, and is then checked as a shape.
        let parts = properties.split(' ').flat_map(|property| graph.all_objects(&sh(property)));
        for part in parts.filter(|it| !graph.objects(it, &sh("sparql")).contains(it)) {
            let names = BTreeSet::from_iter(graph.predicates(part).into_iter().filter_map(local_name));
            // A validator for another engine has no query, and is refused if it is used.
            let is_read = ["select", "ask", "prefix"].iter().any(|it| names.contains(it));
            if let Some(name) = (&names - &allowed.split(' ').collect()).first().filter(|_| is_read) {
                return Err(graph.refusal(part, format!("has sh:{name}, which means nothing there")));
            }
        }
    }
    Ok(())
}

/// One graph does not tell an ontology that it includes from one that it only mentions. So it has to [say so](Shapes::INCLUDED), unless
/// the import only passes on prefixes between two of its own nodes.
fn check_imports(graph: &Graph) -> Result<()> {
    let of_prefixes = reachable(graph.all_objects(&sh("prefixes")), |it| graph.objects(it, IMPORTS));
    let wants_prefixes = |it: &&str| of_prefixes.contains(it) && !graph.objects(it, TYPE).contains(&ONTOLOGY);
    let is_here = |iri: &str| {
        graph.objects(iri, TYPE).contains(&Shapes::INCLUDED)
            || iri.trim_end_matches(['#', '>']) == "<http://www.w3.org/ns/shacl"
            || !graph.objects(iri, &sh("declare")).is_empty()
                && graph.subjects(IMPORTS, iri).iter().all(wants_prefixes)
    };
    graph.all_objects(IMPORTS).into_iter().find(|iri| !is_here(iri)).map_or(Ok(()), |iri| {
        Err(ShapesError(format!(
            "the shapes import {iri}, and nothing is fetched: give its file as shapes too, or remove the owl:imports. \
             If they already hold all of it, add `{iri} a {}`",
            Shapes::INCLUDED
        )))
    })
}
