//! Which graphs a query reads, as `FROM`, `USING` or the protocol's parameters say.

use oxrdf::NamedNode;
use spargebra::algebra::QueryDataset;
use tessera_rdf::{DEFAULT_GRAPH_NAMES, means_unnamed_graph};
use tessera_store::Id;

use crate::error::Result;
use crate::request::quads::GraphFilter;
use crate::{Closure, Error, View};

/// The graphs that a request's parameters name. If they name any, they override those of its text.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Dataset {
    default: Vec<String>,
    named: Vec<String>,
}

impl Dataset {
    /// Adds a graph to those that `GRAPH` sees if it is `named`, and otherwise merges it into the default graph.
    pub fn add(&mut self, iri: &str, named: bool) -> Result<()> {
        // A form sends its empty fields too.
        if iri.is_empty() {
            return Ok(());
        }
        let why = |error| Error::BadQuery(format!("a graph's name must be an absolute IRI: {error}"));
        if named { &mut self.named } else { &mut self.default }
            .push(NamedNode::new(iri).map_err(why)?.into_string());
        Ok(())
    }

    /// A client's word for the default graph changes nothing by itself. Beside another graph it means the unnamed one.
    pub(super) fn given(&self) -> Option<QueryDataset> {
        let [default, named] =
            [&self.default, &self.named].map(|it| Vec::from_iter(it.iter().map(NamedNode::new_unchecked)));
        let names_a_graph =
            default.iter().chain(&named).any(|it| !DEFAULT_GRAPH_NAMES.contains(&it.as_str()));
        names_a_graph.then_some(QueryDataset { default, named: Some(named) })
    }
}

/// A dataset in one version.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct DatasetIds {
    /// The graphs that are merged into the default graph. `None` if that is the closure.
    pub default: Option<GraphFilter>,
    /// Those that `GRAPH` sees, if they hold anything.
    pub named: GraphFilter,
    /// Whether `GRAPH` sees the unnamed graph when it is given one of its names. A variable never stands for it.
    pub has_unnamed: bool,
}

impl DatasetIds {
    pub fn look_up(dataset: Option<&QueryDataset>, closure: &Closure) -> Result<Self> {
        let Some(QueryDataset { default, named }) = dataset else {
            return Ok(Self { default: None, named: GraphFilter::Named, has_unnamed: true });
        };
        let ids = |graphs: &[NamedNode]| {
            let texts = Vec::from_iter(graphs.iter().map(tessera_rdf::to_text));
            let keys = closure.keys(View::Asserted, &Vec::from_iter(texts.iter().map(Vec::as_slice)))?;
            Ok::<_, Error>(keys.into_iter().flatten())
        };
        let has_unnamed = |graphs: &[NamedNode]| graphs.iter().any(|it| means_unnamed_graph(it.as_str()));
        let unnamed = has_unnamed(default).then_some(Id::UNNAMED_GRAPH);
        Ok(Self {
            default: Some(GraphFilter::among(ids(default)?.chain(unnamed))),
            named: named.as_deref().map(ids).transpose()?.map_or(GraphFilter::Named, GraphFilter::among),
            has_unnamed: named.as_deref().is_none_or(has_unnamed),
        })
    }
}
