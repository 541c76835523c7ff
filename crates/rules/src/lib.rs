//! Rules as data: the model, its two syntaxes (Notation3 and SPARQL-RL) and the built-in sets. Nothing here evaluates a rule.
//!
//! ```
//! use tessera_rules::{RuleFile, RuleSet};
//!
//! let rules = RuleSet::parse(&RuleFile::resolve("owl-horst")?)?;
//! assert!(rules.equality);
//! # Ok::<(), tessera_rules::RuleError>(())
//! ```

mod atom;
mod constructs;
mod cost;
mod datatypes;
mod edges;
mod error;
mod extremes;
mod file;
mod helpers;
mod idle;
mod lowering;
mod model;
mod n3;
mod owl_el;
mod parse;
mod ranges;
mod reserved;
mod resolve;
mod shape;
mod srl;
mod upper;
mod value_test;

pub use atom::{ASSERTED, Atom, SAME_AS, Slot};
pub use constructs::{Construct, Coverage, Omission};
pub use cost::CostCheck;
pub use datatypes::is_ill_typed;
pub use error::{N3Error, RuleError, SrlError};
pub use extremes::{Deciding, Extremes};
pub use file::RuleFile;
pub use lowering::LoweredRule;
pub use model::{Rule, RuleSet, Test};
pub use ranges::SortKey;
pub use upper::{Aggregation, Element, Expression, Group, MADE_NODE_PREFIX, Reads, UpperLayer, UpperRule};
pub use value_test::{BuiltIn, Operand, ValueTest};
