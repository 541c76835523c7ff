//! What a batch contained, as the rows of an RDF Patch.
//!
//! That format has no row for clearing a graph or for deleting from every graph, so comments say so.

use std::io;
use std::io::Write;

use tessera_catalog::Catalog;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk};
use tokio::runtime::Handle;

use super::chunks::with_chunk;
use super::origins::Batches;
use crate::stream::{Output, output};

impl Batches {
    /// The rows of the batch `id`, even if it has been withdrawn.
    pub async fn content(&self, catalog: &Catalog, id: &str) -> Result<Output, Error> {
        let node = self.versions.node.clone();
        let batch = catalog.batch(id)?.clone();
        if !batch.is_as_sent() {
            return Err(Error::Gone(format!("a purge has rewritten batch {id}")));
        }
        if batch.is_collected() && batch.triples() > 0 {
            return Err(Error::Gone(format!("later releases have taken the place of batch {id}")));
        }
        if batch.is_given_up() {
            return Err(Error::Gone(format!("batch {id} lost its chunks, and was given up")));
        }
        let permit = self.versions.admission.export().await?;
        output(node.stopped.child_token(), move |out| {
            let _until_done = permit;
            for stored in &batch.chunks {
                let chunk = Handle::current().block_on(with_chunk(&node, *stored, |chunk| chunk))?;
                write_rows(&chunk, out).map_err(tessera_query::Error::from)?;
            }
            Ok(())
        })
        .await
    }
}

fn write_rows(chunk: &Chunk, out: &mut impl Write) -> io::Result<()> {
    for (action, graph, triples) in chunk.changes() {
        let graph = chunk.graph(graph);
        let (code, end): (&[u8], &[u8]) = match action {
            Action::Add => (b"A", b".\n"),
            Action::Delete => (b"D", b".\n"),
            Action::DeleteEverywhere => (b"D", b". # from every graph\n"),
            Action::Clear | Action::End => {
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
