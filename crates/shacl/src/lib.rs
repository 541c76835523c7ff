//! SHACL 1.0, Core and SPARQL, over one version of a closure. Knows nothing of sockets, files or the engine.
//!
//! [`Shapes`] become batched look-ups of `tessera_query`, tests of `tessera_expression` and, for `sh:sparql`, ordinary queries.
//! The work is cut into [`Job`]s, which are pure functions, so any thread or node can do one.
//!
//! No report is stored. All that is carried from a version to the next is its *watched nodes*: the ids of some nodes, among which is every
//! focus node that has a result. The next version's are those, and the failing ones among the nodes that its changes can reach.
//! A report is made by validating the watched nodes.
//!
//! Each module uses only those before it: `shapes`, `data`, `targets`, `check`, `reach`, `report`, `job`, `validation`.

mod amounts;
mod check;
mod comparison;
mod data;
mod job;
mod reach;
mod report;
mod shapes;
mod targets;
mod validation;

pub use amounts::Amounts;
pub use job::{Job, Output};
pub use report::{Origin, ReportWriter, Summary, ValidationResult};
pub use shapes::{Shapes, ShapesError};
pub use validation::{Threads, Validation, Workers};
