//! Holds the manual against the product: its commands work, its messages and links exist, and its reference is current.

mod guides;
mod links;
mod page;
mod quotes;
mod reference;

const BINARY: &str = env!("CARGO_BIN_EXE_tessera");
