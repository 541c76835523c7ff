//! One node of a cluster: a process with a disk, a copy of the catalog, and the HTTP API.
//!
//! What the cluster has agreed on is in the catalog and nowhere else, so a node may be killed at any moment.
//!
//! | module | does | uses |
//! |---|---|---|
//! | [`files`] | stores, copies, repairs and deletes chunks and segments | |
//! | `ingest` | turns an upload into a saved batch | `files` |
//! | `run` | turns the saved batches into the next version | `files` |
//! | [`http`] | the server, access, and the routes that do not read a version | the three above, which know nothing of HTTP |
//! | [`read`] | reads a version, and has the routes for that and for updates | all the above |
//!
//! Each gets the [`Node`], and has a `start` for its background tasks and the calls that it answers.

mod clock;
mod config;
mod counters;
mod data_directory;
mod error;
pub mod files;
pub mod http;
mod ingest;
mod life;
mod memory;
mod node;
mod priority;
pub mod read;
mod run;
pub mod salvage;

pub use config::{Config, TlsFiles};
pub use error::Error;
pub use life::run_until;
pub use memory::{allow_huge_pages, peak_memory_bytes};
pub use node::Node;
pub use read::AllowedService;
pub use run::reason_for_parent;

/// The whole life of `tessera sandbox`, which does for its parent whatever depends on untrusted text.
pub fn serve_as_sandbox() -> std::io::Result<()> {
    use tessera_sandbox::{entry, serve};
    serve(
        [entry::<tessera_rdf::Parse>(), entry::<tessera_rules::Trial>()]
            .into_iter()
            .chain(read::tasks())
            .collect(),
    )
}
