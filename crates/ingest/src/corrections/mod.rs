//! Notes what the states of corrections depend on, at the moments when it is known: as an edit or a release is [saved](saving), and
//! before a purge [erases](purging) the rows of masks. See [`tessera_api::Notes`].

pub(crate) mod purging;
mod reasons;
mod saving;

use std::sync::Arc;

use futures::future::BoxFuture;
use tessera_api::Hook;
use tessera_catalog::Batch;
use tessera_node::Error;
use tessera_rdf::Chunk;
use tessera_writes::Findings;

pub(crate) use self::saving::NamedLabels;

/// The IRI of its graph, its rows if they are all known, and where it hangs.
pub type CorrectedStructure = (String, Option<Chunk>, Option<Hook>);

type Ask<A, B, T> = Box<dyn Fn(A, B) -> BoxFuture<'static, Result<Vec<T>, Error>> + Send + Sync>;

/// Asks the closures, which this crate cannot read.
pub struct AskClosures {
    /// For the sources' structures that some rows of an edit correct, given the name of its draft.
    pub structures: Ask<Option<String>, Chunk, CorrectedStructure>,
    /// For how each of some edits stands in a version.
    pub findings: Ask<u64, Vec<(String, Arc<Batch>)>, Findings>,
}
