//! Keeps a sender's changes within the graphs that it may change. It goes by the rows, whatever request has brought them.

use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns};
use tessera_catalog::Batch;
use tessera_node::{Error, Node};
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};
use tokio::task::spawn_blocking;

/// Some graphs, or all.
#[derive(Clone, PartialEq)]
pub struct Graphs {
    patterns: Option<Arc<GraphPatterns>>,
    /// The dataset that they were kept [within](Self::within), and what they were before.
    narrowed: Option<Arc<(String, Self)>>,
}

impl Graphs {
    /// Every graph.
    pub const ALL: Self = Self { patterns: None, narrowed: None };

    /// The graphs of these patterns.
    pub fn matching(patterns: Vec<String>) -> Self {
        Self { patterns: Some(Arc::new(GraphPatterns(patterns))), narrowed: None }
    }

    /// Those of them that are among the `graphs` of a `dataset`.
    #[must_use]
    pub fn within(&self, dataset: &str, graphs: &GraphPatterns) -> Self {
        let own = self.patterns().unwrap_or_default().iter().filter(|it| graphs.covers(it));
        let common = own.chain(graphs.0.iter().filter(|it| self.has(Some(it)))).cloned().collect();
        Self { narrowed: Some(Arc::new((dataset.to_owned(), self.clone()))), ..Self::matching(common) }
    }

    /// Whether this is [`Graphs::ALL`].
    pub fn is_all(&self) -> bool {
        self.patterns.is_none()
    }

    /// Its patterns, unless it is that.
    pub fn patterns(&self) -> Option<&[String]> {
        self.patterns.as_ref().map(|it| &*it.0)
    }

    /// Whether it has the graph with this IRI, or else the unnamed one.
    pub fn has(&self, iri: Option<&str>) -> bool {
        self.patterns.as_ref().is_none_or(|it| it.covers(iri.unwrap_or(UNNAMED_GRAPH)))
    }

    /// Refuses a change to any other graph.
    pub fn check(&self, iri: Option<&str>) -> Result<(), Error> {
        let name = || iri.map_or("the unnamed graph".into(), |it| format!("<{it}>"));
        if self.has(iri) { Ok(()) } else { Err(self.refusal(&name(), |before| before.has(iri))) }
    }

    /// It is the request that is wrong, and not the token, if only its dataset stands in the way.
    fn refusal(&self, graph: &str, is_allowed_by: impl Fn(&Self) -> bool) -> Error {
        match self.narrowed.as_deref() {
            Some((dataset, before)) if is_allowed_by(before) => Error::bad_input(format!(
                "nothing was changed, as the request would change {graph}, which is not in the dataset {dataset}"
            )),
            _ => Error::Forbidden(format!("nothing was changed, as this token may not change {graph}")),
        }
    }

    /// For the graph that a request names.
    pub(crate) fn check_target(&self, kind: BatchKind, graph: Option<&str>) -> Result<(), Error> {
        if kind == BatchKind::Replace || graph.is_some() { self.check(graph) } else { Ok(()) }
    }

    /// For what may reach any graph.
    pub(crate) fn check_all(&self) -> Result<(), Error> {
        if self.is_all() { Ok(()) } else { Err(self.refusal("every graph", Self::is_all)) }
    }

    pub(crate) fn check_rows(&self, chunk: &Chunk) -> Result<(), Error> {
        chunk.changes().take_while(|_| !self.is_all()).try_for_each(|(action, graph, _)| match action {
            Action::DeleteEverywhere => self.check_all(),
            _ => self.check(crate::protection::iri_of(chunk, graph).as_deref()),
        })
    }

    /// Whether every graph of `other` is among them.
    pub fn include(&self, other: &Self) -> bool {
        self.is_all() || other.patterns().is_some_and(|all| all.iter().all(|it| self.has(Some(it))))
    }

    /// Whether [`Self::check_batch`] lets a batch pass.
    pub async fn has_all_of(&self, node: &Node, batch: &Batch) -> Result<bool, Error> {
        match self.check_batch(node, batch).await {
            Err(Error::Forbidden(_)) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    /// For a batch that has been saved. Withdrawing or publishing it changes the graphs that it changes.
    pub async fn check_batch(&self, node: &Node, batch: &Batch) -> Result<(), Error> {
        self.check_target(batch.source.kind, batch.source.graph.as_deref())?;
        batch.source.released_graphs().map_or(Ok(()), |_| self.check_all())?;
        if self.is_all() || batch.source.kind == BatchKind::Replace {
            return Ok(());
        }
        for &chunk in &batch.chunks {
            let (bytes, graphs) = (node.read_chunk(chunk).await?, self.clone());
            let check = move || graphs.check_rows(&Chunk::decode(&bytes).map_err(Error::internal)?);
            spawn_blocking(check).await.map_err(Error::internal)??;
        }
        Ok(())
    }
}
