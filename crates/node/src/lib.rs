//! One node of a cluster: a process with a disk, a copy of the catalog, and the HTTP API.
//!
//! Each subsystem gets the [`Node`], and adds its background tasks and peer calls in `start` and
//! its part of the API in `routes`. What the cluster has agreed on lives in the catalog and nowhere
//! else, so a node may be killed at any moment and needs no state of its own beyond its files.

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
