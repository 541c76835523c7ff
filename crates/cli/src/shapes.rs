//! Reads files of shapes, in any format, into the one graph that a validation or a cluster is given.

use std::path::PathBuf;

use tessera_rdf::{BadLines, Imports, Source, imports_in};
use tessera_shacl::Shapes;

use crate::exit::bad_input;
use crate::imports::Options;

/// So that data which is given as shapes by mistake is soon refused.
const BYTES_MAX: usize = 256 << 20;
/// Beyond the number of any file of data, so that the labels of blank nodes differ from those in the data.
const FIRST_SCOPE: usize = 1_000_000_000;

/// The N-Triples of `files` and of what they import. A file that is also among the `data` files has the same blank nodes in both.
pub fn read(files: &[PathBuf], data: &[PathBuf]) -> anyhow::Result<String> {
    read_with(&Options::default(), files, data)
}

pub(crate) fn read_with(options: &Options, files: &[PathBuf], data: &[PathBuf]) -> anyhow::Result<String> {
    let (imports, mut supplied) = if options.no_imports {
        Default::default()
    } else {
        Imports::with_supplied(files, &options.imports_from)?
    };
    let (mut wanted, mut text) = (Vec::new(), Vec::new());
    for (position, file) in files.iter().chain(imports.found.iter().map(|(_, file)| file)).enumerate() {
        supplied.extend(Imports::supplied_by(file)?);
        let is_same =
            |other: &PathBuf| other.canonicalize().is_ok_and(|it| Some(it) == file.canonicalize().ok());
        let source = Source::open(std::slice::from_ref(file), BadLines::Refuse)?.without_patches()?;
        let source = source.after_files(data.iter().position(is_same).unwrap_or(FIRST_SCOPE + position));
        // In a cluster, such an IRI would match nothing.
        let source = if data.is_empty() { source } else { source.at_own_addresses() };
        let start = text.len();
        while let Some(chunk) = source.next_chunk()? {
            wanted.extend(imports_in(&chunk));
            for triple in chunk.iter() {
                text.extend(triple.join(&b' ').iter().chain(b" .\n"));
            }
            if text.len() > BYTES_MAX {
                return Err(bad_input(format!("{} is too large for shapes: is it data?", file.display())));
            }
        }
        // The other files may have targets, and would hide that this one has been lost.
        if text.len() == start {
            return Err(bad_input(format!("{} holds no shapes, as it has no triples", file.display())));
        }
        source.notices().iter().for_each(crate::output::tell);
    }
    for iri in wanted.iter().filter(|iri| supplied.contains(iri)) {
        text.extend(format!("<{iri}> {} {} .\n", oxrdf::vocab::rdf::TYPE, Shapes::INCLUDED).bytes());
    }
    Ok(String::from_utf8(text)?)
}
