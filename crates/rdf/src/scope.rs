//! Keeps the blank nodes of different files apart, by their labels alone.

use std::io::Write;

/// What is put before each blank node label of one file. Made of letters and digits only, so that the
/// mark after it keeps different scopes, and the kinds of label within one, from ever meeting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope(String);

impl Scope {
    /// The scope of the file at `index` among the inputs of one command.
    pub fn of_file(index: usize) -> Self {
        Self(format!("f{index}"))
    }

    /// The scope of the batch `id`. Its 96 bits keep a billion batches apart.
    pub fn of_batch(id: &str) -> Self {
        Self(format!("b{:024x}", xxhash_rust::xxh3::xxh3_128(id.as_bytes()) >> 32))
    }

    /// Appends the term for the blank node that the file calls `label`.
    pub(crate) fn write_labelled(&self, label: &[u8], text: &mut Vec<u8>) {
        // RDF/XML lets a label end in a dot, which N-Triples does not.
        let (mark, end): (&[u8], &[u8]) = if label.ends_with(b".") { (b".", b"_") } else { (b"_", b"") };
        for part in [b"_:", self.0.as_bytes(), mark, label, end] {
            text.extend_from_slice(part);
        }
    }

    /// Appends the term for the file's blank node `number` among those without a label.
    pub(crate) fn write_anonymous(&self, number: usize, text: &mut Vec<u8>) {
        write!(text, "_:{}-{number}", self.0).expect("writing to memory cannot fail");
    }
}
