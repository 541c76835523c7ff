//! The syntaxes of OWL that are not RDF: functional syntax, OWL/XML, Manchester syntax and OBO. And tables of mappings.
//!
//! Each reader gives axioms as trees in the shape of the functional syntax, and one mapping turns those into
//! triples. Only an axiom, or a stanza of OBO, is held as a tree at a time.
//! Why no library does this is in `journal/syntaxes.md`.

mod axioms;
mod expressions;
mod functional;
mod manchester;
mod mapping;
mod obo;
mod signature;
mod sssom;
mod xml;

use std::io::Read;

use tessera_rdf::reader::Quads;
use tessera_rdf::{Error, Format, LeftOut, Scope};

use self::axioms::Reader;
use self::mapping::Mapping;

/// Has [`tessera_rdf`] read these formats too, in this process.
pub fn install() {
    tessera_rdf::reader::install(quads);
}

fn quads<'a>(
    text: Box<dyn Read + Send + 'a>,
    format: Format,
    scope: &Scope,
    left_out: LeftOut,
) -> Result<Quads<'a>, Error> {
    let mut reader: Box<dyn Reader + Send + 'a> = match format {
        Format::OwlXml => Box::new(xml::OwlXml::new(text)),
        Format::Obo => Box::new(obo::Obo::new(text, scope)?),
        Format::Manchester => Box::new(manchester::Manchester::new(text)?),
        Format::Sssom => Box::new(sssom::Sssom::new(text)?),
        _ => Box::new(functional::Functional::new(text)),
    };
    let mut mapping = Mapping::new();
    Ok(Box::new(std::iter::from_fn(move || {
        loop {
            if let Some(quad) = mapping.next_quad() {
                return Some(Ok(quad));
            }
            let Some(axioms) = reader.next_axioms().transpose() else {
                _ = reader.left_out().map(|what| left_out.set(what));
                return None;
            };
            if let Err(fault) = axioms.and_then(|axioms| mapping.add(&axioms)) {
                return Some(Err(fault.at(reader.position())));
            }
        }
    })))
}
