//! The IRIs that mean the unnamed graph. No chunk names a graph by one of them.

/// Stands for the unnamed graph where a graph is to be given by an IRI.
pub const UNNAMED_GRAPH: &str = "urn:tessera:unnamed";

/// What forms, rdflib and Jena call the default graph.
pub const DEFAULT_GRAPH_NAMES: [&str; 3] = ["", "urn:x-rdflib:default", "urn:x-arq:DefaultGraph"];

/// Whether writing to the graph `iri` means writing to the unnamed graph.
pub fn means_unnamed_graph(iri: impl AsRef<[u8]>) -> bool {
    DEFAULT_GRAPH_NAMES.iter().chain([&UNNAMED_GRAPH]).any(|name| name.as_bytes() == iri.as_ref())
}

/// The IRI of a graph that is given as a term, or else of the unnamed one.
pub fn graph_iri(term: Option<&[u8]>) -> std::borrow::Cow<'_, str> {
    term.map_or(UNNAMED_GRAPH.into(), |it| {
        String::from_utf8_lossy(it.get(1..it.len() - 1).unwrap_or_default())
    })
}

/// The canonical text of a graph's IRI, unless that means the unnamed graph.
pub fn named_graph(text: &[u8]) -> Option<&[u8]> {
    Some(text).filter(|text| !means_unnamed_graph(&text[1..text.len() - 1]))
}

/// Stands for the graph with this IRI in a batch's record, so it must never change. JSON can carry it.
pub fn graph_hash(iri: &str) -> u64 {
    crate::term_hash(if means_unnamed_graph(iri) { UNNAMED_GRAPH } else { iri }.as_bytes()) >> 11
}
