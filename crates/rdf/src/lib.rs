//! Terms, and RDF files read as chunks of triples.
//!
//! Throughout tessera a term is its canonical N-Triples text, so two terms are the same RDF term
//! exactly when their bytes are equal.
//!
//! A [`Source`] reads files and [`Pieces`] reads one stream. Both let many threads parse at once, accept
//! only valid RDF 1.1, and give [`Chunk`]s, which can be saved as bytes.

mod band;
mod budget;
mod chunk;
mod chunk_builder;
mod compression;
mod document;
pub mod erasure;
mod error;
mod fingerprint;
mod format;
mod identity;
mod imports;
mod interner;
mod line_ends;
mod lines;
mod numbering;
mod objection;
mod opening;
mod operation;
pub mod packing;
mod padded;
mod piece;
mod pipe;
mod prefetch;
mod ranking;
mod rdf_12;
pub mod reader;
mod scope;
mod source;
mod structures;
mod term;
mod term_table;
mod text;
mod turtle;
mod unnamed;

use reader::TERM_BYTES_MAX;

pub use band::{Band, Standing};
pub use budget::{Budget, Room};
pub use chunk::{Chunk, Corrupt, NumberedRow, PackedChunk, PackedTriples};
pub use chunk_builder::ChunkBuilder;
pub use compression::Compression;
pub use document::{LeftOut, Parse};
pub use error::Error;
pub use fingerprint::{Fingerprint, TermDigest};
pub use format::Format;
pub use identity::IdentityHash;
pub use imports::{Imports, imports_in};
pub use interner::Interner;
pub use lines::LineEncoder;
pub use numbering::Numbering;
pub use objection::NOTHING_SAVED;
pub use opening::Opening;
pub use operation::{Action, Operation};
pub use piece::{Piece, Pieces, parse_document};
pub use pipe::{END_LINE, Piping};
pub use prefetch::{prefetch, prefetch_bytes};
pub use scope::{OboIris, Scope, file_iri};
pub use source::{BadLines, Source};
pub use structures::{Relabelling, Structures};
pub use term::{Kind, Terms, term_hash};
pub use text::{check_terms, from_text, to_text};
pub use unnamed::{
    DEFAULT_GRAPH_NAMES, UNNAMED_GRAPH, graph_hash, graph_iri, means_unnamed_graph, named_graph,
};

/// Some editors put it before UTF-8. It means nothing.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
