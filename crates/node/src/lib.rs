//! What the parts of a node share: its settings, its copy of the catalog, and its [`files`].
//!
//! What the cluster has agreed on is in the catalog and nowhere else, so a node may be killed at any moment.
//! The crates `ingest`, `run` and `read` each get the [`Node`], and know nothing of each other or of HTTP.

mod allowed_service;
mod clock;
mod config;
mod connected;
pub mod counters;
mod crew;
pub mod data_directory;
mod error;
pub mod files;
mod ledger;
mod loan;
mod memory;
mod node;
pub mod priority;

pub use allowed_service::AllowedService;
pub use config::{Config, OpenId, TlsFiles};
pub use crew::Crew;
pub use error::{Error, shortened};
pub use ledger::Pages;
pub use loan::{AttemptMemory, Loans};
pub use memory::{MemoryShares, RoomForHistories, allow_huge_pages, held_memory_bytes, peak_memory_bytes};
pub use node::Node;
pub use tessera_consensus::now_ms;
