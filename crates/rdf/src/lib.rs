//! Terms, and RDF files read as chunks of triples.
//!
//! Throughout tessera a term is its canonical N-Triples text, so two terms are the same RDF term
//! exactly when their bytes are equal.

mod chunk;
mod fingerprint;
mod term;

pub use chunk::Chunk;
pub use fingerprint::{Fingerprint, TermDigest};
pub use term::{Interner, Kind, Terms, term_hash};
