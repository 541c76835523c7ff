//! `/batches/{id}/content`: what a batch contained, as the rows of an RDF Patch.
//!
//! That format has no row for clearing a graph or for deleting from every graph, so comments say so.

use std::{
    io::{self, Write},
    sync::Arc,
};

use axum::{
    Extension,
    extract::{Path, State},
    http::{self, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use tessera_query::Error;
use tessera_rdf::{Action, Chunk};
use tokio::runtime::Handle;

use super::{leaves::with_chunk, stream};
use crate::{
    Node,
    http::{Caller, Problem, Role},
};

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(id): Path<String>,
    http: http::Version,
) -> Result<Response, Problem> {
    // It shows what has been withdrawn or deleted, which only a writer could otherwise bring back.
    caller.role.require(Role::Write)?;
    let batch = node.catalog().await?.batch(&id)?.clone();
    if !batch.is_as_sent() {
        return Err(Problem::gone(format!("a purge has rewritten batch {id}")));
    }
    let permit = node.reads.admission.export().await?;
    let body = stream::body(http, node.stopped.child_token(), move |out| {
        let _until_done = permit;
        for stored in &batch.chunks {
            let chunk = Handle::current().block_on(with_chunk(&node, stored.file, |chunk| chunk))?;
            write_rows(&chunk, out).map_err(Error::from)?;
        }
        Ok(())
    });
    Ok(([(CONTENT_TYPE, "application/rdf-patch")], body.await?).into_response())
}

fn write_rows(chunk: &Chunk, out: &mut impl Write) -> io::Result<()> {
    for (action, graph, triples) in chunk.changes() {
        let graph = chunk.graph(graph);
        let (code, end): (&[u8], &[u8]) = match action {
            Action::Add => (b"A", b".\n"),
            Action::Delete => (b"D", b".\n"),
            Action::DeleteEverywhere => (b"D", b". # from every graph\n"),
            Action::Clear => {
                out.write_all(&[b"# clears ", graph.unwrap_or(b"the unnamed graph"), b"\n"].concat())?;
                continue;
            }
        };
        for triple in triples {
            let terms = triple.map(|position| chunk.terms.get(position as usize));
            let words = Vec::from_iter([code].into_iter().chain(terms).chain(graph).chain([end]));
            out.write_all(&words.join(&b' '))?;
        }
    }
    Ok(())
}
