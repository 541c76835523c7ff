//! The two requests whose text is read whole before anything is saved: the content that a source's graph is to hold, and a publisher's patch.
//!
//! Such a patch is saved as a release's difference. The comparison and the fold know only the order of batches, so it keeps one row for each quad.

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessera_api::{Batch, Difference};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Compression, Format, Kind, Pieces, UNNAMED_GRAPH};
use tessera_writes::Content;
use tokio::task::spawn_blocking;

use crate::pace::{Pace, Timed};
use crate::{NewBatch, Turn, Uploads, obo_iris};

/// Refuses a chunk that does not suit a request for the `graph`, if it is for one. It `is_patch` or else only adds.
fn check(chunk: &Chunk, graph: Option<Option<&[u8]>>, is_patch: bool) -> Result<(), Error> {
    let may = |action| action == Action::Add || (is_patch && action == Action::Delete);
    let why = match () {
        () if !chunk
            .changes()
            .all(|(action, its, _)| may(action) && graph.is_none_or(|it| it == chunk.graph(its))) =>
        {
            match is_patch {
                true => "a source's patch may only add to that source's graph and delete from it",
                false => "a replacement is of one graph, and only adds",
            }
        }
        () if is_patch && chunk.terms.iter().any(|term| Kind::of(term) == Kind::Blank) => {
            "a source's patch cannot have blank nodes, since their labels mean nothing outside their file. Send a whole release"
        }
        () => return Ok(()),
    };
    Err(Error::bad_input(format!("nothing was saved: {why}")))
}

impl Uploads {
    /// Parses the `text` of a `new` batch, and saves nothing. Also says what the parser has left out.
    pub async fn read_content(
        &self,
        _turn: Turn,
        new: &NewBatch,
        text: impl Read + Send + 'static,
        (format, charset): (Format, Option<String>),
        compression: Compression,
    ) -> Result<(Content, Option<String>), Error> {
        let (mut scope, is_patch) = (new.scope()?, new.intent.is_patch);
        if format.may_be_obo() {
            scope.obo_iris = obo_iris::in_force(&self.node).await?;
        }
        let graph = new.source_of_quads().is_none().then(|| scope.default_graph().map(<[u8]>::to_vec));
        let (bytes_max, pace) = (self.node.config.memory().uploads as usize / 2, Pace::default());
        let pieces = Pieces::with_charset(
            Timed(text, pace.clone()),
            (format, charset),
            compression,
            scope,
            &self.memory,
        );
        let (_cancel, room) =
            (scopeguard::guard(pieces.is_cancelled.clone(), |it| it.store(true, Relaxed)), pieces.room());
        let read = spawn_blocking(move || {
            let (mut content, left_out) = (Content::default(), pieces.left_out.clone());
            for piece in pieces {
                let chunk = piece?.parse()?;
                check(&chunk, graph.as_ref().map(Option::as_deref), is_patch)?;
                content.push(chunk);
                if content.bytes() > bytes_max {
                    let advice = if is_patch {
                        "Cut the patch into several"
                    } else {
                        "Send only the changes, or a release with `ingest --replace`"
                    };
                    return Err(Error::bad_input(format!(
                        "nothing was saved: for a source's graph, this node takes {} MiB of rows in one such request. {advice}",
                        bytes_max >> 20
                    )));
                }
            }
            Ok((content, left_out.get().cloned()))
        });
        tokio::select! {
            content = read => content.map_err(Error::internal)?,
            error = pace.until_in_the_way(room) => Err(error),
        }
    }

    pub(crate) async fn save_patch_of_source(
        self: &Arc<Self>,
        turn: Turn,
        mut new: NewBatch,
        text: impl Read + Send + 'static,
        syntax: (Format, Option<String>),
        compression: Compression,
    ) -> Result<(bool, Batch), Error> {
        if syntax.0 != Format::Patch {
            return Err(Error::bad_input(
                "`source` is for an RDF Patch. Send a whole release with `replace`",
            ));
        }
        let (content, _) = self.read_content(turn, &new, text, syntax, compression).await?;
        let chunks =
            spawn_blocking(|| content.last_rows(fastrand::u64(..))).await.map_err(Error::internal)?;
        let (catalog, draft) =
            (self.node.catalog_with_batch(&new.id).await?, new.draft.as_ref().map(|it| &*it.name));
        if catalog.batch_seen_from(draft, &new.id).is_none() {
            let head = self.head_of(&catalog, draft, new.graph.as_deref()).await?;
            let Some((base, head)) = head.filter(|(id, it)| new.may_compare_with(id, it)) else {
                return Err(Error::Conflict(format!(
                    "nothing was saved: <{}> has no release that a patch could change. Send a whole one first, with `ingest --replace`",
                    new.graph.as_deref().unwrap_or(UNNAMED_GRAPH)
                )));
            };
            if draft.is_some()
                && !crate::sources::is_linked(
                    &self.head_batches(&catalog, draft, new.graph.as_deref()).await?,
                )
            {
                return Err(Error::Conflict(
                    "nothing was saved: the draft's releases of that source no longer follow the live one. Send a whole release".into(),
                ));
            }
            if let Some(named) = head.source.released_graphs().map(|it| it.named.clone()) {
                let mut graphs =
                    chunks.iter().flat_map(|chunk| chunk.changes().map(|it| chunk.graph_iri(it.1)));
                if let Some(other) = graphs.find(|graph| !named.iter().any(|it| it == graph)) {
                    return Err(Error::bad_input(format!(
                        "nothing was saved: the source does not own <{other}>. Only a whole release gives it a graph"
                    )));
                }
                new.delivery.graphs = Some(tessera_api::ReleasedGraphs { named, emptied: Vec::new() });
            }
            // Its rows are counted once the filter has passed them.
            new.delivery.rows = Some(head.distinct_triples());
            new.delivery.difference = Some(Difference { base, is_patch: true, ..Difference::default() });
            new.imports.clone_from(&head.source.imports);
        }
        drop(catalog);
        self.save_chunks(new, chunks.into_iter().map(Ok)).await
    }
}
