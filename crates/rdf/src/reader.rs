//! What the readers of OWL's syntaxes, OBO and SSSOM take from this crate, and how it finds them.
//!
//! They are in a crate that only the programs depend on, so that a change to them compiles nothing in between.

use std::io::Read;
use std::sync::OnceLock;

pub use crate::document::text::{Position, Quads, read_whole};
pub use crate::document::xml::{Scanner, Shared};
pub use crate::document::xml_entities::Entities;
pub use crate::line_ends::LineFeeds;
use crate::{Error, Format, LeftOut, Scope};

/// The longest term that is added. It bounds a parser's memory.
pub const TERM_BYTES_MAX: usize = 16 << 20;

/// Reads a text in UTF-8 whose format is known.
pub type Reader = for<'a> fn(Box<dyn Read + Send + 'a>, Format, &Scope, LeftOut) -> Result<Quads<'a>, Error>;

static INSTALLED: OnceLock<Reader> = OnceLock::new();

/// Has this process use `reader` for the formats that are not RDF.
pub fn install(reader: Reader) {
    INSTALLED.get_or_init(|| reader);
}

pub(crate) fn installed() -> Result<Reader, Error> {
    INSTALLED.get().copied().ok_or_else(|| Error::unusable("this program reads only the syntaxes of RDF"))
}
