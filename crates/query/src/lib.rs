//! Reads one version of a closure: look-ups, export and SPARQL. Knows nothing of sockets, files or clocks.
//!
//! A [`Closure`] does everything by sending batches of [`Request`]s through [`Shards`]. The owner of a
//! partition [`answer`]s each from that partition alone, in bounded time, and remembers nothing of it. So any copy
//! can take over at any moment, and a reader cancels its work just by asking no more.
//!
//! Each module uses only those before it: `request`, `owner`, `cluster`, `shards`, `closure`, `diff`, `influence`, `report`, `sparql`.

mod closure;
mod cluster;
mod diff;
mod forerunners;
mod influence;
mod owner;
mod report;
mod request;
mod shards;
pub mod sparql;

pub use closure::dump::{Exported, Syntax};
pub use closure::{
    Closure,
    ages::{Ages, Bases},
    cache::Caches,
    corrections::{Edit, EditedRow, Judged, RowTerms},
    export::{Form, in_parallel},
    graphs::{GraphPage, Holding},
    mentions::Mentioned,
    names::Names,
    orphans::CorrectedSubject,
    structures::CorrectedStructure,
    whose::{Known, Whose, entries_of},
};
pub use cluster::{Cluster, SpillExtent, Stage, Task, Thresholds};
pub use diff::VersionPair;
pub use error::Error;
pub use forerunners::Forerunners;
pub use influence::{Footprint, Influence};
pub use owner::{AliasCounts, answer};
pub use report::shortened;
pub use request::counts::{Aliases, CliqueRanges, Estimate};
pub use request::pattern::{Pattern, View};
pub use request::{Reply, Request, search::Texts};
pub use shards::{LocalShards, ServiceCall, Shards, Upstream};
pub use sparql::service::AnswerHead;
use tessera_query_error as error;

/// What the relative IRIs of a query or an update are relative to. It is no address, so that all nodes agree on it for good.
pub const BASE_IRI: &str = "http://tessera.invalid/";
