//! Reads files of shapes, in any format, into the one graph that a validation or a cluster is given.

use std::path::PathBuf;

use tessera_rdf::{BadLines, Imports, Source};

use crate::exit::bad_input;

const IMPORTS: &[u8] = b"<http://www.w3.org/2002/07/owl#imports>";
/// So that data which is given as shapes by mistake is soon refused.
const BYTES_MAX: usize = 256 << 20;
/// Beyond the number of any file of data, so that the labels of blank nodes differ from those in the data.
const FIRST_SCOPE: usize = 1_000_000_000;

/// The N-Triples of `files` and of what they import. A file that is also among the `data` files has the same blank nodes in both.
pub fn read(files: &[PathBuf], data: &[PathBuf]) -> anyhow::Result<String> {
    let (iris, imported): (Vec<_>, Vec<_>) = Imports::of(files, &[])?.found.into_iter().unzip();
    let (found, mut text) = (Vec::from_iter(iris.iter().map(|iri| format!("<{iri}>"))), Vec::new());
    for (position, file) in files.iter().chain(&imported).enumerate() {
        let is_same =
            |other: &PathBuf| other.canonicalize().is_ok_and(|it| Some(it) == file.canonicalize().ok());
        let source = Source::open(std::slice::from_ref(file), BadLines::Refuse)?.without_patches()?;
        let source = source.after_files(data.iter().position(is_same).unwrap_or(FIRST_SCOPE + position));
        while let Some(chunk) = source.next_chunk()? {
            for triple in
                chunk.iter().filter(|it| it[1] != IMPORTS || !found.iter().any(|iri| iri.as_bytes() == it[2]))
            {
                text.extend(triple.join(&b' ').iter().chain(b" .\n"));
            }
            if text.len() > BYTES_MAX {
                return Err(bad_input(format!("{} is too large for shapes: is it data?", file.display())));
            }
        }
    }
    Ok(String::from_utf8(text)?)
}
